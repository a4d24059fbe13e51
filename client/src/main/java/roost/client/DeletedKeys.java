package roost.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import roost.wire.proto.Removed;

/** S3 clients remove a folder key by key. This finds the removals that were one such deletion. */
final class DeletedKeys {
  /** Outlasts a failover of the leader. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private DeletedKeys() {}

  /**
   * The latest first, so that each folder comes before what was in it. None if something else has
   * gone from the folder's own path since the last key.
   *
   * @param all the trash's listing of the folder, with what it hides from users
   */
  static List<Removed> lastOf(String folder, List<Removed> all) {
    int last = all.size() - 1;
    while (last >= 0 && !isKeyIn(folder, all.get(last))) {
      if (isAt(folder, all.get(last)) && !all.get(last).getUnlisted()) {
        return List.of();
      }
      last--;
    }
    if (last < 0) {
      return List.of();
    }
    Removed later = all.get(last);
    List<Removed> keys = new ArrayList<>();
    Set<String> files = new HashSet<>();
    for (int i = last; i >= 0; i--) {
      Removed each = all.get(i);
      if ((i < last && isAt(folder, each))
          || later.getRemovedMillis() - each.getRemovedMillis() > LONGEST_PAUSE.toMillis()) {
        break;
      }
      if (each.getByKey() && each.getRemovedBy().equals(later.getRemovedBy())) {
        later = each;
        if (!each.getUnlisted() && (each.getFolder() || files.add(each.getPart().getPath()))) {
          keys.add(each);
        }
      }
    }
    return keys;
  }

  private static boolean isKeyIn(String folder, Removed removed) {
    return removed.getByKey()
        && !removed.getUnlisted()
        && (removed.getFolder() || !isAt(folder, removed));
  }

  private static boolean isAt(String folder, Removed removed) {
    return removed.getPart().getPath().equals(folder);
  }
}
