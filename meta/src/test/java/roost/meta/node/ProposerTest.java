package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import roost.consensus.MemoryStore;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.proposals.Rehearsals;
import roost.meta.state.MetaState;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Reply;

/** A row that can't be parsed stands for any bug that makes an entry throw. */
class ProposerTest implements ReplicatedLog {
  private final MemoryStore store = new MemoryStore();
  private final MetaState state = new MetaState(_ -> {});
  private final Proposer proposer =
      new Proposer(
          this, InstantSource.system(), null, state, new Rehearsals(state, store::snapshot));
  private long index;

  @Test
  void aCommandThatWouldThrowIsRefusedAndSoIsALateCopyOfIt() {
    store.put(Table.FOLDERS.key(0), new byte[] {-1});
    store.commit();
    assertThat(save().getFailure().getCode()).isEqualTo(ErrorCode.INTERNAL);

    store.delete(Table.FOLDERS.key(0));
    store.commit();

    assertThat(save().hasFailure()).isTrue();
  }

  private Reply save() {
    Command.Builder save = Command.newBuilder().setId(ByteString.copyFrom(new byte[16]));
    save.getSenderBuilder().setAdmin(true);
    save.getCreateFilesBuilder().addFilesBuilder().setPath("/a");
    return proposer.prepareAdmitted(save).log(_ -> {}).join();
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] command, LongConsumer onMajority) {
    return CompletableFuture.completedFuture(store.apply(state, 1, ++index, command));
  }

  @Override
  public View.Snapshot readLatest() {
    return store.snapshot();
  }

  @Override
  public void awaitFollowers() {}

  @Override
  public View.Snapshot readLocal() {
    return store.snapshot();
  }

  @Override
  public long lastRecovery() {
    return 0;
  }

  @Override
  public RoostException notLeader() {
    return new RoostException(ErrorCode.NOT_LEADER, "");
  }
}
