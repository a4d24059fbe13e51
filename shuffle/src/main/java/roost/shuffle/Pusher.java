package roost.shuffle;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.PushPlan.Push;
import roost.shuffle.held.OutputId;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.OutputsPushed;
import roost.wire.proto.PieceBatch;
import roost.wire.proto.PushOffer;
import roost.wire.proto.PushReply;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;

/**
 * Sends one job's map output to its partitions' homes while the map phase runs. Thread-safe.
 *
 * <p>Nothing waits for a push, and no answer depends on one: a reducer fetches whatever has not
 * come.
 */
final class Pusher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Pusher.class);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(30);

  /** Three copies of this part of the memory fit in it without a spill. */
  private static final int SPARE_SHARE = 5;

  private final long job;
  private final Site site;
  private final SliceStreams streams;
  private final Consumer<WorkerEvent> scheduler;
  private final PushPlan plan;
  private boolean closed;

  Pusher(long job, Site site, SliceStreams streams, Consumer<WorkerEvent> scheduler) {
    this.job = job;
    this.site = site;
    this.streams = streams;
    this.scheduler = scheduler;
    this.plan =
        new PushPlan(
            site.self(), new Random(), site.store().budgetBytes() / SPARE_SHARE, System.nanoTime());
    Thread.startVirtualThread(this::dispatch);
  }

  synchronized void homes(Homes homes) {
    plan.homes(homes, System.nanoTime());
    notifyAll();
  }

  synchronized void made(OutputId output, long bytes, int partitions) {
    plan.made(output, bytes, partitions);
    notifyAll();
  }

  synchronized void mapsDone() {
    plan.mapsDone(System.nanoTime());
  }

  synchronized void guard(String ward, Slices slices) {
    plan.guard(ward, slices, System.nanoTime());
    notifyAll();
  }

  synchronized void reportAgain() {
    plan.forgetReports();
    notifyAll();
  }

  private void dispatch() {
    try {
      for (OutputsPushed report; (report = pushUntilSafe()) != null; ) {
        scheduler.accept(WorkerEvent.newBuilder().setOutputsPushed(report).build());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Starts pushes as they fall due. Returns once more outputs are safe, or null at the end. */
  private synchronized @Nullable OutputsPushed pushUntilSafe() throws InterruptedException {
    while (!closed) {
      List<OutputId> safe = plan.takeSafe();
      if (!safe.isEmpty()) {
        OutputsPushed.Builder report = OutputsPushed.newBuilder().setJob(job);
        safe.forEach(output -> report.addMaps(output.map()).addDigests(output.digest()));
        return report.setMate(plan.mateName()).setSecondMate(plan.secondMateName()).build();
      }
      long now = System.nanoTime();
      boolean full = plan.running() == Site.MOST_PUSHES;
      Push push = full ? null : plan.next(now);
      if (push != null) {
        Thread.startVirtualThread(() -> carryOut(push));
      } else if (full) {
        wait();
      } else {
        wait(1 + TimeUnit.NANOSECONDS.toMillis(Math.max(0, plan.nanosUntilDue(now))));
      }
    }
    return null;
  }

  private void carryOut(Push push) {
    List<OutputId> damaged = null;
    site.pushesOut().acquireUninterruptibly();
    try {
      damaged = send(push);
    } catch (RoostException e) {
      LOG.debug(
          "Job {}: cannot push to {}: {}",
          job,
          push.route().destination().getName(),
          e.getMessage());
    } finally {
      site.pushesOut().release();
      ended(push, damaged);
    }
  }

  /** Returns the outputs that did not arrive whole. */
  private List<OutputId> send(Push push) throws RoostException {
    WorkerInfo peer = push.route().destination();
    PushOffer offer =
        PushOffer.newBuilder()
            .setSlices(push.slices().toMessage(job, site.self().getRack()))
            .setWard(push.toMate() ? site.self().getName() : "")
            .build();
    try (Exchange exchange =
        site.rpc().open(peer.getAddress(), ShuffleMethods.PUSH, offer, ANSWER_TIMEOUT)) {
      Slices wanted = Slices.from(nextReply(exchange).getWanted());
      exchange.timeout(SEND_TIMEOUT);
      PieceBatch last;
      try (Pulse _ = Pulse.start(exchange, PieceBatch.getDefaultInstance())) {
        last = streams.send(exchange, wanted, peer.getRack());
      }
      exchange.send(last);
      exchange.timeout(ANSWER_TIMEOUT);
      Slices failed = Slices.from(nextReply(exchange).getFailed());
      exchange.finish();
      return failed.outputs();
    }
  }

  private static PushReply nextReply(Exchange exchange) throws RoostException {
    PushReply reply;
    do {
      reply = exchange.receive(PushReply.parser());
    } while (reply.getKindCase() == PushReply.KindCase.KIND_NOT_SET);
    return reply;
  }

  private synchronized void ended(Push push, @Nullable List<OutputId> damaged) {
    if (damaged == null) {
      plan.failed(push, System.nanoTime());
    } else {
      plan.ended(push, damaged, System.nanoTime());
    }
    notifyAll();
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
