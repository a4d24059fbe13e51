package roost.wire.health;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.List;

/**
 * Tells an outage from a loss. Machines die one by one, so a rack whose workers fall silent
 * together has lost its switch or its power, and still has its disks. Those workers are excused for
 * a minute, each time, or until the rack is back. See journal/outages-and-maintenance.md.
 */
public final class RackOutages {
  /** Fewer silent workers than this are ordinary failures, even if they are a whole rack. */
  public static final int FEWEST_WORKERS = 3;

  /** After so many repair delays, all of a silent rack's data is repaired. */
  public static final int DELAYS = 4;

  /** A minute, and the time to find the leader again. */
  private static final long LONGEST_EXCUSE_MILLIS = 60_000 + Vitals.FIRST_CONTACT_MILLIS;

  /** A rack that stayed away for longer may well go again. An hour by default. */
  private static final int DELAYS_OF_PROBATION = 30;

  /**
   * A report's period and some slack. So the outage is known before any of them counts as silent.
   */
  private static final long QUIET_MILLIS = 1500;

  private static final long TOGETHER_MILLIS = 10_000;

  /** One that is cabled apart, or has the wrong label, may go on. */
  private static final int QUIET_FOR_EACH_THAT_REPORTS = 9;

  private final long delayMillis;

  RackOutages(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  void weigh(Collection<Vitals> workers, long nowMillis) {
    List<Vitals> fallen =
        workers.stream()
            .filter(each -> each.unheardMillis(nowMillis) >= QUIET_MILLIS)
            .filter(each -> each.unheardMillis(nowMillis) < TOGETHER_MILLIS)
            .filter(each -> !each.isInMaintenance())
            .toList();
    fallen.stream()
        .collect(groupingBy(each -> each.info().getRack()))
        .forEach(
            (rack, quiet) -> {
              if (quiet.size() >= FEWEST_WORKERS
                  && quiet.size()
                      >= QUIET_FOR_EACH_THAT_REPORTS * reporting(rack, workers, nowMillis)) {
                long millis = Math.min(LONGEST_EXCUSE_MILLIS, DELAYS * delayMillis);
                quiet.forEach(each -> each.excuseForOutage(millis));
              }
            });
    workers.stream()
        .filter(each -> each.isInOutage(nowMillis))
        .collect(groupingBy(each -> each.info().getRack()))
        .forEach(
            (rack, away) -> {
              if (isBack(rack, away, workers, nowMillis)) {
                away.forEach(Vitals::endOutage);
              }
            });
  }

  /**
   * Whether workers have stopped returning, and the outage no longer explains those that are away.
   * After a power cut machines take their time, so only a few are then ordinary failures.
   */
  private static boolean isBack(
      String rack, List<Vitals> away, Collection<Vitals> workers, long nowMillis) {
    long lasted =
        away.stream().mapToLong(each -> each.unheardMillis(nowMillis)).max().orElseThrow();
    List<Vitals> back =
        workers.stream()
            .filter(each -> each.info().getRack().equals(rack) && !each.isInOutage(nowMillis))
            .filter(each -> nowMillis - each.outageReturnMillis() < lasted)
            .toList();
    return !back.isEmpty()
        && back.stream()
            .allMatch(each -> nowMillis - each.outageReturnMillis() >= Vitals.FIRST_CONTACT_MILLIS)
        && (away.size() < FEWEST_WORKERS
            || back.stream().filter(Vitals::ranThroughOutage).count() >= away.size());
  }

  private static long reporting(String rack, Collection<Vitals> workers, long nowMillis) {
    return workers.stream()
        .filter(each -> each.info().getRack().equals(rack))
        .filter(each -> each.unheardMillis(nowMillis) < QUIET_MILLIS)
        .count();
  }

  /** Whether it has lately come back from an outage that outlasted its excuse. */
  boolean isOnProbation(Vitals worker, long nowMillis) {
    return nowMillis - worker.lateReturnMillis() < DELAYS_OF_PROBATION * delayMillis;
  }
}
