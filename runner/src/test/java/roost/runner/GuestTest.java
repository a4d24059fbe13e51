package roost.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.folders.WorkerFolder;
import roost.runner.attempt.Machine;
import roost.runner.attempt.SharedHeap;
import roost.wire.proto.RunnerJob;

class GuestTest {
  @Test
  void whateverATaskLeavesOnAnyDiskGoesWithTheJob(@TempDir Path first, @TempDir Path second)
      throws IOException {
    RoostClient unused =
        RoostClient.connect(new ClientConfig(List.of("127.0.0.1:1"), "secret"), null);
    Machine machine =
        new Machine(unused, unused.meta(), "", new WorkerFolder(List.of(first, second)));
    List<Path> folders = List.of(first.resolve("job"), second.resolve("job"));
    Guest guest =
        new Guest(
            RunnerJob.getDefaultInstance(), machine, folders, _ -> null, SharedHeap.ofThisJvm());
    Path locked = Files.createDirectories(folders.getFirst().resolve("locked"));
    Files.createFile(locked.resolve("file"));
    Files.setPosixFilePermissions(locked, Set.of());
    Files.createFile(folders.getLast());

    guest.leave();

    assertThat(first).isEmptyDirectory();
    assertThat(second).isEmptyDirectory();
  }
}
