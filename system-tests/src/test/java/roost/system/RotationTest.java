package roost.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static roost.system.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import roost.client.ListedFile;
import roost.system.TestCluster.Outcome;
import roost.wire.proto.AuditEntry;

/** Replacing an analyst's credential. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RotationTest extends Institutions {
  @Test
  void itEndsAllThatCameFromEarlierFilesAndSheKeepsHerRights() throws Exception {
    client("ann").access().share("/ann/shared", List.of("bob"), List.of());
    ListedFile open = client("bob").snapshot("/bob/in", true, _ -> true).getFirst();
    assertThat(open.open()).hasContent("bob's\n");
    try (Shell shell = new Shell(scratch, cluster)) {
      String fetch =
          "eval \"$(roost s3 env %s --conf=%%s.conf)\"; rclone cat roost:roost/bob/in/c --retries=1 --low-level-retries=1 || echo refused"
              .formatted(shell.serve("s3"));
      assertThat(shell.run(fetch.formatted("bob"))).isEqualTo("bob's\n");

      assertThat(issue("bob", "bob2", "--rotate").exitCode()).isZero();

      assertDenied(() -> client("bob").stat("/bob"));
      assertThat(page("bob", "api/folder?path=/bob").statusCode()).isIn(401, 403);
      assertThat(shell.run(fetch.formatted("bob"))).isEqualTo("refused\n");
      await(() -> isDenied(() -> open.open().read()));
      assertThat(shell.run(fetch.formatted("bob2"))).isEqualTo("bob's\n");
    }
    assertThat(page("bob2", "api/folder?path=/bob").statusCode()).isEqualTo(200);
    assertThat(cluster.ok("cat", as("bob2"), "/ann/shared/b").out()).isEqualTo("shared\n");
    cluster.ok("stream", as("bob2"), "--input=/bob/in", "--output=/bob/out", "--mapper=cat");
    assertThat(client("admin").stat("/bob/out").owner()).isEqualTo("bob");

    issue("bob", "bob3");
    assertThat(file("bob3")).hasSameTextualContentAs(file("bob2"));
    assertThat(trail("admin", "admin", ""))
        .filteredOn(entry -> entry.getDetail().equals("bob"))
        .extracting(AuditEntry::getAction)
        .containsExactly("rotate", "credential");
  }

  @Test
  void aWithdrawnAnalystGetsOnlyARotatedOne() throws Exception {
    cluster.ok("withdraw", "eve");
    Outcome refused = issue("eve", "eve2");
    assertThat(refused.exitCode()).isEqualTo(5);
    assertThat(refused.err()).contains("--rotate");
    assertThat(file("eve2")).doesNotExist();

    issue("eve", "eve2", "--rotate");
    assertThat(works("eve2")).isTrue();
    cluster.ok("withdraw", "eve", "--undo");
    assertThat(works("eve")).isFalse();
    await(
        () ->
            trail("admin", "eve", "").stream()
                .anyMatch(entry -> entry.getAction().equals("connect") && entry.getRefused()));
  }

  @Test
  void nothingIsRotatedIfTheFileCannotBeMade() {
    assertThat(issue("ann", "ann", "--rotate").exitCode()).isEqualTo(4);
    assertThat(works("ann")).isTrue();
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void itOutlastsAFailoverAndTheRestoreOfAnEarlierBackup() throws Exception {
    issue("latecomer", "first");
    Path backup = scratch.resolve("backup.gz");
    cluster.ok("meta", "backup", backup);
    issue("latecomer", "second", "--rotate");
    TestCluster.kill(cluster.processes(List.of(cluster.leader())));
    assertThat(works("second")).isTrue();
    assertThat(works("first")).isFalse();

    await(RotationTest::aWorkerRemembersTheLatecomer);
    cluster.restore(backup);
    await(() -> !works("first"));
    cluster.ok("meta", "resume");
    assertThat(works("second")).isTrue();
    assertThat(works("first")).isFalse();
  }

  private static boolean aWorkerRemembersTheLatecomer() throws IOException {
    return Files.readString(cluster.dir().resolve("r1w1/spent-ids"), ISO_8859_1)
        .contains("latecomer");
  }

  private static Outcome issue(String name, String file, String... flags) {
    return cluster.roost(
        Stream.concat(Stream.of("credential", name, file(file)), Stream.of(flags)).toArray());
  }

  private static Path file(String name) {
    return scratch.resolve(name + ".conf");
  }

  private static boolean works(String file) {
    Outcome listed = cluster.roost("ls", as(file), "/");
    assertThat(listed.exitCode()).as(listed.err()).isIn(0, 5);
    return listed.exitCode() == 0;
  }
}
