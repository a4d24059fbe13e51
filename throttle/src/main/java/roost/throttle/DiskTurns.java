package roost.throttle;

import java.nio.ByteBuffer;
import roost.wire.Priorities;
import roost.wire.proto.Priority;
import roost.wire.proto.Traffic;

/**
 * Whose turn it is in one lane of a disk, in memory that a worker and its runners share. Never
 * waits, and is handed the time. The thresholds are explained in journal/disk-queue.md.
 *
 * <p>One request has it at a time, so the time that it takes is its true cost, with its seeks and
 * operations, on any device. While jobs want the disk, repair goes first whenever it has had less
 * than its share of that time, and otherwise not at all. When they don't, it goes last.
 *
 * <p>A turn is a lease. Once it is overdue the disk is open to all until somebody finishes, so a
 * killed or paused process, or a hung read, holds up the others only once. A lost race between
 * processes can change the order, and nothing else. A job's code can write anything here, so a
 * number that no request could have left is ignored.
 */
final class DiskTurns {
  static final int LANE_BYTES = 24;
  static final int SHARES_BYTES = 56;

  /** The rank of a request that must wait, even if the disk is free. */
  static final long NOT_YET = Long.MAX_VALUE;

  /** No lease. */
  static final long FREE = 0;

  private static final long FIRST = Long.MIN_VALUE;
  private static final long LAST = Long.MAX_VALUE - 1;
  private static final long MILLI = 1_000_000;

  /** A request may be overtaken by shorter ones for so many times its own length. */
  private static final int PATIENCE_FACTOR = 8;

  private static final long HEAD_START_NANOS = 1000 * MILLI;

  private static final long LEAST_LEASE_NANOS = 1000 * MILLI;
  private static final int LEASE_FACTOR = 4;
  private static final long MOST_EXPECTED_NANOS = 5000 * MILLI;
  private static final long LONGEST_LEASE_NANOS =
      LEAST_LEASE_NANOS + LEASE_FACTOR * MOST_EXPECTED_NANOS;

  /** Repair's pause after the longest turn. */
  private static final long LONGEST_PAUSE_NANOS =
      (long) (LONGEST_LEASE_NANOS / Shares.of(Traffic.REPAIR));

  /** 10 kB a second. */
  private static final double MOST_NANOS_PER_BYTE = 100_000;

  /** A process that has not repeated its claim to the next turn for this long has dropped it. */
  private static final long CLAIM_NANOS = 5 * MILLI;

  /** Repair may make up for turns that it missed within this time, as it waits for other disks. */
  private static final long CREDIT_NANOS = 2000 * MILLI;

  /** Shorter requests say more about seeks than about speed. */
  private static final int LEAST_SAMPLE_BYTES = 512 << 10;

  private static final double SAMPLE_WEIGHT = 0.25;

  /**
   * A request is large if it has this length, or should take this long. Its seek then says little.
   */
  private static final int LARGE_BYTES = 4 << 20;

  private static final long LARGE_NANOS = 50 * MILLI;

  // Of the lane.
  private static final int HELD_UNTIL = 0;
  private static final int NEXT_RANK = 8;
  private static final int NEXT_CLAIMED_AT = 16;

  // Of the disk.
  private static final int WANTED_UNTIL = 0;
  private static final int REPAIR_DUE = 8;
  private static final int URGENT_DUE = 16;
  private static final int NANOS_PER_BYTE = 24;
  private static final int BYTES_IN_LARGE = 32;
  private static final int NANOS_IN_LARGE = 40;
  private static final int REFILL_DUE = 48;

  private final SharedNumbers lane;
  private final SharedNumbers shares;

  /** A disk's lanes each have a turn of their own, and have its speed and shares in common. */
  DiskTurns(ByteBuffer laneMemory, ByteBuffer sharesMemory) {
    lane = new SharedNumbers(laneMemory);
    shares = new SharedNumbers(sharesMemory);
  }

  /** Forgets an earlier start's times. The speed is 0 if it is unknown. */
  void reset(double nanosPerByte) {
    lane.clear();
    shares.clear();
    shares.setDouble(NANOS_PER_BYTE, nanosPerByte);
  }

  /** The lowest rank goes next. {@code arrival} may be shifted by {@link #headStartNanos}. */
  long rank(Traffic traffic, long bytes, long arrival, long now) {
    if (traffic == Traffic.FOREGROUND) {
      return arrival + PATIENCE_FACTOR * expectedNanos(bytes);
    }
    if (now >= shares.getTime(due(traffic), now, LONGEST_PAUSE_NANOS)) {
      return FIRST;
    }
    return isWanted(now) ? NOT_YET : LAST;
  }

  /** How long a job's request may overtake those of normal priority. So none waits for ever. */
  static long headStartNanos(Priority priority) {
    return Priorities.rank(priority) * HEAD_START_NANOS;
  }

  /** Returns the lease for {@link #finish}, or else {@link #FREE} and claims the next turn. */
  long tryTake(long rank, long bytes, long now) {
    long held = lane.get(HELD_UNTIL);
    if (held != FREE && (now > held || held > now + 2 * LONGEST_LEASE_NANOS)) {
      return held;
    }
    long claimedAt = lane.getTime(NEXT_CLAIMED_AT, now, LEAST_LEASE_NANOS);
    if (rank > lane.get(NEXT_RANK) && claimedAt > now - CLAIM_NANOS) {
      return FREE;
    }
    long lease = now + LEAST_LEASE_NANOS + LEASE_FACTOR * expectedNanos(bytes);
    if (lane.compareAndSet(HELD_UNTIL, FREE, lease)) {
      lane.set(NEXT_CLAIMED_AT, 0);
      return lease;
    }
    lane.set(NEXT_RANK, rank);
    lane.set(NEXT_CLAIMED_AT, now);
    return FREE;
  }

  /** Ends a turn that had the disk for {@code nanos}. */
  void finish(long lease, Traffic traffic, long bytes, long nanos, long now) {
    long cost = measure(bytes, nanos);
    if (bytes >= LEAST_SAMPLE_BYTES) {
      double old = nanosPerByte();
      double sample = (double) cost / bytes;
      shares.setDouble(NANOS_PER_BYTE, old == 0 ? sample : old + SAMPLE_WEIGHT * (sample - old));
    }
    long start = now - cost;
    if (traffic == Traffic.FOREGROUND) {
      noteDemand(now, cost);
    } else {
      long from =
          isWanted(start) ? Math.max(shares.get(due(traffic)), start - CREDIT_NANOS) : start;
      shares.set(due(traffic), from + (long) (cost / Shares.of(traffic)));
    }
    lane.compareAndSet(HELD_UNTIL, lease, FREE);
  }

  /** Returns what a request has cost the disk, and counts a large one towards its speed. */
  long measure(long bytes, long nanos) {
    // Whoever was paused, or shared the disk, has not measured it.
    long cost = Math.min(nanos, LEAST_LEASE_NANOS + LEASE_FACTOR * expectedNanos(bytes));
    if (isLarge(bytes)) {
      shares.add(BYTES_IN_LARGE, bytes);
      shares.add(NANOS_IN_LARGE, cost);
    }
    return cost;
  }

  boolean isLarge(long bytes) {
    return bytes >= LARGE_BYTES || expectedNanos(bytes) >= LARGE_NANOS;
  }

  /** Counts a foreground access that needed no turn. */
  void noteDemand(long end, long nanos) {
    Shares.noteDemand(shares, WANTED_UNTIL, end, nanos);
  }

  boolean isWanted(long now) {
    return shares.getTime(WANTED_UNTIL, now, LONGEST_PAUSE_NANOS) > now;
  }

  /** How much the disk moves in this time, or 0 before it has been measured. */
  long bytesIn(long nanos) {
    double nanosPerByte = nanosPerByte();
    return nanosPerByte == 0 ? 0 : (long) (nanos / nanosPerByte);
  }

  /** The bytes a second of the large requests since the last call, or 0 if there were none. */
  long takeSpeed() {
    long nanos = shares.getAndSet(NANOS_IN_LARGE, 0);
    long bytes = shares.getAndSet(BYTES_IN_LARGE, 0);
    return nanos > 0 && bytes > 0 ? (long) (1e9 * bytes / nanos) : 0;
  }

  private long expectedNanos(long bytes) {
    return Math.min((long) (bytes * nanosPerByte()), MOST_EXPECTED_NANOS);
  }

  private double nanosPerByte() {
    double measured = shares.getDouble(NANOS_PER_BYTE);
    return measured > 0 && measured <= MOST_NANOS_PER_BYTE ? measured : 0;
  }

  private static int due(Traffic traffic) {
    return switch (traffic) {
      case URGENT_REPAIR -> URGENT_DUE;
      case REFILL -> REFILL_DUE;
      default -> REPAIR_DUE;
    };
  }
}
