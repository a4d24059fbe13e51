package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.system.TestCluster.Outcome;

/** {@code roost run} with a jar that is built as a user would build it. */
class UserJobsTest {
  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static Path jar;

  @BeforeAll
  static void start() throws IOException {
    jar = UserJars.build(scratch, "Troubled", "OneKey", "StalledCheck", "Message");
    cluster = TestCluster.start(scratch);
    cluster.ok("put", Files.writeString(scratch.resolve("in"), "a\nb\n"), "/in");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exit", "throw", "hoard", "spin"})
  void troubleCostsOnlyAttemptsAndTheJarKeepsItsOwnLibrary(String how) {
    List<String> pids = nodePids();
    String output = "/once-" + how;

    cluster.ok(
        "run",
        jar,
        "--input=/in",
        "--output",
        output,
        "--task-timeout=5",
        "--",
        how,
        scratch.resolve(how));

    assertThat(cluster.ok("cat", output + "/part-00000").out())
        .isEqualTo("a\tthe jar's own\nb\tthe jar's own\n");
    assertThat(nodePids()).isEqualTo(pids);
  }

  @ParameterizedTest
  @CsvSource({
    "exit, about to exit",
    "throw, a bug",
    "reject, line 1 is wrong",
    "use-hidden-library, NoClassDefFoundError"
  })
  void lastingTroubleFailsTheJobWithItsCause(String how, String cause) {
    Outcome job = cluster.roost("run", jar, "--input=/in", "--output=/always-" + how, "--", how);

    assertThat(job.exitCode()).isEqualTo(1);
    assertThat(job.err()).contains(cause);
    assertThat(cluster.roost("ls", "/always-" + how).exitCode()).isEqualTo(3);
  }

  @Test
  void aClassThatFailedToInitialiseSpoilsNoLaterJob() {
    Outcome broken =
        cluster.roost("run", jar, "--input=/in", "--output=/no", "--", "break-library");
    assertThat(broken.exitCode()).isEqualTo(1);

    cluster.ok("run", jar, "--input=/in", "--output=/library", "--", "use-library");
    assertThat(broken.err()).contains("ExceptionInInitializerError");
  }

  @Test
  void aCheckThatStallsWhereNoTaskRunsItHoldsUpNoReducer() throws IOException {
    List<String> lines = IntStream.range(0, 400).mapToObj(Integer::toString).toList();
    cluster.ok("put", Files.write(scratch.resolve("numbers"), lines), "/numbers");
    cluster.ok(
        "run",
        jar,
        "StalledCheck",
        "--input=/numbers",
        "--output=/stalled",
        "--reduces=12",
        "--task-timeout=5");
  }

  @Test
  void oneKeyMayOutgrowMemoryAndKeepsItsOrder() throws IOException {
    cluster.ok("put", Files.writeString(scratch.resolve("key"), "hot"), "/key");

    Outcome job =
        cluster.ok("run", jar, "OneKey", "--maps=3", "--reduces=1", "--ref=/key", "--output=/hot");

    assertThat(job.err()).contains("all in order");
    assertThat(cluster.ok("cat", "/hot/total").out()).isEqualTo("hot 450000");
    assertThat(cluster.ok("cat", "/hot/by-folder/part-00000").out()).isEqualTo("hot");
    assertThat(cluster.roost("ls", "/hot/part-00000").exitCode()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "jobs.jar, Missing, 2, no class Missing",
    "jobs.jar, com.google.protobuf.Message, 2, does not implement",
    "in, Troubled, 2, is not a jar",
    "none.jar, Troubled, 3, no local file"
  })
  void aWrongJarOrClassIsRefusedAtOnce(String file, String className, int exitCode, String why) {
    Outcome job =
        cluster.roost("run", scratch.resolve(file), className, "--input=/in", "--output=/o");
    assertThat(job.exitCode()).isEqualTo(exitCode);
    assertThat(job.err()).contains(why);
  }

  private static List<String> nodePids() {
    return cluster.nodes().stream().map(node -> node.get("pid").toString()).toList();
  }
}
