package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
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

/** One real member, whose peers the test plays, and whose log it can hold up. */
@Timeout(60)
@Execution(ExecutionMode.SAME_THREAD)
@ResourceLock("Ratis's injection points")
abstract class LoneMember implements Engine.Listener, StateMachine {
  /** Where Ratis lets a test hold up the thread that writes its log. */
  private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";

  static final String NAME = "stalled";

  private static final String SECRET = "test";

  final Rpc rpc = new Rpc(SECRET);
  final Standing standing = new Standing(NAME, 1);
  volatile CompletableFuture<Boolean> diskMoves = CompletableFuture.completedFuture(true);
  volatile Consumer<RequestVoteRequestProto> beforeVote = _ -> {};
  volatile Consumer<AppendEntriesRequestProto> beforeAppend = _ -> {};
  private RpcServer others;
  MemberFolder folder;
  Replica replica;
  Peers peers;
  Ratis ratis;

  /** The member has synced ten entries of term 1, and has stopped. */
  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    others =
        WillingMember.start(
            SECRET, request -> beforeVote.accept(request), request -> beforeAppend.accept(request));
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
    if (ratis != null) {
      ratis.close();
    }
    replica.close();
    folder.close();
    others.close();
    rpc.close();
  }

  Ratis startRatis() throws IOException {
    return new Ratis(folder, replica, peers, standing, Limits.DEFAULT, this);
  }

  boolean leadsWithin(Duration time) throws InterruptedException {
    for (long start = System.nanoTime(); ratis.role().proof() == null; Thread.sleep(20)) {
      if (System.nanoTime() - start > time.toNanos()) {
        return false;
      }
    }
    return true;
  }

  static RaftRpcRequestProto.Builder from(String sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(sender))
        .setReplyId(ByteString.copyFromUtf8(NAME))
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LogFolder.GROUP));
  }

  static boolean accepts(Ratis ratis, AppendEntriesRequestProto request) throws IOException {
    try {
      return ratis.append(request).getResult() == AppendResult.SUCCESS;
    } catch (RoostException stillSyncing) {
      return false;
    }
  }

  /** A whole log with entries of these terms, none of them committed. */
  static AppendEntriesRequestProto entries(long... terms) {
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
    // The log's writer is held up only as it starts, so a later stall shows here.
    diskMoves.join();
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
