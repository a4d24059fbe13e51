package roost.wire.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;
import roost.wire.Threads;
import roost.wire.access.Credential;

/**
 * Finds out what gets through to a node. It opens one connection after another, and asks for an
 * {@link Echo} on each, until one comes. Each is a fresh try, and begins when the last was greeted.
 * So load, which delays greetings too, only draws a trial out. Tries that not even the node's
 * kernel answers wait for the network side by side. See journal/one-view-of-health.md.
 */
final class Trial {
  private static final int TRIES = 8;
  private static final long PAUSE_NANOS = 250_000_000;

  enum Verdict {
    SOUND,
    SMALL_PACKETS_ONLY,
    NO_CONNECTIONS,
    /** A connection broke, and has told the {@link Peer} what that means. */
    NONE
  }

  private final Peer node;
  private final Credential credential;
  private final LongSupplier latenessNanos;
  private final List<Thread> tries = new ArrayList<>();
  private final BlockingQueue<Verdict> ends = new LinkedBlockingQueue<>();
  private volatile boolean machineAnswers;

  Trial(Peer node, Credential credential) {
    this(node, credential, () -> RoundTrips.worstNanos(Watchdog.now()));
  }

  Trial(Peer node, Credential credential, LongSupplier latenessNanos) {
    this.latenessNanos = latenessNanos;
    this.node = node;
    this.credential = credential;
  }

  Verdict run() throws InterruptedException {
    try {
      int greeted = 0;
      while (greeted < TRIES && tries.size() - greeted < TRIES) {
        greeted += isNextTryGreeted() ? 1 : 0;
        Verdict early = ends.poll(machineAnswers ? PAUSE_NANOS : 0, NANOSECONDS);
        if (early != null) {
          return early;
        }
      }
      return greeted == TRIES ? onceItReads() : onceTheLastIsOverdue();
    } finally {
      tries.forEach(Thread::interrupt);
    }
  }

  private Verdict onceTheLastIsOverdue() throws InterruptedException {
    Verdict late = ends.poll(PAUSE_NANOS + latenessNanos.getAsLong(), NANOSECONDS);
    return Objects.requireNonNullElse(late, Verdict.NO_CONNECTIONS);
  }

  /**
   * A busy node greets newcomers first, and may read them seconds later. So missing echoes tell
   * nothing until it has answered a small request that was sent after them.
   */
  private Verdict onceItReads() throws InterruptedException {
    long began = Watchdog.now();
    Thread control = Threads.unstarted(() -> ends.add(tryWithSmallPackets()));
    tries.add(control);
    control.start();
    Verdict first = ends.take();
    return first == Verdict.SMALL_PACKETS_ONLY
        ? Objects.requireNonNullElse(
            ends.poll(PAUSE_NANOS + Watchdog.now() - began, NANOSECONDS), first)
        : first;
  }

  private Verdict tryWithSmallPackets() {
    try (Link link = Link.connectOnTrial(node)) {
      var unused = Greeting.read(link);
      return Echo.isRefused(link) ? Verdict.SMALL_PACKETS_ONLY : Verdict.NONE;
    } catch (IOException e) {
      return Verdict.NONE;
    }
  }

  /**
   * The kernel takes a connection however busy the cores are, but the node may be slow to greet.
   */
  private boolean isNextTryGreeted() throws InterruptedException {
    CountDownLatch greeted = new CountDownLatch(1);
    Thread next = Threads.unstarted(() -> ends.add(tryOnce(greeted)));
    tries.add(next);
    next.start();
    return greeted.await(PAUSE_NANOS, NANOSECONDS)
        || (machineAnswers
            && greeted.await(Rpc.SILENCE.toNanos() + latenessNanos.getAsLong(), NANOSECONDS));
  }

  private Verdict tryOnce(CountDownLatch greeted) {
    try (Link link = Link.connectOnTrial(node)) {
      machineAnswers = true;
      var unused = Greeting.read(link);
      greeted.countDown();
      Echo.ask(link, credential);
      return Verdict.SOUND;
    } catch (IOException e) {
      return Verdict.NONE;
    }
  }
}
