package roost.wire.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One caller's calls of one method to one node. Only so many run at once. A handshake costs several
 * calls' time, so few of those run, and a call takes whichever connection is ready first. Each
 * method has a lane, so that heartbeats never wait behind data. Thread-safe.
 */
final class Lane {
  private static final int MOST_CALLS = 128;
  private static final int MOST_HANDSHAKES = 4;

  interface Dialer {
    Link dial() throws IOException;
  }

  /** A call that has its turn and no connection. It gets one, or else leave to make one. */
  private static final class Waiter {
    final CountDownLatch served = new CountDownLatch(1);
    @Nullable Link link;
  }

  private final Peer peer;
  private final Turns turns = new Turns(MOST_CALLS, this::allHaveLinks);
  private final Set<Waiter> waiting = new LinkedHashSet<>();
  private int handshakes;

  Lane(Peer peer) {
    this.peer = peer;
  }

  /** Gives up as a link does: after {@code silence}, or much later if the node shows life. */
  Turns.Turn awaitTurn(Duration silence) throws IOException {
    try {
      return turns.take(stalled -> peer.outlasts(silence, stalled)).orElseThrow(this::noAnswer);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /** The connection of a call that has just ended, or a new one. It gives up in the same way. */
  Link awaitLink(Duration silence, Dialer dialer) throws IOException {
    Waiter waiter = new Waiter();
    if (!join(waiter)) {
      await(waiter, silence);
    }
    if (waiter.link != null) {
      return waiter.link;
    }
    try {
      return dialer.dial();
    } finally {
      endHandshake();
    }
  }

  /** False if no call waits for this connection. */
  synchronized boolean handOver(Link link) {
    return link.peer().equals(peer.address()) && serveFirst(link);
  }

  private synchronized boolean allHaveLinks() {
    return waiting.isEmpty();
  }

  private synchronized boolean join(Waiter waiter) {
    if (handshakes < MOST_HANDSHAKES) {
      handshakes++;
      return true;
    }
    waiting.add(waiter);
    return false;
  }

  private void await(Waiter waiter, Duration silence) throws IOException {
    long since = Watchdog.now();
    try {
      while (!waiter.served.await(Watchdog.TICK_NANOS, TimeUnit.NANOSECONDS)) {
        if (peer.outlasts(silence, Watchdog.now() - since) && leave(waiter)) {
          throw noAnswer();
        }
      }
    } catch (InterruptedException e) {
      if (leave(waiter)) {
        throw interrupted();
      }
      // It was served meanwhile, and its first use of the socket ends it.
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean leave(Waiter waiter) {
    return waiting.remove(waiter);
  }

  private synchronized void endHandshake() {
    if (!serveFirst(null)) {
      handshakes--;
    }
  }

  private boolean serveFirst(@Nullable Link link) {
    Iterator<Waiter> line = waiting.iterator();
    if (!line.hasNext()) {
      return false;
    }
    Waiter first = line.next();
    line.remove();
    first.link = link;
    first.served.countDown();
    return true;
  }

  private IOException noAnswer() {
    return new IOException(peer.address() + ": no answer in time");
  }

  private InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException(peer.address() + ": interrupted");
  }
}
