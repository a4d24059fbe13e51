package roost.consensus.raft;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JoinRequest;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberChange;
import roost.wire.proto.MovedMembers;
import roost.wire.proto.RecoverReply;
import roost.wire.proto.ReplaceRequest;
import roost.wire.rpc.Addresses;

/** Serves the requests that change who takes part: admission, replacement and recovery. */
final class Membership {
  /** How many clients a member wants to be asked by for its list, however many it has. */
  private static final int IDLE_CLIENTS_A_SECOND = 50;

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private final Peers peers;
  private final Engine engine;
  private final Proposer proposer;
  private final AdmissionDriver driver;
  private final Recovery recovery;

  Membership(Peers peers, Engine engine, Proposer proposer, AdmissionDriver driver) {
    this.peers = peers;
    this.engine = engine;
    this.proposer = proposer;
    this.driver = driver;
    recovery = new Recovery(peers, engine, driver);
  }

  LogPosition join(JoinRequest request) throws IOException {
    peers.check(request.getRoute());
    String name = known(request.getName());
    requireLoggedAddresses();
    // Otherwise the admission could reach another node of that name, which it must shut out.
    if (peers
        .status(name)
        .filter(found -> found.getIncarnation() == request.getIncarnation())
        .isEmpty()) {
      throw invalid(
          "the leader does not reach this node at %s. If %s has moved, run `roost meta replace`"
              .formatted(peers.address(name), name));
    }
    // Its positions would otherwise pass for those of this history.
    if (request.getMark() != engine.history().mark()) {
      throw new RoostException(ErrorCode.UNAVAILABLE, "it has not taken up the leader's history");
    }
    return proposer.commit(MemberChange.newBuilder().setAdmit(request).build());
  }

  MovedMembers moved(int clients) throws IOException {
    if (!driver.status().getCaughtUp()) {
      throw peers.notLeader(engine.role());
    }
    return peers.movedMembers().toBuilder()
        .setAskAgainMillis(clients * 1000 / IDLE_CLIENTS_A_SECOND)
        .build();
  }

  Empty replace(ReplaceRequest request) throws IOException {
    String name = known(request.getName());
    String address = request.getAddress();
    Role role = engine.role();
    if (role.proof() == null) {
      throw peers.notLeader(role);
    }
    requireLoggedAddresses();
    String old = peers.address(name);
    if (old.equals(address)) {
      return Empty.getDefaultInstance();
    }
    checkFree(address);
    if (peers.status(name).isPresent()) {
      throw invalid(
          "%s still answers at %s, so it was not replaced. Stop it first.".formatted(name, old));
    }
    proposer.commit(MemberChange.newBuilder().setMove(peers.move(name, address)).build());
    LOG.info("{} has moved from {} to {}", name, old, address);
    return Empty.getDefaultInstance();
  }

  /** An admission must follow the move that shuts out the last node of that name. */
  private void requireLoggedAddresses() throws RoostException {
    if (peers.hasSightings()) {
      throw new RoostException(
          ErrorCode.NOT_LEADER, peers.self() + " has yet to log where it found the members");
    }
  }

  private void checkFree(String address) throws RoostException {
    try {
      Addresses.resolve(address);
    } catch (IllegalArgumentException e) {
      throw invalid("'%s' is not an address. Give it as host:port.".formatted(address));
    }
    for (String member : peers.names()) {
      if (peers.address(member).equals(address)) {
        throw invalid("%s is the address of %s. Give the new node's.".formatted(address, member));
      }
    }
  }

  RecoverReply recover(Empty request) throws IOException, InterruptedException {
    return recovery.recover(request);
  }

  private String known(String name) throws RoostException {
    if (!peers.names().contains(name)) {
      throw invalid(
          "There is no metadata node '%s'. The members are %s."
              .formatted(name, String.join(", ", peers.names())));
    }
    return name;
  }

  private static RoostException invalid(String message) {
    return new RoostException(ErrorCode.INVALID, message);
  }
}
