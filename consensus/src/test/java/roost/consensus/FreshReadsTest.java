package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.proto.ErrorCode;

class FreshReadsTest {
  @TempDir Path root;

  @Test
  void aLeaderAndOneFollowerServeNoReadAndTheOtherThreeDo() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(10);
      group.assertAllHoldAcknowledged();
      List<String> two = List.of(group.leader().name, group.followers().getFirst());
      List<String> three = group.allBut(two);
      group.isolateTogether(two);

      // The follower first, while its leader is still in office.
      for (String name : two.reversed()) {
        TestGroup.assertRefused(group.node(name)::readLatest, ErrorCode.NOT_LEADER);
      }
      for (String name : three) {
        group.write(5);
        assertThat(group.read(group.node(name))).isEqualTo(group.acknowledged);
      }
    }
  }
}
