package roost.scheduler.core.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.scheduler.core.figures.Excerpts;
import roost.scheduler.core.tasks.HolderQueue;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.wire.Runs;
import roost.wire.proto.JobReport;

/** Tells a user how far a running job is and what it waits for, in a bounded number of words. */
final class Reports {
  private static final int MOST_LINES = 10;
  private static final int MOST_LINE_CHARS = 500;

  private Reports() {}

  static JobReport ofRunning(Job job, Roster roster, Collection<Job> all) {
    List<String> statuses =
        job.tasks.sets.stream()
            .flatMap(taskSet -> taskSet.running().stream())
            .filter(attempt -> !attempt.status().isEmpty())
            .limit(MOST_LINES)
            .map(each -> line(each.task + " on " + each.worker.name() + ": " + each.status()))
            .toList();
    JobReport.Builder report = job.figures().setReducing(job.mainStage().equals(job.tasks.reduces));
    job.forecast.secondsLeft(job.mainStage()).ifPresent(report::setSecondsLeft);
    if (!report.getReducing() && report.getMapsDone() > 0) {
      double bytes =
          (double) report.getUsage().getShuffleBytes() * report.getMaps() / report.getMapsDone();
      int slots = Math.max(1, roster.inService().stream().mapToInt(Worker::slots).sum());
      report.setStatedReduceSeconds(bytes * job.statedNanosPerByte() / 1e9 / slots);
    }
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
    if (job.recorder.obstacle().isPresent()) {
      return List.of(job.recorder.obstacle().get());
    }
    if (!job.started() && !job.recorder.ending()) {
      return List.of("Workers are attaching to a new scheduler");
    }
    List<String> reasons = new ArrayList<>();
    if (job.followUp.awaitsTurn()) {
      reasons.add("It has to run maps after all. Another follow-up does so too, and goes first");
    }
    job.space.reasonToWait().map(Reports::line).ifPresent(reasons::add);
    for (TaskSet taskSet : job.tasks.sets) {
      int forSlots = 0;
      for (HolderQueue queue : taskSet.backlog.queues()) {
        if (queue.holders.isEmpty() || !roster.findAll(queue.holders).isEmpty()) {
          forSlots += queue.tasks.size();
        } else if (reasons.size() < MOST_LINES) {
          reasons.add(
              "%s: no holder of its data is live; start one of %s"
                  .formatted(queue.tasks.first(), String.join(", ", queue.holders)));
        }
      }
      taskSet.backingOff().entrySet().stream()
          .limit(MOST_LINES)
          .forEach(
              e -> reasons.add(line(e.getKey() + " will try again: " + e.getValue().reason())));
      if (forSlots > 0) {
        String phase = taskSet.tasks.getFirst().phase.name().toLowerCase(Locale.ROOT);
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
    List<Worker> awaited = job.digest().isPresent() ? job.shuffle.reads.awaitedHomes() : List.of();
    if (!awaited.isEmpty()) {
      reasons.add(
          line("Map output is still arriving on " + names(awaited.stream().map(Worker::name))));
    }
    List<String> wave = job.shuffle.awaitedWave();
    if (!wave.isEmpty()) {
      reasons.add(
          line("Waiting for kept output on workers in maintenance: " + names(wave.stream())));
    }
    if (!job.crew.spared().isEmpty()) {
      reasons.add(line("Too slow, and given no work: " + names(job.crew.spared().stream())));
    }
    List<String> cutOff =
        job.crew.excluded().stream().filter(name -> !job.crew.spares(name)).toList();
    if (!cutOff.isEmpty()) {
      reasons.add(
          line(
              "Cut off from other workers or from a disk, and not used: "
                  + names(cutOff.stream())));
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

  private static String line(String text) {
    return Excerpts.head(text, MOST_LINE_CHARS);
  }
}
