package roost.scheduler;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.SchedulerOrder;
import roost.wire.rpc.Exchange;

/**
 * The sending side of a worker's session, on its own thread, so that no worker can block the core.
 */
final class Session implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final Duration SIGN_OF_LIFE_INTERVAL = Duration.ofMillis(200);
  private static final int MOST_QUEUED = 10_000;
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(30).toNanos();

  private record Queued(Draft order, long since) {}

  /** An order that is built on the session's thread. Null if there is nothing to send after all. */
  interface Draft {
    @Nullable SchedulerOrder build();
  }

  private final Exchange exchange;
  private final SchedulerOrder signOfLife;
  private final BlockingQueue<Queued> outbox = new LinkedBlockingQueue<>();

  Session(Exchange exchange, long epoch) {
    this.exchange = exchange;
    this.signOfLife = SchedulerOrder.newBuilder().setEpoch(epoch).build();
  }

  /** Never blocks. A worker that stays far behind is cut off, and starts afresh. */
  void send(Draft order) {
    long now = System.nanoTime();
    Queued oldest = outbox.size() < MOST_QUEUED ? null : outbox.peek();
    if (oldest != null && now - oldest.since > LONGEST_WAIT_NANOS) {
      close();
    } else {
      outbox.add(new Queued(order, now));
    }
  }

  /** Sends until the exchange breaks or is closed. */
  void write() {
    try (exchange) {
      for (Queued next = null;
          ;
          next = outbox.poll(SIGN_OF_LIFE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        SchedulerOrder order = next == null ? signOfLife : next.order.build();
        if (order != null) {
          exchange.send(order);
        }
      }
    } catch (IOException | InterruptedException e) {
      if (e instanceof RoostException known && known.code() == ErrorCode.INVALID) {
        LOG.warn("An order can't be sent: {}", e.getMessage());
      } else {
        LOG.debug("A session ended: {}", e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    exchange.close();
  }
}
