package roost.scheduler.core.shuffle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import roost.scheduler.core.kept.KeptSurvey;
import roost.scheduler.core.kept.WaveWait;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Crew;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.scheduler.space.FullHomes;
import roost.wire.KeyRanges;
import roost.wire.Layout;
import roost.wire.Runs;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeepOutputs;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;

/**
 * Follows one job's map output from the mappers to the homes, and finds homes for its partitions.
 *
 * <p>A gatherer or a reduce waits outside the backlog until its partitions are whole, so none waits
 * in a slot. A finished map runs again only if a partition that is still needed lacks its output.
 */
public final class ShuffleTracker {
  /** Every home makes new plans from each change, so small ones are gathered. */
  private static final long OUTPUTS_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** After so long, the new home may have more of a partition than the one that fell silent. */
  private static final long BRIEF_ABSENCE_NANOS = Duration.ofSeconds(20).toNanos();

  public final MapSources sources;
  public final Briefings briefings;
  public final KeptSurvey kept;
  public final Reads reads;
  public final WaveWait wave;

  private final Context context;
  private final Roster roster;
  private final Crew crew;
  private final TaskTable tasks;
  private final Homes homes;

  private final SortedSet<Worker> mappers = new TreeSet<>(Comparator.comparing(Worker::name));

  /** Outputs that their holders could not deliver, and may yet offer again at an attach. */
  private final Set<Long> damaged = new HashSet<>();

  /** When each was first lost. One that keeps falling silent gets nothing back. */
  private final Map<Worker, Long> lostAt = new HashMap<>();

  /** The partitions that they had then. */
  private final Map<Integer, Worker> formerHomes = new HashMap<>();

  private JobRecord record;

  /** The homes are taken to have all records from an earlier job, so that no map need run. */
  private boolean recalling;

  private boolean collecting;
  private boolean started;
  private boolean setupChanged;
  private long outputsSentAt;

  public ShuffleTracker(
      Context context, Roster roster, Crew crew, TaskTable tasks, JobRecord record, Plan plan) {
    this.context = context;
    this.roster = roster;
    this.crew = crew;
    this.tasks = tasks;

    this.record = record;
    sources = new MapSources(record, plan.fingerprint(), tasks.maps.tasks.size());
    briefings = new Briefings(context, record.getId());
    kept = new KeptSurvey(context, roster, crew, record, plan);
    wave = new WaveWait(context, roster, kept, tasks, plan);
    homes = new Homes(record.getId(), crew);
    reads = new Reads(tasks, homes, sources);
    setRecord(record);
  }

  private int reduces() {
    return tasks.reduces.tasks.size();
  }

  /** Takes the record again when its boundaries are logged. */
  public void setRecord(JobRecord latest) {
    record = latest;
    setupChanged = true;
    if (reduces() > 0 && !Planner.needsBoundaries(record, reduces())) {
      Layout layout = new Layout(record, reduces());
      reads.layOut(layout, record.getBoundaries());
      if (homes.notices() == 0) {
        homes.layOut(layout.notices(), layout.partitions());
        kept.setChosen(record.getBoundaries().getKept().getId());
      }
    }
    announceSetup();
  }

  /** The job's workers have attached. */
  public void start() {
    started = true;
    if (Planner.needsBoundaries(record, reduces())) {
      announceSetup();
    }
  }

  /** Asks the homes for the records that an earlier job read under this digest. */
  public void recall(long digest) {
    recalling = true;
    sources.recall(digest);
  }

  public boolean isRecalling() {
    return recalling;
  }

  /** The maps must run after all. Reduces at homes that do recall their records go on. */
  public void stopRecalling() {
    if (recalling) {
      recalling = false;
      collecting = false;
      kept.widen();
    }
  }

  /** Finds the first homes, once the layout and what is kept are known. */
  public void startCollecting() {
    if (!collecting) {
      collecting = true;
      wave.begin();
      if (!recalling) {
        kept.sources().forEach(this::addMapper);
      }
      if (recalling && KeyRanges.isFollowUp(record.getSpec())) {
        houseOnlyWhatIsRead();
      } else {
        houseAll();
      }
      setupChanged = true;
      announceSetup();
    }
  }

  /** The other partitions stay as they are kept, and the next job that reads them catches up. */
  private void houseOnlyWhatIsRead() {
    Map<Integer, Worker> best = kept.bestHomes();
    best.keySet().removeIf(partition -> partition >= homes.notices() || !reads.isNeeded(partition));
    best.forEach(homes::keep);
    houseHomeless();
  }

  private void houseAll() {
    boolean begunEarlier = !homes.isEmpty();
    kept.bestHomes().forEach(homes::keep);
    Set<Integer> homeless = Set.copyOf(homes.homeless(_ -> true));
    // While a source is gone, only a partition's own home has that source's part of it.
    boolean sourceIsGone =
        kept.leansOnMirrors()
            || homeless.stream().anyMatch(partition -> partition < homes.notices());
    // Those outside the job's key ranges are collected for later jobs.
    house(
        homes.homeless(
            each -> reads.isNeeded(each) || (!begunEarlier && reads.readersOf(each).isEmpty())));
    if (!begunEarlier && !crew.inService().isEmpty()) {
      homes.evenOut(crew.forHomes(), sourceIsGone ? homeless::contains : _ -> true);
    }
  }

  public void keptAnswered(Worker worker, KeptAnswer answer) {
    kept.answered(worker, answer);
    if (kept.isHome(worker) && !KeyRanges.isFollowUp(record.getSpec())) {
      // It can fetch and read the job's references while the job is checked.
      briefings.involve(worker);
    }
    if (collecting && roster.wave().contains(worker.name())) {
      takeBack(worker);
    }
    if (collecting && !recalling && kept.isSource(worker)) {
      // Before any map can adopt its output.
      addMapper(worker);
      announceSetup();
    }
  }

  /** It is back from maintenance with what it had kept. */
  private void takeBack(Worker home) {
    Map<Integer, Worker> best = kept.bestHomes();
    List<Integer> own = homes.homeless(each -> home.equals(best.get(each)) && reads.isNeeded(each));
    own.forEach(partition -> homes.keep(partition, home));
    setupChanged |= !own.isEmpty();
    refill(own);
  }

  public int mapperCount() {
    return mappers.size();
  }

  public void addMapper(Worker worker) {
    stopRecalling();
    setupChanged |= reduces() > 0 && crew.has(worker) && mappers.add(worker);
  }

  public void ready(Worker home, PartitionsReady ready) {
    homes.setReady(home, ready);
    if (ready.getWantsList()) {
      briefings.listOutputsFor(home);
    }
    if (ready.getForgotten() && !reads.awaitedOn(home).isEmpty()) {
      stopRecalling();
    }
    homes.partitionsOn(home).forEach(reads::reconsiderReaders);
  }

  /** Takes a map's output as the one that reducers read. */
  public void acceptMap(Task task, Worker holder, TaskResult result, long logBytes) {
    tasks.maps.accept(task, result);
    sources.set(task.index, result, holder, logBytes);
    addMapper(holder);
  }

  /** Lets later jobs adopt those of a worker's outputs that count for these maps. */
  public void keepOutputs(Worker holder, List<TaskResult> maps) {
    KeepOutputs.Builder order = KeepOutputs.newBuilder().setJob(record.getId());
    for (TaskResult map : maps) {
      if (map.getAttempt().getJob() == record.getId()
          && holder.equals(sources.sourceOf(map.getAttempt().getTask(), map.getOutput()))) {
        order.addOutputs(map.getOutput());
      }
    }
    if (order.getOutputsCount() > 0 && record.getBoundaries().getKept().getId() != 0) {
      context.send(holder, SchedulerOrder.newBuilder().setKeep(order));
    }
  }

  /** Whether a map could do with this output, which a worker says that it holds. */
  public boolean couldUse(Task map, Worker holder, TaskResult held) {
    return crew.has(holder)
        && !damaged.contains(held.getOutput())
        && (map.done()
            ? sources.isOrphan(map.index) && sources.digestOf(map.index) == held.getDigest()
            : sources.agreesWith(map.index, held.getDigest()));
  }

  /**
   * Gives a worker that was silent for a moment the partitions that it still has, and that others
   * are yet to fill. That must come before it hears where they went, and drops them.
   */
  public void returned(Worker worker, Set<Integer> partitions) {
    List<Integer> back =
        partitions.stream()
            .filter(each -> formerHomes.remove(each, worker))
            .filter(each -> homes.of(each) != null && !homes.isFilled(each))
            .toList();
    if (!back.isEmpty()
        && crew.employs(worker)
        && context.now() - lostAt.getOrDefault(worker, 0L) < BRIEF_ABSENCE_NANOS) {
      back.forEach(partition -> homes.move(partition, worker));
      briefings.forget(worker);
      setupChanged = true;
      announceSetup();
    }
  }

  /** A worker has a new session, in which it is still home to these partitions. */
  public void attached(Worker worker, Set<Integer> partitions) {
    // It says again what is ready, and its address may be new.
    ready(worker, PartitionsReady.getDefaultInstance());
    setupChanged = true;
    sources.touch();
    if (started) {
      kept.ask(worker);
    }
    List<Integer> emptied = new ArrayList<>(homes.partitionsOn(worker));
    emptied.removeAll(partitions);
    refill(emptied);
    partitions.forEach(partition -> homes.keep(partition, worker));
  }

  /** The job can no longer count on this worker's outputs or partitions. */
  public void lost(Worker worker) {
    homes.partitionsOn(worker).forEach(partition -> formerHomes.put(partition, worker));
    lostAt.putIfAbsent(worker, context.now());
    sources.mapsOn(worker).forEach(sources::orphan);
    setupChanged |= mappers.remove(worker);
    kept.forget(worker);
    evict(worker);
  }

  /** Moves partitions for lack of room. The homes that lose any pull the rest again. */
  public void rehouse(FullHomes.Move move) {
    Map<Integer, Worker> targets = new TreeMap<>();
    move.homes()
        .forEach(
            (partition, name) -> targets.put(partition, Objects.requireNonNull(crew.find(name))));
    // A home frees its runs only once all their partitions are elsewhere, so those that stay leave
    // too, for a moment.
    Map<Integer, Worker> away = new TreeMap<>();
    for (Worker home : homes.workers()) {
      List<Integer> own = homes.partitionsOn(home);
      if (move.afresh()
          || own.stream().anyMatch(each -> !home.equals(targets.getOrDefault(each, home)))) {
        Worker other =
            crew.inService().stream().filter(each -> !each.equals(home)).findFirst().orElse(home);
        own.stream()
            .filter(each -> targets.containsKey(each) || !reads.isNeeded(each))
            .forEach(each -> away.put(each, other));
      }
    }
    for (Map<Integer, Worker> step : List.of(away, targets)) {
      away.keySet().forEach(partition -> homes.move(partition, step.get(partition)));
      setupChanged = true;
      announceSetup();
    }
    refill(List.copyOf(away.keySet()));
    context.note(
        "Job %s pulls %d partitions again, for lack of room at their homes"
            .formatted(Runs.name(record.getId()), away.size()));
  }

  /** Its partitions that are still needed get other homes. */
  public void evict(Worker worker) {
    List<Integer> partitions = homes.partitionsOn(worker);
    homes.vacate(worker);
    setupChanged |= !partitions.isEmpty();
    refill(partitions);
  }

  /** One that no task needs stays without a home, as filling it could make maps run again. */
  public void houseHomeless() {
    house(reads.homeless());
  }

  /** The workers in maintenance for which tasks are waiting. */
  public List<String> awaitedWave() {
    return reads.homeless().isEmpty() ? List.of() : wave.awaited();
  }

  private void house(List<Integer> wanted) {
    boolean waits = !wave.awaited().isEmpty();
    List<Integer> homeless =
        collecting && kept.trySettle()
            ? wanted.stream().filter(each -> !waits || each == homes.notices()).toList()
            : List.of();
    List<Worker> workers = homeless.isEmpty() ? List.of() : crew.forHomes();
    if (!workers.isEmpty()) {
      // Only the home of other kept partitions can fetch a follow-up's keys without any map.
      List<Worker> knowing =
          recalling && KeyRanges.isFollowUp(record.getSpec())
              ? workers.stream().filter(kept::isHome).toList()
              : List.of();
      homes.house(homeless, knowing.isEmpty() ? workers : knowing);
      setupChanged = true;
      refill(homeless);
    }
  }

  /** These partitions start from nothing, so their readers stop and every output is needed. */
  private void refill(List<Integer> partitions) {
    for (int partition : partitions) {
      reads.readersOf(partition).stream()
          .filter(reader -> !Divisions.mends(reader))
          .flatMap(Divisions::family)
          .flatMap(reader -> reader.attempts.stream())
          .toList()
          .forEach(attempt -> attempt.taskSet.kill(attempt));
      reads.reconsiderReaders(partition);
    }
    if (partitions.stream().anyMatch(reads::isNeeded)) {
      sources.orphans().forEach(this::runAgain);
    }
  }

  public void missing(Worker home, OutputsMissing missing) {
    Worker source = crew.find(missing.getSource());
    if (missing.getMapsCount() == 0 && missing.getUnreachable() && source != null) {
      crew.links.unread(home, source);
    }
    if (!crew.has(home) || reads.awaitedOn(home).isEmpty()) {
      return;
    }
    for (int i = 0; i < Math.min(missing.getMapsCount(), missing.getOutputsCount()); i++) {
      int map = missing.getMaps(i);
      Worker holder = sources.sourceOf(map, missing.getOutputs(i));
      if (holder == null) {
        continue;
      }
      if (source == null || !mappers.contains(source) || sources.isOrphan(map)) {
        runAgain(map);
      } else if (missing.getUnreachable()) {
        crew.links.unreachable(home, source);
      } else {
        Task task = tasks.maps.tasks.get(map);
        if (missing.getOnlyMirrors() && (!lostAt.isEmpty() || kept.leansOnMirrors())) {
          // A second death leaves mirrors short, and casts no doubt on the live workers' outputs.
          task.barsMirrors = true;
        } else {
          task.adoptsNothing = true;
        }
        if (source.equals(holder) && !missing.getOnlyMirrors()) {
          task.avoided.add(source.name());
        }
        damaged.add(missing.getOutputs(i));
        runAgain(map);
      }
    }
  }

  private void runAgain(int map) {
    sources.clear(map);
    tasks.maps.undo(tasks.maps.tasks.get(map));
  }

  /** Tells the workers of new homes and mappers. With boundaries, that waits for the homes. */
  public void announceSetup() {
    if (started && setupChanged && (collecting || Planner.needsBoundaries(record, reduces()))) {
      setupChanged = false;
      briefings.announce(record, tasks.maps.tasks.size(), reduces(), homes, mappers);
    }
  }

  /** Tells the homes of new sources: at once if that may complete their partitions. */
  public void announceOutputs() {
    if (sources.hasNews()
        && (recalling
            || tasks.maps.complete()
            || context.now() - outputsSentAt >= OUTPUTS_INTERVAL_NANOS)) {
      // A home gives up on a source that is not among the mappers.
      announceSetup();
      outputsSentAt = context.now();
      briefings.announce(sources.publish());
    }
  }
}
