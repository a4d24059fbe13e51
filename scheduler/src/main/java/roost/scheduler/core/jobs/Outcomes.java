package roost.scheduler.core.jobs;

import java.util.List;
import java.util.OptionalLong;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Worker;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;

/** Decides what the end of an attempt means for its task and its job. */
final class Outcomes {
  private static final int MOST_TRIES = 4;

  /** A report holds all of a job's counters, and goes into the log as one entry. */
  private static final int MOST_COUNTER_MIB = 8;

  /** After so many, what a job took from its base is more likely lost than out of reach. */
  private static final int MOST_FAILURES_ON_A_BASE = 6;

  /** They take about a second, in which the workers say again what they have. */
  private static final int MOST_SEARCHES_FOR_AN_INVENTORY = 4;

  /** They take most of a minute, in which repair may find a good copy. */
  private static final int MOST_READS_OF_A_BAD_FRAME = 12;

  /** Not all, since a task can bring the signal on itself, as by taking memory very fast. */
  private static final int MOST_EXCUSED_SIGNALS = 12;

  /** So it takes three machines to fail a job, where the faults of two must cost only time. */
  private static final int MOST_SIGNALS_COUNTED_ON_A_MACHINE = 6;

  private Outcomes() {}

  static void ended(Jobs jobs, Job job, Worker worker, AttemptEnded ended, long now) {
    job.tally.ended(ended);
    // One that was killed or written off is no longer known, and its result can never count.
    Attempt attempt = job.attemptOn(worker, ended.getAttempt());
    if (attempt != null) {
      job.tally.log(ended, worker);
      if (ended.hasResult()) {
        job.failedStarts.clear();

        TaskResult.Builder result =
            ended.getResult().toBuilder().setAttempt(attempt.id).clearKept();
        job.parts.label(attempt.task, result);
        boolean noteIsRead =
            attempt.taskSet.equals(job.tasks.parts()) && !job.tasks.finisher.tasks.isEmpty();
        succeeded(
            job,
            attempt,
            (noteIsRead ? result : result.clearNote()).build(),
            ended.getUsage(),
            now);
      } else {
        failed(jobs, job, attempt, ended, now);
      }
    }
  }

  private static void succeeded(
      Job job, Attempt attempt, TaskResult result, Usage usage, long now) {
    TaskSet taskSet = attempt.taskSet;
    Task task = attempt.task;
    OptionalLong digest = job.digest();
    if (task.readsShuffle() && digest.isPresent() && digest.getAsLong() != result.getDigest()) {
      taskSet.abandon(attempt);
      return;
    }
    taskSet.finish(attempt, usage);
    if (Divisions.mends(task)) {
      job.tally.pieceMended();
    } else if (task.phase == Phase.REDUCE) {
      job.homePaces.finished(job.shuffle.reads.homeOf(task), attempt, now);
    }
    job.space.succeeded(task);
    if (task.phase == Phase.MAP && task.wasDone) {
      job.tally.mapRerun();
    }
    if (task.isSurvey()) {
      taskSet.accept(task, result.toBuilder().clearSampledKeys().build());
      job.divisions.surveyed(task, result.getSampledKeysList());
    } else if (job.tasks.isLogged(taskSet)) {
      taskSet.accept(task, result);
      job.divisions.succeeded(attempt);
      job.recorder.record(task, result, attempt.worker);
    } else if (task.phase == Phase.MAP) {

      job.shuffle.acceptMap(task, attempt.worker, result, usage.getShuffleBytes());
      job.shuffle.keepOutputs(attempt.worker, List.of(result));
    } else {
      taskSet.accept(task, result);
    }
    limitCounters(job);
  }

  static void limitCounters(Job job) {
    if (job.counterNames.reportBytes() > MOST_COUNTER_MIB << 20 && !job.recorder.ending()) {
      job.fail(
          ErrorCode.INVALID,
          "The tasks have %d different counters, and a job's may take %d MiB. Use fewer or shorter names."
              .formatted(job.counterNames.count(), MOST_COUNTER_MIB));
    }
  }

  private static boolean excusesSignal(Job job, Attempt attempt) {
    Task task = attempt.task;
    String machine = attempt.worker.info().getMachine();
    task.lackedRunner = true;
    job.crew.inService().stream()
        .filter(worker -> worker.info().getMachine().equals(machine))
        .forEach(worker -> task.avoided.add(worker.name()));
    if (task.signals.merge(machine, 1, Integer::sum) > MOST_SIGNALS_COUNTED_ON_A_MACHINE) {
      // This machine is to blame only while another may do better.
      return job.crew.inService().stream()
          .map(worker -> task.signals.getOrDefault(worker.info().getMachine(), 0))
          .anyMatch(signals -> signals < MOST_SIGNALS_COUNTED_ON_A_MACHINE);
    }
    return task.signals.values().stream()
            .mapToInt(count -> Math.min(count, MOST_SIGNALS_COUNTED_ON_A_MACHINE))
            .sum()
        <= MOST_EXCUSED_SIGNALS;
  }

  private static void failed(Jobs jobs, Job job, Attempt attempt, AttemptEnded ended, long now) {
    Task task = attempt.task;
    job.chronicle.failed(attempt.id, ended.getFailure().getMessage());
    task.avoided.add(attempt.worker.name());
    if (job.divisions.givesUpAfter(
        attempt, ended.getFailure().getBlame() == AttemptFailure.Blame.CLUSTER)) {
      return;
    }
    switch (ended.getFailure().getBlame()) {
      case INPUT ->
          job.fail(
              ended.getFailure().getDenied() ? ErrorCode.DENIED : ErrorCode.INTERNAL,
              Errors.messageOf(ended));
      case CLUSTER -> {
        task.unreadable = ended.getFailure().getUnreadable() ? task.unreadable + 1 : 0;
        if (task.unreadable >= MOST_READS_OF_A_BAD_FRAME) {
          job.fail(
              ErrorCode.INTERNAL,
              "Task %s can't read a stored file, though its holders answer. Save that file again. %s"
                  .formatted(task, Errors.messageOf(ended)));
          return;
        }
        job.crew.links.noteHeldUp();
        if (task.readsShuffle()) {
          job.crew.links.reduceFailed(attempt.worker, task.clusterFailures);
        }
        if (task.phase == Phase.REDUCE && task.clusterFailures >= MOST_FAILURES_ON_A_BASE) {
          job.gatherAgain();
        }
        attempt.taskSet.backOff(attempt, Errors.messageOf(ended));
      }
      case INVENTORY -> {
        attempt.taskSet.backOff(attempt, Errors.messageOf(ended));
        if (task.clusterFailures > MOST_SEARCHES_FOR_AN_INVENTORY && job.plan.start().isPresent()) {
          job.abandonBase("no worker has the inventory of " + task + ", or much of its output");
        }
      }
      case RUNNER -> {
        task.lackedRunner = true;
        boolean metBefore = job.failedStarts.includes(attempt.worker);
        if (job.failedStarts.addIsHopeless(job.tasks, attempt, now)) {
          job.fail(ErrorCode.INTERNAL, Errors.noRunner(attempt, ended));
        } else if (metBefore) {
          attempt.taskSet.backOff(attempt, Errors.messageOf(ended));
        } else {
          // A pause at each of hundreds of workers would add up to an hour.
          attempt.taskSet.abandon(attempt);
        }
      }
      case SPACE -> {
        job.space.refused(attempt, ended);
        attempt.taskSet.backOff(attempt, Errors.messageOf(ended));
      }
      case TASK, UNRECOGNIZED -> {
        if (ended.getFailure().hasUnprovenBytes() && task.unprovenRefusals++ < MOST_TRIES) {
          // A disk can be full for too short a time to be measured.
          if (task.unprovenRefusals == MOST_TRIES && job.space.claimRoom(task, jobs.going())) {
            task.unprovenRefusals = 0;
          }
          attempt.taskSet.backOff(attempt, Errors.messageOf(ended));
        } else if (ended.getFailure().getSignalled() && excusesSignal(job, attempt)) {
          attempt.taskSet.backOff(attempt, Errors.messageOf(ended));
        } else if (++task.ownFailures < MOST_TRIES) {
          attempt.taskSet.abandon(attempt);
        } else {
          job.fail(ErrorCode.INTERNAL, Errors.failure(attempt, ended));
        }
      }
    }
  }
}
