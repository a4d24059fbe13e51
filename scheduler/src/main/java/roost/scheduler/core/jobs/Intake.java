package roost.scheduler.core.jobs;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Worker;
import roost.wire.proto.EndsOffer;
import roost.wire.proto.SchedulerOrder;

/**
 * Keeps results from arriving faster than the log takes them. Large ones wait on their workers
 * until they are admitted, in turn. If small ones pile up, no task starts.
 */
public final class Intake {
  /** As messages. In the heap they take up to five times as much. */
  private static final long MOST_ADMITTED_BYTES = 24 << 20;

  private static final long MOST_UNLOGGED_BYTES = 48 << 20;

  private record Sender(Worker worker, long session, long job) {
    boolean isGone() {
      return worker.session() != session;
    }
  }

  private final Context context;
  private final Jobs jobs;
  private final Map<Sender, Long> offered = new LinkedHashMap<>();
  private final Map<Sender, Long> admitted = new HashMap<>();

  public Intake(Context context, Jobs jobs) {
    this.context = context;
    this.jobs = jobs;
  }

  void offer(Worker worker, EndsOffer offer) {
    Sender sender = new Sender(worker, worker.session(), offer.getJob());
    admitted.remove(sender);
    if (offer.getBytes() > 0) {
      offered.put(sender, offer.getBytes());
    }
  }

  /** Forgets the senders that will send nothing. */
  public void tick() {
    Predicate<Sender> over = sender -> sender.isGone() || !jobs.isRunning(sender.job);
    offered.keySet().removeIf(over);
    admitted.keySet().removeIf(over);
  }

  public void admit() {
    if (offered.isEmpty()) {
      return;
    }
    long taken = unloggedBytes() + admitted.values().stream().mapToLong(Long::longValue).sum();
    var offers = offered.entrySet().iterator();
    while (taken < MOST_ADMITTED_BYTES && offers.hasNext()) {
      Map.Entry<Sender, Long> offer = offers.next();
      Sender sender = offer.getKey();
      if (!sender.isGone() && jobs.isPlanned(sender.job)) {
        taken += offer.getValue();
        admitted.put(sender, offer.getValue());
        offers.remove();
        context.send(sender.worker, SchedulerOrder.newBuilder().setAdmitEnds(sender.job));
      }
    }
  }

  public boolean isSwamped() {
    return unloggedBytes() > MOST_UNLOGGED_BYTES;
  }

  /** Whether some of the job's attempts only seem slow, as their ends have to wait. */
  public boolean holdsUp(Job job) {
    return offered.keySet().stream().anyMatch(sender -> sender.job == job.id);
  }

  private long unloggedBytes() {
    long bytes = 0;
    for (Job job : jobs.planned()) {
      bytes += job.recorder.unloggedBytes();
    }
    return bytes;
  }
}
