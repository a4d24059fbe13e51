package roost.shuffle.source;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * How far each of a job's homes has got at this source, in serials of batches, and whether it is
 * still expected back. A home's lot is known by its first partition. Thread-safe.
 */
final class Followers {
  /** A home is waited for this long, and a round of the sources, and thrice its last gap. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** What each source may add to a home's round, with a handshake. See journal/segments.md. */
  private static final long NANOS_PER_SOURCE = Duration.ofMillis(30).toNanos();

  private static final int PATIENT_GAPS = 3;
  private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(20).toNanos();

  /** Where a home that follows the log will stop. */
  static final long NO_END = Long.MAX_VALUE;

  private static final class Follower {
    int partitions;
    long next;
    long last;
    long lastPull;
    long patience;
    long deadline;
    boolean pulling;
    boolean keepsUp = true;
    boolean recalled;

    boolean isExpected(long now) {
      return pulling || now - deadline < 0;
    }
  }

  private final Map<Integer, Follower> byLot = new HashMap<>();
  private final LongSupplier clock;
  private long patience = PATIENCE_NANOS;
  private int partitions;
  private int followedPartitions;
  private long latestSerial = -1;
  private long firstBatchAt;

  /** The latest serial when the outputs were first named. Nobody follows the log beyond it. */
  private long namedAt = NO_END;

  Followers(LongSupplier clock) {
    this.clock = clock;
  }

  /** So many partitions have homes, and each home goes round so many sources. */
  synchronized void expect(int housedPartitions, int sources) {
    partitions = housedPartitions;
    patience = PATIENCE_NANOS + sources * NANOS_PER_SOURCE;
  }

  synchronized void batchCame(long serial) {
    firstBatchAt = latestSerial < 0 ? clock.getAsLong() : firstBatchAt;
    latestSerial = serial;
  }

  synchronized void outputsNamed() {
    namedAt = Math.min(namedAt, latestSerial);
  }

  /** A lot asks for the batches between two serials. */
  synchronized void beginPull(List<Integer> lot, long next, long last) {
    long now = clock.getAsLong();
    Follower follower = byLot.get(lot.getFirst());
    if (follower == null) {
      follower = new Follower();
      follower.lastPull = now;
      byLot.put(lot.getFirst(), follower);
    } else if (!follower.isExpected(now)) {
      recallAll(now);
    }
    // Lots that began with its other partitions are gone, and will never ask again.
    lot.stream()
        .skip(1)
        .map(byLot::remove)
        .filter(Objects::nonNull)
        .forEach(gone -> followedPartitions -= gone.partitions);
    followedPartitions += lot.size() - follower.partitions;
    follower.partitions = lot.size();
    follower.patience =
        patience + PATIENT_GAPS * Math.min(now - follower.lastPull, LONGEST_GAP_NANOS);
    follower.pulling = true;
    follower.recalled = false;
    follower.next = next;
    follower.last = last;
  }

  /** Homes that stalled together come back together, so the first waits once for the others. */
  private void recallAll(long now) {
    for (Follower follower : byLot.values()) {
      if (!follower.isExpected(now) && !follower.recalled) {
        follower.recalled = true;
        follower.keepsUp = false;
        follower.deadline = now + patience;
      }
    }
  }

  /** A home that needed a segment is behind, and memory no longer waits for it. */
  synchronized void served(List<Integer> lot, long next, boolean fromMemory) {
    Follower follower = byLot.get(lot.getFirst());
    if (follower != null) {
      follower.next = next;
      follower.keepsUp = fromMemory;
    }
  }

  synchronized void endPull(List<Integer> lot) {
    Follower follower = byLot.get(lot.getFirst());
    if (follower != null) {
      follower.pulling = false;
      follower.lastPull = clock.getAsLong();
      follower.deadline = follower.lastPull + follower.patience;
    }
  }

  /** The least serial that a home which keeps up has yet to pull. */
  synchronized long firstAwaited() {
    long now = clock.getAsLong();
    if (namedAt != NO_END) {
      return NO_END;
    }
    if (followedPartitions < partitions && now - firstBatchAt < patience) {
      return 0;
    }
    long least = NO_END;
    for (Follower follower : byLot.values()) {
      if (follower.keepsUp && follower.last == NO_END && follower.isExpected(now)) {
        least = Math.min(least, follower.next);
      }
    }
    return least;
  }

  /** How many of the homes that are expected have yet to pull something between two serials. */
  synchronized int lacking(long first, long last) {
    long now = clock.getAsLong();
    int count = 0;
    for (Follower follower : byLot.values()) {
      long end = follower.last == NO_END ? namedAt : follower.last;
      if (Math.max(first, follower.next) <= Math.min(last, end) && follower.isExpected(now)) {
        count++;
      }
    }
    return count;
  }
}
