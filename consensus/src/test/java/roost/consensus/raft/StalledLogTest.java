package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.consensus.MemberConfig;
import roost.consensus.admission.Standing;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;
import roost.wire.RoostException;
import roost.wire.rpc.Rpc;

@Timeout(60)
class StalledLogTest implements Engine.Listener {
  /** Where Ratis lets a test hold up the thread that writes its log. */
  private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";

  private static final String NAME = "stalled";

  @Test
  void entriesThatReplaceLongerOnesAreNotAcknowledgedBeforeTheyAreOnDisk(@TempDir Path root)
      throws Exception {
    var members =
        new TreeMap<>(Map.of(NAME, "127.0.0.1:0", "b", "127.0.0.1:0", "c", "127.0.0.1:0"));
    CompletableFuture<Boolean> diskMoves = new CompletableFuture<>();
    RocksStore.loadLibrary(root);
    try (MemberFolder folder = MemberFolder.open(root, members.keySet());
        Replica replica = new Replica(null, new RocksStore(folder.current().state()));
        Rpc rpc = new Rpc("test")) {
      Peers peers = new Peers(new MemberConfig(NAME, root, members), rpc, replica::roster);
      Standing standing = new Standing(NAME, 1);
      try (Ratis ratis = new Ratis(folder, replica, peers, standing, Limits.DEFAULT, this)) {
        assertThat(ratis.append(entries(1, 1, 1, 1)).getResult()).isEqualTo(AppendResult.SUCCESS);
      }
      CodeInjectionForTesting.put(
          LOG_WRITER, (id, _, _) -> String.valueOf(id).equals(NAME) && diskMoves.join());
      try (Ratis ratis = new Ratis(folder, replica, peers, standing, Limits.DEFAULT, this)) {
        giveUpWaitingFor(ratis, entries(1, 2));

        assertThatThrownBy(() -> ratis.append(entries(1, 2))).hasMessageContaining("still syncing");

        diskMoves.complete(true);
        while (!accepts(ratis, entries(1, 2))) {
          Thread.sleep(10);
        }
        assertThat(ratis.log().getFlushIndex()).isEqualTo(1);
      }
    } finally {
      diskMoves.complete(true);
      CodeInjectionForTesting.remove(LOG_WRITER);
    }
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
            .setLeaderCommit(-1);
    request
        .getServerRequestBuilder()
        .setRequestorId(ByteString.copyFromUtf8("b"))
        .setReplyId(ByteString.copyFromUtf8(NAME))
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LogFolder.GROUP));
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
  public void roleChanged() {}

  @Override
  public void failed(Throwable cause) {
    throw new AssertionError(cause);
  }
}
