package roost.scheduler.core.tasks;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Crew;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.PlannedTask;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;

/** A unit of a job's work. It is waiting, running or done; its {@link TaskSet} moves it along. */
public final class Task {
  static final Comparator<Task> LONGEST_FIRST =
      (a, b) ->
          a.turn() != b.turn()
              ? Integer.compare(a.turn(), b.turn())
              : a.length() != b.length()
                  ? Long.compare(b.length(), a.length())
                  : Integer.compare(a.index, b.index);

  public final Phase phase;
  public final int index;
  public final @Nullable PlannedTask input;
  public final List<Attempt> attempts = new ArrayList<>();

  /** Names of workers on which it failed, and which it keeps off while it has a choice. */
  public final Set<String> avoided = new TreeSet<>();

  /** A worker could not start or keep a runner for it, so any sound one is better than a holder. */
  public boolean lackedRunner;

  /** It has been refused for space, so it goes to roomy workers, and to their roomiest disks. */
  public boolean lackedRoom;

  /** The most that any attempt has written to files, without the copies. */
  public long mostOutputBytes;

  /** What that attempt would have written in all. 0 unless its output grew as it read on. */
  double expectedOutputBytes;

  /** Kept output that it adopted was damaged. More may be, and one rerun must be enough. */
  public boolean adoptsNothing;

  /** A mirror that it adopted from lacked what a home needed. */
  public boolean barsMirrors;

  /** An attempt was stopped for another job's sake. */
  boolean gaveWay;

  /** Set for a fragment or a survey, before it is filed. */
  public @Nullable Branch branch;

  /** Set while fragments stand for it. */
  @Nullable Division division;

  /** Dividing it has failed. */
  boolean indivisible;

  /** For a fragment that is done. */
  @Nullable Worker finishedOn;

  /** Only its index decides its place in a queue. It is set before it is filed. */
  boolean inKeyOrder;

  private final Crew crew;

  /** As planned. Its phase's share done counts by this. */
  final long plannedCost;

  /**
   * A reduce's is known once its partitions are whole. It is fixed while the task is filed or runs.
   */
  public long cost;

  /** The outline of the one result that counts. */
  public @Nullable TaskResult result;

  /** That result's, packed, until it is logged. */
  @Nullable ByteString counters;

  public boolean wasDone;
  public int ownFailures;
  public int clusterFailures;

  /** How often a signal has ended its runner, by machine. */
  public final Map<String, Integer> signals = new TreeMap<>();

  /** How often it has spoken of a full disk that no ledger saw. */
  public int unprovenRefusals;

  /** How often in a row it has met a frame that no holder has right. */
  public int unreadable;

  Task(Phase phase, int index, long cost, @Nullable PlannedTask input, Crew crew) {
    this.crew = crew;
    this.phase = phase;
    this.index = index;
    this.plannedCost = cost;
    this.cost = cost;
    this.input = input;
  }

  public boolean done() {
    return result != null;
  }

  public boolean logged() {
    return done() && counters == null;
  }

  public int group() {
    return input == null ? PlannedTask.NO_GROUP : input.group();
  }

  public boolean readsShuffle() {
    return phase == Phase.GATHER || phase == Phase.REDUCE || phase == Phase.FRAGMENT;
  }

  /** The piece that a fragment belongs to. Any other task is its own. */
  public Task piece() {
    return branch == null ? this : branch.piece();
  }

  /** About how much of that piece's bytes it reads. */
  public double share() {
    return branch == null ? 1 : branch.share();
  }

  public boolean isSurvey() {
    return branch != null && branch.keys().getSurveyInto() > 0;
  }

  private long length() {
    return inKeyOrder ? 0 : cost;
  }

  private int turn() {
    return branch == null ? 0 : branch.turn();
  }

  /** Whether a new attempt belongs on this worker. */
  public boolean suits(Worker worker) {
    return !avoided.contains(worker.name()) && mayRunOn(worker);
  }

  /** Whether a new attempt may go there, even if an earlier one failed there. */
  boolean mayRunOn(Worker worker) {
    return crew.employs(worker)
        && (attempts.isEmpty() || attempts.stream().noneMatch(each -> each.isOn(worker)));
  }

  @Override
  public String toString() {
    return switch (phase) {
      case FINISH -> "finisher";
      case GATHER -> "gatherer";
      case FRAGMENT -> "fragment %d of %s".formatted(index, piece());
      default -> phase.name().toLowerCase(Locale.ROOT) + " " + index;
    };
  }
}
