package roost.scheduler.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptId;
import roost.wire.proto.HomePartitions;
import roost.wire.proto.Mark;
import roost.wire.proto.Phase;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;

/**
 * Squares a job with what an attaching worker says that it has. The same steps serve a broken
 * connection, a restarted worker, one that was given up too soon, and a new scheduler.
 */
final class Reconciler {
  private final Context context;

  Reconciler(Context context) {
    this.context = context;
  }

  void reconcile(Job job, Worker worker, Attach attach) {
    job.briefings.repeatTo(worker);
    if (attach.getJobsList().contains(job.id)) {
      job.briefings.involve(worker);
    }
    for (HomePartitions home : attach.getHomesList()) {
      if (home.getJob() == job.id) {
        home.getPartitionsList().forEach(partition -> job.homes.keep(partition, worker));
      }
    }
    if (job.started() && job.homes.repair()) {
      job.briefings.announceHomes();
    }
    reconcileAttempts(job, worker, attach.getRunningList());
    if (job.plan.reduces() > 0) {
      reconcileOutputs(job, worker, attach.getHeldMapsList());
    }
  }

  private void reconcileAttempts(Job job, Worker worker, List<AttemptId> running) {
    Set<AttemptId> claimed = Set.copyOf(running);
    for (Attempt attempt : worker.attempts()) {
      if (attempt.id.getJob() == job.id && !claimed.contains(attempt.id)) {
        attempt.stage.abandon(attempt);
      }
    }
    for (AttemptId id : running) {
      if (id.getJob() == job.id && worker.find(id) == null) {
        Task task = taskOf(job, id);
        if (task != null && worthAdopting(job, task, id)) {
          adopt(job, task, id, worker);
        } else {
          context.send(worker, SchedulerOrder.newBuilder().setKill(id));
        }
      }
    }
  }

  private boolean worthAdopting(Job job, Task task, AttemptId id) {
    if (task.done() || job.recorder.ending() || job.partsDone()) {
      return false;
    }
    // A result that may have been in the log, and was replaced since, has lost its bytes. And
    // nothing tells which results a finisher was given.
    return job.records(job.stage(task.phase))
        ? task.phase != Phase.FINISH && !task.wasDone && id.getEpoch() < context.epoch
        : task.phase == Phase.MAP || job.needsBoundaries();
  }

  private static void adopt(Job job, Task task, AttemptId id, Worker worker) {
    job.stage(task.phase).start(id, task, worker, Lane.SLOT);
    job.tally.expect(id);
    if (task.phase == Phase.REDUCE) {
      job.briefings.involveInReducing(worker);
    } else {
      job.briefings.involve(worker);
    }
  }

  private static void reconcileOutputs(Job job, Worker worker, List<TaskResult> heldMaps) {
    Map<Integer, TaskResult> current = new HashMap<>();
    for (TaskResult held : heldMaps) {
      Task task = held.getAttempt().getJob() == job.id ? taskOf(job, held.getAttempt()) : null;
      if (task != null && task.phase == Phase.MAP) {
        offer(job, task, worker, held);
        if (job.sources.digestOf(task.index) == held.getDigest()) {
          current.put(task.index, held);
        }
      }
    }
    for (int map : job.sources.mapsOn(worker)) {
      // Its address may be new.
      job.sources.touch();
      if (!current.containsKey(map) && !job.sources.isInherited(map)) {
        job.losses.outputGone(map);
      }
    }
  }

  private static void offer(Job job, Task task, Worker worker, TaskResult held) {
    if (task.done()) {
      if (job.sources.isInherited(task.index)
          && job.sources.digestOf(task.index) == held.getDigest()) {
        job.sources.set(task.index, held.getDigest(), worker);
      }
    } else if (!job.partsDone() && job.sources.agreesWith(task.index, held.getDigest())) {
      Attempt endStillToCome = worker.find(held.getAttempt());
      if (endStillToCome != null) {
        job.chronicle.ended(endStillToCome, Mark.Kind.SUCCEEDED);
      } else if (!task.wasDone) {
        job.tally.addEarlierMap(task.index, held.getUsage());
      }
      Outcomes.acceptMap(job, task, worker, held);
    }
  }

  private static @Nullable Task taskOf(Job job, AttemptId id) {
    if (id.getPlan() != job.plan.fingerprint() || id.getPhase() == Phase.UNRECOGNIZED) {
      return null;
    }
    List<Task> tasks = job.stage(id.getPhase()).tasks;
    return id.getTask() >= 0 && id.getTask() < tasks.size() ? tasks.get(id.getTask()) : null;
  }
}
