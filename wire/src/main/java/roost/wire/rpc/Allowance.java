package roost.wire.rpc;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import roost.wire.RoostException;
import roost.wire.access.Role;
import roost.wire.proto.ErrorCode;

/**
 * Bounds what callers other than nodes can take of a server's memory for messages. Nodes never wait
 * here, so no client can hold up heartbeats or replication. Thread-safe.
 */
final class Allowance {
  static final int MOST_MESSAGE_BYTES = 16 << 20;
  private static final int MOST_BYTES_IN_ALL = 24 << 20;

  /** A smaller message never waits, and is bounded by the number of connections. */
  private static final int FREE_BYTES = 4 << 10;

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  /** One connection's part. Only its reader uses it. */
  interface Share {
    /** Waits until there is room for a message. */
    default void take(int bodyBytes, int payloadBytes) throws RoostException {}

    default void giveBack() {}
  }

  static final Share UNLIMITED = new Share() {};

  private final Semaphore bytes = new Semaphore(MOST_BYTES_IN_ALL, true);

  Share shareFor(Role caller) {
    return caller == Role.NODE ? UNLIMITED : new Limited();
  }

  private final class Limited implements Share {
    private int held;

    @Override
    public void take(int bodyBytes, int payloadBytes) throws RoostException {
      if (Math.max(bodyBytes, payloadBytes) > MOST_MESSAGE_BYTES) {
        throw new RoostException(
            ErrorCode.INVALID,
            "A client's message may hold " + MOST_MESSAGE_BYTES + " bytes at most");
      }
      if (bodyBytes > FREE_BYTES) {
        await(bodyBytes);
        held += bodyBytes;
      }
    }

    private void await(int wanted) throws RoostException {
      try {
        if (bytes.tryAcquire(wanted, LONGEST_WAIT.toSeconds(), TimeUnit.SECONDS)) {
          return;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      throw new RoostException(ErrorCode.UNAVAILABLE, "The node is busy with large messages");
    }

    @Override
    public void giveBack() {
      if (held > 0) {
        bytes.release(held);
        held = 0;
      }
    }
  }
}
