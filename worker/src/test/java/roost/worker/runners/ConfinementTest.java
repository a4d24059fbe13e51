package roost.worker.runners;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.folders.WorkerFolder;
import roost.testing.KnownBug;

class ConfinementTest {
  @Test
  void aLinkInATemporaryFolderIsRestoredWhereverThePathBegan(@TempDir Path temporary)
      throws IOException {
    Path disk = Files.createDirectory(temporary.resolve("disk")).toRealPath();
    Path link = Files.createSymbolicLink(disk.resolveSibling("link"), disk);
    WorkerFolder worker = new WorkerFolder(Path.of("/proc/self/root" + link));

    List<String> line =
        new Confinement(Confinement.Level.FULL, List.of(), List.of(), List.of(), null)
            .around(
                List.of("true"),
                worker,
                List.of(),
                disk,
                List.of(),
                new Runner.Code(false, "ann", false),
                1);

    assertThat(line).containsSequence("link=" + disk, link.toString());
  }

  @Test
  void aLinkBesideTheSecretIsRestoredToo(@TempDir Path temporary) throws IOException {
    Path disk = Files.createDirectory(temporary.resolve("disk")).toRealPath();
    Path secrets = Files.createDirectory(disk.resolveSibling("cluster"));
    Path link = Files.createSymbolicLink(secrets.resolve("worker"), disk);

    List<String> line =
        new Confinement(Confinement.Level.FILES, List.of(secrets), List.of(), List.of(), null)
            .around(
                List.of("true"),
                new WorkerFolder(link),
                List.of(),
                disk,
                List.of(),
                Runner.Code.ROOSTS,
                64);

    assertThat(line).containsSequence("link=" + disk, link.toString());
  }

  @Test
  void aRunnerGoesFirstWhenMemoryRunsOutAndCannotTakeAllProcesses(@TempDir Path disk)
      throws Exception {
    List<String> said = run(confined("cat /proc/self/oom_score_adj; ulimit -Hu", disk, List.of()));

    assertThat(said.getFirst()).isEqualTo("1000");
    String machines = run(List.of("bash", "-c", "ulimit -u")).getFirst();
    long most = machines.equals("unlimited") ? Long.MAX_VALUE : Long.parseLong(machines);
    assertThat(Long.parseLong(said.get(1))).isEqualTo(Math.min(most, 4096 + 512 * 64));
  }

  @Test
  void aNeighbourThatIsAnotherAccountsStopsNoRunner(@TempDir Path disk, @TempDir Path neighbour)
      throws Exception {
    assumeThat(System.getProperty("user.name")).isEqualTo("root");
    Files.setPosixFilePermissions(neighbour, PosixFilePermissions.fromString("rwx------"));
    Files.setAttribute(neighbour, "unix:uid", 12345);

    assertThat(run(confined("echo started", disk, List.of(neighbour)))).containsExactly("started");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mount -t tmpfs below hung/below", "PATH=$PWD/no-perl:$PATH"})
  void aHungShareStopsNoRunnerAndIsReadOnlyWhenItWakes(
      String setUp, @TempDir Path disk, @TempDir Path folder) throws Exception {
    String hang =
        """
        cd "$0"; mkdir -p real/below hung no-perl; ln -s /bin/false no-perl/perl
        bindfs -f -o attr_timeout=0,entry_timeout=0 real hung & daemon=$!
        until mountpoint -q hung; do kill -0 $daemon || exit; sleep 0.1; done
        %s; kill -STOP $daemon; echo hangs
        timeout -s KILL 60 "$@" | { read -r said; echo "$said"; kill -CONT $daemon; cat; }
        kill -KILL $daemon; wait 2>/dev/null
        """
            .formatted(setUp);
    String job =
        "echo started; cd '%s'; LC_ALL=C touch hung/a hung/below/a 2>&1 | cut -d: -f3"
            .formatted(folder);
    List<String> line = new ArrayList<>(List.of("unshare", "--mount", "bash", "-c", hang));
    line.add(folder.toString());
    line.addAll(confined(job, disk, List.of()));

    List<String> said = run(line);

    assumeThat(said).as("It takes root and FUSE").contains("hangs");
    assertThat(said)
        .startsWith("hangs", "started", " Read-only file system", " Read-only file system");
  }

  @Test
  @KnownBug("A job can read other files of the worker's account")
  void aRunnerReadsNoFileThatItWasNotGiven(@TempDir Path disk) throws Exception {
    assertThat(run(confined("cat '" + Path.of("pom.xml").toAbsolutePath() + "'", disk, List.of())))
        .doesNotContain("</project>");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostDiskIsHiddenAndAMissingOneStopsNoRunner(
      boolean shared, @TempDir Path disk, @TempDir(factory = InSharedMemory.class) Path top)
      throws Exception {
    Path folder = Files.createDirectory(top.resolve("roost"));
    Files.writeString(folder.resolve("block"), "genotypes\n");
    if (shared) {
      Files.writeString(top.resolve("program"), "needed\n");
    }
    Path mount = (shared ? top.getParent() : top).toRealPath();
    LostDisk readable = new LostDisk(folder, Optional.of(mount));
    LostDisk missing = new LostDisk(Path.of("/proc/no/such/disk"), Optional.empty());
    String script = "cat '%1$s'/roost/* '%1$s'/program 2>/dev/null; echo ran".formatted(top);

    assertThat(run(confined(script, disk, List.of(), readable, missing)))
        .isEqualTo(shared ? List.of("needed", "ran") : List.of("ran"));
    assertThat(readable.cover()).isEqualTo(shared ? folder.toRealPath() : mount);
  }

  @Test
  void aMountedDiskIsCoveredWholeUntilItHoldsMoreThanRoost(@TempDir Path mount) throws IOException {
    Path folder = Files.createDirectories(mount.resolve("data/roost"));
    Files.createDirectory(mount.resolve("lost+found"));
    assertThat(LostDisk.holdsOnly(folder, mount)).isTrue();
    Files.createFile(mount.resolve("data/program"));
    assertThat(LostDisk.holdsOnly(folder, mount)).isFalse();
  }

  @Test
  void aBareMountPointIsCoveredWhateverItHolds(@TempDir Path top) throws IOException {
    Path mount = Files.createDirectory(top.resolve("disk")).toRealPath();
    Files.createFile(mount.resolve("NOT_MOUNTED"));
    Path folder = mount.resolve("roost");
    Path link = Files.createSymbolicLink(top.resolve("link"), folder);

    assertThat(new LostDisk(folder, Optional.of(mount)).cover()).isEqualTo(mount);
    assertThat(new LostDisk(link, Optional.of(mount)).cover()).isEqualTo(mount);
    Files.createDirectory(folder);
    assertThat(new LostDisk(folder, Optional.of(mount)).cover()).isEqualTo(mount);
  }

  /** Its parent is a real mount point. */
  static final class InSharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "roost");
    }
  }

  private static List<String> confined(
      String script, Path disk, List<Path> neighbours, LostDisk... lost) throws Exception {
    assumeThat(Confinement.obstacle(Confinement.Level.FULL)).isEmpty();
    return new Confinement(Confinement.Level.FULL, List.of(), neighbours, List.of(), null)
        .around(
            List.of("bash", "-c", script),
            new WorkerFolder(disk),
            List.of(lost),
            Files.createFile(disk.resolve("budget")),
            List.of(),
            Runner.Code.ROOSTS,
            64);
  }

  private static List<String> run(List<String> line) throws IOException {
    try (BufferedReader said =
        new ProcessBuilder(line).redirectErrorStream(true).start().inputReader()) {
      return said.lines().toList();
    }
  }
}
