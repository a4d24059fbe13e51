package roost.scheduler.core;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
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

  /**
   * At full size one round of news is over 100 MB. If each loss sent one, that would silence more
   * workers. So a first loss is told at once, and later ones are gathered to keep to this rate.
   */
  private static final long NEWS_BYTES_PER_SECOND = 24 << 20;

  private static final long BURST_NANOS = Duration.ofSeconds(2).toNanos();

  private final Context context;
  private final Job job;
  private final Set<Worker> involved = new LinkedHashSet<>();
  private final Set<Worker> reducing = new LinkedHashSet<>();
  private @Nullable JobSetup setup;
  private @Nullable MapOutputs outputs;
  private long outputsSentAt;
  private boolean homesChanged;
  private long paidOffAt;

  Briefings(Context context, Job job) {
    this.context = context;
    this.job = job;
    paidOffAt = context.now();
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
    homesChanged = false;
    charge(setup.getSerializedSize(), involved.size());
  }

  /** Homes only steer pushes, so this news can wait. */
  void announceHomes() {
    homesChanged = true;
    if (canAffordNews()) {
      announceSetup();
    }
  }

  void announceOutputs() {
    // No reducer can start without the digest.
    boolean urgent =
        outputs == null || !job.sources.digest().equals(OptionalLong.of(outputs.getDigest()));
    if (job.sources.hasNews() && (urgent || canAffordNews())) {
      outputs = job.sources.publish();
      outputsSentAt = context.now();
      reducing.forEach(this::sendOutputs);
      charge(outputs.getSerializedSize(), reducing.size());
    }
  }

  void announceWhatIsDue() {
    if (context.now() - outputsSentAt >= OUTPUTS_INTERVAL_NANOS) {
      announceOutputs();
    }
    if (homesChanged) {
      announceHomes();
    }
  }

  void dismissAll() {
    involved.forEach(
        worker -> context.send(worker, SchedulerOrder.newBuilder().setForgetJob(job.id)));
  }

  private boolean canAffordNews() {
    return paidOffAt - context.now() <= BURST_NANOS;
  }

  private void charge(long bytes, int receivers) {
    long owed = Math.max(0, paidOffAt - context.now());
    paidOffAt = context.now() + owed + (long) (1e9 * bytes * receivers / NEWS_BYTES_PER_SECOND);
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
