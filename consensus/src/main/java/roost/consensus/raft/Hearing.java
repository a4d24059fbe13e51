package roost.consensus.raft;

import static java.util.Collections.frequency;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * Tells whether a leader is deaf: it receives small packets and no large ones, as behind a wrong
 * MTU. No large change reaches its log then, so {@link Headway} sees nothing stuck. Thread-safe.
 */
final class Hearing implements AutoCloseable {
  /** More than a jumbo frame holds. */
  static final BytesValue PADDING = BytesValue.of(ByteString.copyFrom(new byte[9000]));

  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** Without a single byte, so a slow link doesn't use it up. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The second makes new connections, which shows that the others are there and small gets by. */
  private static final int ROUNDS = 2;

  /** What came of asking one member for {@link #PADDING}. */
  enum Outcome {
    ANSWERED,
    STALLED,
    AWAY
  }

  private final Peers peers;
  private final Engine engine;
  private final Rpc rpc;
  private final Thread thread = Thread.ofPlatform().daemon().name("hearing").unstarted(this::watch);

  /** It has connections of its own, so that no heartbeat has to wait for a new one. */
  Hearing(Peers peers, Engine engine, Rpc shared) {
    this.peers = peers;
    this.engine = engine;
    rpc = shared.withOwnConnections();
  }

  void start() {
    thread.start();
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        LeaderProof office = engine.role().proof();
        if (office != null && isDeaf()) {
          office.markDeaf();
        }
      }
    } catch (InterruptedException closed) {
      // The member has stopped.
    }
  }

  private boolean isDeaf() throws InterruptedException {
    for (int round = 0; round < ROUNDS; round++) {
      if (!pointToThisEnd(askAll())) {
        return false;
      }
    }
    return true;
  }

  /** One stall may be the other member's fault, and one answer clears this one. */
  static boolean pointToThisEnd(List<Outcome> outcomes) {
    return !outcomes.contains(Outcome.ANSWERED) && frequency(outcomes, Outcome.STALLED) > 1;
  }

  private List<Outcome> askAll() throws InterruptedException {
    List<Callable<Outcome>> calls =
        peers.names().stream()
            .filter(name -> !name.equals(peers.self()))
            .<Callable<Outcome>>map(name -> () -> ask(name))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(calls).stream().map(Hearing::outcome).toList();
    }
  }

  private static Outcome outcome(Future<Outcome> call) {
    return call.state() == Future.State.SUCCESS ? call.resultNow() : Outcome.AWAY;
  }

  /** Throws if no connection can be made. */
  private Outcome ask(String member) throws RoostException {
    try (Exchange call =
        rpc.open(
            peers.address(member), MemberMethods.PADDING, Empty.getDefaultInstance(), PATIENCE)) {
      call.timeout(PATIENCE, PATIENCE);
      return receive(call);
    }
  }

  private static Outcome receive(Exchange call) {
    long askedNanos = System.nanoTime();
    try {
      var _ = call.receive(BytesValue.parser());
      call.finish();
      return Outcome.ANSWERED;
    } catch (RoostException e) {
      if (e.code() != ErrorCode.CONNECTION_LOST) {
        // A member of an earlier release refuses, and must not be taken for a witness.
        return Outcome.ANSWERED;
      }
      // The watchdog's clock is coarse, and a member that dies closes its connections at once.
      boolean waited = System.nanoTime() - askedNanos > PATIENCE.toNanos() / 2;
      return waited ? Outcome.STALLED : Outcome.AWAY;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    rpc.close();
  }
}
