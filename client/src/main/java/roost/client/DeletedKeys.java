package roost.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPart;

/** S3 clients remove a folder key by key. This finds the removals that were one such deletion. */
final class DeletedKeys {
  /** Outlasts a failover of the leader. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private DeletedKeys() {}

  /**
   * The latest first, so that each folder comes before what was in it. None if the folder last went
   * in another way.
   *
   * @param listed the trash's listing of the folder
   */
  static List<RemovedPart> lastOf(String folder, List<Removed> listed) {
    int last = listed.size() - 1;
    for (int i = 0; i < listed.size(); i++) {
      last = listed.get(i).getPart().getPath().equals(folder) ? i : last;
    }
    if (last < 0 || !listed.get(last).getByKey()) {
      return List.of();
    }
    Removed later = listed.get(last);
    List<RemovedPart> parts = new ArrayList<>(List.of(later.getPart()));
    if (!later.getFolder() && later.getPart().getPath().equals(folder)) {
      return List.of();
    }
    for (int i = last - 1; i >= 0; i--) {
      Removed each = listed.get(i);
      if (each.getPart().getPath().equals(folder)
          || later.getRemovedMillis() - each.getRemovedMillis() > LONGEST_PAUSE.toMillis()) {
        break;
      }
      if (each.getByKey() && each.getRemovedBy().equals(later.getRemovedBy())) {
        parts.add(each.getPart());
        later = each;
      }
    }
    return parts;
  }
}
