package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.consensus.backup.BackupFile;
import roost.consensus.backup.Seed;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

class RestoreTest {
  /** Both restores use the same terms and indexes, so Raft alone would take one for the other. */
  @Test
  void aFolderFromAnEarlierRestoreOfTheSameBackupStaysOut(@TempDir Path root) throws IOException {
    Path backup = root.resolve("backup.gz");
    try (TestGroup group = new TestGroup(root, 3).startAll();
        Rpc rpc = new Rpc(TestNode.SECURITY)) {
      group.write(2);
      String leader = group.leader().server.address();
      try (Exchange pages =
          rpc.open(
              leader, MemberMethods.BACKUP, Empty.getDefaultInstance(), Duration.ofMinutes(1))) {
        BackupFile.write(backup, pages);
      }
      restore(group, backup);
      group.leader().propose("of the first restore").join();
      assertThat(group.read(group.node("a"))).hasSize(3);
      group.stopAll();
      group.backUp(List.of("a"));

      restore(group, backup);
      group.write(5);
      group.assertAllHoldAcknowledged();
      group.stop(List.of("a"));
      group.restore(List.of("a"));
      group.start(List.of("a"));

      TestNode old = group.node("a");
      group.awaitTrue(
          "a to find its place",
          () ->
              old.status().getCaughtUp()
                  || old.status().getWaitingFor().contains("Another cluster"));
      assertThat(old.status().getCaughtUp()).isFalse();
    }
  }

  private static void restore(TestGroup group, Path backup) throws IOException {
    group.stopAll();
    group.wipe(group.names);
    Seed.plant(backup, group.folder("a"), group.names, (_, _) -> {});
    group.startAll();
  }
}
