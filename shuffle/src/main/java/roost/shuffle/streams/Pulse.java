package roost.shuffle.streams;

import com.google.protobuf.Message;
import roost.wire.RoostException;
import roost.wire.rpc.Exchange;

/**
 * Sends a sign of life every second while open, so that the peer can tell a wait for a disk, an
 * uplink or memory from a death. Close it before the stream's last message.
 */
public final class Pulse implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 1000;

  private boolean closed;

  private Pulse() {}

  public static Pulse start(Exchange exchange, Message signOfLife) {
    Pulse pulse = new Pulse();
    Thread.startVirtualThread(() -> pulse.beat(exchange, signOfLife));
    return pulse;
  }

  private synchronized void beat(Exchange exchange, Message signOfLife) {
    try {
      while (!closed) {
        wait(INTERVAL_MILLIS);
        if (!closed) {
          exchange.send(signOfLife);
        }
      }
    } catch (RoostException ignored) {
      // The stream's owner meets the same failure with its next message.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
