package roost.wire.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import roost.wire.Threads;
import roost.wire.access.Credential;

/**
 * What a caller knows of one node's life, from all its connections to it and from pings.
 * Thread-safe.
 */
final class Peer {
  /** Streams that wait show life twice a second, so they draw no pings. */
  static final long PING_AFTER_NANOS = 700_000_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final Duration KNOCK_TIMEOUT = Duration.ofSeconds(2);
  private static final long BETWEEN_KNOCKS_NANOS = 900_000_000;

  /** After this, a node that is gone for good costs no more knocks. */
  private static final long LOSS_REMEMBERED_NANOS = Duration.ofMinutes(10).toNanos();

  /** More at once would displace one another from the node's lobby, and do so again at each try. */
  private static final int MOST_HANDSHAKES = Lobby.SEATS / 8;

  private final String address;
  private final Pinger pinger;
  private final AtomicBoolean knocking = new AtomicBoolean();
  private final Semaphore handshakes = new Semaphore(MOST_HANDSHAKES, true);
  private volatile @Nullable InetSocketAddress resolved;
  private volatile long heardAt = LONG_AGO;
  private volatile long lostAt = LONG_AGO;
  private volatile long shutAt = LONG_AGO;
  private volatile long knockedAt = LONG_AGO;
  private volatile @Nullable Peer detour;

  Peer(String address, Credential credential) {
    this.address = address;
    pinger = new Pinger(credential, this::heard);
  }

  String address() {
    return address;
  }

  /** Looks the address up, which may block. */
  InetSocketAddress resolve() {
    InetSocketAddress found = Addresses.resolve(address);
    resolved = found.isUnresolved() ? null : found;
    return found;
  }

  /** Gives up as a link does: after {@code silence}, or much later if the node shows life. */
  void awaitTurnToConnect(Duration silence) throws IOException {
    long since = Watchdog.now();
    try {
      while (!handshakes.tryAcquire(Watchdog.TICK_NANOS, TimeUnit.NANOSECONDS)) {
        long waited = Watchdog.now() - since;
        if (silenceNanos(waited, PING_AFTER_NANOS) > silence.toNanos()
            || waited > Exchange.longestStall(silence).toNanos()) {
          throw new IOException(address + ": no answer in time");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(address + ": interrupted");
    }
  }

  void endTurnToConnect() {
    handshakes.release();
  }

  void heard() {
    heardAt = Watchdog.now();
    if (lostAt != LONG_AGO) {
      lostAt = LONG_AGO;
      detour = null;
    }
  }

  /** Bytes came on a connection, which shows more than a ping's answer does. */
  void reached() {
    heard();
    if (shutAt != LONG_AGO) {
      shutAt = LONG_AGO;
      detour = null;
    }
  }

  /** It answers pings, but takes no connection, as behind a firewall. */
  void shut() {
    shutAt = Watchdog.now();
  }

  /** A connection could not be made, or ended in silence. */
  void lost() {
    lostAt = Watchdog.now();
  }

  /**
   * For a caller that has itself heard nothing for {@code quietNanos}: how long the node has shown
   * no life at all, less what the network's queues explain. From {@code pingAfterNanos} on, asking
   * pings the node. Never blocks.
   */
  long silenceNanos(long quietNanos, long pingAfterNanos) {
    long now = Watchdog.now();
    long silence = Math.min(quietNanos, now - heardAt);
    if (silence >= pingAfterNanos) {
      InetSocketAddress node = resolved;
      if (node != null) {
        pinger.ask(node);
      } else {
        knockSoon();
      }
    }
    return Math.max(0, silence - RoundTrips.worstNanos(now));
  }

  /** Whether it was lost, and not heard since. Asking keeps that up to date. Never blocks. */
  boolean isOutOfReach() {
    boolean lost = Watchdog.now() - Math.max(lostAt, shutAt) < LOSS_REMEMBERED_NANOS;
    if (lost) {
      knockSoon();
    }
    return lost;
  }

  private void knockSoon() {
    if (Watchdog.now() - knockedAt >= BETWEEN_KNOCKS_NANOS && knocking.compareAndSet(false, true)) {
      knockedAt = Watchdog.now();
      Threads.start(this::knock);
    }
  }

  /** A knock does what a ping can't where datagrams are filtered, and costs no handshake. */
  private void knock() {
    try (Link link = Link.connect(address, KNOCK_TIMEOUT)) {
      resolved = link.remoteAddress();
      var unused = Greeting.read(link);
      reached();
    } catch (IOException ignored) {
      // It stays as it was.
    } finally {
      knocking.set(false);
    }
  }

  /** The node through which to call this one, while it is out of reach. */
  @Nullable Peer detour() {
    Peer via = detour;
    return via != null && isOutOfReach() && !via.isOutOfReach() ? via : null;
  }

  void detour(@Nullable Peer via) {
    detour = via;
  }
}
