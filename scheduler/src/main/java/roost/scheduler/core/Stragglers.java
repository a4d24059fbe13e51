package roost.scheduler.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Phase;

/** Uses idle slots to back up the attempts that a fresh one would clearly beat. */
final class Stragglers {
  /** Before this, a cold JVM or a busy core explains any delay. */
  private static final long YOUNGEST_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SMALLEST_GAIN_NANOS = Duration.ofMillis(500).toNanos();
  private static final double SLOWNESS = 1.5;
  private static final int TASKS_PER_BACKUP = 8;
  private static final int FEWEST_BACKUPS = 4;
  private static final int WORKERS_PER_STRAGGLER = 8;

  private final Context context;
  private final Roster roster;
  private final Launcher launcher;

  Stragglers(Context context, Roster roster, Launcher launcher) {
    this.roster = roster;
    this.context = context;
    this.launcher = launcher;
  }

  void backUp(Job job, Stage stage, IdleWorkers idle) {
    boolean waitingForMaps = stage.equals(job.reduces) && !job.maps.complete();
    if (stage.running().isEmpty() || waitingForMaps || !stage.isOpen() || roster.isStrained()) {
      return;
    }
    long now = context.now();
    // A reducer's backup fetches its whole partition again, which takes better evidence than
    // progress.
    boolean byProgress = stage.nanosPerCost() == 0 && !stage.equals(job.reduces);
    double pace = byProgress ? medianPace(stage, now) : stage.nanosPerCost();
    // Tasks that fetch or write may be waiting for a quiet worker, as their backups would.
    boolean heldUp = job.records(stage) && roster.live().stream().anyMatch(roster::isQuiet);
    if (stage.equals(job.reduces) && manyAreReceiving(stage)) {
      stage.backUpsPausedUntil = now + (long) (pace * stage.tasks.getFirst().cost);
    }
    List<Attempt> slow = new ArrayList<>();
    int doubled = 0;
    for (Attempt attempt : List.copyOf(stage.running())) {
      if (attempt.task.attempts.size() > 1) {
        doubled++;
      } else if (attempt.worker.isQueued(attempt)) {
        if (freeWorker(job, attempt.task, idle) != null) {
          stage.kill(attempt);
        }
      } else if (pace > 0
          && ((!heldUp && now >= stage.backUpsPausedUntil) || roster.isQuiet(attempt.worker))
          && attempt.elapsed(now) > YOUNGEST_NANOS
          && attempt.remaining(now) > SLOWNESS * pace * attempt.task.cost + SMALLEST_GAIN_NANOS) {
        slow.add(attempt);
      }
    }
    slow.sort(Comparator.comparingDouble(attempt -> -attempt.remaining(now)));
    int room = Math.max(FEWEST_BACKUPS, stage.tasks.size() / TASKS_PER_BACKUP) - doubled / 2;
    for (Attempt attempt : slow) {
      Worker worker = room > 0 ? freeWorker(job, attempt.task, idle) : null;
      if (worker != null) {
        launcher.launch(job, attempt.task, worker, job.laneOf(attempt.task));
        room--;
      }
    }
  }

  /**
   * A reducer's first half is receiving. If many workers are at it, they wait for the senders or
   * the network, and a backup would only add to what those must carry.
   */
  private boolean manyAreReceiving(Stage reduces) {
    long receivers =
        reduces.running().stream()
            .filter(attempt -> 2 * attempt.costLeft() > attempt.task.cost)
            .map(attempt -> attempt.worker)
            .distinct()
            .count();
    return receivers > Math.max(1, roster.live().size() / WORKERS_PER_STRAGGLER);
  }

  private static @Nullable Worker freeWorker(Job job, Task task, IdleWorkers idle) {
    List<String> place = task.phase == Phase.REDUCE ? List.of() : job.placeOf(task);
    return idle.among(place, task, job.laneOf(task));
  }

  /** Nanoseconds per cost while nothing has finished; 0 if nothing has progressed either. */
  private static double medianPace(Stage stage, long now) {
    double[] paces =
        stage.running().stream()
            .filter(attempt -> attempt.timedProgress() > 0)
            .mapToDouble(each -> each.elapsed(now) / (each.timedProgress() * each.task.cost))
            .sorted()
            .toArray();
    return paces.length == 0 ? 0 : paces[(paces.length - 1) / 2];
  }
}
