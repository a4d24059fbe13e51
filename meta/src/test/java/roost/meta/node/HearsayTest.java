package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.MetaClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class HearsayTest {
  @Test
  @Timeout(60)
  void aFollowerPassesOnWhichHoldersTheLeaderFindsSilent() throws Exception {
    WorkerInfo live = WorkerInfo.newBuilder().setName("live").build();
    WorkerInfo dead = WorkerInfo.newBuilder().setName("dead").build();
    WorkerInfo silent = dead.toBuilder().setSilent(true).build();
    WorkerList workers =
        WorkerList.newBuilder()
            .addWorkers(WorkerState.newBuilder().setWorker(live))
            .addWorkers(WorkerState.newBuilder().setWorker(silent))
            .build();
    GroupLocation stored = GroupLocation.newBuilder().addHolders(dead).addHolders(live).build();
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      leader.handle(MetaMethods.PEERS, _ -> workers);
      leader.start();
      Hearsay hearsay = new Hearsay(new MetaClient(rpc, List.of(leader.address())));

      while (hearsay.withHints(stored).equals(stored)) {
        Thread.sleep(20);
      }

      assertThat(hearsay.withHints(stored).getHoldersList()).containsExactly(silent, live);
    }
  }
}
