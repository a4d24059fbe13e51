package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import roost.consensus.MemberConfig;
import roost.consensus.StateMachine;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.consensus.admission.Standing;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;
import roost.wire.RoostException;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

@Timeout(60)
@Execution(ExecutionMode.SAME_THREAD)
class StalledLogTest implements Engine.Listener, StateMachine {
  /** Where Ratis lets a test hold up the thread that writes its log. */
  private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";

  private static final String NAME = "stalled";

  private static final String SECRET = "test";
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private final Rpc rpc = new Rpc(SECRET);
  private final Standing standing = new Standing(NAME, 1);
  private volatile CompletableFuture<Boolean> diskMoves = CompletableFuture.completedFuture(true);
  private RpcServer others;
  private MemberFolder folder;
  private Replica replica;
  private Peers peers;
  private Ratis ratis;

  /** The member has synced ten entries of term 1, and has stopped. */
  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    others = WillingMember.start(SECRET);
    var members =
        new TreeMap<>(Map.of(NAME, "127.0.0.1:0", "b", others.address(), "c", others.address()));
    RocksStore.loadLibrary(root);
    folder = MemberFolder.open(root, members.keySet());
    replica = new Replica(this, new RocksStore(folder.current().state()));
    peers = new Peers(new MemberConfig(NAME, root, members), rpc, replica::roster);
    CodeInjectionForTesting.put(
        LOG_WRITER, (id, _, _) -> String.valueOf(id).equals(NAME) && diskMoves.join());
    try (Ratis first = startRatis()) {
      assertThat(accepts(first, entries(1, 1, 1, 1, 1, 1, 1, 1, 1, 1))).isTrue();
    }
  }

  @AfterEach
  void stop() throws IOException {
    diskMoves.complete(true);
    CodeInjectionForTesting.remove(LOG_WRITER);
    ratis.close();
    replica.close();
    folder.close();
    others.close();
    rpc.close();
  }

  @Test
  void entriesThatReplaceLongerOnesAreNotAcknowledgedBeforeTheyAreOnDisk() throws Exception {
    stallWhileTruncating();

    assertThatThrownBy(() -> ratis.append(entries(1, 2))).hasMessageContaining("still syncing");

    diskMoves.complete(true);
    while (!accepts(ratis, entries(1, 2))) {
      Thread.sleep(10);
    }
    assertThat(ratis.log().getFlushIndex()).isEqualTo(1);
  }

  @Test
  void aMemberWhoseFlushIndexIsStaleIsNotElectedUntilItsDiskMoves() throws Exception {
    stallWhileTruncating();
    standing.admit();
    assertThat(ratis.log().getFlushIndex()).as("the stale index").isEqualTo(9);

    Thread.sleep(SILENCE);
    // A rival's request ends the wait for the last leader, which the pending append prolongs.
    assertThat(ratis.vote(hopelessCandidacy(3)).getServerReply().getSuccess()).isFalse();
    assertThat(leadsWithin(Duration.ofSeconds(6))).isFalse();

    diskMoves.complete(true);
    assertThat(leadsWithin(Duration.ofSeconds(30))).isTrue();
    assertThat(ratis.log().getFlushIndex()).isLessThan(ratis.log().getNextIndex());
  }

  @Test
  void aLeaderWhoseDiskStallsCommitsNothingAndStepsDown() throws Exception {
    diskMoves = new CompletableFuture<>();
    ratis = startRatis();
    standing.admit();
    while (!ratis.role().leader().equals(NAME)) {
      Thread.sleep(20);
    }
    // With this much patience for the others, only the disk can be the reason.
    Duration patience = Duration.ofMinutes(5);
    while (!ratis.stepDownIfStuck(patience)) {
      assertThat(ratis.log().getLastCommittedIndex()).isLessThan(10);
      Thread.sleep(100);
    }
    assertThat(ratis.role().leader()).isEmpty();

    diskMoves.complete(true);
    assertThat(leadsWithin(Duration.ofSeconds(30))).isTrue();
    assertThat(ratis.stepDownIfStuck(patience)).isFalse();
  }

  private Ratis startRatis() throws IOException {
    return new Ratis(folder, replica, peers, standing, Limits.DEFAULT, this);
  }

  /** A new leader replaces all entries but the first, and the disk hangs before they are gone. */
  private void stallWhileTruncating() throws IOException, InterruptedException {
    diskMoves = new CompletableFuture<>();
    ratis = startRatis();
    giveUpWaitingFor(ratis, entries(1, 2));
  }

  private boolean leadsWithin(Duration time) throws InterruptedException {
    for (long start = System.nanoTime(); ratis.role().proof() == null; Thread.sleep(20)) {
      if (System.nanoTime() - start > time.toNanos()) {
        return false;
      }
    }
    return true;
  }

  private static RequestVoteRequestProto hopelessCandidacy(long term) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(from("c"))
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(1))
        .build();
  }

  private static RaftRpcRequestProto.Builder from(String sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(sender))
        .setReplyId(ByteString.copyFromUtf8(NAME))
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LogFolder.GROUP));
  }

  /** An interrupt stands in for the timeout. */
  private static void giveUpWaitingFor(Ratis ratis, AppendEntriesRequestProto request)
      throws InterruptedException {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    Thread caller =
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    ratis.append(request);
                  } catch (IOException e) {
                    failure.complete(e);
                  }
                });
    while (ratis.lastEntry().getTerm() < request.getLeaderTerm()
        || caller.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(10);
    }
    caller.interrupt();
    assertThat(failure.join()).isInstanceOf(InterruptedIOException.class);
  }

  private static boolean accepts(Ratis ratis, AppendEntriesRequestProto request)
      throws IOException {
    try {
      return ratis.append(request).getResult() == AppendResult.SUCCESS;
    } catch (RoostException stillSyncing) {
      return false;
    }
  }

  /** A whole log with entries of these terms, none of them committed. */
  private static AppendEntriesRequestProto entries(long... terms) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(terms[terms.length - 1])
            .setServerRequest(from("b"))
            .setLeaderCommit(-1);
    for (int index = 0; index < terms.length; index++) {
      request
          .addEntriesBuilder()
          .setTerm(terms[index])
          .setIndex(index)
          .setStateMachineLogEntry(
              StateMachineLogEntryProto.newBuilder()
                  .setClientId(ClientId.randomId().toByteString()));
    }
    return request.build();
  }

  @Override
  public byte[] apply(long term, long index, byte[] command, Transaction transaction) {
    return command;
  }

  @Override
  public void applied() {}

  @Override
  public void reload(View state) {}

  @Override
  public void roleChanged() {}

  @Override
  public void failed(Throwable cause) {
    throw new AssertionError(cause);
  }
}
