package roost.consensus.raft;

import static java.util.Collections.frequency;

import com.google.protobuf.BoolValue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.rpc.Rpc;

/**
 * Tells whether a member is deaf: small packets pass between it and the others, and large ones
 * don't, as behind a wrong MTU. No large change reaches a deaf leader's log, so {@link Headway}
 * sees nothing stuck. Thread-safe.
 */
final class Hearing implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** So that the others have found out about their own links too. */
  private static final int ROUNDS = 2;

  /** What came of trying large packets with one member. */
  enum Outcome {
    ANSWERED,
    STALLED,
    AWAY
  }

  private final Peers peers;
  private final Engine engine;
  private final Rpc rpc;
  private final Thread thread = Thread.ofPlatform().daemon().name("hearing").unstarted(this::watch);
  private volatile boolean hearsQuorum;
  private volatile int deafRounds;

  /** It has connections of its own, so that no heartbeat has to wait for a new one. */
  Hearing(Peers peers, Engine engine, Rpc shared) {
    this.peers = peers;
    this.engine = engine;
    rpc = shared.withOwnConnections();
  }

  void start() {
    thread.start();
  }

  BoolValue hearsQuorum() {
    return BoolValue.of(hearsQuorum);
  }

  /** What a deaf member waits for. */
  Optional<String> trouble() {
    return deafRounds < ROUNDS
        ? Optional.empty()
        : Optional.of("large packets from the others. Check the MTU of its link and its uplink");
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        look();
      }
    } catch (InterruptedException closed) {
      // The member has stopped.
    }
  }

  private void look() {
    List<String> others =
        peers.names().stream()
            .filter(name -> !name.equals(peers.self()))
            .map(peers::address)
            .toList();
    others.forEach(rpc::check);
    List<Outcome> outcomes = others.stream().map(this::outcome).toList();
    hearsQuorum = frequency(outcomes, Outcome.ANSWERED) + 1 >= peers.quorum();
    // Those that answer may share its bad uplink. If nobody hears better, the others are at fault.
    boolean outdone =
        !hearsQuorum
            && severalStalled(outcomes)
            && others.stream().anyMatch(this::saysItHearsQuorum);
    deafRounds = outdone || pointToThisEnd(outcomes) ? deafRounds + 1 : 0;
    LeaderProof office = engine.role().proof();
    if (office != null && deafRounds >= ROUNDS) {
      office.markDeaf();
    }
    if (outdone) {
      abstain();
    }
  }

  private void abstain() {
    try {
      engine.with(Ratis::candidacy).wasStuck();
    } catch (IOException stopped) {
      // Then it does not stand anyway.
    }
  }

  /** One stall may be the other member's fault, and one answer clears this one. */
  static boolean pointToThisEnd(List<Outcome> outcomes) {
    return !outcomes.contains(Outcome.ANSWERED) && severalStalled(outcomes);
  }

  private static boolean severalStalled(List<Outcome> outcomes) {
    return frequency(outcomes, Outcome.STALLED) > 1;
  }

  private Outcome outcome(String address) {
    if (rpc.hasSmallPacketsOnly(address)) {
      return Outcome.STALLED;
    }
    return rpc.outOfReach().contains(address) ? Outcome.AWAY : Outcome.ANSWERED;
  }

  private boolean saysItHearsQuorum(String address) {
    try {
      return rpc.call(address, MemberMethods.HEARS_QUORUM, Empty.getDefaultInstance(), INTERVAL)
          .getValue();
    } catch (RoostException away) {
      return false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    rpc.close();
  }
}
