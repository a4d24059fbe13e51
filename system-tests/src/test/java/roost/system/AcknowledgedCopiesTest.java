package roost.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;

/** Bytes that were written earlier must still have three copies when they are acknowledged. */
class AcknowledgedCopiesTest {
  private static final String FIRST_OUTPUT = "first-map-wrote-this";

  @TempDir Path scratch;

  @Test
  void anUploadIsCompletedOnlyOnThreeLiveCopies() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3");
        Shell shell = new Shell(scratch, cluster)) {
      String keys = shell.run("roost s3 env --write " + shell.serve("s3"));
      shell.run(keys + check("begin_upload"));
      TestCluster.kill(cluster.processes(List.of("r1w1", "r1w2")));
      cluster.awaitInOutput("Unhealthy", "fsck");

      shell.run(keys + check("complete_upload ServiceUnavailable"));

      cluster.startNodes();
      shell.run(keys + check("complete_upload"));

      TestCluster.kill(cluster.processes(List.of("r1w1", "r1w2")));
      shell.run(keys + check("complete_upload ServiceUnavailable"));
    }
  }

  @Test
  void afterARestoreNothingIsAcknowledgedOnBytesThatMayHaveBeenFreed() throws Exception {
    String[] flags = {"--racks=1", "--workers-per-rack=3", "--delete-delay=1"};
    try (TestCluster cluster = TestCluster.start(scratch, flags);
        Shell shell = new Shell(scratch, cluster)) {
      String keys = shell.run("roost s3 env --write " + shell.serve("s3 --node r1w1"));
      shell.run(keys + check("put_named purged") + check("put_named kept") + check("begin_upload"));
      Path backup = scratch.resolve("backup.gz");
      cluster.ok("meta", "backup", backup);
      cluster.ok("rm", "--purge", "/ann/purged");
      TestCluster.await(() -> holdersOf("purgedpurged", cluster).isEmpty());
      cluster.restore(backup);
      assertThat(cluster.ok("meta", "resume").out()).contains("were freed since");

      assertThat(cluster.roost("fsck", "--files").out()).isEqualTo("/ann/purged\n");
      shell.run(keys + check("complete_upload NoSuchUpload"));
      shell.run(keys + check("put_named purged ServiceUnavailable") + check("put_named kept"));
    }
  }

  @Test
  void aJobSucceedsOnlyOnceItsOutputIsRepaired() throws Exception {
    String[] flags = {"--racks=1", "--workers-per-rack=4", "--repair-delay=3600"};
    try (TestCluster cluster = TestCluster.start(scratch, flags);
        RoostClient client = cluster.client()) {
      ServerSocket gate = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
      for (String name : List.of("a", "b")) {
        cluster.ok("put", Files.writeString(scratch.resolve(name), name + "\n"), "/in/" + name);
      }
      String mapper =
          "set -eo pipefail; if grep -q a \"$1\"; then echo %s; else read -r _ </dev/tcp/127.0.0.1/%d || true; fi"
              .formatted(FIRST_OUTPUT, gate.getLocalPort());
      CompletableFuture<TestCluster.Outcome> job =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.ok(
                      "stream",
                      "--input=/in",
                      "--output=/out",
                      "--whole-file",
                      "--maps=2",
                      "--reduces=0",
                      "--mapper",
                      mapper));
      TestCluster.await(() -> job.isDone() || holdersOf(FIRST_OUTPUT, cluster).size() == 3);
      Thread.sleep(2000);
      TestCluster.kill(cluster.processes(holdersOf(FIRST_OUTPUT, cluster).subList(0, 1)));
      cluster.awaitInOutput("Unhealthy", "fsck");
      gate.close();
      job.get(3, TimeUnit.MINUTES);

      assertThat(cluster.ok("cat", "/out").out()).isEqualTo(FIRST_OUTPUT + "\n");
      client.requireCopies(new Namespace(client.meta()).statFile("/out/part-00000"));
    }
  }

  private static List<String> holdersOf(String text, TestCluster cluster) throws IOException {
    List<String> holders = new ArrayList<>();
    for (Path block : cluster.blockFiles()) {
      if (Files.readString(block, ISO_8859_1).contains(text)) {
        holders.add(cluster.dir().relativize(block).getName(0).toString());
      }
    }
    return holders;
  }

  private static String check(String name) {
    return Shell.python("writes.py", name);
  }
}
