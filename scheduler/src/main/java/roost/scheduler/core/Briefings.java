package roost.scheduler.core;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.wire.Amendments;
import roost.wire.Frames;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.SchedulerOrder;

/**
 * Keeps the workers that take part in a job up to date on its setup and its map outputs. Each gets
 * the whole lists once in a session, and then {@link Amendments}.
 */
final class Briefings {
  /** Every reducing worker makes new plans from each change, so small ones are gathered. */
  private static final long OUTPUTS_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final Context context;
  private final Job job;
  private final Set<Worker> involved = new LinkedHashSet<>();
  private final Set<Worker> reducing = new LinkedHashSet<>();
  private @Nullable JobSetup setup;
  private @Nullable MapOutputs outputs;
  private long outputsSentAt;
  private boolean lossToTell;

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

  void announceHomes() {
    if (setup == null) {
      return;
    }
    JobSetup old = setup;
    setup = old.toBuilder().clearHomes().addAllHomes(job.homes.toList()).build();
    if (!setup.equals(old)) {
      tell(involved, SchedulerOrder.newBuilder().setHomesChanged(Amendments.between(old, setup)));
      job.homes.workers().forEach(this::involve);
    }
  }

  void announceOutputs() {
    if (!job.sources.hasNews()) {
      return;
    }
    MapOutputs old = outputs;
    outputs = job.sources.publish().toBuilder().setBytes(job.tally.shuffleBytes()).build();
    outputsSentAt = context.now();
    SchedulerOrder.Builder order = SchedulerOrder.newBuilder();
    tell(
        reducing,
        old != null && old.getDigest() == outputs.getDigest()
            ? order.setSourcesChanged(Amendments.between(old, outputs))
            : order.setMapOutputs(outputs));
  }

  /** The workers lost in one tick are told of together, at its end. */
  void noteLoss() {
    lossToTell = true;
  }

  void announceWhatIsDue() {
    if (lossToTell) {
      announceHomes();
    }
    if (lossToTell || context.now() - outputsSentAt >= OUTPUTS_INTERVAL_NANOS) {
      announceOutputs();
    }
    lossToTell = false;
  }

  void dismissAll() {
    tell(involved, SchedulerOrder.newBuilder().setForgetJob(job.id));
  }

  private void tell(Set<Worker> workers, SchedulerOrder.Builder order) {
    workers.forEach(worker -> context.send(worker, order));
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
