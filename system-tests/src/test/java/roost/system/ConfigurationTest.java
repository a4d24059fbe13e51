package roost.system;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.system.TestCluster.Outcome;

/** What stops a node before it starts, and what {@code roost init} refuses. */
class ConfigurationTest {
  @TempDir static Path scratch;
  private static RealCluster cluster;
  private static String made;

  @BeforeAll
  static void init() throws IOException {
    cluster = new RealCluster(scratch);
    made = Files.readString(cluster.nodeFile());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "worker.slost=4 | Did you mean 'worker.slots'?",
        "slots=4 | Did you mean 'worker.slots'?",
        "worker.slots=many | 'worker.slots': 'many' is not an int",
        "worker.slots=4 # cores | needs a line of its own",
        "worker.machine='m1' | without quotes",
        "tls=no | 'tls' must be on or off",
        "tls-key=other.p12 | 'tls-key' is set twice"
      })
  void aBadLineStopsANodeAndIsNamed(String line, String advice) throws IOException {
    assertRefused(save(made + line), "node.conf", advice);
  }

  @Test
  void aFileIsReadAsEditorsSaveItOrTheCauseIsNamed() throws IOException {
    Path file = save("\uFEFF" + (made + "worker.slots = 0\n").replace("\n", " \t\r\n"));
    assertRefused(file, "--slots must be 1 or more");
    assertRefused(Files.writeString(file, made, UTF_16LE), "Save it as UTF-8");
  }

  @Test
  void aNodeTakesNoFileThatOthersCanReadAndNoWeakerCredential() throws IOException {
    Path open = Files.copy(save(made), cluster.nodeFile().resolveSibling("open.conf"));
    Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rw-r--r--"));
    assertRefused(open, "chmod 600");
    assertRefused(cluster.keys.resolve("admin.conf"), "needs the cluster's secret");
  }

  @Test
  void nothingIsOverwritten() throws IOException {
    Path admin = cluster.keys.resolve("admin.conf");
    String before = Files.readString(admin);
    String metas = String.join(",", cluster.metas);

    assertThat(cluster.commands.roost("init", cluster.keys, "--meta", metas).exitCode())
        .isEqualTo(4);
    assertThat(cluster.commands.roost("credential", "bob", admin, "--conf", admin).exitCode())
        .isEqualTo(4);
    assertThat(admin).hasContent(before);
  }

  private static Path save(String text) throws IOException {
    return Files.writeString(cluster.nodeFile(), text);
  }

  private static void assertRefused(Path file, String... words) {
    Path dir = scratch.resolve("worker");
    String address = cluster.workers.getFirst();
    Outcome outcome =
        cluster.commands.roost(
            "worker", "--conf", file, "--dir", dir, "--rack=r1", "--address", address);
    assertThat(outcome.exitCode()).as(outcome.err()).isEqualTo(2);
    assertThat(outcome.err()).contains(words);
    assertThat(dir).doesNotExist();
  }
}
