package roost.meta.repair;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import roost.wire.proto.LinkUse;

/**
 * Keeps repair from filling one direction of a rack's uplink while jobs use it. A worker can't do
 * that alone: the jobs may be its mates', and a job that is crowded out looks like one that wants
 * little. So repair leaves a fifth of the link free, the jobs grow into that, and repair gives way
 * again. The link's speed is the most that it has carried. Not thread-safe. See
 * journal/repair-on-full-links.md.
 */
final class RackLink {
  private static final long PERIOD_MILLIS = 1000;
  private static final double MOST_FILLED = 0.8;
  private static final double LEAST_FOR_REPAIR = 0.15;
  private static final double SLOWEST_BYTES_PER_SECOND = 8 << 20;

  /** A shorter burst may only have filled the sockets' buffers. */
  private static final int PERIODS_OF_A_PEAK = 3;

  /** Repair begins each cycle free, or a link that was never full would seem slow for ever. */
  private static final int FREE_PERIODS = PERIODS_OF_A_PEAK + 2;

  private static final int PERIODS_OF_A_CYCLE = 60;

  /** Jobs and repairs both pause for so long between their bursts. */
  private static final int PERIODS_OF_A_PAUSE = 3;

  /**
   * Workers share the grant as they used the last. So that one can begin, each gets this much of an
   * even share.
   */
  private static final double EVEN_SHARE = 0.2;

  /** A worker's last totals, and its bytes a second before them. */
  private record Rates(LinkUse totals, long millis, double jobs, double repair) {}

  private final Map<String, Rates> byWorker = new HashMap<>();
  private final Deque<Double> carried = new ArrayDeque<>();
  private long weighedMillis;
  private double peak = SLOWEST_BYTES_PER_SECOND;
  private double jobs;
  private double repair;
  private int periodsWithoutJobs = PERIODS_OF_A_PAUSE;
  private int periodsWithoutRepair = PERIODS_OF_A_PAUSE;
  private int periodOfCycle;

  /** Takes a worker's report, and returns the bytes a second for its repairs, or 0 for any. */
  long grant(String worker, LinkUse totals, long nowMillis) {
    Rates rates = byWorker.computeIfAbsent(worker, _ -> new Rates(totals, nowMillis, 0, 0));
    // Reports come early when there is news.
    if (nowMillis - rates.millis >= PERIOD_MILLIS * 3 / 4) {
      double seconds = (nowMillis - rates.millis) / 1e3;
      // The totals start afresh with a new process.
      rates =
          new Rates(
              totals,
              nowMillis,
              Math.max(0, totals.getJobs() - rates.totals.getJobs()) / seconds,
              Math.max(0, totals.getRepair() - rates.totals.getRepair()) / seconds);
      byWorker.put(worker, rates);
    }
    if (nowMillis - weighedMillis >= PERIOD_MILLIS) {
      weigh(nowMillis);
    }
    if (periodsWithoutJobs >= PERIODS_OF_A_PAUSE || periodOfCycle < FREE_PERIODS) {
      return 0;
    }
    double forAll = Math.max(LEAST_FOR_REPAIR * peak, MOST_FILLED * peak - jobs);
    double ofTheUse = repair == 0 ? 0 : Math.min(1, rates.repair / repair);
    double share = forAll * Math.max(EVEN_SHARE / byWorker.size(), ofTheUse);
    // Whoever wants it may have what the others leave.
    return (long) Math.max(share, rates.repair + forAll - repair);
  }

  private void weigh(long nowMillis) {
    weighedMillis = nowMillis;
    byWorker
        .values()
        .removeIf(rates -> nowMillis - rates.millis > PERIODS_OF_A_PAUSE * PERIOD_MILLIS);
    jobs = byWorker.values().stream().mapToDouble(Rates::jobs).sum();
    repair = byWorker.values().stream().mapToDouble(Rates::repair).sum();
    periodsWithoutJobs = jobs > 0 ? 0 : Math.min(PERIODS_OF_A_PAUSE, periodsWithoutJobs + 1);
    periodsWithoutRepair = repair > 0 ? 0 : Math.min(PERIODS_OF_A_PAUSE, periodsWithoutRepair + 1);
    periodOfCycle =
        periodsWithoutRepair < PERIODS_OF_A_PAUSE ? (periodOfCycle + 1) % PERIODS_OF_A_CYCLE : 0;
    carried.add(jobs + repair);
    if (carried.size() == PERIODS_OF_A_PEAK) {
      peak = Math.max(peak, Collections.min(carried));
      carried.remove();
    }
  }
}
