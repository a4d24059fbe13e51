package roost.system;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.system.TestCluster.signal;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.RoostClient;
import roost.system.TestCluster.Outcome;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Drain;
import roost.wire.proto.Empty;

class BackupTest {
  private static final int FILE_BYTES = 400_000;

  @TempDir Path scratch;
  private final Random random = new Random(1);

  @Test
  void aBackupBringsFilesBackThoughTheirBlocksHaveMovedSince() throws Exception {
    Path backup = scratch.resolve("backup.gz");
    try (TestCluster cluster =
        TestCluster.start(
            scratch,
            "--racks=2",
            "--workers-per-rack=3",
            "--block-size=128k",
            "--delete-delay=1")) {
      Path kept = put(cluster, "kept");
      put(cluster, "removed");
      String job =
          cluster
              .ok("stream", "--input=/kept", "--output=/o", "--mapper=sleep 600", "--detach")
              .out()
              .strip();
      cluster.ok("meta", "backup", backup);
      assertThat(Files.getPosixFilePermissions(backup))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertThat(cluster.roost("meta", "backup", backup).exitCode()).isEqualTo(4);

      cluster.ok("job", "cancel", job);
      List<String> holders = firstHolders(cluster, "/kept");
      for (String holder : holders) {
        cluster.ok("drain", holder);
      }
      assertThat(cluster.roost("status").out()).doesNotContain("roost meta resume");
      cluster.ok("rm", "--purge", "/removed");
      Path later = put(cluster, "later");
      cluster.stopNodes();
      for (String holder : holders) {
        Files.move(cluster.dir().resolve(holder), scratch.resolve(holder));
      }
      Path folder = cluster.dir().resolve("meta2");
      assertThat(cluster.roost("meta", "restore", backup, "--dir", folder).exitCode()).isEqualTo(4);
      for (int i = 1; i <= 5; i++) {
        Files.move(cluster.dir().resolve("meta" + i), scratch.resolve("lost" + i));
      }
      refusesDamagedCopies(cluster, backup, folder);
      cluster.ok("meta", "restore", backup, "--dir", folder);
      cluster.startNodes();

      Outcome frozen = cluster.roost("put", later, "/later");
      assertThat(frozen.exitCode()).isEqualTo(5);
      assertThat(frozen.err()).contains("roost meta resume");
      assertThat(cluster.roost("status").out()).contains("roost meta resume");
      assertThat(cluster.roost("job", "status", job, "--json").out()).contains("cancelled");
      List<Path> before = cluster.blockFiles();
      assertThat(cluster.ok("meta", "resume", "--check", "--anyway").err())
          .contains("repeat every purge", "repeat each `drain`");
      Outcome repeated = cluster.roost("rm", "--purge", "/later");
      assertThat(repeated.exitCode()).isEqualTo(3);
      assertThat(repeated.err()).contains("imports now leave this path out");
      assertHolds(cluster, "/kept", kept);
      assertThat(cluster.roost("ls", "/later").exitCode()).isEqualTo(3);
      assertThat(cluster.blockFiles()).as("a frozen cluster deletes nothing").containsAll(before);

      cluster.ok("meta", "resume", "--anyway");
      cluster.ok("rm", "--purge", "/removed");
      Path fresh = put(cluster, "fresh");
      assertHolds(cluster, "/fresh", fresh);
      assertHolds(cluster, "/kept", kept);
      assertThat(cluster.roost("meta", "resume", "--anyway").err()).contains("resumed already");
    }
  }

  @Test
  void resumingIsRefusedWhileBlocksAreMissingAndFsckNamesTheirFiles() throws IOException {
    Path backup = scratch.resolve("backup.gz");
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3")) {
      Path kept = put(cluster, "kept");
      put(cluster, "lost");
      cluster.ok("meta", "backup", backup);
      cluster.stopNodes();
      byte[] start = Arrays.copyOf(Files.readAllBytes(scratch.resolve("lost")), 64);
      for (Path block : cluster.blockFiles()) {
        cutOffAt(block, start);
      }
      for (int i = 1; i <= 5; i++) {
        Files.move(cluster.dir().resolve("meta" + i), scratch.resolve("lost" + i));
      }
      cluster.ok("meta", "restore", backup, "--dir", cluster.dir().resolve("meta1"));
      cluster.startNodes();

      Outcome refused = cluster.roost("meta", "resume");
      assertThat(refused.exitCode()).isEqualTo(5);
      assertThat(refused.err()).contains("--anyway");
      assertThat(cluster.roost("fsck", "--files").out()).isEqualTo("/lost\n");
      assertHolds(cluster, "/kept", kept);
    }
  }

  @Test
  void workersThatMissTheResumeKeepTheOnlyCopiesOfAGroupThatMovedToThem() throws Exception {
    Path backup = scratch.resolve("backup.gz");
    try (TestCluster cluster =
        TestCluster.start(scratch, "--racks=2", "--workers-per-rack=4", "--delete-delay=1")) {
      cluster.ok("drain", "r2w4");
      Path kept = put(cluster, "kept");
      cluster.ok("meta", "backup", backup);
      List<String> early = firstHolders(cluster, "/kept");
      for (String holder : early) {
        cluster.ok("drain", holder);
      }
      List<String> late = firstHolders(cluster, "/kept");
      cluster.stopNodes();
      for (String node : early) {
        Files.move(cluster.dir().resolve(node), scratch.resolve(node));
      }
      for (int i = 1; i <= 5; i++) {
        Files.move(cluster.dir().resolve("meta" + i), scratch.resolve("lost" + i));
      }
      cluster.ok("meta", "restore", backup, "--dir", cluster.dir().resolve("meta1"));
      cluster.startNodes();
      assertThat(drainOf(cluster, "r2w4").getBlocker()).contains("roost meta resume");
      TestCluster.kill(cluster.processes(late));
      cluster.ok("meta", "resume", "--anyway");
      assertThat(cluster.roost("fsck", "--files").out()).isEqualTo("/kept\n");

      cluster.startNodes();

      TestCluster.await(() -> cluster.roost("fsck").exitCode() == 0);
      assertHolds(cluster, "/kept", kept);

      TestCluster.await(() -> cluster.roost("status").exitCode() == 0);
      assertThat(cluster.ok("status").out()).doesNotContain("roost meta resume");
      // The late workers stand in until three holders have the file, and are then not needed.
      TestCluster.await(() -> firstHolders(cluster, "/kept").size() == 3);
      List<String> holders = firstHolders(cluster, "/kept");
      TestCluster.kill(
          cluster.processes(late.stream().filter(name -> !holders.contains(name)).toList()));
      assertHolds(cluster, "/kept", kept);
    }
  }

  @Test
  void aDrainedWorkerThatIsSwitchedOffHoldsUpNoResume() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=4")) {
      Path kept = put(cluster, "kept");
      cluster.ok("drain", "r1w4");
      cluster.backUpAndRestore();
      TestCluster.kill(cluster.processes(List.of("r1w4")));
      cluster.awaitInOutput("silent", "status");

      cluster.ok("meta", "resume");
      assertHolds(cluster, "/kept", kept);
    }
  }

  @Test
  void anOldCopyServesWhileTheHoldersAreAwayAndLeavesNoHold() throws Exception {
    Path backup = scratch.resolve("backup.gz");
    String[] flags = {"--racks=2", "--workers-per-rack=2", "--delete-delay=1", "--repair-delay=5"};
    try (TestCluster cluster = TestCluster.start(scratch, flags)) {
      Path kept = put(cluster, "kept");
      cluster.ok("meta", "backup", backup);
      cluster.stopNodes();
      for (int i = 1; i <= 5; i++) {
        Files.move(cluster.dir().resolve("meta" + i), scratch.resolve("lost" + i));
      }
      cluster.ok("meta", "restore", backup, "--dir", cluster.dir().resolve("meta1"));
      cluster.startNodes();
      cluster.ok("meta", "resume");
      String replaced = firstHolders(cluster, "/kept").getFirst();
      List<ProcessHandle> first = cluster.processes(List.of(replaced));
      List<ProcessHandle> all = cluster.processes(List.of("r1w1", "r1w2", "r2w1", "r2w2"));
      try {
        signal("STOP", first);
        TestCluster.await(() -> !firstHolders(cluster, "/kept").contains(replaced));
        signal("STOP", all);
        cluster.awaitInOutput("/kept", "fsck", "--files");
        signal("CONT", first);
        TestCluster.await(() -> cluster.roost("fsck", "--files").out().isEmpty());
        assertHolds(cluster, "/kept", kept);
      } finally {
        signal("CONT", all);
      }

      TestCluster.await(() -> !cluster.roost("status").out().contains("roost meta resume"));
      assertHolds(cluster, "/kept", kept);
    }
  }

  private static Drain drainOf(TestCluster cluster, String worker) throws IOException {
    try (RoostClient client = cluster.client()) {
      // It waits for the workers' reports.
      client.health();
      return client
          .meta()
          .call(MetaMethods.WORKERS, Empty.getDefaultInstance())
          .getWorkersList()
          .stream()
          .filter(state -> state.getWorker().getName().equals(worker))
          .findFirst()
          .orElseThrow()
          .getDrain();
    }
  }

  private void refusesDamagedCopies(TestCluster cluster, Path backup, Path folder)
      throws IOException {
    byte[] whole = Files.readAllBytes(backup);
    byte[] flipped = whole.clone();
    flipped[whole.length - 6] ^= 1;
    for (byte[] bytes : List.of(flipped, Arrays.copyOf(whole, whole.length / 2), new byte[0])) {
      Path damaged = Files.write(scratch.resolve("damaged"), bytes);
      Outcome outcome = cluster.roost("meta", "restore", damaged, "--dir", folder);
      assertThat(outcome.exitCode()).isEqualTo(2);
      assertThat(outcome.err()).contains("is damaged");
    }
  }

  private Path put(TestCluster cluster, String name) throws IOException {
    byte[] bytes = new byte[FILE_BYTES];
    random.nextBytes(bytes);
    Path file = Files.write(scratch.resolve(name), bytes);
    cluster.ok("put", file, "/" + name, "--node=r1w1");
    return file;
  }

  private void assertHolds(TestCluster cluster, String path, Path expected) throws IOException {
    Path copy = Files.createTempDirectory(scratch, "got").resolve("file");
    cluster.ok("get", path, copy);
    assertThat(copy).hasSameBinaryContentAs(expected);
  }

  private static List<String> firstHolders(TestCluster cluster, String path) {
    String line = cluster.ok("locate", path, "--json").out().lines().findFirst().orElseThrow();
    JsonObject location = JsonParser.parseString(line).getAsJsonObject();
    return location.getAsJsonArray("replicas").asList().stream()
        .map(replica -> replica.getAsJsonObject().get("node").getAsString())
        .toList();
  }

  private static void cutOffAt(Path block, byte[] marker) throws IOException {
    byte[] bytes = Files.readAllBytes(block);
    for (int at = 0; at + marker.length <= bytes.length; at++) {
      if (Arrays.equals(bytes, at, at + marker.length, marker, 0, marker.length)) {
        Files.write(block, Arrays.copyOf(bytes, at));
      }
    }
  }
}
