package roost.scheduler.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.wire.Runs;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.JobReport;

/** Words about a job, for its user. All of them are bounded. */
final class Reports {
  private static final int MOST_LINES = 10;
  private static final int MOST_LINE_CHARS = 500;
  private static final int MOST_MESSAGE_CHARS = 4 << 10;
  private static final int MOST_LOG_CHARS = 2 << 10;

  private Reports() {}

  static JobReport ofRunning(Job job, Roster roster, Collection<Job> all) {
    List<String> statuses =
        job.tasks.stages.stream()
            .flatMap(stage -> stage.running().stream())
            .filter(attempt -> !attempt.status().isEmpty())
            .limit(MOST_LINES)
            .map(each -> line(each.task + " on " + each.worker.name() + ": " + each.status()))
            .toList();
    JobReport.Builder report = job.figures().setReducing(job.mainStage().equals(job.tasks.reduces));
    job.forecast.secondsLeft(job.mainStage()).ifPresent(report::setSecondsLeft);
    return report
        .setSpace(job.space.use())
        .addAllWaiting(waiting(job, roster, all))
        .addAllStatuses(statuses)
        .build();
  }

  private static List<String> waiting(Job job, Roster roster, Collection<Job> all) {
    if (roster.live().isEmpty()) {
      return List.of("No worker is attached to the scheduler");
    }
    if (!job.started() && !job.recorder.ending()) {
      return List.of("Workers are attaching to a new scheduler");
    }
    List<String> reasons = new ArrayList<>();
    if (job.space.refusals().isStuck()) {
      reasons.add(
          line("The disks are full. Remove files or add workers. " + job.space.complaint()));
    }
    for (Stage stage : job.tasks.stages) {
      int forSlots = 0;
      for (HolderQueue queue : stage.backlog.queues()) {
        if (queue.holders.isEmpty() || !roster.findAll(queue.holders).isEmpty()) {
          forSlots += queue.tasks.size();
        } else if (reasons.size() < MOST_LINES) {
          reasons.add(
              "%s: no holder of its data is live; start one of %s"
                  .formatted(queue.tasks.first(), String.join(", ", queue.holders)));
        }
      }
      stage.backingOff().entrySet().stream()
          .limit(MOST_LINES)
          .forEach(
              e -> reasons.add(line(e.getKey() + " will try again: " + e.getValue().reason())));
      if (forSlots > 0) {
        String phase = stage.tasks.getFirst().phase.name().toLowerCase(Locale.ROOT);
        reasons.add(
            "Waiting for a free slot: %d of the %s tasks%s"
                .formatted(forSlots, phase, ahead(job, all)));
      }
    }
    if (job.digest().isPresent() && job.tasks.maps.isOpen() && !job.tasks.maps.complete()) {
      reasons.add(
          "Maps to run again for the reducers: "
              + (job.tasks.maps.tasks.size() - job.tasks.maps.done()));
    }
    List<Worker> awaited = job.digest().isPresent() ? job.shuffle.awaitedHomes() : List.of();
    if (!awaited.isEmpty()) {
      reasons.add(
          line("Map output is still arriving on " + names(awaited.stream().map(Worker::name))));
    }
    if (!job.crew.excluded().isEmpty()) {
      reasons.add(
          line(
              "Cut off from other workers or from a disk, and not used: "
                  + names(job.crew.excluded().stream())));
    }
    return reasons;
  }

  private static String ahead(Job job, Collection<Job> all) {
    String ids =
        names(
            all.stream()
                .filter(other -> other.entitlement.rank > job.entitlement.rank)
                .limit(MOST_LINES)
                .map(other -> Long.toString(Runs.jobOf(other.id))));
    return ids.isEmpty() ? "" : ". Jobs of higher priority go first: " + ids;
  }

  private static String names(Stream<String> workers) {
    return workers.collect(Collectors.joining(", "));
  }

  /** The job's error, when a task has failed for the last time. */
  static String failure(Attempt attempt, AttemptEnded last) {
    Task task = attempt.task;
    String log = Excerpts.tail(last.getLog().strip(), MOST_LOG_CHARS);
    return "Task %s failed %d times, last on %s: %s"
            .formatted(task, task.ownFailures, attempt.worker.name(), messageOf(last))
        + (task.input == null || task.input.label().isEmpty()
            ? ""
            : "\nIts input: " + task.input.label())
        + (messageOf(last).contains(log) ? "" : "\nThe end of its log:\n" + log);
  }

  static String noRunner(Attempt attempt, AttemptEnded last) {
    return "The workers can't start runners for the job's tasks. Check their installation. Last on %s: %s"
        .formatted(attempt.worker.name(), messageOf(last));
  }

  static String outOfSpace(String complaint) {
    return """
        The disks ran out of space, and this job's own bytes had taken much of it. It wrote no \
        output, and gives that space back. Remove files, add workers or give it less input, and \
        submit it again. Last: %s\
        """
        .formatted(complaint);
  }

  static String gaveItsSpace(long ahead) {
    return "The disks ran out of space, and job %d goes first. This job wrote no output, and gives its space back. Submit it again when that one has ended."
        .formatted(ahead);
  }

  static String outOfMemory(Job job) {
    return "Running jobs' counters, sampled keys and pieces may take %d MiB of the scheduler's memory, and this job has most: %d MiB. Use fewer counters or fewer maps."
        .formatted(Footprint.MOST_FOR_RESULTS >> 20, Footprint.ofResults(job) >> 20);
  }

  static String messageOf(AttemptEnded ended) {
    return Excerpts.head(ended.getFailure().getMessage(), MOST_MESSAGE_CHARS);
  }

  private static String line(String text) {
    return Excerpts.head(text, MOST_LINE_CHARS);
  }
}
