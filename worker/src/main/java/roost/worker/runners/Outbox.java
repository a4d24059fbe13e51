package roost.worker.runners;

import com.google.protobuf.Message;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import roost.wire.RoostException;
import roost.wire.rpc.Exchange;

/**
 * Sends a session's messages in order without making their senders wait, and a sign of life when
 * there are none. The exchange's timeout bounds the backlog: a peer that stalls ends the session.
 */
public final class Outbox<M extends Message> {
  private static final long QUIET_MILLIS = 200;

  private final BlockingQueue<M> queue = new LinkedBlockingQueue<>();
  private final M signOfLife;

  public Outbox(M signOfLife) {
    this.signOfLife = signOfLife;
  }

  public void add(M message) {
    queue.add(message);
  }

  /**
   * Starts sending, until the exchange breaks. A virtual thread could wait its turn for so long
   * that the peer takes this worker for dead.
   */
  public void drainTo(Exchange exchange) {
    Thread.ofPlatform()
        .daemon()
        .name("outbox")
        .start(
            () -> {
              try (exchange) {
                while (true) {
                  M message = queue.poll(QUIET_MILLIS, TimeUnit.MILLISECONDS);
                  exchange.send(message == null ? signOfLife : message);
                }
              } catch (RoostException | InterruptedException ignored) {
                // The session's receiver finds the exchange closed, and reports it.
              }
            });
  }
}
