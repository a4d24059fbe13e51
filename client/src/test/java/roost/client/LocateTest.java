package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import roost.client.cluster.Namespace;
import roost.wire.Frames;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.WorkerInfo;

class LocateTest {
  @Test
  void anExtentsStandInsFollowItsHolders() {
    GroupLocation.Builder group = GroupLocation.newBuilder().setGroup(7).setParts(2);
    group.addHoldersBuilder().setName("holder");
    group.addStandInsBuilder().addParts(0).getWorkerBuilder().setName("even");
    group.addStandInsBuilder().addParts(1).getWorkerBuilder().setName("odd");
    FileData.Builder data = FileData.newBuilder();
    data.addExtentsBuilder().setBlock(Frames.blockId(7, 3)).setLength(1);

    assertThat(Namespace.locate(data.build(), Map.of(7, group.build())).getFirst().replicas())
        .extracting(WorkerInfo::getName)
        .containsExactly("holder", "odd");
  }
}
