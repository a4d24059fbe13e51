package roost.wire.rpc;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import roost.wire.access.Credential;

/**
 * Pings one node for as long as somebody asks. On a full link a TCP connection that loses two
 * packets is mute for seconds, while each datagram is a fresh try: see journal/slow-is-not-dead.md.
 * Thread-safe.
 */
final class Pinger implements Watchdog.Watched {
  private static final long EVERY_NANOS = 190_000_000;

  /** Longer than the period of any caller that looks at a silent node again and again. */
  private static final long ASKING_LASTS_NANOS = 300_000_000;

  /** Longer than the time between two answers to a caller that keeps waiting. */
  private static final long CROWD_LASTS_NANOS = 2_000_000_000;

  private static final long LISTENING_LASTS_NANOS = 10_000_000_000L;

  private final Credential credential;
  private final Runnable onAnswer;

  /** Not connected: a node that listens on several addresses may answer from any of them. */
  private @Nullable DatagramChannel channel;

  private @Nullable InetSocketAddress node;
  private byte[] nonce = {};
  private long askedAt;
  private volatile long crowdedUntil;
  private long sentAt = -EVERY_NANOS;

  Pinger(Credential credential, Runnable onAnswer) {
    this.credential = credential;
    this.onAnswer = onAnswer;
  }

  /** Never blocks. */
  synchronized void ask(InetSocketAddress node) {
    this.node = node;
    askedAt = Watchdog.now();
    if (channel == null) {
      try {
        channel = DatagramChannel.open();
        channel.configureBlocking(false);
        nonce = Nonces.next();
        Watchdog.watch(this);
      } catch (IOException noDescriptor) {
        stop();
      }
    }
    look(askedAt);
  }

  /** Whether the node's latest answer told of a {@link Crowd}. */
  boolean isCrowded(long now) {
    return now < crowdedUntil;
  }

  @Override
  public synchronized void look(long now) {
    if (channel == null || now - askedAt > LISTENING_LASTS_NANOS) {
      stop();
      return;
    }
    try {
      ByteBuffer pong = ByteBuffer.allocate(Ping.BYTES + 1);
      while (channel.receive(pong.clear()) != null) {
        OptionalLong sent = Ping.askedAt(pong.flip(), credential, nonce);
        if (sent.isPresent()) {
          RoundTrips.record(now - sent.getAsLong(), now);
          crowdedUntil = Ping.saysCrowded(pong) ? now + CROWD_LASTS_NANOS : 0;
          onAnswer.run();
        }
      }
      if (now - askedAt <= ASKING_LASTS_NANOS && now - sentAt >= EVERY_NANOS) {
        sentAt = now;
        channel.send(Ping.ask(credential, nonce, now), node);
      }
    } catch (IOException | UnsupportedAddressTypeException ignored) {
      // A ping that can't leave gets no answer.
    }
  }

  private void stop() {
    Watchdog.forget(this);
    try (DatagramChannel unused = channel) {
      channel = null;
    } catch (IOException ignored) {
      // The descriptor is released even so.
    }
  }
}
