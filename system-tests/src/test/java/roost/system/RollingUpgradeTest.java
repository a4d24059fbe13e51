package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.RoostClient;
import roost.wire.Versions;

/**
 * Two builds take turns on a cluster, while clients of the older one scan and write without a
 * pause.
 */
class RollingUpgradeTest {
  private static final int OLD = Versions.format();
  private static final int NEW = OLD + 1;
  private static final List<List<String>> MACHINES =
      List.of(
          List.of("meta1", "r1w1"),
          List.of("meta2", "r1w2"),
          List.of("meta3", "r2w1"),
          List.of("meta4", "r2w2"),
          List.of("meta5"));

  /** {@code -Droost.back=4} takes back more. One must stay new, for a finish to be refused. */
  private static final List<List<String>> GOING_BACK =
      MACHINES.subList(0, Integer.getInteger("roost.back", 1));

  private interface Step {
    void run(int number) throws IOException;
  }

  @TempDir Path scratch;
  private volatile boolean over;

  @Test
  void anUpgradeIsUndoneAndThenFinishedWithNoFailedScanOrWrite() throws Exception {
    try (TestCluster old = TestCluster.start(scratch, "--block-size=1m");
        RoostClient client = old.client();
        ExecutorService load = Executors.newCachedThreadPool()) {
      TestCluster next = old.through(NextBuild.make(scratch));
      Path cohort = scratch.resolve("cohort");
      String options = old.ok("generate", cohort, "--bytes=10m", "--files=100").out().strip();
      old.ok("put", cohort, "/cohort");
      scan(old, options, "/undisturbed");

      Future<Integer> scans = load.submit(() -> repeat(i -> scan(old, options, "/scans/" + i)));
      Future<Integer> writes = load.submit(() -> repeat(i -> write(client, i)));
      try {
        upgradeGoBackAndFinish(old, next);
        assertCannotGoBack(old, "meta1");
        next.startNodes();
      } finally {
        over = true;
      }

      System.out.printf("%d scans and %d writes went on%n", scans.get(), writes.get());
      assertScansAreRight(old, client, scans.get());
      assertThat(writes.get()).isGreaterThan(100);
      for (int i = 0; i < writes.get(); i++) {
        assertThat(read(client, "/written/" + i)).isEqualTo(contents(i));
      }
      assertCannotGoBack(old, "r1w1");
    }
  }

  private static void upgradeGoBackAndFinish(TestCluster old, TestCluster next) throws Exception {
    restart(old, MACHINES, next);
    assertAllUpgraded(old, OLD);
    assertThat(old.roost("status").out()).contains("Run `roost upgrade finish`");

    restart(old, GOING_BACK, old);
    TestCluster.Outcome early = old.roost("upgrade", "finish");
    assertThat(early.exitCode()).isEqualTo(5);
    assertThat(early.err()).contains("older Roost: meta1", "r1w1");

    restart(old, GOING_BACK, next);
    assertADeadWorkerIsNotCountedOn(old, next);
    old.ok("upgrade", "finish");
    assertAllUpgraded(old, NEW);
  }

  private static void assertADeadWorkerIsNotCountedOn(TestCluster old, TestCluster next)
      throws Exception {
    List<ProcessHandle> worker = old.processes(List.of("r1w1"));
    old.ok("can-stop", "--wait", "r1w1");
    TestCluster.kill(worker);
    assertThat(old.roost("upgrade", "finish").err()).contains("older Roost: r1w1");
    assertThat(old.roost("drain", "--detach", "r2w1").err()).contains("2 would stay");
    next.startNodes();
    TestCluster.await(() -> old.roost("status").exitCode() == 0);
  }

  private static void assertCannotGoBack(TestCluster old, String node) {
    TestCluster.kill(old.processes(List.of(node)));
    assertThatThrownBy(old::startNodes)
        .hasMessageContainingAll(
            node + " exited", "reads up to format " + OLD, "Run a newer Roost");
  }

  private static void restart(TestCluster old, List<List<String>> machines, TestCluster build) {
    for (List<String> nodes : machines) {
      List<ProcessHandle> processes = old.processes(nodes);
      old.ok(Stream.concat(Stream.of("can-stop", "--wait"), nodes.stream()).toArray());
      TestCluster.kill(processes);
      build.startNodes();
    }
  }

  private static void assertAllUpgraded(TestCluster cluster, int activeFormat) {
    JsonObject status = cluster.ok("upgrade", "status", "--json").json();
    assertThat(status.get("active_format").getAsInt()).isEqualTo(activeFormat);
    assertThat(status.getAsJsonArray("nodes").asList())
        .map(node -> node.getAsJsonObject().get("format").getAsInt())
        .hasSize(9)
        .containsOnly(NEW);
  }

  private int repeat(Step step) throws IOException {
    int done = 0;
    while (!over) {
      step.run(done++);
    }
    return done;
  }

  private static void scan(TestCluster cluster, String options, String output) {
    String command = "scan --input /cohort/vcf --pheno /cohort/pheno.tsv --reduces 2 --output ";
    cluster.ok((Object[]) (command + output + " " + options).split(" ", -1));
  }

  private void assertScansAreRight(TestCluster cluster, RoostClient client, int scans)
      throws IOException {
    Path expected = scratch.resolve("expected");
    cluster.ok("get", "/undisturbed", expected);
    cluster.ok("verify", scratch.resolve("cohort"), expected);
    assertThat(scans).isGreaterThan(2);
    for (int i = 0; i < scans; i++) {
      for (String part : List.of("part-00000", "part-00001")) {
        assertThat(expected.resolve(part))
            .hasBinaryContent(read(client, "/scans/" + i + "/" + part));
      }
    }
  }

  private static void write(RoostClient client, int number) throws IOException {
    try (OutputStream file = client.create("/written/" + number)) {
      file.write(contents(number));
    }
  }

  private static byte[] read(RoostClient client, String path) throws IOException {
    try (InputStream file = client.open(path)) {
      return file.readAllBytes();
    }
  }

  private static byte[] contents(int number) {
    return (number + "\n").repeat(200).getBytes(UTF_8);
  }
}
