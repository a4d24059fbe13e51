package roost.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.system.TestCluster.signal;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.RoostClient;
import roost.folders.Trees;
import roost.wire.MetaClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;

/** All five metadata nodes go back to old folders, while the workers run on. */
class LostChangesTest {
  private static final List<String> WORKERS = List.of("r1w1", "r2w1", "r3w1", "r4w1");

  @TempDir Path scratch;
  private final Random random = new Random(1);

  @Test
  void lostFilesKeepTheirBytesUntilAResumeAndNothingGetsTheirIds() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(scratch, "--racks=4", "--workers-per-rack=1", "--delete-delay=1")) {
      Path early = put(cluster, "early", "r1w1");
      List<Path> folders = stopMetadataNodes(cluster);
      for (Path folder : folders) {
        PathUtils.copyDirectory(folder, scratch.resolve(folder.getFileName()));
      }
      cluster.startNodes();
      // A second election, so that the lost history has the later scheduler.
      stopMetadataNodes(cluster);
      cluster.startNodes();
      List<Path> before = cluster.blockFiles();
      long lostJob = runJob(cluster);
      putAndReadEverywhere(cluster, "lost");
      List<Path> lost = new ArrayList<>(cluster.blockFiles());
      lost.removeAll(before);
      lost.sort(Comparator.comparing(Path::getFileName));

      for (Path folder : stopMetadataNodes(cluster)) {
        Trees.delete(folder);
        Files.move(scratch.resolve(folder.getFileName()), folder);
      }
      // A holder refuses an id that it has. In a large cluster other workers would get it.
      Path leftOver = lost.getLast();
      for (Path copy : lost.subList(0, lost.size() - 1)) {
        Files.delete(copy);
      }
      cluster.startNodes();

      assertThat(cluster.roost("ls", "/lost-r1w1").exitCode()).isEqualTo(3);
      assertThat(runJob(cluster)).isGreaterThan(lostJob);
      putAndReadEverywhere(cluster, "new");
      assertReadsEverywhere(cluster, early);
      assertThat(cluster.ok("status").out()).contains("they delete nothing");
      // Five times the delete delay.
      Thread.sleep(5000);
      assertThat(leftOver).exists();

      cluster.ok("meta", "resume");
      assertThat(cluster.ok("status").out()).doesNotContain("they delete nothing");
      assertReadsEverywhere(cluster, early);
      for (int i = 0; i < 900 && Files.exists(leftOver); i++) {
        Thread.sleep(100);
      }
      assertThat(names(cluster.blockFiles())).doesNotContainAnyElementsOf(names(lost));
    }
  }

  @Test
  void theLossOfOnlyTheLastCommitShowsThoughAllWorkersDiedAtOnce() throws Exception {
    List<String> members = List.of("meta1", "meta2", "meta3", "meta4", "meta5");
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=4", "--workers-per-rack=1")) {
      List<ProcessHandle> workers = cluster.processes(WORKERS);
      List<ProcessHandle> metadata = cluster.processes(members);
      try (RoostClient client = cluster.client()) {
        client.makeFolder("/early");
        signal("STOP", metadata);
        try {
          for (String name : members) {
            PathUtils.copyDirectory(cluster.dir().resolve(name), scratch.resolve(name));
          }
        } finally {
          signal("CONT", metadata);
        }
        client.health();
        client.makeFolder("/last");
        TestCluster.kill(workers);
      }
      TestCluster.kill(metadata);
      for (String name : members) {
        Trees.delete(cluster.dir().resolve(name));
        Files.move(scratch.resolve(name), cluster.dir().resolve(name));
      }

      cluster.startNodes();

      assertThat(cluster.roost("ls", "/last").exitCode()).isEqualTo(3);
      cluster.awaitInOutput("they delete nothing", "status");
    }
  }

  @Test
  void withoutAWitnessNeitherADeleteNorItsRepeatIsAcknowledged() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=4", "--workers-per-rack=1");
        RoostClient client = cluster.client()) {
      client.create("/file").close();
      TestCluster.kill(cluster.processes(WORKERS));
      MetaClient hasty =
          new MetaClient(client.meta().rpc(), client.meta().members(), Duration.ofSeconds(5));
      ChangeObject delete =
          ChangeObject.newBuilder()
              .setPath("/file")
              .setDeleteFile(Empty.getDefaultInstance())
              .build();

      for (int tries = 0; tries < 2; tries++) {
        assertThatThrownBy(() -> hasty.mutate(Command.newBuilder().setChangeObject(delete)))
            .hasMessageContaining("may or may not have happened");
      }
      assertThat(hasty.call(MetaMethods.WORKERS, Empty.getDefaultInstance()).getUnwitnessedSaves())
          .isPositive();
    }
  }

  @Test
  void aJobThatEndedInTheLostChangesDoesNotRunAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=4", "--workers-per-rack=1")) {
      put(cluster, "early", "r1w1");
      String[] stream = {
        "stream", "--input=/early", "--output=/o", "--mapper=sleep 600", "--detach"
      };
      String job = cluster.ok((Object[]) stream).out().strip();
      for (Path folder : stopMetadataNodes(cluster)) {
        PathUtils.copyDirectory(folder, scratch.resolve(folder.getFileName()));
      }
      cluster.startNodes();
      cluster.ok("job", "cancel", job);
      put(cluster, "later", "r1w1");
      for (Path folder : stopMetadataNodes(cluster)) {
        Trees.delete(folder);
        Files.move(scratch.resolve(folder.getFileName()), folder);
      }

      cluster.startNodes();

      cluster.awaitInOutput("lost changes", "job", "status", job, "--json");
    }
  }

  private static List<String> names(List<Path> files) {
    return files.stream().map(file -> file.getFileName().toString()).toList();
  }

  private void putAndReadEverywhere(TestCluster cluster, String prefix) throws IOException {
    for (String head : List.of("r1w1", "r2w1")) {
      assertReadsEverywhere(cluster, put(cluster, prefix + "-" + head, head));
    }
  }

  private Path put(TestCluster cluster, String name, String head) throws IOException {
    byte[] bytes = new byte[700_000];
    random.nextBytes(bytes);
    Path file = Files.write(scratch.resolve(name), bytes);
    cluster.ok("put", file, "/" + name, "--node=" + head);
    return file;
  }

  private void assertReadsEverywhere(TestCluster cluster, Path file) throws IOException {
    for (String worker : WORKERS) {
      Path copy = Files.createTempDirectory(scratch, "got").resolve("file");
      cluster.ok("get", "/" + file.getFileName(), copy, "--node=" + worker);
      assertThat(copy).hasSameBinaryContentAs(file);
    }
  }

  private static long runJob(TestCluster cluster) {
    String[] job = {"stream", "--input=/early", "--output=/out", "--mapper=wc -c", "--detach"};
    String id = cluster.ok((Object[]) job).out().strip();
    cluster.ok("job", "wait", id);
    return Long.parseLong(id);
  }

  /** Returns their folders. */
  private static List<Path> stopMetadataNodes(TestCluster cluster) {
    List<Path> folders = new ArrayList<>();
    List<ProcessHandle> processes = new ArrayList<>();
    for (JsonObject node : cluster.nodes()) {
      String name = node.get("name").getAsString();
      if (!WORKERS.contains(name)) {
        folders.add(cluster.dir().resolve(name));
        processes.add(ProcessHandle.of(node.get("pid").getAsLong()).orElseThrow());
      }
    }
    processes.forEach(ProcessHandle::destroy);
    processes.forEach(process -> process.onExit().join());
    return folders;
  }
}
