package roost.worker.agent;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import roost.wire.Amendments;
import roost.wire.RoostException;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.Attach;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.worker.runners.Outbox;

/**
 * Keeps one session with the scheduler. While there is none, a thread for each metadata member
 * tries that member, so one that is paused or cut off delays nothing.
 */
public final class SchedulerLink implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SchedulerLink.class);
  private static final Duration ATTACH_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);
  private static final int MEAN_PAUSE_MILLIS = 200;

  /** The worker's side. One session's calls come in order, and sessions don't overlap. */
  public interface Agent {
    /** All that the worker holds, apart from the epoch. */
    Attach.Builder state();

    void attached(String leader, Outbox<WorkerEvent> session);

    /** Gets whole lists of homes and map outputs, never changes to them. */
    void onOrder(SchedulerOrder order);

    void detached();
  }

  private final Rpc rpc;
  private final Agent agent;
  private final Map<String, Thread> threadsByAddress = new HashMap<>();
  private volatile long epoch;
  private long sessions;
  private boolean attached;
  private boolean closed;

  public SchedulerLink(Rpc rpc, List<String> members, Agent agent) {
    this.rpc = rpc;
    this.agent = agent;
    tryAlso(members);
  }

  /** Takes up members that have moved. */
  public void tryAlso(List<String> members) {
    members.forEach(this::startTrying);
  }

  private synchronized void startTrying(String member) {
    if (!closed) {
      // Virtual threads take turns, and in a busy shuffle a turn can come later than a timeout.
      Thread.Builder builder = Thread.ofPlatform().daemon().name("scheduler-link");
      threadsByAddress.computeIfAbsent(member, _ -> builder.start(() -> keepTrying(member)));
    }
  }

  private void keepTrying(String member) {
    try {
      while (true) {
        long sessionsBefore = awaitDetached();
        long start = System.nanoTime();
        try {
          attach(member, sessionsBefore);
        } catch (RoostException e) {
          LOG.atLevel(e.code() == ErrorCode.INVALID ? Level.WARN : Level.DEBUG)
              .log("Cannot attach to a scheduler at {}: {}", member, e.getMessage());
          // A member that has been replaced leads from an address that this worker was not given.
          if (!e.failure().getLeader().isEmpty()) {
            startTrying(e.failure().getLeader());
          }
          // A member that is slow to refuse is overloaded, and every other worker is trying too.
          Thread.sleep(
              Duration.ofNanos(Math.min(4 * (System.nanoTime() - start), LONGEST_PAUSE.toNanos())));
        } catch (RuntimeException e) {
          LOG.error("The session with the scheduler at {} failed", member, e);
        }
        Thread.sleep(
            MEAN_PAUSE_MILLIS / 2 + ThreadLocalRandom.current().nextInt(MEAN_PAUSE_MILLIS));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void attach(String member, long sessionsBefore) throws RoostException {
    // A refused stream loses its connection, so each try during an election would be a handshake.
    var _ = rpc.call(member, SchedulerMethods.LEADS, Empty.getDefaultInstance(), ATTACH_TIMEOUT);
    Attach request = agent.state().setEpoch(epoch).build();
    try (Exchange exchange = rpc.open(member, SchedulerMethods.ATTACH, request, ATTACH_TIMEOUT)) {
      SchedulerOrder order = exchange.receive(SchedulerOrder.parser());
      if (claim(sessionsBefore, order.getEpoch())) {
        LOG.info("Attached to the scheduler at {}, epoch {}", member, order.getEpoch());
        converse(member, exchange, order);
      }
    }
  }

  private void converse(String member, Exchange exchange, SchedulerOrder first) {
    try {
      Outbox<WorkerEvent> events = new Outbox<>(WorkerEvent.getDefaultInstance());
      exchange.timeout(SILENCE_TIMEOUT);
      events.drainTo(exchange);
      agent.attached(member, events);
      Amendments amendments = new Amendments();
      for (SchedulerOrder order = first;
          order.getEpoch() >= epoch;
          order = exchange.receive(SchedulerOrder.parser())) {
        epoch = order.getEpoch();
        agent.onOrder(amendments.expand(order));
      }
    } catch (RoostException e) {
      LOG.info("Lost the scheduler: {}", e.getMessage());
    } finally {
      agent.detached();
      release();
    }
  }

  private synchronized long awaitDetached() throws InterruptedException {
    while (attached) {
      wait();
    }
    return sessions;
  }

  /** Refuses a deposed scheduler, and one that was told a state from before another session. */
  private synchronized boolean claim(long sessionsBefore, long offeredEpoch) {
    if (sessions != sessionsBefore || offeredEpoch < epoch) {
      return false;
    }
    sessions++;
    attached = true;
    return true;
  }

  private synchronized void release() {
    attached = false;
    notifyAll();
  }

  @Override
  public synchronized void close() {
    closed = true;
    threadsByAddress.values().forEach(Thread::interrupt);
  }
}
