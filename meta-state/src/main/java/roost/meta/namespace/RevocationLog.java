package roost.meta.namespace;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.access.Members;
import roost.meta.access.Rotations;
import roost.meta.access.Withdrawals;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.access.RevocationLists;
import roost.wire.proto.ChangeGroup;
import roost.wire.proto.EndedRight;
import roost.wire.proto.Revocations;
import roost.wire.proto.Shares;

/**
 * The latest shares and memberships that were ended. Workers remember them, so that a restored
 * backup can end them again. Later gifts are not repeated, so this errs only on the private side.
 */
public final class RevocationLog {
  private RevocationLog() {}

  /** All that the workers are told of rights. */
  public static Revocations forWorkers(View view) {
    return Withdrawals.read(view).toBuilder()
        .addAllEnded(read(view))
        .putAllSerials(Rotations.all(view))
        .build();
  }

  /** A backup may have these folders elsewhere than below the one that the command named. */
  static void noteBelow(
      Transaction store, long index, Map<Long, Shares> former, List<String> revoked) {
    List<EndedRight> ended = new ArrayList<>();
    former.forEach(
        (folder, shares) ->
            revoked.stream()
                .filter(who -> FolderShares.names(shares, who))
                .forEach(
                    who ->
                        ended.add(
                            EndedRight.newBuilder()
                                .setIndex(index)
                                .setFolder(folder)
                                .setWho(who)
                                .build())));
    add(store, ended);
  }

  /** Earlier formats did so only between a restore and its resume. */
  public static boolean mayRepeat(boolean frozen, int format) {
    return frozen || format >= RevocationLists.COMPARABLE_SINCE_FORMAT;
  }

  /** A new folder may have taken a lost one's id, and then loses a share too. */
  public static void repeat(Transaction store, List<EndedRight> remembered) throws RoostException {
    List<EndedRight> lost = RevocationLists.lost(remembered, read(store));
    for (EndedRight each : lost) {
      if (each.getGroup().isEmpty()) {
        FolderShares.revoke(store, each.getFolder(), each.getWho());
      } else {
        Members.change(store, leaving(each));
      }
    }
    add(store, lost);
  }

  private static ChangeGroup leaving(EndedRight ended) {
    return ChangeGroup.newBuilder().setName(ended.getGroup()).addRemove(ended.getWho()).build();
  }

  private static List<EndedRight> read(View view) {
    return Values.orEmpty(view, Table.ENDED_RIGHTS.key(), Revocations.parser()).getEndedList();
  }

  public static void add(Transaction store, List<EndedRight> more) {
    if (!more.isEmpty()) {
      List<EndedRight> latest = RevocationLists.latest(read(store), more);
      store.put(
          Table.ENDED_RIGHTS.key(),
          Revocations.newBuilder().addAllEnded(latest).build().toByteArray());
    }
  }
}
