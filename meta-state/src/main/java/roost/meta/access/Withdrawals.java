package roost.meta.access;

import static roost.wire.access.RevocationLists.COMPARABLE_SINCE_FORMAT;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.ClusterRecord;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Revocations;
import roost.wire.proto.Withdraw;

/** The one record of who has been withdrawn, and of when a right was last taken away. */
public final class Withdrawals {
  public static final int REMEMBERED_SINCE_FORMAT = 6;

  private Withdrawals() {}

  public static Revocations read(View view) {
    return Values.orEmpty(view, Table.REVOCATIONS.key(), Revocations.parser());
  }

  public static boolean has(View view, String analyst) {
    return read(view).getWithdrawnList().contains(analyst);
  }

  /**
   * The log index after which no right was taken away. A resume counts, since lost changes may have
   * given or taken any, and their repeats leave the index as it is.
   */
  public static long latestPossible(View view) {
    ClusterRecord cluster = Values.orEmpty(view, Table.CLUSTER.key(), ClusterRecord.parser());
    return Math.max(read(view).getIndex(), cluster.getResumedIndex());
  }

  public static void requireAnalyst(String analyst) throws RoostException {
    Members.requireNames(List.of(analyst), false);
    if (analyst.equals(Credential.ADMIN)) {
      throw new RoostException(
          ErrorCode.INVALID,
          "To withdraw the admin, change the cluster's keys. An analyst of that name is analyst:admin");
    }
  }

  public static void apply(Transaction store, long index, int format, Withdraw request)
      throws RoostException {
    String analyst = request.getAnalyst();
    requireAnalyst(analyst);
    Set<String> withdrawn = new TreeSet<>(read(store).getWithdrawnList());
    if (request.getUndo()) {
      withdrawn.remove(analyst);
      if (format >= COMPARABLE_SINCE_FORMAT) {
        save(store, read(store).toBuilder().putReadmitted(analyst, index));
      }
    } else if (withdrawn.add(analyst) && request.getRemembered()) {
      noteRemembered(store, format);
    }
    save(store, read(store).toBuilder().clearWithdrawn().addAllWithdrawn(withdrawn));
  }

  /** Each took an entry in the lost log, so this overtakes no later list that a worker has. */
  public static void noteRemembered(Transaction store, int format) {
    if (format < COMPARABLE_SINCE_FORMAT) {
      note(store, read(store).getIndex() + 1, format);
    }
  }

  /** Makes every node check again what it has allowed so far. */
  public static void note(Transaction store, long index, int format) {
    Revocations.Builder list = read(store).toBuilder();
    if (format >= COMPARABLE_SINCE_FORMAT && !list.hasReadmittedSince()) {
      list.setReadmittedSince(list.getIndex());
    }
    save(store, list.setIndex(index));
  }

  /** Makes the workers check their readers again. Jobs, and what they keep, are not concerned. */
  public static void noteMove(Transaction store, long index) {
    save(store, read(store).toBuilder().setMoved(index));
  }

  private static void save(Transaction store, Revocations.Builder changed) {
    store.put(Table.REVOCATIONS.key(), changed.build().toByteArray());
  }
}
