package roost.throttle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import roost.wire.proto.LinkUse;
import roost.wire.proto.Traffic;

/**
 * One direction of a rack's uplink, divided between jobs and repair. Handed the time.
 *
 * <p>Foreground work queues in its {@link Budget}. While it wants the link, repair goes ahead of
 * that queue, but spaces its transfers out to a fixed share. Otherwise repair queues like it. Where
 * no limit says how fast the link is, only repair waits: for its {@link RepairPace}, which knows
 * this worker's jobs, and for the rate that the leader grants, who knows the whole rack's.
 */
final class Uplink {
  static final int BYTES = Budget.BYTES;

  /** So that a grant which rises soon takes effect. */
  private static final long LONGEST_WAIT_NANOS = 10_000_000_000L;

  // In the gaps between the budget's numbers.
  private static final int LAST_USED = 16;
  private static final int WANTED_UNTIL = 32;
  private static final int REPAIR_TURN = 40;
  private static final int URGENT_TURN = 48;

  private final SharedNumbers numbers;
  private final Budget budget;
  private final LongSupplier wallMillis;

  /** Not shared, since only the worker's own process repairs. */
  private final RepairPace pace = new RepairPace();

  private final AtomicLong grantedTurn = new AtomicLong(Long.MIN_VALUE);
  private volatile long grantedBytesPerSecond;

  Uplink(ByteBuffer memory, LongSupplier wallMillis) {
    numbers = new SharedNumbers(memory);
    budget = new Budget(memory);
    this.wallMillis = wallMillis;
  }

  /** Sets the limit, where 0 is none, and drops bookings from before a restart of the clock. */
  void configure(double mibPerSecond, long now) {
    long lastUsed = numbers.get(LAST_USED);
    if (lastUsed == 0 || lastUsed - now > Shares.LONGEST_DEMAND_NANOS) {
      budget.dropBookings(now);
      for (int slot : new int[] {LAST_USED, WANTED_UNTIL, REPAIR_TURN, URGENT_TURN}) {
        numbers.set(slot, now);
      }
    }
    limit(mibPerSecond);
  }

  /** For a process that joins others. */
  void limit(double mibPerSecond) {
    budget.configure(mibPerSecond, 0);
  }

  /** Books a transfer, and returns its end. */
  long book(Traffic traffic, long bytes, long now) {
    chargeTurnsUpTo(now);
    long cost = budget.count(traffic, bytes);
    if (traffic == Traffic.FOREGROUND) {
      long end = budget.book(traffic, cost, now).end();
      Shares.noteDemand(numbers, WANTED_UNTIL, end, cost);
      return end;
    }
    boolean urgent = traffic == Traffic.URGENT_REPAIR;
    if (!budget.isLimited()) {
      long wallNanos = MILLISECONDS.toNanos(wallMillis.getAsLong());
      long paced = pace.book(bytes, urgent, budget.foregroundBytes(), now, wallNanos);
      return urgent ? paced : Math.max(paced, takeGranted(bytes, now));
    }
    if (numbers.get(WANTED_UNTIL) <= now) {
      return budget.book(traffic, cost, now).end();
    }
    // Gathering takes its turns here among the repairs.
    long spacing = (long) (cost / Shares.of(urgent ? traffic : Traffic.REPAIR));
    long nextTurn =
        numbers.advance(urgent ? URGENT_TURN : REPAIR_TURN, now, spacing, Long.MAX_VALUE);
    return nextTurn - spacing + cost;
  }

  /** 0 is no limit. */
  void grantRepair(long bytesPerSecond) {
    grantedBytesPerSecond = bytesPerSecond;
  }

  private long takeGranted(long bytes, long now) {
    long rate = grantedBytesPerSecond;
    if (rate <= 0) {
      grantedTurn.set(now);
      return now;
    }
    long spacing = (long) (1e9 * bytes / rate);
    long turn =
        grantedTurn.updateAndGet(next -> Math.clamp(next, now, now + LONGEST_WAIT_NANOS) + spacing);
    return turn - spacing;
  }

  LinkUse use() {
    long jobs = budget.foregroundBytes();
    return LinkUse.newBuilder().setJobs(jobs).setRepair(budget.bytes() - jobs).build();
  }

  /** Repair's turns take the link as they pass. Charged when booked, they would come as a burst. */
  private void chargeTurnsUpTo(long now) {
    long since = numbers.get(LAST_USED);
    if (now - since > 0 && numbers.compareAndSet(LAST_USED, since, now)) {
      double nanos =
          Shares.of(Traffic.REPAIR) * Math.clamp(numbers.get(REPAIR_TURN) - since, 0, now - since)
              + Shares.of(Traffic.URGENT_REPAIR)
                  * Math.clamp(numbers.get(URGENT_TURN) - since, 0, now - since);
      if (nanos > 0) {
        budget.occupy(Traffic.REPAIR, since, (long) nanos);
      }
    }
  }
}
