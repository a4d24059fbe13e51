package roost.worker.runners;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;

class ConfinementTest {
  @Test
  void aLinkInATemporaryFolderIsRestoredWhereverThePathBegan(@TempDir Path temporary)
      throws IOException {
    Path disk = Files.createDirectory(temporary.resolve("disk")).toRealPath();
    Path link = Files.createSymbolicLink(disk.resolveSibling("link"), disk);
    WorkerFolder worker = new WorkerFolder(Path.of("/proc/self/root" + link));

    List<String> line =
        new Confinement(Confinement.Level.FULL, List.of(), List.of(), List.of(), null)
            .around(List.of("true"), worker, disk, List.of(), new Runner.Code(false, "ann"));

    assertThat(line).containsSequence("link=" + disk, link.toString());
  }

  @Test
  void aLinkBesideTheSecretIsRestoredToo(@TempDir Path temporary) throws IOException {
    Path disk = Files.createDirectory(temporary.resolve("disk")).toRealPath();
    Path secrets = Files.createDirectory(disk.resolveSibling("cluster"));
    Path link = Files.createSymbolicLink(secrets.resolve("worker"), disk);

    List<String> line =
        new Confinement(Confinement.Level.FILES, List.of(secrets), List.of(), List.of(), null)
            .around(List.of("true"), new WorkerFolder(link), disk, List.of(), Runner.Code.ROOSTS);

    assertThat(line).containsSequence("link=" + disk, link.toString());
  }

  @Test
  void aRunnerGoesFirstWhenMemoryRunsOutAndCannotTakeAllProcesses(@TempDir Path disk)
      throws Exception {
    assumeThat(Confinement.obstacle(Confinement.Level.FULL)).isEmpty();
    List<String> line =
        new Confinement(Confinement.Level.FULL, List.of(), List.of(), List.of(), null)
            .around(
                List.of("bash", "-c", "cat /proc/self/oom_score_adj; ulimit -Hu"),
                new WorkerFolder(disk),
                Files.createFile(disk.resolve("budget")),
                List.of(),
                Runner.Code.ROOSTS);

    try (BufferedReader said =
        new ProcessBuilder(line).redirectErrorStream(true).start().inputReader()) {
      assertThat(said.readLine()).isEqualTo("1000");
      assertThat(Integer.parseInt(said.readLine())).isLessThanOrEqualTo(4096);
    }
  }
}
