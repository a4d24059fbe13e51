package roost.scheduler.core.kept;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.core.workers.Crew;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.Plan;
import roost.wire.KeyRanges;
import roost.wire.Layout;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.JobRecord;

/**
 * Finds the seat of a job that only reduces some kept keys: the one worker that has to copy and
 * parse its references. That is beside those or at the keys' home, whichever has more bytes. See
 * journal/follow-ups.md.
 */
public final class FollowUp {

  /** As many as a worker has places beside its slots. */
  private static final int SEATS = 2;

  private final long id;

  /** The size of the largest reference, which tells most tables apart. */
  private final long tableKey;

  private final Roster roster;
  private final TaskTable tasks;
  private final Crew crew;
  private final KeptSurvey kept;
  private final KnownHomes knownHomes;
  private final FallbackTurns turns;

  /** Empty for any other job. */
  private final SortedSet<Integer> partitions = new TreeSet<>();

  private final boolean keysTravel;
  private final KnownHomes.Base base;
  private boolean homesRemembered;
  private boolean recalled;
  private boolean fellBack;
  private boolean hasTurn;
  private @Nullable Worker seatBeside;

  public FollowUp(
      JobRecord job,
      Plan plan,
      Roster roster,
      Crew crew,
      TaskTable tasks,
      KeptSurvey kept,
      KnownHomes knownHomes,
      FallbackTurns turns) {
    this.turns = turns;
    fellBack = KeyRanges.isFollowUp(job.getSpec()) && job.getKeptInput().getAbandoned();
    this.knownHomes = knownHomes;
    id = job.getId();
    tableKey =
        job.getStagedList().stream().mapToLong(file -> file.getData().getSize()).max().orElse(0);
    this.roster = roster;
    this.tasks = tasks;
    this.crew = crew;
    this.kept = kept;
    GenerationSummary summary = plan.start().map(Plan.Start::summary).orElse(null);
    if (summary == null || !KeyRanges.isFollowUp(job.getSpec())) {
      keysTravel = false;
      base = new KnownHomes.Base(0, 0);
      return;
    }
    JobRecord.Builder laidOut = JobRecord.newBuilder().setSpec(job.getSpec());
    laidOut.getBoundariesBuilder().setKept(plan.start().orElseThrow().layout());
    base = new KnownHomes.Base(laidOut.getBoundaries().getKept().getId(), summary.getDigest());
    partitions.addAll(new Layout(laidOut.build(), 1).partitionsOf(0));
    keysTravel =
        summary.getKeyWeightsList().stream().mapToLong(Long::longValue).sum()
            < job.getStagedList().stream().mapToLong(file -> file.getData().getSize()).sum();
  }

  /**
   * Begins the job's survey.
   *
   * @param needsNoMaps whether the homes are taken to have all of its records
   */
  public void survey(boolean needsNoMaps) {
    recalled = needsNoMaps && !partitions.isEmpty();
    Map<Integer, KnownHomes.Home> homes = knownHomes.of(base, partitions);
    if (needsNoMaps && !homes.isEmpty()) {
      kept.askHomes(homes);
    } else {
      kept.askAll();
    }
  }

  /** Among hundreds of busy workers, one is always slow to say what it has kept. */
  public void tick() {
    if (partitions.isEmpty()) {
      return;
    }
    if (!kept.trySettle()) {
      homesRemembered = false;
      kept.settleIfFound(partitions);
    } else if (!homesRemembered) {
      homesRemembered = true;
      knownHomes.remember(base, kept.surestHomes());
    }
  }

  /** False while it has to run maps after all, and another follow-up does so. */
  public boolean mayGoOn(boolean needsNoMaps, int rank, long now) {
    fellBack |= recalled && !needsNoMaps;
    hasTurn = hasTurn || (fellBack && turns.tryTake(id, rank, now));
    return !awaitsTurn();
  }

  public boolean awaitsTurn() {
    return fellBack && !hasTurn;
  }

  /** Whether the job's check must wait to hear where the keys are. */
  public boolean sitsAtHome() {
    return !partitions.isEmpty() && !keysTravel;
  }

  /**
   * The seat, if this task belongs there.
   *
   * @param holders the workers that have what the task reads
   */
  public Optional<Worker> seatOf(Task task, List<String> holders) {
    if (partitions.isEmpty()) {
      return Optional.empty();
    }
    Optional<Worker> seat =
        switch (task.phase) {
          case SAMPLE ->
              keysTravel
                  ? takeSeatBeside(roster.findAll(holders), task)
                  : Optional.ofNullable(kept.bestHomes().get(partitions.first()));
          case REDUCE -> tasks.samples.warmth.first().filter(_ -> keysTravel);
          case JOIN, FINISH -> tasks.reduces.warmth.first();
          default -> Optional.empty();
        };
    return seat.filter(worker -> isUsable(worker) && task.clusterFailures == 0);
  }

  /** Once the job has ended, or is planned again. */
  public void leave() {
    turns.giveBack(id);
    leaveSeat();
  }

  private void leaveSeat() {
    if (seatBeside != null) {
      seatBeside.seatedJobs.remove(id);
    }
  }

  private boolean isUsable(Worker worker) {
    return worker.attached() && crew.employs(worker) && !roster.isWithdrawn(worker.name());
  }

  private Optional<Worker> takeSeatBeside(List<Worker> holders, Task check) {
    if (seatBeside == null || !isUsable(seatBeside) || !check.suits(seatBeside)) {
      leaveSeat();
      seatBeside = warmestBeside(holders, check);
      if (seatBeside != null) {
        seatBeside.seatedJobs.add(id);
      }
    }
    return Optional.ofNullable(seatBeside);
  }

  /**
   * All stages and jobs with the same references try the workers in the same order, so they mostly
   * find those copied and parsed, and the code compiled. How busy the slots are doesn't count, as
   * there are places beside them. Tables that were stored together have the same holders, so their
   * rack mates must help.
   */
  private @Nullable Worker warmestBeside(List<Worker> holders, Task check) {
    List<String> racks = holders.stream().map(Worker::rack).toList();
    List<Worker> near =
        crew.inService().stream().filter(each -> racks.contains(each.rack())).toList();
    Map<String, Integer> seatedByMachine = new HashMap<>();
    near.forEach(
        each ->
            seatedByMachine.merge(each.info().getMachine(), each.seatedJobs.size(), Integer::sum));
    return near.stream()
        .filter(worker -> isUsable(worker) && check.suits(worker))
        .min(
            Comparator.comparingInt(
                    (Worker worker) ->
                        seatedByMachine.getOrDefault(worker.info().getMachine(), 0)
                            / Math.min(SEATS, worker.slots()))
                .thenComparing(worker -> !holders.contains(worker))
                .thenComparingLong(
                    worker -> new SplittableRandom(tableKey + worker.name().hashCode()).nextLong()))
        .orElse(null);
  }
}
