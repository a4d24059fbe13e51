package roost.wire.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import roost.wire.AwakeClock;
import roost.wire.proto.WorkerInfo;

/**
 * The health of all workers, for one leader's term. It keeps the leader's clock, which counts from
 * the election and skips the leader's own pauses. Thread-safe, and no lock covers more than one
 * worker, so storage and the scheduler never wait for each other here.
 */
public final class HealthView {
  public static final Duration PING_INTERVAL = Duration.ofMillis(100);

  /** How long a mass silence is waited out. */
  public static final long MASS_PATIENCE_MILLIS = 30_000;

  private static final int FEWEST_IN_A_MASS = 8;
  private static final int FEWEST_RACKS_IN_A_MASS = 3;
  private static final int DEATHS_BESIDE_A_RACK = 2;
  private static final long SPREAD_OF_A_MASS_MILLIS = 1000;

  /** The leader looks at the time several times a second, so a longer gap was a pause. */
  private static final Duration LONGEST_GAP = Duration.ofMillis(500);

  private final long delayMillis;
  private final AwakeClock clock;
  private final Map<String, Vitals> workers = new ConcurrentSkipListMap<>();
  private final Links links = new Links();
  private final RackOutages outages;
  private final Verdicts verdicts = new Verdicts();
  private volatile Set<String> unfitForJobs = Set.of();
  private volatile Set<String> inMaintenance = Set.of();
  private volatile boolean strained;
  private volatile Speeds speeds = Speeds.UNKNOWN;

  public HealthView(Duration repairDelay, long monotonicNanos) {
    delayMillis = repairDelay.toMillis();
    outages = new RackOutages(delayMillis);
    clock = new AwakeClock(LONGEST_GAP, monotonicNanos);
  }

  /** Returns for how many milliseconds this leader has been awake. */
  public synchronized long advance(long monotonicNanos) {
    return NANOSECONDS.toMillis(clock.advance(monotonicNanos));
  }

  public Vitals of(WorkerInfo worker) {
    return workers.computeIfAbsent(
        worker.getName(), unused -> new Vitals(worker, new Absence(delayMillis, now())));
  }

  /**
   * Call it every {@link #PING_INTERVAL}.
   *
   * @param silence as {@link roost.wire.rpc.Rpc#silence}
   */
  public void pingTheQuiet(BiFunction<String, Duration, Duration> silence) {
    workers.values().forEach(worker -> worker.pingIfQuiet(silence, now()));
  }

  /**
   * Brings {@link #links}, {@link #speeds} and {@link #unfitForJobs} up to date with the latest
   * reports.
   */
  public void weighReports() {
    List<Vitals> live = those(worker -> worker.status(now()) == Status.LIVE).toList();
    outages.weigh(workers.values(), now());
    links.weigh(workers.values(), live, now());
    speeds = new Speeds(live.stream().map(Vitals::report).toList());
    List<String> hung =
        live.stream().filter(worker -> worker.report().getHung()).map(Vitals::name).toList();
    Set<String> unfit = new HashSet<>(links.cutOff());
    unfit.addAll(links.losingLargePackets());
    // If most disks hang, they are more likely busy than broken, and no others would do better.
    if (2 * hung.size() <= live.size()) {
      unfit.addAll(hung);
    }
    unfitForJobs = Set.copyOf(unfit);
  }

  /**
   * A line for each worker whose health has changed since the last call. Only whoever takes the
   * reports may ask.
   */
  public List<String> newVerdicts() {
    return verdicts.changes(workers.values(), links, now());
  }

  public Links links() {
    return links;
  }

  /**
   * Whether workers are excused or on probation, so that data moved for balance might move back.
   */
  public boolean isUnsettled() {
    return workers.values().stream()
        .anyMatch(worker -> worker.isExcused(now()) || outages.isOnProbation(worker, now()));
  }

  /** The workers that may stop at any moment, and so take no new data or tasks. */
  public Set<String> inMaintenance() {
    return inMaintenance;
  }

  public void setInMaintenance(Set<String> names) {
    workers.forEach((name, worker) -> worker.setInMaintenance(names.contains(name)));
    inMaintenance = Set.copyOf(names);
  }

  /** See {@link Vitals#absentMillis}. */
  public long absentMillis(String worker) {
    Vitals vitals = workers.get(worker);
    return vitals == null ? now() : vitals.absentMillis(now());
  }

  public Speeds speeds() {
    return speeds;
  }

  /** The workers that show life, but whose links or disks carry no work. */
  public Set<String> unfitForJobs() {
    return unfitForJobs;
  }

  /** Brings {@link #isStrained} up to date. Call it at each of the scheduler's ticks. */
  public void weighSessions(long nowMillis) {
    strained =
        isMass(
            those(
                    each ->
                        each.sinceLapseMillis(nowMillis) < MASS_PATIENCE_MILLIS
                            || isAboutToLapse(each, nowMillis))
                .filter(each -> !each.isInMaintenance())
                .map(Vitals::info));
  }

  /** Workers that fall silent together were last heard at slightly different times. */
  private static boolean isAboutToLapse(Vitals worker, long nowMillis) {
    long left = -worker.lapseMillis(nowMillis);
    return left > 0 && left <= SPREAD_OF_A_MASS_MILLIS;
  }

  /** Whether so many sessions have lately lapsed that the cluster seems overloaded. */
  public boolean isStrained() {
    return strained;
  }

  /** Whether jobs should give a worker up. Under strain, its work would go to others as busy. */
  public boolean isGone(Vitals worker, long nowMillis) {
    return worker.lapseMillis(nowMillis) >= (strained ? MASS_PATIENCE_MILLIS : 0);
  }

  /**
   * Machines die one by one, or a rack at a time. If more are silent than that explains, they are
   * more likely overloaded, or the leader deaf.
   */
  public static boolean isMass(Stream<WorkerInfo> silent) {
    LongSummaryStatistics racks =
        silent.collect(groupingBy(WorkerInfo::getRack, counting())).values().stream()
            .mapToLong(Long::longValue)
            .summaryStatistics();
    return racks.getSum() >= FEWEST_IN_A_MASS
        && racks.getCount() >= FEWEST_RACKS_IN_A_MASS
        && racks.getSum() - racks.getMax() > DEATHS_BESIDE_A_RACK;
  }

  private Stream<Vitals> those(Predicate<Vitals> test) {
    return workers.values().stream().filter(test);
  }

  private long now() {
    return NANOSECONDS.toMillis(clock.nanos());
  }
}
