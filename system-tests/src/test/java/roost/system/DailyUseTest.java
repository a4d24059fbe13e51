package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two analysts and an admin on one cluster: owners, the trash, and the everyday commands. */
class DailyUseTest {
  @TempDir static Path scratch;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3");
    cluster.ok("share", "/", "--read=@everyone", "--write=@everyone");
    for (String name : List.of("ann", "bob")) {
      cluster.ok("credential", name, scratch.resolve(name + ".conf"));
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSlipIsRefusedOrCanBeUndone() throws IOException {
    cluster.ok("put", as("ann"), tree("slip", "a", "deep/b"), "/slip");
    assertThat(cluster.roost("rm", as("bob"), "-r", "/slip").exitCode()).isEqualTo(5);
    assertThat(cluster.roost("mv", as("bob"), "/slip/a", "/a").exitCode()).isEqualTo(5);
    assertThat(cluster.roost("chown", as("bob"), "bob", "/slip").exitCode()).isEqualTo(5);
    assertThat(cluster.ok("cat", as("bob"), "/slip/a").out()).isEqualTo("a\n");

    cluster.ok("rm", as("ann"), "-r", "/slip");
    assertThat(cluster.roost("ls", "/slip").exitCode()).isEqualTo(3);
    JsonObject removed = cluster.ok("trash", "/slip", "--json").json();
    assertThat(removed.get("by").getAsString()).isEqualTo("ann");
    assertThat(removed.get("bytes").getAsLong()).isEqualTo(9);
    assertThat(cluster.ok("df", "--json").json().getAsJsonObject("trash").get("files").getAsLong())
        .isEqualTo(2);
    assertThat(cluster.roost("rm", as("bob"), "-r", "--purge", "/slip").exitCode()).isEqualTo(5);
    cluster.ok("restore", as("ann"), "/slip/deep/b", "--to", "/slip-b");
    cluster.ok("restore", as("ann"), "/slip");
    assertThat(cluster.ok("cat", "/slip/a", "/slip-b").out()).isEqualTo("a\ndeep/b\n");

    cluster.ok("chown", "bob", "/slip");
    JsonObject file = cluster.ok("ls", "-l", "--json", "/slip/a").json();
    assertThat(file.get("owner").getAsString()).isEqualTo("bob");
    assertThat(Instant.parse(file.get("time").getAsString()))
        .isBeforeOrEqualTo(Instant.parse(removed.get("time").getAsString()));
    cluster.ok("rm", as("bob"), "-r", "--purge", "/slip");
    assertThat(cluster.ok("trash", "/slip").out()).isEmpty();
  }

  @Test
  void aPurgeAlsoReachesWhatWasRemovedBefore() throws IOException {
    cluster.ok("put", tree("consent", "gone/1", "gone/2", "stays"), "/consent");
    cluster.ok("rm", "/consent/gone/1");
    cluster.ok("rm", "-r", "/consent");
    cluster.ok("rm", "-r", "--purge", "/consent/gone");

    assertThat(cluster.ok("trash", "/consent/gone").out()).isEmpty();
    assertThat(cluster.roost("rm", "-r", "--purge", "/consent/gone").exitCode()).isEqualTo(3);
    cluster.ok("restore", "/consent");
    assertThat(cluster.ok("ls", "-R", "/consent").out())
        .endsWith(" /consent/stays\n")
        .hasLineCount(1);
  }

  @Test
  void aJobReadsSeveralInputsAndWritesAsItsSubmitter() throws IOException {
    cluster.ok("put", tree("several", "x/1", "x/_hidden/2", "y/3", "_z/4"), "/several");
    cluster.ok(
        "stream",
        as("ann"),
        "--input=/several/x",
        "--input=/several/_z",
        "--mapper=cat",
        "--reducer=cat",
        "--reduces=3",
        "--output=/jobs/ann");

    assertThat(cluster.ok("cat", "/jobs/ann").out().lines().map(String::strip))
        .containsExactlyInAnyOrder("x/1", "_z/4");
    assertThat(cluster.ok("ls", "-lR", "/jobs").out().lines())
        .hasSize(4)
        .allMatch(line -> line.contains("  ann  "));
    assertThat(cluster.ok("du", "--json", "/jobs").json().get("files").getAsLong()).isEqualTo(3);
    assertThat(cluster.roost("cat", "/jobs").err()).contains("such as /jobs/ann");

    String job =
        cluster
            .ok(
                "stream",
                as("ann"),
                "--input=/several/y",
                "--mapper=sleep 60",
                "--output=/slow",
                "--detach")
            .out()
            .strip();
    assertThat(cluster.roost("job", "cancel", as("bob"), job).exitCode()).isEqualTo(5);
    cluster.ok("job", "cancel", as("ann"), job);
  }

  @Test
  void anImportLeavesExcludedPathsOutAndWritesAsItsSubmitter() throws IOException {
    Path source = tree("archive", "keep/1", "keep/withdrawn", "batch/2");
    Path list = Files.writeString(scratch.resolve("withdrawn.txt"), "keep/withdrawn\n\n");
    cluster.ok(
        "import", as("bob"), source, "/imported", "--exclude=batch/", "--exclude-from", list);

    assertThat(cluster.ok("ls", "-lR", "/imported").out().lines())
        .hasSize(2)
        .allMatch(line -> line.contains("  bob  ") && line.contains("/keep"));
    TestCluster.Outcome slip = cluster.roost("import", source, "/imported", "--exclude=bacth");
    assertThat(slip.exitCode()).isEqualTo(1);
    assertThat(slip.err()).contains(": bacth. Nothing was copied");
    assertThat(cluster.ok("ls", "-R", "/imported").out().lines()).hasSize(2);
    assertThat(cluster.roost("import", source, "/imported", "--exclude=/imported/batch").exitCode())
        .isEqualTo(2);
  }

  @Test
  void aScanRefusesToExcludeAFolderByItsBareName() throws IOException {
    cluster.ok("put", tree("batches", "old/a.vcf", "new/b.vcf"), "/batches");
    for (String folder : List.of("old", "old/")) {
      TestCluster.Outcome scan =
          cluster.roost(
              "scan",
              "--input=/batches",
              "--exclude",
              folder,
              "--pheno=/t",
              "--pheno-name=Y",
              "--output=/never");
      assertThat(scan.exitCode()).isEqualTo(2);
      assertThat(scan.err()).contains("--exclude 'old/*'");
    }
  }

  @Test
  void aScanRefusesAPatternWhoseFoldersAreInNoInput() throws IOException {
    cluster.ok("put", tree("sites", "north/old/a.vcf", "south/b [2]/c.vcf"), "/sites");
    for (String slip :
        List.of(
            "nroth/*",
            "*/odl/*",
            "nro*/*",
            "/sites/north/*",
            "./north/*",
            "north/a.vcf",
            "north/*.bcf",
            "*.bcf",
            "*/x.bcf")) {
      assertThat(scanError("/sites", "--exclude=" + slip)).contains(slip, "names nothing");
    }
    assertThat(scanError("/sites", "--exclude=*/old")).contains("--exclude '*/old/*'");
    for (String sound :
        List.of("north/*", "*/old/*", "north/*.vcf", "*.vcf", "*/a.vcf", "south/b [2]/c.vcf")) {
      assertThat(scanError("/sites", "--exclude=" + sound)).contains("/no-table");
    }
  }

  @Test
  void aScanRefusesAMisspeltPatternWithoutAFolder() throws IOException {
    cluster.ok("put", tree("misspelt", "batch6.vcf", "batch7.vcf"), "/misspelt");
    assertThat(scanError("/misspelt", "--exclude=bacth7*")).contains("bacth7*", "names nothing");
  }

  @Test
  void aScanRefusesAnInputThatIsAFolderOfShards() throws IOException {
    cluster.ok("put", tree("shards", "part-00000.bgz"), "/chr2.vcf.bgz");
    assertThat(scanError("/chr2.vcf.bgz", "--maps=1")).contains("holds shards");
  }

  private static String scanError(String input, String option) throws IOException {
    return cluster
        .roost(
            "scan", "--input", input, option, "--pheno=/no-table", "--pheno-name=Y", "--output=/no")
        .err();
  }

  @Test
  void aPutResumesAndReportsWhatHasChanged() throws IOException {
    Path local = tree("resumed", "1", "sub/2");
    cluster.ok("put", local, "/resumed");
    tree("resumed", "3", "sub/4");
    assertThat(cluster.roost("put", local, "/resumed").exitCode()).isEqualTo(4);
    cluster.ok("put", "--resume", local, "/resumed");
    cluster.ok("put", "--resume", local.resolve("3"), "/resumed/3");
    assertThat(cluster.ok("du", "--each", "/resumed").out())
        .containsPattern("2 files  /resumed/sub\n.* 4 files  /resumed\n");

    Files.writeString(local.resolve("1"), "9\n");
    TestCluster.Outcome changed =
        cluster.roost("put", "--resume", tree("resumed", "5"), "/resumed");
    assertThat(changed.exitCode()).isEqualTo(1);
    assertThat(changed.err()).contains("/1: it has changed since it was stored");
    assertThat(cluster.ok("cat", "/resumed/1", "/resumed/sub/4", "/resumed/5").out())
        .isEqualTo("1\nsub/4\n5\n");
  }

  private static String as(String analyst) {
    return "--conf=" + scratch.resolve(analyst + ".conf");
  }

  /** Each file holds a line with its name. */
  private static Path tree(String folder, String... names) throws IOException {
    Path root = scratch.resolve(folder);
    for (String name : names) {
      Files.createDirectories(root.resolve(name).getParent());
      Files.writeString(root.resolve(name), name + "\n");
    }
    return root;
  }
}
