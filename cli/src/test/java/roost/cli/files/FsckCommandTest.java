package roost.cli.files;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.proto.Health;

class FsckCommandTest {
  @Test
  void saysWhyBlocksStayInOneRack() {
    Health health =
        Health.newBuilder()
            .setBlocks(9)
            .setInOneRack(2)
            .setRepairObstacle("Repair is stuck")
            .build();

    assertThat(FsckCommand.describe(health, false))
        .endsWith("2 have all their copies in one rack. Repair is stuck.");
  }
}
