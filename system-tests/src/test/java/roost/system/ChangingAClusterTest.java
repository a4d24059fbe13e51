package roost.system;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.system.TestCluster.await;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import roost.client.RoostClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/** Workers come, go and restart under scans, whose answers never change. */
class ChangingAClusterTest {
  @TempDir Path scratch;
  private String scanOptions = "";

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aNewRackGetsItsShareAndADrainedWorkerCanBeDestroyed() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(scratch, "--block-size=256k", "--repair-delay=1", "--delete-delay=1")) {
      load(cluster);
      cluster.startNodes("--add-workers=r3,r3");
      await(() -> isEven(workers(cluster)));
      scan(cluster, "/grown");
      assertThat(foldersOfMaps(cluster)).contains("/r3w1/", "/r3w2/");

      assertThat(cluster.roost("drain", "r1w1", "r1w2", "r2w1", "r2w2").exitCode()).isEqualTo(5);
      assertThat(cluster.roost("drain", "nobody").exitCode()).isEqualTo(3);
      cluster.ok("drain", "--detach", "r2w1");
      assertThat(cluster.roost("status").out()).containsPattern("r2w1 .* drain(ing|ed) ");
      cluster.ok("drain", "--undo", "r2w1");
      CompletableFuture<JsonObject> beside =
          CompletableFuture.supplyAsync(() -> scan(cluster, "/draining"));
      assertThat(cluster.ok("drain", "r1w1").out()).contains("may be switched off");
      beside.join();

      // Two more, so that a copy that still counted on r1w1 could be the last.
      cluster.nodes().stream()
          .filter(node -> node.get("name").getAsString().matches("r1w1|r1w2|r2w1"))
          .forEach(ChangingAClusterTest::kill);
      cluster.ok("drain", "--detach", "r1w2", "r2w1");
      cluster.ok("get", "/cohort", scratch.resolve("read"));
      assertSameFiles(scratch.resolve("read"), scratch.resolve("cohort"));
      await(() -> workers(cluster).getWorkersCount() == 3);
      assertThat(cluster.ok("drain", "r1w1").out())
          .as("once it is forgotten")
          .contains("may be switched off");
      await(() -> cluster.roost("status").exitCode() == 0);
      cluster.ok("fsck");
      scan(cluster, "/shrunk");
      assertSameAnswers(cluster, List.of("/grown", "/draining", "/shrunk"));
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void everyNodeRestartsUnderScansWithNoFailedJobAndNoRepair() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--block-size=1m")) {
      load(cluster);
      assertThat(cluster.roost("can-stop", "r1w1", "r1w2").err()).contains("the same data");
      assertThat(cluster.roost("can-stop", "meta1", "meta2").exitCode()).isEqualTo(2);
      AtomicBoolean over = new AtomicBoolean();
      CompletableFuture<List<String>> scans =
          CompletableFuture.supplyAsync(() -> scanUntil(over, cluster));
      try {
        // A metadata node and a worker at a time, as on machines that run both.
        List<JsonObject> nodes = cluster.nodes();
        for (int i = 0; i < 5; i++) {
          List<JsonObject> machine =
              Stream.of(i, 5 + i).filter(at -> at < nodes.size()).map(nodes::get).toList();
          Stream<String> names = machine.stream().map(node -> node.get("name").getAsString());
          cluster.ok(Stream.concat(Stream.of("can-stop", "--wait"), names).toArray());
          machine.forEach(ChangingAClusterTest::kill);
          if (i == 0) {
            TestCluster.Outcome next = cluster.roost("can-stop", "meta2");
            assertThat(next.exitCode()).isEqualTo(5);
            assertThat(next.err()).contains("meta1 is silent", "r1w1 is silent");
          }
          cluster.startNodes();
        }
      } finally {
        over.set(true);
      }

      assertSameAnswers(cluster, scans.join());
      try (Stream<Path> logs = Files.list(cluster.dir().resolve("logs"))) {
        assertThat(logs.filter(log -> log.getFileName().toString().startsWith("meta")))
            .isNotEmpty()
            .allSatisfy(log -> assertThat(log).content().doesNotContain("starts to copy"));
      }
    }
  }

  private void load(TestCluster cluster) {
    Path cohort = scratch.resolve("cohort");
    scanOptions = cluster.ok("generate", cohort, "--bytes=30m", "--files=600").out().strip();
    cluster.ok("put", cohort, "/cohort");
  }

  private JsonObject scan(TestCluster cluster, String output) {
    String command = "scan --input /cohort/vcf --pheno /cohort/pheno.tsv --reduces 3 --json";
    return cluster
        .ok(
            (Object[])
                (command + " --no-reuse --output " + output + " " + scanOptions).split(" ", -1))
        .json();
  }

  private static String foldersOfMaps(TestCluster cluster) {
    String mapper = "--mapper=cat >/dev/null; pwd -P";
    cluster.ok(
        "stream", "--input=/cohort/vcf", "--output=/where", "--maps=24", "--reduces=1", mapper);
    return cluster.ok("cat", "/where/part-00000").out();
  }

  private List<String> scanUntil(AtomicBoolean over, TestCluster cluster) {
    List<String> outputs = new ArrayList<>();
    while (!over.get()) {
      outputs.add("/scan" + outputs.size());
      scan(cluster, outputs.getLast());
    }
    return outputs;
  }

  /** The first is checked against an independent fit, and the others against the first. */
  private void assertSameAnswers(TestCluster cluster, List<String> outputs) throws IOException {
    Path first = scratch.resolve("result");
    cluster.ok("get", outputs.getFirst(), first);
    cluster.ok("verify", scratch.resolve("cohort"), first);
    try (RoostClient client = cluster.client()) {
      for (String output : outputs) {
        for (String part : List.of("part-00000", "part-00001", "part-00002")) {
          try (var stored = client.open(output + "/" + part)) {
            assertThat(first.resolve(part)).hasBinaryContent(stored.readAllBytes());
          }
        }
      }
    }
  }

  private static void assertSameFiles(Path actual, Path expected) throws IOException {
    try (Stream<Path> files = Files.walk(expected)) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(
              file ->
                  assertThat(actual.resolve(expected.relativize(file)))
                      .hasSameBinaryContentAs(file));
    }
  }

  /** Six workers hold about four groups each, so they can't be much nearer. */
  private static boolean isEven(WorkerList workers) {
    LongSummaryStatistics used =
        workers.getWorkersList().stream().mapToLong(WorkerState::getUsedBytes).summaryStatistics();
    return workers.getUnevenBytes() == 0 && 2 * used.getMin() > used.getMax();
  }

  private static WorkerList workers(TestCluster cluster) throws IOException {
    try (RoostClient client = cluster.client()) {
      return client.meta().call(MetaMethods.WORKERS, Empty.getDefaultInstance());
    }
  }

  private static void kill(JsonObject node) {
    ProcessHandle process = ProcessHandle.of(node.get("pid").getAsLong()).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }
}
