package roost.meta.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import roost.meta.liveness.Leases;
import roost.meta.stored.GroupRecord;

/**
 * What stopped writers have left on each worker, which reports it as garbage only two leases later.
 * A block counts as full, so the figure is a reason to wait and no promise. Not thread-safe.
 */
final class AbandonedBlocks {
  /** A count reads each such block's record, and every waiting writer asks for one. */
  private static final long RECOUNT_MILLIS = 1000;

  private final Leases leases;
  private final long blockBytes;
  private final Map<String, Long> bytesByWorker = new HashMap<>();
  private long recountAtMillis;

  AbandonedBlocks(Leases leases, long blockBytes) {
    this.leases = leases;
    this.blockBytes = blockBytes;
  }

  long bytesOn(String worker, LongPredicate hasLiveBytes, long nowMillis) {
    if (nowMillis >= recountAtMillis) {
      recountAtMillis = nowMillis + RECOUNT_MILLIS;
      bytesByWorker.clear();
      for (Map.Entry<Long, GroupRecord> block : leases.unkept(nowMillis).entrySet()) {
        if (!hasLiveBytes.test(block.getKey())) {
          block
              .getValue()
              .getHoldersList()
              .forEach(each -> bytesByWorker.merge(each, blockBytes, Long::sum));
        }
      }
    }
    return bytesByWorker.getOrDefault(worker, 0L);
  }
}
