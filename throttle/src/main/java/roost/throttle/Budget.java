package roost.throttle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongSupplier;
import roost.wire.proto.Traffic;

/**
 * The timetable of one disk, or of one direction of an uplink, in memory that processes share.
 *
 * <p>An access books its time with a compare-and-set and learns when it ends. Nobody holds a lock,
 * so a killed or paused process blocks nobody. Times are nanoseconds of the machine's monotonic
 * clock, and are handed in.
 *
 * <p>Foreground work queues first come, first served. While it wants the device, repair goes ahead
 * of that queue, but spaces its accesses out to a fixed share. Otherwise repair queues like it.
 * Where no limit says how fast the device is, only repair waits, for its {@link RepairPace}.
 */
final class Budget {
  static final int BYTES = 128;
  static final double REPAIR_SHARE = 0.15;
  static final double URGENT_SHARE = 0.5;

  /**
   * Repair books this much time at once, which bounds the burst that a job can find ahead of it.
   */
  private static final double REPAIR_UNIT_NANOS = 100e6;

  private static final int REPAIR_UNIT_AT_UNKNOWN_SPEED = 1 << 20;

  /** Lets a caller that overslept make the time up. */
  private static final long SLACK_NANOS = 2_000_000;

  /** Foreground work wants a device of which it takes a quarter or more. */
  private static final int DEMAND_FACTOR = 4;

  private static final long LONGEST_DEMAND_NANOS = 500_000_000;

  private static final VarHandle SLOT =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int NANOS_PER_BYTE = 0;
  private static final int SEEK_NANOS = 8;
  private static final int LAST_USED = 16;
  private static final int FREE_AT = 24;
  private static final int WANTED_UNTIL = 32;
  private static final int REPAIR_TURN = 40;
  private static final int URGENT_TURN = 48;
  private static final int ARM = 56;

  // Running totals for whoever measures: bytes and then nanoseconds, of each kind of traffic.
  private static final int FOREGROUND_TOTALS = 64;
  private static final int REPAIR_TOTALS = 80;
  private static final int SEEKS = 96;

  private final ByteBuffer slots;
  private final LongSupplier wallMillis;

  /** Not shared, since only the worker's own process repairs. */
  private final RepairPace pace;

  Budget(ByteBuffer slots, RepairPace pace, LongSupplier wallMillis) {
    this.pace = pace;
    this.wallMillis = wallMillis;
    this.slots = slots;
  }

  /** Sets the limits, where 0 is none, and drops bookings from before a restart of the clock. */
  void configure(double mibPerSecond, double seekMillis, long now) {
    double nanosPerByte = mibPerSecond == 0 ? 0 : 1e9 / (mibPerSecond * (1 << 20));
    long lastUsed = get(LAST_USED);
    if (lastUsed == 0 || lastUsed - now > LONGEST_DEMAND_NANOS) {
      for (int slot = LAST_USED; slot <= URGENT_TURN; slot += Long.BYTES) {
        SLOT.setVolatile(slots, slot, now);
      }
    }
    SLOT.setVolatile(slots, NANOS_PER_BYTE, Double.doubleToLongBits(nanosPerByte));
    SLOT.setVolatile(slots, SEEK_NANOS, (long) (seekMillis * 1e6));
  }

  /** Books an access to a file, with a seek unless it continues the last one. Returns its end. */
  long bookAccess(Traffic traffic, long fileId, long offset, long bytes, long now) {
    long seek = get(SEEK_NANOS);
    if (seek != 0) {
      long previous = (long) SLOT.getAndSet(slots, ARM, place(fileId, offset + bytes));
      seek = previous == place(fileId, offset) ? 0 : seek;
    }
    return book(traffic, bytes, seek, now);
  }

  /** Books a transfer, and returns its end. */
  long bookTransfer(Traffic traffic, long bytes, long now) {
    return book(traffic, bytes, 0, now);
  }

  double repairUnitBytes() {
    return nanosPerByte() == 0 ? REPAIR_UNIT_AT_UNKNOWN_SPEED : REPAIR_UNIT_NANOS / nanosPerByte();
  }

  boolean isWanted(long now) {
    return get(WANTED_UNTIL) > now;
  }

  long foregroundBytes() {
    return get(FOREGROUND_TOTALS);
  }

  private long book(Traffic traffic, long bytes, long seekNanos, long now) {
    double nanosPerByte = nanosPerByte();
    long cost = seekNanos + (long) (bytes * nanosPerByte);
    chargeTurnsUpTo(now);
    SLOT.getAndAdd(slots, totals(traffic), bytes);
    SLOT.getAndAdd(slots, SEEKS, seekNanos == 0 ? 0L : 1L);
    boolean urgent = traffic == Traffic.URGENT_REPAIR;
    if (traffic != Traffic.FOREGROUND && nanosPerByte != 0 && isWanted(now)) {
      long spacing = (long) (cost / (urgent ? URGENT_SHARE : REPAIR_SHARE));
      long nextTurn = advance(urgent ? URGENT_TURN : REPAIR_TURN, now, spacing, Long.MAX_VALUE);
      return nextTurn - spacing + cost;
    }
    long end = cost == 0 ? now : occupy(traffic, now - SLACK_NANOS, cost);
    if (traffic == Traffic.FOREGROUND) {
      advance(WANTED_UNTIL, end - cost, DEMAND_FACTOR * cost, end + LONGEST_DEMAND_NANOS);
    } else if (nanosPerByte == 0) {
      long wallNanos = MILLISECONDS.toNanos(wallMillis.getAsLong());
      return Math.max(end, pace.book(bytes, urgent, foregroundBytes(), now, wallNanos));
    }
    return end;
  }

  /**
   * Repair's turns take the device as they pass. Charged when booked, they would come as a burst.
   */
  private void chargeTurnsUpTo(long now) {
    long since = get(LAST_USED);
    if (since < now && SLOT.compareAndSet(slots, LAST_USED, since, now)) {
      double nanos =
          REPAIR_SHARE * Math.clamp(get(REPAIR_TURN) - since, 0, now - since)
              + URGENT_SHARE * Math.clamp(get(URGENT_TURN) - since, 0, now - since);
      if (nanos > 0) {
        occupy(Traffic.REPAIR, since, (long) nanos);
      }
    }
  }

  private long occupy(Traffic traffic, long notBefore, long nanos) {
    SLOT.getAndAdd(slots, totals(traffic) + Long.BYTES, nanos);
    return advance(FREE_AT, notBefore, nanos, Long.MAX_VALUE);
  }

  private static int totals(Traffic traffic) {
    return traffic == Traffic.FOREGROUND ? FOREGROUND_TOTALS : REPAIR_TOTALS;
  }

  private long advance(int slot, long notBefore, long nanos, long notAfter) {
    while (true) {
      long old = get(slot);
      long next = Math.max(old, Math.min(Math.max(old, notBefore) + nanos, notAfter));
      if (SLOT.compareAndSet(slots, slot, old, next)) {
        return next;
      }
    }
  }

  private double nanosPerByte() {
    return Double.longBitsToDouble(get(NANOS_PER_BYTE));
  }

  private long get(int slot) {
    return (long) SLOT.getVolatile(slots, slot);
  }

  private static long place(long fileId, long offset) {
    return (fileId + 1) * 0x9E3779B97F4A7C15L + offset;
  }
}
