package roost.scheduler.core.workers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.wire.health.Cuts;

/**
 * The workers that one job may use: the live ones that have its job code, less those that are cut
 * off from the others. Tasks of two job codes could add up to an output that neither would write.
 *
 * <p>A cut costs a job nothing until it holds the job up: a home keeps reporting a source that it
 * can't reach, or an attempt fails or stalls while the leader finds workers cut off. The job then
 * does without those, and without the fewest others that leave no reported link among the rest. The
 * set only grows, so the job gathers on one side and can't swing between two. See
 * journal/lasting-cuts.md.
 */
public final class Crew {
  /** A link is broken once it is reported again after this long. A death shows sooner. */
  private static final long LASTING_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * Nothing tells of a cut's end, so a worker gets another chance, after twice as long each time.
   */
  private static final long FIRST_EXCLUSION_NANOS = Duration.ofMinutes(2).toNanos();

  /** The pauses between so many add up to three seconds. */
  private static final int FAILURES_ACROSS_A_CUT = 6;

  /** Long enough for the job's own workers to restart, or to find a new scheduler. */
  private static final long OUTDATED_NANOS = Duration.ofSeconds(30).toNanos();

  private record Link(Worker reader, Worker source) {}

  private record Reported(long first, long last) {}

  /** Hundreds of jobs ask for theirs at every tick. */
  private record Listing(
      List<Worker> all, Set<String> spared, Set<String> excluded, List<Worker> employed) {
    @SuppressWarnings("ReferenceEquality") // Comparing the workers is what this saves.
    boolean isOf(List<Worker> allNow, Set<String> sparedNow, Set<String> excludedNow) {
      return all == allNow && spared.equals(sparedNow) && excluded.equals(excludedNow);
    }
  }

  private final Context context;
  private final Roster roster;
  private final String jobCode;
  private final Map<Link, Reported> links = new LinkedHashMap<>();
  private final SortedMap<String, Long> excludedUntil = new TreeMap<>();
  private final Map<String, Integer> exclusions = new HashMap<>();
  private final Map<Worker, Worker> unread = new HashMap<>();
  private final Set<String> spared = new TreeSet<>();
  private boolean heldUp;
  private long upToDateAt;
  private @Nullable Listing listing;

  public Crew(Context context, Roster roster, String jobCode) {
    this.context = context;
    this.roster = roster;
    this.jobCode = jobCode;
    upToDateAt = context.now();
  }

  public boolean has(Worker worker) {
    return worker.live && !hasOtherCode(worker) && !excludedUntil.containsKey(worker.name());
  }

  /** Whether it may get tasks and partitions. A spared worker still serves what it has. */
  public boolean employs(Worker worker) {
    return has(worker) && !spares(worker.name());
  }

  public boolean spares(String worker) {
    return spared.contains(worker);
  }

  public Set<String> spared() {
    return Collections.unmodifiableSet(spared);
  }

  /** The worker is too slow for this job. */
  public void spare(Worker worker) {
    spared.add(worker.name());
  }

  /** Takes back those that are no longer slow, or all if nobody else is left. */
  public void stopSparingAllBut(Predicate<String> slow) {
    boolean needed = !spared.isEmpty() && inService().isEmpty();
    if (spared.removeIf(name -> needed || !slow.test(name))) {
      roster.wakeAll();
    }
  }

  public boolean excludes(String worker) {
    return excludedUntil.containsKey(worker) || hasOtherCode(roster.find(worker));
  }

  public boolean hasOtherCode(@Nullable Worker worker) {
    return worker != null && !worker.jobCode.equals(jobCode);
  }

  /** Whether there have long been workers, and only of other job code. Call it at each tick. */
  public boolean staysOutdated() {
    Collection<Worker> workers = roster.inService();
    if (workers.isEmpty() || !workers.stream().allMatch(this::hasOtherCode)) {
      upToDateAt = context.now();
    }
    return context.now() - upToDateAt >= OUTDATED_NANOS;
  }

  /** The workers that may soon return to the job with their room. An exclusion outlasts its cut. */
  public Set<String> awaited() {
    return Stream.concat(
            roster.awaited(),
            excluded().stream()
                .filter(name -> roster.find(name) != null && roster.mayBeReachedSoon(name)))
        .collect(Collectors.toSet());
  }

  public Set<String> excluded() {
    return excludedUntil.keySet();
  }

  public @Nullable Worker find(String name) {
    return excludes(name) ? null : roster.find(name);
  }

  /** Those that take new work, in name order. */
  public List<Worker> inService() {
    Listing known = listing;
    if (known == null || !known.isOf(roster.inService(), spared(), excluded())) {
      List<Worker> employed = roster.inService().stream().filter(this::employs).toList();
      known =
          new Listing(roster.inService(), Set.copyOf(spared()), Set.copyOf(excluded()), employed);
      listing = known;
    }
    return known.employed;
  }

  /** Those of them that should get new partitions. */
  public List<Worker> forHomes() {
    Set<String> slow = roster.speeds().slow();
    List<Worker> sound =
        inService().stream().filter(worker -> !slow.contains(worker.name())).toList();
    return sound.isEmpty() ? inService() : sound;
  }

  public void unreachable(Worker reader, Worker source) {
    Reported now = new Reported(context.now(), context.now());
    links.merge(new Link(reader, source), now, (old, _) -> new Reported(old.first, now.last));
  }

  /** A reduce on this worker got nothing from one of its homes, and is about to fail. */
  public void unread(Worker reader, Worker home) {
    unread.put(reader, home);
  }

  /** One that keeps failing so, wherever it runs, has homes that are cut off from each other. */
  public void reduceFailed(Worker worker, int earlierFailures) {
    Worker home = unread.remove(worker);
    if (home != null && earlierFailures >= FAILURES_ACROSS_A_CUT) {
      unreachable(worker, home);
      heldUp = true;
    }
  }

  /** An attempt has failed or stalled, which a cut would explain. */
  public void noteHeldUp() {
    heldUp |= roster.cutOff().stream().anyMatch(worker -> roster.staysCutOff(worker.name()));
  }

  /** Weighs the reports, and returns the workers that the job does without from now on. */
  public List<Worker> excludeCutOff() {
    long now = context.now();
    if (!excludedUntil.isEmpty()) {
      boolean nobodyLeft = inService().isEmpty();
      excludedUntil.values().removeIf(until -> nobodyLeft || until <= now);
    }
    links.values().removeIf(reported -> now - reported.last > FORGOTTEN_NANOS);
    links.keySet().removeIf(link -> !has(link.reader) || !has(link.source));
    links
        .keySet()
        .removeIf(link -> roster.isWaitedFor(link.reader) || roster.isWaitedFor(link.source));
    // A quiet source may be dead, which the roster will tell.
    List<Link> broken = links.keySet().stream().filter(l -> !roster.isQuiet(l.source)).toList();
    boolean due = heldUp || broken.stream().anyMatch(this::hasLasted);
    heldUp = false;
    if (!due || roster.isStrained()) {
      return List.of();
    }
    List<Worker> cutOff = cover(broken);
    cutOff.forEach(this::exclude);
    return cutOff;
  }

  /** The caller must write off what the job has on it. */
  public void exclude(Worker worker) {
    int earlier = exclusions.merge(worker.name(), 1, Integer::sum) - 1;
    excludedUntil.put(
        worker.name(), context.now() + (FIRST_EXCLUSION_NANOS << Math.min(earlier, 10)));
  }

  private boolean hasLasted(Link link) {
    Reported reported = Objects.requireNonNull(links.get(link));
    return reported.last - reported.first >= LASTING_NANOS;
  }

  /** Starts from the leader's choice, so that the job gathers where new blocks are placed. */
  private List<Worker> cover(List<Link> broken) {
    Set<String> names = new TreeSet<>();
    roster.cutOff().forEach(worker -> names.add(worker.name()));
    Map<String, List<String>> lostByReader = new TreeMap<>();
    for (Link link : broken) {
      if (!names.contains(link.reader.name()) && !names.contains(link.source.name())) {
        lostByReader
            .computeIfAbsent(link.reader.name(), _ -> new ArrayList<>())
            .add(link.source.name());
      }
    }
    names.addAll(Cuts.cutOff(lostByReader));
    return roster.findAll(List.copyOf(names)).stream().filter(this::has).toList();
  }
}
