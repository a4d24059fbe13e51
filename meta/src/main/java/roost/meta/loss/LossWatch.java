package roost.meta.loss;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import roost.consensus.View;
import roost.meta.blocks.Catalog;
import roost.meta.cluster.Clusters;
import roost.meta.cluster.Trust;
import roost.meta.cluster.Witnessed;
import roost.meta.jobs.JobRecords;
import roost.meta.leader.Controller;
import roost.meta.state.MetaState;
import roost.meta.stored.ClusterRecord;
import roost.meta.stored.WorkerRecord;
import roost.wire.Frames;
import roost.wire.Runs;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Command;
import roost.wire.proto.CommandOrBuilder;
import roost.wire.proto.EndJob;
import roost.wire.proto.Era;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.IdFloor;
import roost.wire.proto.JobState;
import roost.wire.proto.RedoOpenWork;
import roost.wire.proto.Upkeep;

/**
 * All that one leader decides about metadata that may have lost changes: what the workers' reports
 * show, which {@link Trust} that leaves, what must be logged, and which commands must wait for
 * that. Does no I/O: the caller logs what is {@link #due}. Thread-safe. See
 * journal/lost-metadata.md.
 */
public final class LossWatch {
  private static final int WITNESSES_LOGGED_SINCE_FORMAT = 8;

  private final MetaState state;
  private final long term;
  private final LongSupplier recovery;
  private final IdGuard ids;
  private final long inheritedIndex;
  private final long inheritedReign;

  /** No worker has been told of a later index of this history. */
  private final long inheritedWitnessed;

  /** Later reports only echo this leader. */
  private final Set<String> examined = new HashSet<>();

  /** This leader's witnesses, as of the last look. */
  private List<String> panel = List.of();

  private boolean lossToLog;

  /** The highest index that a worker knows and this history lacks, or 0. */
  private long lostIndex;

  /** Whatever shows later in this term is of the same loss. */
  private boolean redone;

  /**
   * Begins a term of Raft's.
   *
   * @param recovery gives the mark of the log's last one, or 0
   */
  public LossWatch(MetaState state, long term, LongSupplier recovery, RandomGenerator random) {
    this.state = state;
    this.term = term;
    this.recovery = recovery;
    ClusterRecord inherited = state.cluster();
    inheritedIndex = inherited.getLastIndex();
    inheritedReign = inherited.getReign();
    inheritedWitnessed = Witnessed.index(inherited);
    ids = new IdGuard(state, term, random);
  }

  /** Comes before anything else counts the report. Returns what the worker must remember. */
  public synchronized HeartbeatReply hear(Heartbeat beat) {
    // An unknown worker may be another cluster's. A fenced one hears no echo.
    boolean isCurrent = state.topology().isCurrent(beat.getWorker(), beat.getIncarnation());
    if ((isCurrent ? examined.add(beat.getWorker()) : startedInLostChanges(beat))
        && showsLoss(beat)) {
      lossToLog = true;
      if (knowsLostEntry(beat)) {
        lostIndex = Math.max(lostIndex, beat.getAppliedIndex());
      }
    }
    AppliedIndex applied = applied();
    return ids.hear(beat)
        .setActiveFormat(state.activeFormat())
        .setAppliedIndex(applied.getIndex())
        .setReign(applied.getReign())
        .build();
  }

  private boolean knowsLostEntry(Heartbeat beat) {
    long reign = beat.getReign();
    long last = reign == inheritedReign ? inheritedWitnessed : state.reigns().lastIndexOf(reign);
    return beat.getAppliedIndex() > last;
  }

  private boolean startedInLostChanges(Heartbeat beat) {
    WorkerRecord known = state.topology().findWorker(beat.getWorker());
    return known != null
        && beat.getIncarnation() > Math.max(known.getIncarnation(), inheritedWitnessed);
  }

  private boolean showsLoss(Heartbeat beat) {
    ClusterRecord cluster = state.cluster();
    Era era = beat.getHighestEra();
    boolean lostEra =
        !ids.began(era)
            && era.getEnd() > cluster.getResumedBlock()
            && !state.topology().eras().include(era);
    return !cluster.getFrozen()
        && (lostEra
            || (knowsLostEntry(beat) && beat.getAppliedIndex() > cluster.getResumedIndex()));
  }

  /** Only for workers that had reported to this leader: in a first report it shows a loss. */
  public AppliedIndex applied() {
    ClusterRecord cluster = state.cluster();
    AppliedIndex.Builder applied = AppliedIndex.newBuilder().setClusterId(cluster.getId());
    // A worker must keep its evidence until the loss is logged. And a deposed leader's state moves
    // on, perhaps before this watch is made, and such an index would look like a loss to the next.
    if (isRedoDue() || state.endsAfter(term)) {
      return applied.build();
    }
    return state.endsIn(term)
        ? applied.setIndex(Witnessed.index(cluster)).setReign(cluster.getReign()).build()
        : applied.setIndex(inheritedWitnessed).setReign(inheritedReign).build();
  }

  /** A cluster that has never had a worker has nobody to ask. */
  public boolean mayInsistOnWitnesses() {
    return !state.topology().workers().isEmpty();
  }

  /**
   * The least that {@link #applied} will be after a command that is logged from now on, by its
   * index in Raft's log.
   */
  public LongFunction<AppliedIndex> forecast() {
    // In this order, so that the reign is this term's.
    ClusterRecord cluster = state.cluster();
    AppliedIndex now = applied();
    return Witnessed.follows(term, cluster) && now.getIndex() > 0
        ? index -> now.toBuilder().setIndex(index + cluster.getIndexOffset()).build()
        : _ -> now;
  }

  /** That of a snapshot, less what has shown since, logged or not. */
  public Trust trustIn(View snapshot) {
    long mark = recovery.getAsLong();
    // In this order, since the report that ends the wait may have shown a loss.
    boolean waits = awaitsWitness();
    Trust shown = hasLossToLog() ? Trust.SUSPECT : Trust.NORMAL;
    return Stream.of(state.cluster(), Clusters.read(snapshot))
        .map(cluster -> waits ? cluster : cluster.toBuilder().clearHeldForWitnesses().build())
        .map(cluster -> Trust.of(cluster, mark))
        .reduce(shown, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /** The parts of uploads up to this id may have been freed by changes that were lost. */
  public long lastDoubtfulUpload(View snapshot) {
    boolean inDoubt = trustIn(snapshot).compareTo(Trust.SUSPECT) >= 0;
    return Math.max(Trust.resumedIndex(snapshot), inDoubt ? inheritedIndex : 0);
  }

  /** Gives a client's command the least ids that it may use. Returns false if it must wait. */
  public synchronized boolean setFloor(Command.Builder command) {
    command.setFloor(noted(command.hasSubmitJob() ? ids.floorOfJob() : ids.floor()));
    if (isPanelToBeLogged()) {
      command.getFloorBuilder().addAllWitnesses(panel);
    }
    if (command.hasRelocate()) {
      command.getRelocateBuilder().setBlockHorizon(command.getFloor().getLeast().getBlock());
    }
    // The floor would hide the loss from the next leader.
    return !hasLossToLog();
  }

  /** With a smaller panel, two failures could stop all deletion. */
  private boolean isPanelToBeLogged() {
    return panel.size() == Frames.COPIES
        && !state.cluster().getWitnessesList().containsAll(panel)
        && !awaitsWitness()
        && state.activeFormat() >= WITNESSES_LOGGED_SINCE_FORMAT;
  }

  /**
   * One that is draining or forgotten was witness no longer, though no command may have said so.
   */
  private synchronized boolean awaitsWitness() {
    List<String> logged = state.cluster().getWitnessesList();
    return !logged.isEmpty()
        && logged.stream()
            .allMatch(name -> !examined.contains(name) && state.topology().isInService(name));
  }

  /**
   * Whether a command must wait, as it may rest on bytes that lost changes have freed. Comes just
   * before it is logged.
   *
   * @param haveReported whether the workers have had the time to report to this leader
   */
  public boolean holdsBack(CommandOrBuilder command, BooleanSupplier haveReported) {
    EndJob end = command.getEndJob();
    boolean inheritedSuccess =
        end.getState() == JobState.SUCCEEDED && Runs.jobOf(end.getJob()) <= inheritedIndex;
    // In this order, since the reports that let it pass may have shown a loss.
    return (inheritedSuccess && !(hasWitness() && haveReported.getAsBoolean()))
        // Or the next report would show the very loss that it gives up.
        || (command.hasRelocate() && !haveReported.getAsBoolean())
        || (isRedoDue() && !command.hasRedoOpenWork() && !command.hasUpkeep());
  }

  private synchronized boolean hasWitness() {
    return !examined.isEmpty() || state.topology().workers().isEmpty();
  }

  /** The next command to log, of which {@link #logged} must hear before this is asked again. */
  public Optional<Command.Builder> due(View snapshot, Controller leader) {
    long oldestJob = new JobRecords(snapshot).oldestRunning();
    notePanel(leader.witnessNames(state.cluster().getWitnessesList()));
    return redoOrSkip()
        .or(() -> failureOf(oldestJob))
        .or(() -> holdForWitnesses(snapshot, leader))
        .or(() -> holdForStrays(snapshot, leader));
  }

  private synchronized void notePanel(List<String> names) {
    panel = names;
  }

  /**
   * The other workers may not have heard of the last saves, so their reports prove nothing. Until
   * one of them reports, nobody could delete anyway.
   */
  private Optional<Command.Builder> holdForWitnesses(View snapshot, Controller leader) {
    boolean held = Clusters.read(snapshot).getHeldForWitnesses();
    boolean due = awaitsWitness() && (held || (hasWitness() && !leader.awaitsReports()));
    return due == held
        ? Optional.empty()
        : Optional.of(Command.newBuilder().setUpkeep(Upkeep.newBuilder().setHeldForWitnesses(due)));
  }

  /** A command that was due has been applied. */
  public synchronized void logged(CommandOrBuilder command) {
    redone |= command.hasRedoOpenWork();
  }

  /** A skip alone would hide from the next leader what a worker has just shown. */
  private synchronized Optional<Command.Builder> redoOrSkip() {
    if (isRedoDue()) {
      return Optional.of(redo());
    }
    return isSkipDue()
        ? Optional.of(
            Command.newBuilder()
                .setFloor(noted(ids.floor()))
                .setUpkeep(Upkeep.getDefaultInstance()))
        : Optional.empty();
  }

  /** Whether a worker has shown that changes were lost, and the log doesn't say so yet. */
  public synchronized boolean hasLossToLog() {
    lossToLog &= !state.cluster().getChangesLost();
    return lossToLog;
  }

  /** Whether open writes and running jobs may rest on bytes that lost changes have freed. */
  public synchronized boolean isRedoDue() {
    ClusterRecord cluster = state.cluster();
    long mark = recovery.getAsLong();
    boolean recovered = Trust.isUnresumed(mark, cluster) && mark != cluster.getRedoneRecovery();
    return !cluster.getFrozen() && (recovered || hasLossToLog() || (lostIndex > 0 && !redone));
  }

  /** The command for that. Its floor starts a new scheduler, which knows of no result. */
  public synchronized Command.Builder redo() {
    IdFloor.Builder floor = noted(ids.floor());
    floor.getLeastBuilder().setEpoch(Math.max(floor.getLeast().getEpoch(), state.epoch(term) + 1));
    return Command.newBuilder().setFloor(floor).setRedoOpenWork(RedoOpenWork.getDefaultInstance());
  }

  /** Whether the state lies below the floor, until a command carries that. */
  public synchronized boolean isSkipDue() {
    return ids.isSkipDue() || state.cluster().getLastJobBeforeLoss() < lastJobBeforeLoss();
  }

  private IdFloor.Builder noted(IdFloor.Builder floor) {
    return floor.setLastJobBeforeLoss(lastJobBeforeLoss());
  }

  private long lastJobBeforeLoss() {
    return Math.min(inheritedIndex, lostIndex);
  }

  /**
   * The end of a job after whose start changes were certainly lost. It may have ended in those, and
   * would wait for ever for files that were then freed.
   */
  public Optional<Command.Builder> failureOf(long job) {
    if (job > state.cluster().getLastJobBeforeLoss()) {
      return Optional.empty();
    }
    EndJob.Builder end = EndJob.newBuilder().setJob(job).setState(JobState.FAILED);
    end.getReportBuilder().setError("The metadata lost changes while this job ran. Run it again");
    return Optional.of(Command.newBuilder().setEndJob(end.setEpoch(state.epoch(term))));
  }

  /**
   * A worker may have got a group in the changes that were lost, and be unable to stand in. A
   * former holder looks the same while the present ones are away, so their return ends the hold.
   */
  private Optional<Command.Builder> holdForStrays(View snapshot, Controller leader) {
    boolean held = Clusters.read(snapshot).getHeldForStrays();
    boolean resumed = Trust.resumedIndex(snapshot) > 0 && trustIn(snapshot) == Trust.NORMAL;
    if (!held && !(resumed && leader.hasStrayOfMissingBlock())) {
      return Optional.empty();
    }
    return leader
        .health(new Catalog(snapshot)::hasLiveBytes)
        .map(health -> health.getMissing() > 0)
        .filter(missing -> missing != held)
        .map(
            missing ->
                Command.newBuilder().setUpkeep(Upkeep.newBuilder().setHeldForStrays(missing)));
  }
}
