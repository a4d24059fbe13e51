package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.access.Role;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.Traffic;

class RolesTest {
  @Test
  void onlyNodesReadAsRepair() {
    for (var method : List.of(StoreMethods.READ, StoreMethods.FETCH)) {
      assertThat(List.of(Traffic.FOREGROUND, Traffic.REPAIR, Traffic.URGENT_REPAIR))
          .map(traffic -> ReadRequest.newBuilder().setTraffic(traffic).build())
          .map(method.roleFor())
          .containsExactly(Role.TASK, Role.NODE, Role.NODE);
    }
  }

  @Test
  void aTaskLearnsWhereWorkersAreButNotTheirState() {
    assertThat(Role.TASK.covers(MetaMethods.PEERS.least())).isTrue();
    assertThat(Role.TASK.covers(MetaMethods.WORKERS.least())).isFalse();
  }
}
