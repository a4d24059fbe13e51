package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Clusters that earlier releases wrote, by {@code stored/make}, open whole and work. */
class StoredClusterTest {
  @TempDir Path scratch;

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("stored").toAbsolutePath())) {
      return files.filter(file -> file.toString().endsWith(".tar.xz")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void opensWhole(Path archive) throws IOException, InterruptedException {
    run("tar", "-xf", archive.toString());
    moveToAnAddressOfItsOwn();
    try (TestCluster cluster = TestCluster.start(scratch)) {
      cluster.ok("get", "/", scratch.resolve("found"));
      run("diff", "-r", "expected", "found");
      assertThat(cluster.ok("fsck", "--json").json().get("healthy").getAsBoolean()).isTrue();
      assertThat(cluster.ok("job", "list").out())
          .containsPattern("succeeded.*/scan")
          .containsPattern("failed.*/failed");
      anyAnalystMayRemoveItUntilItHasAnOwner(
          cluster, archive.toString().matches(".*format-[12]\\..*"));

      cluster.ok(
          "scan",
          "--input=/cohort/vcf",
          "--pheno=/cohort/pheno.tsv",
          "--pheno-name=PHENO1",
          "--covar-name=COV1,COV2,COV3,COV4",
          "--output=/again");
      cluster.ok("get", "/again", scratch.resolve("again"));
      cluster.ok("verify", scratch.resolve("expected/cohort"), scratch.resolve("again"));

      cluster.stopNodes();
      cluster.startNodes();
      cluster.ok("rm", "--purge", "-r", "/again");
      cluster.ok("get", "/", scratch.resolve("after-a-restart"));
      run("diff", "-r", "expected", "after-a-restart");
    }
  }

  @ParameterizedTest
  @CsvSource({"format-5, 6", "format-5-unfinished, 6", "format-6, 6", "format-7, 7"})
  void snapshotsRightsTrashAndModelsOutlastTheUpgrade(String name, int format) throws Exception {
    run("tar", "-xf", Path.of("stored", name + ".tar.xz").toAbsolutePath().toString());
    moveToAnAddressOfItsOwn();
    try (TestCluster cluster = TestCluster.start(scratch)) {
      assertReportsAreAsStored(cluster);
      // So the earlier release could still open it.
      assertThat(cluster.ok("upgrade", "status", "--json").json().get("active_format").getAsInt())
          .isEqualTo(format);
      TestCluster.await(() -> cluster.roost("upgrade", "finish").exitCode() == 0);
      assertReportsAreAsStored(cluster);

      cluster.ok("restore", "/files/several-blocks");
      assertThat(cluster.ok("cat", "/files/several-blocks").out())
          .isEqualTo(Files.readString(scratch.resolve("expected/freezes/early/several-blocks")));
      cluster.ok(
          "scan",
          "--input=/families/vcf",
          "--pheno=/families/pheno.tsv",
          "--pheno-name=PHENO1",
          "--covar-name=COV1",
          "--model=/model",
          "--output=/again");
      String again = cluster.ok("cat", "/again").out();
      // Releases before format 7 wrote no column for a guessed REF.
      assertThat(format < 7 ? again.replaceAll("\t(PROVISIONAL_REF|N)\n", "\n") : again)
          .isEqualTo(cluster.ok("cat", "/adjusted").out());
    }
  }

  @Test
  void maintenanceFromBeforeTheFinishOutlastsTheLeader() throws Exception {
    run("tar", "-xf", Path.of("stored", "format-6.tar.xz").toAbsolutePath().toString());
    moveToAnAddressOfItsOwn();
    try (TestCluster cluster = TestCluster.start(scratch)) {
      cluster.ok("maintain", "--wait", "r1w1");
      TestCluster.await(() -> cluster.roost("upgrade", "finish").exitCode() == 0);
      TestCluster.kill(cluster.processes(List.of(cluster.leader())));
      cluster.startNodes();

      assertThat(cluster.roost("status").out()).containsPattern("r1w1 .* maintenance");
    }
  }

  private void assertReportsAreAsStored(TestCluster cluster) throws IOException {
    for (String report : List.of("snapshot", "group", "share /files", "quota /files")) {
      String[] words = report.split(" ", -1);
      assertThat(cluster.ok((Object[]) words).out())
          .isEqualTo(Files.readString(scratch.resolve(words[0] + ".report")));
    }
  }

  private void anyAnalystMayRemoveItUntilItHasAnOwner(TestCluster cluster, boolean predatesOwners)
      throws IOException {
    try (Stream<Path> files = Files.walk(scratch.resolve("expected"))) {
      assertThat(cluster.ok("du", "/", "--json").json().get("bytes").getAsLong())
          .isEqualTo(
              files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum());
    }
    Path ann = scratch.resolve("ann.conf");
    cluster.ok("credential", "ann", ann);
    if (predatesOwners) {
      cluster.ok("rm", "-r", "/cohort", "--conf", ann);
      cluster.ok("restore", "/cohort", "--conf", ann);
      cluster.ok("chown", "admin", "/cohort");
    }
    assertThat(cluster.roost("rm", "/cohort/pheno.tsv", "--conf", ann).exitCode()).isEqualTo(5);
  }

  /** Two runs of this test on one machine must not meet. */
  private void moveToAnAddressOfItsOwn() throws IOException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String host = "127.%d.%d.1".formatted(random.nextInt(1, 255), random.nextInt(256));
    try (Stream<Path> files = Files.list(scratch.resolve("cluster"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, Files.readString(file).replaceAll("127(\\.\\d+){3}", host));
      }
    }
  }

  private void run(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(scratch.toFile()).redirectErrorStream(true).start();
    String said = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(said).isZero();
  }
}
