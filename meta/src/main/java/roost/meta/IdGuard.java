package roost.meta;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import roost.meta.blocks.Eras;
import roost.meta.blocks.Groups;
import roost.meta.stored.ClusterRecord;
import roost.meta.stored.WorkerRecord;
import roost.wire.Horizons;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.Era;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.Horizon;
import roost.wire.proto.IdFloor;
import roost.wire.proto.JobState;
import roost.wire.proto.RedoOpenWork;

/**
 * Keeps one leader from giving out an id that a lost history has used. Leaders tell workers how far
 * ids have got, and workers, which outlive a loss of metadata, tell the next leader. That is also
 * how a loss is noticed. Does no I/O. Thread-safe. See journal/ids.md.
 */
public final class IdGuard {
  /** Workers are told of indexes at least this far ahead, which is many seconds of the log. */
  private static final long INDEX_STEP = 100_000;

  /** The most block ids that are skipped, at random, for what only absent workers may know. */
  private static final int WIDEST_GAP = 1 << 16;

  /** The same for a job's id, which has no mark that would tell two histories apart. */
  private static final long WIDEST_JOB_GAP = 1_000_000_000_000L;

  private final MetaState state;
  private final long term;
  private final long leader;
  private final int blockGap;
  private final long indexGap;
  private final Set<String> heard = new HashSet<>();
  private final Set<String> unheard = new HashSet<>();
  private final Set<String> examined = new HashSet<>();
  private final long inheritedIndex;
  private final long unwitnessedJob;
  private Horizon spent;
  private boolean lossToLog;
  private boolean sawLaterIndex;
  private boolean redone;

  public IdGuard(MetaState state, long term, RandomGenerator random) {
    this.state = state;
    this.term = term;
    leader = random.nextLong();
    blockGap = random.nextInt(WIDEST_GAP);
    indexGap = random.nextLong(INDEX_STEP);
    inheritedIndex = state.lastIndex();
    unwitnessedJob = inheritedIndex + random.nextLong(WIDEST_JOB_GAP);
    spent = Horizon.newBuilder().setBlock(state.topology().eras().end()).build();
    state.topology().workers().forEach(worker -> unheard.add(worker.getName()));
  }

  /** Returns the part of the reply that the worker must remember. */
  public synchronized HeartbeatReply hear(Heartbeat beat) {
    // Later reports only echo this leader.
    if (heard.add(beat.getWorker())) {
      unheard.remove(beat.getWorker());
      spent = Horizons.furthest(spent, beat.getHorizon());
    }
    // An unknown worker may be another cluster's. A fenced one hears no echo.
    boolean isCurrent = state.topology().isCurrent(beat.getWorker(), beat.getIncarnation());
    if ((isCurrent ? examined.add(beat.getWorker()) : startedInLostChanges(beat))
        && showsLoss(beat)) {
      lossToLog = true;
      // A lost era shows to every leader until the resume, a later index only to the first.
      sawLaterIndex |= beat.getAppliedIndex() > inheritedIndex;
    }
    Eras eras = state.topology().eras();
    // Beyond the skip that is due, since a job may get its id there before the next report.
    long index = Math.max(state.lastIndex(), leastIndex());
    Horizon own =
        Horizon.newBuilder()
            .setBlock(eras.end())
            .setIndex((index / INDEX_STEP + 2) * INDEX_STEP)
            .setEpoch(state.epoch(term) + 1)
            .build();
    HeartbeatReply.Builder told =
        HeartbeatReply.newBuilder()
            .setActiveFormat(state.activeFormat())
            .setHorizon(Horizons.furthest(own, spent))
            .setAppliedIndex(ownIndex());
    if (!beat.getLastEra().equals(eras.current())) {
      told.addAllEras(eras.all());
    }
    return told.build();
  }

  /** Only for workers that have reported to this leader: in a first report it shows a loss. */
  public AppliedIndex applied() {
    return AppliedIndex.newBuilder()
        .setClusterId(state.cluster().getId())
        .setIndex(ownIndex())
        .build();
  }

  /**
   * A deposed leader's state moves on, perhaps before this guard is made, and such an index would
   * look like a loss to the next.
   */
  private long ownIndex() {
    long index = state.lastIndex();
    if (state.endsIn(term)) {
      return index;
    }
    return state.endsAfter(term) ? 0 : inheritedIndex;
  }

  /** For this leader's commands. It is only as good as the reports that have come so far. */
  public synchronized IdFloor floor() {
    Horizon.Builder least = spent.toBuilder().setIndex(leastIndex());
    if (unheard.size() >= Groups.COPIES) {
      least.setBlock(spent.getBlock() + blockGap);
    }
    return IdFloor.newBuilder()
        .setLeader(leader)
        .setLeast(least)
        .setLastJobBeforeLoss(lastJobBeforeLoss())
        .build();
  }

  private long lastJobBeforeLoss() {
    return sawLaterIndex ? inheritedIndex : 0;
  }

  /** The last leader may have skipped to this very index, and been lost before it told anyone. */
  private long leastIndex() {
    return spent.getIndex() == 0 ? 0 : spent.getIndex() + indexGap;
  }

  /** For a job's submission. If most workers have not reported, they may know of later jobs. */
  public synchronized IdFloor floorOfJob() {
    IdFloor.Builder floor = floor().toBuilder();
    if (unheard.size() > heard.size()) {
      floor.getLeastBuilder().setIndex(Math.max(floor.getLeast().getIndex(), unwitnessedJob));
    }
    return floor.build();
  }

  /** Whether a worker has shown that changes were lost, and the log doesn't say so yet. */
  public synchronized boolean hasLossToLog() {
    lossToLog &= !state.cluster().getChangesLost();
    return lossToLog;
  }

  /**
   * Whether open writes and running jobs may rest on bytes that lost changes have freed.
   *
   * @param recovery the mark of the log's last one, or 0
   */
  public synchronized boolean isRedoDue(long recovery) {
    ClusterRecord cluster = state.cluster();
    boolean recovered =
        recovery != 0
            && recovery != cluster.getResumedRecovery()
            && recovery != cluster.getRedoneRecovery();
    return !cluster.getFrozen() && (recovered || hasLossToLog() || (sawLaterIndex && !redone));
  }

  /** The command for that. Its floor starts a new scheduler, which knows of no result. */
  public synchronized Command.Builder redo() {
    IdFloor.Builder floor = floor().toBuilder();
    floor.getLeastBuilder().setEpoch(Math.max(spent.getEpoch(), state.epoch(term) + 1));
    return Command.newBuilder().setFloor(floor).setRedoOpenWork(RedoOpenWork.getDefaultInstance());
  }

  /** It has been applied. Whatever shows later in this term is of the same loss. */
  public synchronized void noteRedone() {
    redone = true;
  }

  /** Whether the job is older than this leader. A loss of its results may have yet to show. */
  public boolean isInherited(long job) {
    return job <= inheritedIndex;
  }

  /** Whether changes were certainly lost after the job began. Any leader may have logged that. */
  public boolean ranThroughLoss(long job) {
    return job <= state.cluster().getLastJobBeforeLoss();
  }

  /** The end of a job that ran through it. */
  public EndJob failureOf(long job) {
    EndJob.Builder end = EndJob.newBuilder().setJob(job).setState(JobState.FAILED);
    end.getReportBuilder().setError("The metadata lost changes while this job ran. Run it again");
    return end.setEpoch(state.epoch(term)).build();
  }

  /** Whether some worker has said how far it knows the log to have got, or there is none. */
  public synchronized boolean hasWitness() {
    return !examined.isEmpty() || state.topology().workers().isEmpty();
  }

  /** Whether the state lies below the {@link #floor}, until a command carries it. */
  public synchronized boolean isSkipDue() {
    return state.lastIndex() < spent.getIndex()
        || state.epoch(term) < spent.getEpoch()
        || state.cluster().getLastJobBeforeLoss() < lastJobBeforeLoss();
  }

  private boolean startedInLostChanges(Heartbeat beat) {
    WorkerRecord known = state.topology().findWorker(beat.getWorker());
    return known != null
        && beat.getIncarnation() > Math.max(known.getIncarnation(), inheritedIndex);
  }

  private boolean showsLoss(Heartbeat beat) {
    ClusterRecord cluster = state.cluster();
    Era era = beat.getHighestEra();
    boolean lostEra =
        era.getLeader() != leader
            && era.getEnd() > cluster.getResumedBlock()
            && !state.topology().eras().include(era);
    return !cluster.getFrozen()
        && (lostEra
            || beat.getAppliedIndex() > Math.max(inheritedIndex, cluster.getResumedIndex()));
  }
}
