package roost.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.system.TestCluster.Outcome;

/** A job of several stages is one job, with the same bytes whatever fails. */
class StagesTest {
  private static final int LINES = 200_000;

  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static Path jar;
  private static Path note;

  @BeforeAll
  static void start() throws IOException {
    jar = UserJars.build(scratch, "Relay");
    cluster = TestCluster.start(scratch, "--racks=2", "--workers-per-rack=2", "--block-size=1m");
    String lines = IntStream.range(0, LINES).mapToObj(i -> "line " + i + "\n").collect(joining());
    cluster.ok("put", Files.writeString(scratch.resolve("in"), lines), "/in");
    note = Files.writeString(scratch.resolve("note"), " lines");
    cluster.ok("put", note, "/pinned/note");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void itOutlivesAWorkerAndTheLeaderWithTheBytesOfACleanRun() throws Exception {
    Outcome clean = run("/clean", "none", "/gate", "--json");
    String summary = "dealt\ndealt 200000 and sorted, read 400000 lines such as line";
    assertThat(clean.err()).contains(summary, "Stage 2 (sort) took", "stage 5 of 5 (copy)");
    assertThat(clean.json().getAsJsonObject("counters").get("files read").getAsInt()).isEqualTo(2);
    assertThat(cluster.ok("cat", "/clean").out().lines()).hasSize(8);

    String id = run("/troubled", "deal sort", "/gate", "--detach").out().strip();
    cluster.ok("rm", "--purge", "/pinned/note");
    cluster.ok("put", Files.writeString(scratch.resolve("other"), "other"), "/pinned/note");
    TestCluster.kill(cluster.processes(List.of(workerAtGate(id, "deal"))));
    cluster.ok("put", note, "/gate-deal");
    cluster.startNodes();
    workerAtGate(id, "sort");
    assertThat(cluster.ok("job", "status", id).out()).contains("stage 2 of 5 (sort)");
    assertThat(cluster.ok("job", "list").out().lines().filter(row -> row.contains("/troubled")))
        .singleElement()
        .asString()
        .startsWith(id + " ");
    assertThat(cluster.roost("ls", "/troubled").exitCode()).isNotZero();
    TestCluster.kill(cluster.processes(List.of(workerAtGate(id, "sort"), cluster.leader())));
    cluster.ok("put", note, "/gate-sort");

    Outcome troubled = cluster.ok("job", "wait", id, "--json");
    cluster.startNodes();
    assertThat(troubled.err()).contains(summary);
    assertThat(troubled.json().get("counters")).isEqualTo(clean.json().get("counters"));
    assertThat(cluster.ok("cat", "/troubled").out()).isEqualTo(cluster.ok("cat", "/clean").out());
  }

  @Test
  void aFailureOrACancellationNamesItsStageAndLeavesNothing() throws Exception {
    Outcome failed = run("/failed", "sort", "fail", "--json");
    assertThat(failed.exitCode()).isEqualTo(1);
    assertThat(failed.err()).contains("stage 2 of 5 (sort)", "Told to fail");
    assertThat(cluster.ok("job", "logs", failed.json().get("id").getAsString()).out())
        .contains("== stage 2, reduce 3");

    String id = run("/cancelled", "copy", "/shut", "--detach").out().strip();
    workerAtGate(id, "copy");
    cluster.ok("job", "cancel", id);

    JsonObject report = cluster.ok("job", "status", id, "--json").json();
    assertThat(report.get("state").getAsString()).isEqualTo("cancelled");
    assertThat(report.getAsJsonObject("counters").get("lines").getAsInt()).isEqualTo(2 * LINES);
    assertThat(cluster.ok("ls", "/").out()).doesNotContain("failed", "cancelled");
  }

  @Test
  void theExampleRanksWords() throws IOException {
    cluster.ok("put", Files.writeString(scratch.resolve("book"), "b a c\nc b c c d\n"), "/book");
    Path examples = TestCluster.CHECKOUT.resolve("build/roost-examples.jar");

    cluster.ok("run", examples, "roost.examples.CommonWords", "--input=/book", "--output=/ranks");

    assertThat(cluster.ok("cat", "/ranks").out())
        .isEqualTo("c\t4\t0.500000\nb\t2\t0.250000\na\t1\t0.125000\nd\t1\t0.125000\n");
  }

  private static Outcome run(String output, String stages, String gate, String flag) {
    return cluster.roost(
        "run", jar, "--input=/in", "--pin=/pinned", "--output=" + output, flag, "--", stages, gate);
  }

  private static String workerAtGate(String job, String stage) throws Exception {
    Matcher waiting = Pattern.compile("on (\\w+): at the gate of " + stage).matcher("");
    TestCluster.await(() -> waiting.reset(cluster.ok("job", "status", job).out()).find());
    return waiting.group(1);
  }
}
