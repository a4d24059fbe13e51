package roost.scheduler.core.jobs;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.shuffle.MapSources;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Lane;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Mark;
import roost.wire.proto.Phase;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;

/**
 * Squares a job with what an attaching worker says that it has. The same steps serve a broken
 * connection, a restarted worker, one that was given up too soon, and a new scheduler.
 */
final class Reattachment {
  private static final Comparator<AttemptId> LAUNCH_ORDER =
      Comparator.comparingLong(AttemptId::getEpoch).thenComparingInt(AttemptId::getNumber);

  private final Context context;

  Reattachment(Context context) {
    this.context = context;
  }

  void reconcile(Job job, Worker worker, Attach attach) {
    Set<Integer> partitions =
        attach.getHomesList().stream()
            .filter(home -> home.getJob() == job.id)
            .flatMap(home -> home.getPartitionsList().stream())
            .collect(Collectors.toCollection(TreeSet::new));
    job.shuffle.returned(worker, partitions);
    job.shuffle.briefings.repeatTo(worker);
    if (attach.getJobsList().contains(job.id)) {
      job.shuffle.briefings.involve(worker);
    }
    reconcileAttempts(job, worker, attach.getRunningList());
    if (job.plan.reduces() > 0) {
      reconcileOutputs(job, worker, attach.getHeldMapsList());
      job.shuffle.attached(worker, partitions);
    }
    if (job.crew.hasOtherCode(worker)) {
      // It may have been upgraded too quickly to be given up.
      job.doWithout(List.of(worker));
    }
  }

  private void reconcileAttempts(Job job, Worker worker, List<AttemptId> running) {
    Set<AttemptId> claimed = Set.copyOf(running);
    for (Attempt attempt : job.attemptsOn(worker)) {
      if (!claimed.contains(attempt.id)) {
        attempt.taskSet.abandon(attempt);
      }
    }
    for (AttemptId id : running) {
      if (id.getJob() == job.id && job.attemptOn(worker, id) == null) {
        Task task = taskOf(job, id);
        if (task != null && job.crew.has(worker) && worthAdopting(job, task, id)) {
          adopt(job, task, id, worker);
        } else {
          context.send(worker, SchedulerOrder.newBuilder().setKill(id));
        }
      }
    }
  }

  private boolean worthAdopting(Job job, Task task, AttemptId id) {
    // Each scheduler numbers fragments afresh.
    if (task.done() || job.recorder.ending() || job.partsDone() || task.phase == Phase.FRAGMENT) {
      return false;
    }
    if (task.phase == Phase.REDUCE && !readsWhatIsGathered(job, id)) {
      return false;
    }
    // A result that may have been in the log, and was replaced since, has lost its bytes. And
    // nothing tells which results a finisher or a join was given.
    return job.tasks.isLogged(job.tasks.of(task))
        ? task.phase != Phase.FINISH
            && task.phase != Phase.JOIN
            && !task.wasDone
            && id.getEpoch() < context.epoch
        : task.phase == Phase.MAP || job.needsBoundaries();
  }

  /** A reduce that was launched before the gatherer read an earlier one's file. */
  private static boolean readsWhatIsGathered(Job job, AttemptId reduce) {
    return job.tasks.gatherer.complete()
        && job.tasks.gatherer.results().stream()
            .allMatch(gathered -> LAUNCH_ORDER.compare(gathered.getAttempt(), reduce) < 0);
  }

  private static void adopt(Job job, Task task, AttemptId id, Worker worker) {
    job.tasks.of(task).start(id, task, worker, Lane.SLOT, job.entitlement);
    job.tally.expect(id);
    job.shuffle.briefings.involve(worker);
    if (task.phase == Phase.MAP) {
      job.shuffle.addMapper(worker);
    }
  }

  private static void reconcileOutputs(Job job, Worker worker, List<TaskResult> heldMaps) {
    MapSources sources = job.shuffle.sources;
    sources.mapsOn(worker).forEach(sources::orphan);
    for (TaskResult held : heldMaps) {
      Task task = held.getAttempt().getJob() == job.id ? taskOf(job, held.getAttempt()) : null;
      if (task != null && task.phase == Phase.MAP && job.shuffle.couldUse(task, worker, held)) {
        take(job, task, worker, held);
      }
    }
    job.shuffle.keepOutputs(worker, heldMaps);
  }

  private static void take(Job job, Task task, Worker worker, TaskResult held) {
    if (task.done()) {
      job.shuffle.sources.set(task.index, held, worker, held.getUsage().getShuffleBytes());
      job.shuffle.addMapper(worker);
    } else if (!job.partsDone() && held.getAbridged()) {
      awaitEnd(job, task, worker, held);
    } else if (!job.partsDone()) {
      Attempt endStillToCome = job.attemptOn(worker, held.getAttempt());
      if (endStillToCome != null) {
        job.chronicle.ended(endStillToCome.id, Mark.Kind.SUCCEEDED);
      } else if (!task.wasDone) {
        job.tally.addEarlierMap(task.index, held.getUsage());
      }
      job.shuffle.acceptMap(task, worker, held, held.getUsage().getShuffleBytes());
      Outcomes.limitCounters(job);
    }
  }

  /** The map counts as running until its worker has sent the whole result. */
  private static void awaitEnd(Job job, Task task, Worker worker, TaskResult held) {
    if (job.attemptOn(worker, held.getAttempt()) == null && !job.recorder.ending()) {
      if (!task.wasDone) {
        job.tally.addEarlierMap(task.index, held.getUsage());
      }
      adopt(job, task, held.getAttempt(), worker);
    }
  }

  private static @Nullable Task taskOf(Job job, AttemptId id) {
    if (id.getPlan() != job.plan.fingerprint() || id.getPhase() == Phase.UNRECOGNIZED) {
      return null;
    }
    List<Task> tasks = job.tasks.of(id.getPhase()).tasks;
    return id.getTask() >= 0 && id.getTask() < tasks.size() ? tasks.get(id.getTask()) : null;
  }
}
