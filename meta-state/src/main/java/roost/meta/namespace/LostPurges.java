package roost.meta.namespace;

import java.nio.ByteBuffer;
import roost.consensus.Transaction;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * Lets an admin repeat a purge of what came and went in changes that were lost. Nothing is left to
 * remove, but the next import would store it again.
 */
public final class LostPurges {
  public static final int SINCE_FORMAT = 8;

  /** In the cluster's life. No stored entry has paid for these marks. */
  public static final long MOST = 100_000;

  private LostPurges() {}

  /** For a path that neither the tree nor the trash has. */
  public static void mark(Transaction store, FilePath path) throws RoostException {
    if (!PurgeMarks.addAbsent(store, path)) {
      return;
    }
    byte[] stored = store.get(Table.PURGE_MARKS.key());
    long count = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    if (count >= MOST) {
      throw new RoostException(
          ErrorCode.INVALID,
          "%s does not exist, and %d such paths are marked, which is the limit. Nothing was changed. Delete the files at their source, or imports will store them again"
              .formatted(path, MOST));
    }
    store.put(Table.PURGE_MARKS.key(), ByteBuffer.allocate(Long.BYTES).putLong(count + 1).array());
  }
}
