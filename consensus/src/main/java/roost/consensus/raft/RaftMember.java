package roost.consensus.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.logging.LogManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.MemberConfig;
import roost.consensus.ReplicatedLog;
import roost.consensus.StateMachine;
import roost.consensus.UnknownFormatException;
import roost.consensus.View;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.MemberStatus;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** One member of the Raft group. If its disk or its state machine fails, it ends the process. */
public final class RaftMember implements ReplicatedLog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
  private static final Duration PATIENCE_WITH_THE_LOG = Duration.ofSeconds(1);

  private final MemberConfig config;
  private final Member member;

  private RaftMember(MemberConfig config, Member member) {
    this.config = config;
    this.member = member;
  }

  /** Opens the folder. Until the start, only {@link #readLocal} works, on the state as stored. */
  public static RaftMember open(
      MemberConfig config, Rpc rpc, StateMachine machine, Leadership leadership)
      throws IOException {
    return new RaftMember(
        config,
        new Member(config, rpc, machine, leadership, Limits.DEFAULT, cause -> halt(config, cause)));
  }

  /**
   * Calls the machine's {@code reload}, registers {@link MemberMethods} with the server, and
   * returns without waiting for the others. No role is announced before the caller has started the
   * server.
   */
  public void start(RpcServer server) throws IOException {
    member.start(server);
  }

  /** Ends the process, and says why. */
  public void halt(UnknownFormatException cause) {
    halt(config, cause);
  }

  /** Shutdown hooks are skipped, since they would wait for the thread that has failed. */
  private static void halt(MemberConfig config, Throwable cause) {
    try {
      // The log may be on the disk that has failed.
      Thread.ofPlatform().start(() -> report(config, cause)).join(PATIENCE_WITH_THE_LOG);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void report(MemberConfig config, Throwable cause) {
    String why =
        cause instanceof Divergence || cause instanceof UnknownFormatException
            ? cause.getMessage()
            : "%s. If %s is damaged, empty it and start the node again."
                .formatted(cause.getMessage(), config.folder());
    String message = "The metadata node %s stops. %s".formatted(config.name(), why);
    LOG.error(message, cause);
    System.err.println(message);
    // Writes out what the log has queued.
    LogManager.getLogManager().reset();
  }

  public MemberStatus status() throws IOException {
    return member.status();
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] command, LongConsumer onMajority) {
    return member.propose(command, onMajority);
  }

  @Override
  public View.Snapshot readLatest() throws RoostException {
    return member.readLatest();
  }

  @Override
  public void awaitFollowers() throws InterruptedException {
    member.awaitFollowers();
  }

  @Override
  public View.Snapshot readLocal() {
    return member.readLocal();
  }

  @Override
  public long lastRecovery() {
    return member.lastRecovery();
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
