package roost.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Drain;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.Objections;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.RpcServer;

/** Beside a made-up leader of format 6, which makes no plan and tells no incarnations. */
class RollTest {
  private final RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
  private final WorkerState.Builder shared = worker("w1", "meta1");
  private final RoostClient client;
  private final Consent consent;

  RollTest() throws IOException {
    leader.handle(
        MemberMethods.STATUS,
        _ -> MemberStatus.newBuilder().setName("meta1").setLeader(true).setCaughtUp(true).build());
    leader.handle(MetaMethods.CAN_STOP, _ -> Objections.getDefaultInstance());
    leader.handle(MetaMethods.WORKERS, _ -> workers());
    leader.start();
    client = RoostClient.connect(new ClientConfig(List.of(leader.address()), "secret"), null);
    consent = new Consent(Map.of("meta1", leader.address()), client.meta()).forARoll();
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    leader.close();
  }

  @Test
  void onTheWayBackASharedMachineGoesLast() throws IOException {
    assertThat(plan("w1", "w2", "w3")).containsExactly("w2", "w3", "meta1 w1");
    assertThat(plan()).containsExactly("meta1 w1", "w2", "w3");
  }

  @Test
  void aRetiredWorkerIsNotStartedWithItsMachine() throws IOException {
    shared.setDrain(Drain.newBuilder().setDone(true)).getWorkerBuilder().setSilent(true);

    assertThat(plan("meta1")).containsExactly("meta1");
  }

  @Test
  void aSharedMachineIsPassedOverForItsWorker(@TempDir Path folder) throws Exception {
    shared.setInMaintenance(true);

    assertThat(roll("touch '" + folder.resolve("ran") + "'", "meta1")).isEqualTo(1);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aWorkerThatNeverStoppedHasNotRestarted() {
    assertThatThrownBy(() -> roll("true", "w2")).hasMessageContaining("w2 did not restart");
  }

  @Test
  void norHasAMetadataNodeThatWasSilentAsItsWaveWasPlanned() throws IOException {
    try (RpcServer slow = new RpcServer("127.0.0.1:0", "secret")) {
      AtomicInteger silences = new AtomicInteger();
      slow.handle(
          MemberMethods.STATUS,
          _ -> {
            if (silences.getAndDecrement() > 0) {
              throw new RoostException(ErrorCode.UNAVAILABLE, "paused");
            }
            return MemberStatus.newBuilder()
                .setName("meta2")
                .setCaughtUp(true)
                .setIncarnation(7)
                .build();
          });
      slow.start();
      Consent both =
          new Consent(Map.of("meta1", leader.address(), "meta2", slow.address()), client.meta());
      Machines machines = Machines.of(both, List.of("meta2"));
      silences.set(1);

      assertThatThrownBy(new Roll(both, machines, "true", Duration.ofSeconds(1))::run)
          .hasMessageContaining("meta2 did not restart");
    }
  }

  @Test
  void aHostThatCannotBeLookedUpIsNotTakenForAMachineOfItsOwn() throws IOException {
    // No address, and refused without asking a name server.
    shared.getWorkerBuilder().setAddress("[::g]:1");
    assertThatThrownBy(this::plan).hasMessageContaining("can't look up ::g");

    shared.getWorkerBuilder().setSilent(true);
    assertThat(plan()).hasSize(3);
  }

  private int roll(String command, String node) throws IOException, InterruptedException {
    return new Roll(consent, Machines.of(consent, List.of(node)), command, Duration.ofSeconds(1))
        .run();
  }

  private List<String> plan(String... nodes) throws IOException {
    return Machines.of(consent, List.of(nodes)).waves(List.of()).stream()
        .map(wave -> String.join(" ", Machines.nodesOf(wave)))
        .toList();
  }

  private WorkerList workers() {
    return WorkerList.newBuilder()
        .addWorkers(shared)
        .addWorkers(worker("w2", "w2"))
        .addWorkers(worker("w3", "w3"))
        .build();
  }

  private WorkerState.Builder worker(String name, String machine) {
    return WorkerState.newBuilder()
        .setCaughtUp(true)
        .setWorker(
            WorkerInfo.newBuilder().setName(name).setMachine(machine).setAddress(leader.address()));
  }
}
