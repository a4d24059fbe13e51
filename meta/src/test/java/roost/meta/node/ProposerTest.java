package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.consensus.MemoryStore;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.leader.Controller;
import roost.meta.loss.LossWatch;
import roost.meta.proposals.Rehearsals;
import roost.meta.state.MetaState;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.health.Vitals;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RegisterWorker;
import roost.wire.proto.Reply;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;

class ProposerTest implements ReplicatedLog {
  private final MemoryStore store = new MemoryStore();
  private final MetaState state = new MetaState(_ -> {});
  private final List<Long> unsafe = new ArrayList<>();
  private final List<byte[]> entries = new ArrayList<>();
  private final Proposer proposer =
      new Proposer(
          this,
          InstantSource.system(),
          null,
          state,
          new Rehearsals(state, store::snapshot),
          (_, _) -> unsafe);
  private long index;

  /** A row that can't be parsed stands for any bug that makes an entry throw. */
  @Test
  void aCommandThatWouldThrowIsRefusedAndSoIsALateCopyOfIt() {
    store.put(Table.FOLDERS.key(0), new byte[] {-1});
    store.commit();
    assertThat(save().getFailure().getCode()).isEqualTo(ErrorCode.INTERNAL);

    store.delete(Table.FOLDERS.key(0));
    store.commit();

    assertThat(save().hasFailure()).isTrue();
  }

  @Test
  void holdersAreCheckedAsTheEntryEntersTheLog() throws IOException {
    Proposer.Ready waiting = proposer.prepareAdmitted(command().addUnsafeBlocks(3));
    unsafe.add(7L);
    waiting.log(_ -> {}).join();

    assertThat(Command.parseFrom(entries.getLast()).getUnsafeBlocksList()).containsExactly(7L);
  }

  @Test
  void aRacksOutageIsFoundWhileUpkeepWaits() throws InterruptedException {
    List<WorkerInfo> rack = Stream.of("a", "b", "c").map(this::register).toList();
    Controller controller =
        new Controller(
            state.topology(),
            new Controller.Settings(1 << 20, Duration.ofMinutes(2), Duration.ZERO),
            () -> System.nanoTime() / 1_000_000,
            new Random(1));
    Semaphore upkeep = new Semaphore(0);
    try (Rpc rpc = new Rpc("secret");
        Term term =
            new Term(
                controller,
                new LossWatch(state, 1, () -> 0, new Random(1)),
                proposer,
                rpc,
                upkeep::acquireUninterruptibly)) {
      term.start();
      Vitals first = controller.healthView().of(rack.getFirst());
      long now;
      do {
        Thread.sleep(50);
        now = term.call(Controller::nowMillis);
      } while (!first.isInOutage(now) && now < 20_000);

      assertThat(first.isInOutage(now)).isTrue();
    } finally {
      upkeep.release();
    }
  }

  private WorkerInfo register(String name) {
    WorkerInfo worker =
        WorkerInfo.newBuilder()
            .setName(name)
            .setMachine(name)
            .setAddress(name)
            .setRack("r")
            .build();
    proposer
        .propose(
            Command.newBuilder().setRegisterWorker(RegisterWorker.newBuilder().setWorker(worker)))
        .join();
    return worker;
  }

  private Reply save() {
    return proposer.prepareAdmitted(command()).log(_ -> {}).join();
  }

  private static Command.Builder command() {
    Command.Builder save = Command.newBuilder().setId(ByteString.copyFrom(new byte[16]));
    save.getSenderBuilder().setAdmin(true);
    save.getCreateFilesBuilder().addFilesBuilder().setPath("/a");
    return save;
  }

  @Override
  public synchronized CompletableFuture<byte[]> propose(byte[] command, LongConsumer onMajority) {
    entries.add(command);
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
