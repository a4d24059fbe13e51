package roost.worker.agent;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.JobUsage;
import roost.wire.proto.Phase;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;
import roost.worker.runners.Outbox;

/**
 * Tells the scheduler what happens on this worker. While none is attached, ends and usage wait in
 * their jobs, and other events are dropped. Guarded by the agent's lock, except for {@link #send}.
 */
final class Reporter {
  private static final long MOST_FOR_HELD_MAPS = Runtime.getRuntime().maxMemory() / 8;

  private volatile @Nullable Outbox<WorkerEvent> session;

  /** Of all jobs. Those that are forgotten count until the next tick. */
  private long heldMapsBytes;

  /** Starts with all that the last scheduler may have missed. */
  void attach(Outbox<WorkerEvent> newSession, Collection<HostedJob> jobs) {
    session = newSession;
    for (HostedJob job : jobs) {
      usage(job);
      job.outcomes.beginSession();
      job.outcomes.takeEvents().forEach(this::send);
      job.shuffle.reportAgain();
    }
  }

  void detach() {
    session = null;
  }

  void send(WorkerEvent event) {
    Outbox<WorkerEvent> current = session;
    if (current != null) {
      current.add(event);
    }
  }

  /** The job is null if it has been forgotten. */
  void ended(@Nullable HostedJob job, AttemptEnded ended) {
    if (job == null) {
      // Only its usage could still matter.
      send(WorkerEvent.newBuilder().setEnded(ended.toBuilder().clearResult()).build());
      return;
    }
    boolean shuffled = ended.getAttempt().getPhase() == Phase.MAP && job.setup.getReduces() > 0;
    long before = job.outcomes.heldMapsBytes();
    job.outcomes.add(ended, shuffled, MOST_FOR_HELD_MAPS - heldMapsBytes);
    heldMapsBytes += job.outcomes.heldMapsBytes() - before;
    if (session != null) {
      // First, since this end may be the job's last.
      usage(job);
      job.outcomes.takeEvents().forEach(this::send);
    }
  }

  /** Reports the job's work outside attempts. */
  void usage(HostedJob job) {
    Usage usage = session == null ? Usage.getDefaultInstance() : job.takeUsage();
    if (usage.getSerializedSize() > 0) {
      JobUsage.Builder report = JobUsage.newBuilder().setJob(job.id).setUsage(usage);
      send(WorkerEvent.newBuilder().setUsage(report).build());
    }
  }

  /** Call once a second. */
  void tick(Collection<HostedJob> jobs) {
    heldMapsBytes = jobs.stream().mapToLong(job -> job.outcomes.heldMapsBytes()).sum();
    if (session != null) {
      for (HostedJob job : jobs) {
        usage(job);
        job.outcomes.age();
      }
    }
  }
}
