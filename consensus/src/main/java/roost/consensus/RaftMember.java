package roost.consensus;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.raft.Divergence;
import roost.consensus.raft.Limits;
import roost.consensus.raft.Member;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.MemberStatus;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** One member of the Raft group. If its disk or its state machine fails, it ends the process. */
public final class RaftMember implements ReplicatedLog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);

  private final Member member;

  private RaftMember(Member member) {
    this.member = member;
  }

  /**
   * Opens the folder, calls the machine's {@code reload}, registers {@link MemberMethods} with the
   * server, and returns without waiting for the others. No role is announced before the caller has
   * started the server.
   */
  public static RaftMember start(
      MemberConfig config, RpcServer server, Rpc rpc, StateMachine machine, Leadership leadership)
      throws IOException {
    Member member =
        new Member(config, rpc, machine, leadership, Limits.DEFAULT, cause -> halt(config, cause));
    member.start(server);
    return new RaftMember(member);
  }

  /** Shutdown hooks are skipped, since they would wait for the thread that has failed. */
  private static void halt(MemberConfig config, Throwable cause) {
    if (cause instanceof Divergence) {
      LOG.error("The metadata node {} stops. {}", config.name(), cause.getMessage());
    } else {
      LOG.error(
          "The metadata node {} stops. If {} is damaged, empty it and start the node again.",
          config.name(),
          config.folder(),
          cause);
    }
    Runtime.getRuntime().halt(1);
  }

  public MemberStatus status() throws IOException {
    return member.status();
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] command) {
    return member.propose(command);
  }

  @Override
  public View.Snapshot readLatest() throws RoostException {
    return member.readLatest();
  }

  @Override
  public View.Snapshot readLocal() {
    return member.readLocal();
  }

  @Override
  public RoostException notLeader() {
    return member.notLeader();
  }

  @Override
  public void close() throws IOException {
    member.close();
  }
}
