package roost.scheduler.core;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.SchedulerOrder;

/** Keeps the workers that take part in a job up to date on its setup and its map outputs. */
final class Briefings {
  /** The list is large and goes to every reducing worker, so small changes are gathered. */
  private static final long OUTPUTS_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final Context context;
  private final Job job;
  private final Set<Worker> involved = new LinkedHashSet<>();
  private final Set<Worker> reducing = new LinkedHashSet<>();
  private @Nullable JobSetup setup;
  private @Nullable MapOutputs outputs;
  private long outputsSentAt;

  Briefings(Context context, Job job) {
    this.context = context;
    this.job = job;
  }

  /** From now on the worker hears of the job's setup. */
  void involve(Worker worker) {
    if (involved.add(worker)) {
      sendSetup(worker);
    }
  }

  /** From now on the worker hears where the map outputs are. */
  void involveInReducing(Worker worker) {
    involve(worker);
    if (reducing.add(worker)) {
      sendOutputs(worker);
    }
  }

  /** A new session starts from nothing. */
  void repeatTo(Worker worker) {
    if (involved.contains(worker)) {
      sendSetup(worker);
    }
    if (reducing.contains(worker)) {
      sendOutputs(worker);
    }
  }

  void announceSetup() {
    JobSetup.Builder next =
        JobSetup.newBuilder()
            .setJob(job.record())
            .setMaps(job.plan.maps().size())
            .setReduces(job.plan.reduces())
            .addAllHomes(job.homes.toList());
    job.record().getStagedList().stream()
        .flatMap(file -> file.getData().getExtentsList().stream())
        .map(extent -> Frames.group(extent.getBlock()))
        .distinct()
        .forEach(group -> next.addLocations(context.locate(group)));
    setup = next.build();
    involved.addAll(job.homes.workers());
    involved.forEach(this::sendSetup);
  }

  void announceOutputs() {
    if (job.sources.hasNews()) {
      outputs = job.sources.publish();
      outputsSentAt = context.now();
      reducing.forEach(this::sendOutputs);
    }
  }

  void announceOutputsIfDue() {
    if (context.now() - outputsSentAt >= OUTPUTS_INTERVAL_NANOS) {
      announceOutputs();
    }
  }

  void dismissAll() {
    involved.forEach(
        worker -> context.send(worker, SchedulerOrder.newBuilder().setForgetJob(job.id)));
  }

  private void sendSetup(Worker worker) {
    if (setup != null) {
      context.send(worker, SchedulerOrder.newBuilder().setSetup(setup));
    }
  }

  private void sendOutputs(Worker worker) {
    if (outputs != null) {
      context.send(worker, SchedulerOrder.newBuilder().setMapOutputs(outputs));
    }
  }
}
