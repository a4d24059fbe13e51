package roost.wire.rpc;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import roost.wire.Threads;
import roost.wire.access.Credential;

/**
 * What a caller knows of one node's life, from all its connections to it and from pings, and of the
 * path to it, from {@link Trial}s. Thread-safe.
 */
final class Peer {
  /** Streams that wait show life twice a second, so they draw no pings. */
  static final long PING_AFTER_NANOS = 700_000_000;

  /** A long wait draws pings only towards its end. */
  private static final long PINGING_NANOS = 5_000_000_000L;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final Duration KNOCK_TIMEOUT = Duration.ofSeconds(2);
  private static final long BETWEEN_KNOCKS_NANOS = 900_000_000;

  /** Work that stands still for this long, at a node that shows life, calls for a trial. */
  private static final long DOUBT_NANOS = 1_000_000_000;

  private static final long BETWEEN_TRIALS_NANOS = 3_000_000_000L;

  /** After this, a node that is gone for good costs no more knocks. */
  private static final long LOSS_REMEMBERED_NANOS = Duration.ofMinutes(10).toNanos();

  private final String address;
  private final Credential credential;
  private final Pinger pinger;
  private final AtomicBoolean onTrial = new AtomicBoolean();
  private final AtomicBoolean knocking = new AtomicBoolean();
  private final Map<Integer, Lane> lanes = new ConcurrentHashMap<>();
  private volatile @Nullable InetSocketAddress resolved;
  private volatile long heardAt = LONG_AGO;
  private volatile long lostAt = LONG_AGO;
  private volatile long shutAt = LONG_AGO;
  private volatile long knockedAt = LONG_AGO;
  private volatile long reachedAt = LONG_AGO;
  private volatile long doubtedAt = LONG_AGO;
  private volatile boolean smallPacketsOnly;
  private volatile @Nullable Peer detour;

  Peer(String address, Credential credential) {
    this.address = address;
    this.credential = credential;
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

  Lane lane(Method<?, ?> method) {
    return lanes.computeIfAbsent(method.id(), unused -> new Lane(this));
  }

  /** Whether a call that has no connection yet should give up, as a link would. Never blocks. */
  boolean outlasts(Duration silence, long stalledNanos) {
    return isSilentFor(silence.toNanos() + Watchdog.TICK_NANOS, stalledNanos)
        || stalledNanos > Exchange.longestStall(silence).toNanos()
        || holdsUp(stalledNanos);
  }

  /** For a caller that has heard nothing for {@code quietNanos}. Asking pings. Never blocks. */
  boolean isSilentFor(long limitNanos, long quietNanos) {
    long pingAfter =
        Math.max(Math.min(PING_AFTER_NANOS, limitNanos / 3), limitNanos - PINGING_NANOS);
    return quietNanos >= pingAfter && silenceNanos(quietNanos, pingAfter) >= limitNanos;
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
    reachedAt = heardAt;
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

  /**
   * Whether work that has stood still for so long should be given up, since the path carries none.
   * Asking finds that out. Never blocks.
   */
  boolean holdsUp(long stalledNanos) {
    long now = Watchdog.now();
    if (stalledNanos <= DOUBT_NANOS + Watchdog.TICK_NANOS + RoundTrips.worstNanos(now)) {
      return false;
    }
    if (smallPacketsOnly || shutAt != LONG_AGO) {
      return isOutOfReach();
    }
    if (now - heardAt < DOUBT_NANOS
        && now - doubtedAt >= BETWEEN_TRIALS_NANOS
        && !pinger.isCrowded(now)) {
      doubtedAt = now;
      trySoon();
    }
    return false;
  }

  /** Why it {@link #isOutOfReach}. */
  String obstacle() {
    if (smallPacketsOnly) {
      return "only small packets get through. Check the MTU on the way to it";
    }
    return shutAt == LONG_AGO
        ? "it refused a connection, or fell silent"
        : "it answers pings, but no connection. Check the firewalls on the way to it";
  }

  /** Starts a {@link Trial}, unless one runs or knocks already watch the path. Never blocks. */
  void trySoon() {
    if (!(smallPacketsOnly && isOutOfReach()) && onTrial.compareAndSet(false, true)) {
      Threads.start(this::standTrial);
    }
  }

  private void standTrial() {
    long began = Watchdog.now();
    try {
      switch (new Trial(this, credential).run()) {
        case SOUND -> smallPacketsOnly = false;
        case SMALL_PACKETS_ONLY -> smallPacketsOnly = true;
        case NO_CONNECTIONS -> {
          // Old connections may still carry work.
          if (reachedAt <= began) {
            shut();
          }
        }
        case NONE -> {}
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      onTrial.set(false);
    }
  }

  /** Whether it was lost, or takes no connections, and has not been heard since. */
  boolean isLost() {
    return Watchdog.now() - Math.max(lostAt, shutAt) < LOSS_REMEMBERED_NANOS;
  }

  /** Whether work does not get through to it. Asking keeps that up to date. Never blocks. */
  boolean isOutOfReach() {
    boolean out =
        isLost() || (smallPacketsOnly && Watchdog.now() - heardAt < LOSS_REMEMBERED_NANOS);
    if (out) {
      knockSoon();
    }
    return out;
  }

  /** Whether small packets have lately got through, and large ones have not. */
  boolean hasSmallPacketsOnly() {
    return smallPacketsOnly && Watchdog.now() - reachedAt < 3 * KNOCK_TIMEOUT.toNanos();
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
      if (smallPacketsOnly) {
        Echo.ask(link, credential);
        smallPacketsOnly = false;
      }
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
