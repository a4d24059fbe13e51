package roost.store;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import roost.store.disk.Disk;

/**
 * Tells a disk that hangs from one that is busy. A sync can wait long behind all that the machine
 * has written, but the device then keeps finishing writes. See journal/busy-is-not-hung.md.
 */
final class HangCheck {
  /** One stuck operation is enough in the end, whatever the others do. */
  private static final long MORE_IF_BUSY_NANOS = DiskWatch.PATIENCE.toNanos() - Disk.HUNG_NANOS;

  private final LongPredicate isOverdueAt;
  private final List<? extends LongSupplier> finishedWrites;
  private final long[] counts;
  private final long[] movedAt;

  /**
   * Begins to watch.
   *
   * @param isOverdueAt as {@link Disk#isHung}
   * @param finishedWrites a count for each disk. The probe keeps that of an idle one moving
   */
  HangCheck(LongPredicate isOverdueAt, List<? extends LongSupplier> finishedWrites, long now) {
    this.isOverdueAt = isOverdueAt;
    this.finishedWrites = finishedWrites;
    counts = finishedWrites.stream().mapToLong(LongSupplier::getAsLong).toArray();
    movedAt = new long[counts.length];
    Arrays.fill(movedAt, now);
  }

  /** What shows that a disk hangs, if anything does. Ask about once a second. */
  synchronized Optional<String> evidence(long now) {
    for (int disk = 0; disk < counts.length; disk++) {
      long count = finishedWrites.get(disk).getAsLong();
      if (count != counts[disk]) {
        counts[disk] = count;
        movedAt[disk] = now;
      }
    }
    if (isOverdueAt.test(now)
        && Arrays.stream(movedAt).anyMatch(at -> now - at > Disk.HUNG_NANOS)) {
      return Optional.of("an operation is overdue, and a disk finishes no writes");
    }
    return isOverdueAt.test(now - MORE_IF_BUSY_NANOS)
        ? Optional.of("an operation has taken a minute, though the disks finish writes")
        : Optional.empty();
  }
}
