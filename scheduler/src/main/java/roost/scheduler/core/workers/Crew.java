package roost.scheduler.core.workers;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers that one job may use: the live ones that have its job code, less those that it has
 * set aside. Tasks of two job codes could add up to an output that neither would write.
 */
public final class Crew {
  /** Long enough for the job's own workers to restart, or to find a new scheduler. */
  private static final long OUTDATED_NANOS = Duration.ofSeconds(30).toNanos();

  /** Hundreds of jobs ask for theirs at every tick. */
  private record Listing(
      List<Worker> all, Set<String> spared, Set<String> excluded, List<Worker> employed) {
    @SuppressWarnings("ReferenceEquality") // Comparing the workers is what this saves.
    boolean isOf(List<Worker> allNow, Set<String> sparedNow, Set<String> excludedNow) {
      return all == allNow && spared.equals(sparedNow) && excluded.equals(excludedNow);
    }
  }

  public final BrokenLinks links;
  private final Context context;
  private final Roster roster;
  private final String jobCode;
  private final Set<String> excluded = new TreeSet<>();
  private final Set<String> spared = new TreeSet<>();
  private final Set<String> troubledMachines = new HashSet<>();
  private long upToDateAt;
  private @Nullable Listing listing;

  public Crew(Context context, Roster roster, String jobCode) {
    this.context = context;
    this.roster = roster;
    this.jobCode = jobCode;
    links = new BrokenLinks(context, roster, this::doubtNanos);
    upToDateAt = context.now();
  }

  public boolean has(Worker worker) {
    return worker.live && !hasOtherCode(worker) && !excluded.contains(worker.name());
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
    troubledMachines.add(worker.info().getMachine());
  }

  /**
   * For how long this worker must seem sick. No time, if its machine has been found sick before.
   */
  public long doubtNanos(Worker worker) {
    return troubledMachines.contains(worker.info().getMachine()) ? 0 : roster.doubtNanos();
  }

  public void stopSparing(String worker) {
    if (spared.remove(worker)) {
      roster.wakeAll();
    }
  }

  /** The caller must write off what the job has on it. */
  public void exclude(Worker worker) {
    excluded.add(worker.name());
    troubledMachines.add(worker.info().getMachine());
  }

  public void readmit(String worker) {
    if (excluded.remove(worker)) {
      roster.wakeAll();
    }
  }

  public boolean excludes(String worker) {
    return excluded.contains(worker) || hasOtherCode(roster.find(worker));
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
    return Collections.unmodifiableSet(excluded);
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

  /**
   * Those of them that should get new partitions. A worker that was set aside is the emptiest when
   * it returns, and the whole job would wait to learn whether its machine has recovered.
   */
  public List<Worker> forHomes() {
    Set<String> doubted = new HashSet<>(troubledMachines);
    Stream.concat(
            roster.findAll(List.copyOf(roster.speeds().slow())).stream(), roster.cutOff().stream())
        .forEach(worker -> doubted.add(worker.info().getMachine()));
    List<Worker> sound =
        inService().stream()
            .filter(worker -> !doubted.contains(worker.info().getMachine()))
            .toList();
    return sound.isEmpty() ? inService() : sound;
  }
}
