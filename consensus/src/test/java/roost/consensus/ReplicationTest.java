package roost.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

class ReplicationTest {
  @TempDir Path root;

  @Test
  void everyMemberReadsWhatWasJustAcknowledged() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      for (String name : group.names) {
        group.write(20);
        assertThat(group.read(group.node(name))).isEqualTo(group.acknowledged);
      }
      assertThat(group.leader().propose("abc").join()).asString(UTF_8).isEqualTo("took 3");
    }
  }

  @Test
  void aFollowerRefusesAProposalAndNamesTheLeader() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      TestNode follower = group.node(group.followers().getFirst());
      String leader = group.relay(follower.name, group.leader().name).address();
      assertThatThrownBy(() -> follower.propose("x").join())
          .cause()
          .isInstanceOfSatisfying(
              RoostException.class,
              e -> {
                assertThat(e.code()).isEqualTo(ErrorCode.NOT_LEADER);
                assertThat(e.failure().getLeader()).isEqualTo(leader);
              });
    }
  }

  @Test
  void writesSurviveARestartOfAll() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(100);
      group.stopAll();
      group.startAll().write(10);
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  void aGroupOfOneWorks() throws IOException {
    try (TestGroup group = new TestGroup(root, 1).startAll()) {
      group.write(10);
      group.stopAll();
      group.startAll().assertAllHoldAcknowledged();
    }
  }
}
