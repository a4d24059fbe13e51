package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.system.TestCluster.Outcome;

/** From a cohort of families to gene tests, follow-ups and a corrected scan on a later night. */
class FitTest {
  private static final List<String> COHORT =
      List.of("--shape=families", "--samples=3000", "--bytes=6m", "--files=24", "--put=/c");

  @TempDir Path scratch;

  @Test
  void aFitOutlivesAWorkerWithTheSameBytesAndCorrectsALaterNight() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=2", "--workers-per-rack=2")) {
      generate(cluster, "1");
      JsonObject plain = run(cluster, "scan", "pheno.tsv", "/plain", "--json").json();
      assertThat(
              plain.getAsJsonObject("row_paths").getAsJsonObject("linear").get("rows").getAsInt())
          .isPositive();
      List<ProcessHandle> victim = cluster.processes(List.of("r1w1"));
      String id = run(cluster, "fit", "pheno.tsv", "/troubled", "--detach").out().strip();
      try (RoostClient client = cluster.client()) {
        JobClient jobs = new JobClient(client);
        long job = Long.parseLong(id);
        TestCluster.await(() -> jobs.status(job).getStage() == 1);
        victim.forEach(ProcessHandle::destroyForcibly);
        assertThat(client.exists("/troubled")).isFalse();
        TestCluster.kill(victim); // Seeing them gone may take longer than the fit.
      }
      JsonObject troubled = cluster.ok("job", "wait", id, "--json").json();
      assertThat(troubled.get("reused_input_bytes").getAsLong()).isPositive();
      cluster.startNodes();
      run(cluster, "fit", "pheno.tsv", "/clean", "--reduces=1");
      for (String model : List.of("clean", "troubled")) {
        cluster.ok("get", "/" + model, scratch.resolve(model));
      }
      List<String> names = namesIn("clean");
      assertThat(names).isEqualTo(namesIn("troubled")).noneMatch(name -> name.startsWith("part"));
      for (String name : names) {
        assertThat(scratch.resolve("troubled/" + name))
            .hasSameBinaryContentAs(scratch.resolve("clean/" + name));
      }

      assertGeneTestsWork(cluster);
      run(cluster, "scan", "pheno.tsv", "/first", "--model=/clean");
      assertFollowsUp(cluster, "/first", "pheno.tsv", "--model=/clean");
      assertFollowsUp(cluster, "/first", "pheno.tsv", "--loco=/clean/pred.list");

      generate(cluster, "2");
      JsonObject later =
          run(cluster, "scan", "pheno2.tsv", "/later", "--json", "--model=/clean").json();
      assertThat(counter(later, "samples that are new to the model, and were predicted"))
          .isEqualTo(60);
      assertThat(counter(later, "variants")).isEqualTo(counter(plain, "variants"));
      assertThat(counter(later, "PHENO1: samples left out for a missing prediction")).isZero();
      String inflation = "PHENO1: inflation in thousandths";
      assertThat(counter(later, inflation)).isLessThan(counter(plain, inflation));
      assertFollowsUp(cluster, "/later", "pheno2.tsv", "--model=/clean");
    }
  }

  @Test
  void aLaterNightOfDosagesWithALeanModelPassesTheIndependentCheck() {
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=2", "--workers-per-rack=2")) {
      List<String> study = generateImputed(cluster, "1");
      runOn(cluster, study, "fit", "--pheno=/c/pheno.tsv", "--no-loco", "--output=/model");
      generateImputed(cluster, "2");
      runOn(cluster, study, "scan", "--pheno=/c/pheno2.tsv", "--model=/model", "--output=/rows");
      for (String name : List.of("model", "rows")) {
        cluster.ok("get", "/" + name, scratch.resolve(name));
      }
      Path cohort = scratch.resolve("night2");
      Path rows = scratch.resolve("rows");

      assertThat(scratch.resolve("model/PHENO1.loco")).doesNotExist();
      assertThat(
              cluster
                  .ok("verify", cohort, rows, "--rows=24", "--model", scratch.resolve("model"))
                  .out())
          .containsPattern("4,000 rows are in order.* [1-9][0-9]* of those are hits");
      assertThat(cluster.roost("verify", cohort, rows, "--rows=24").err()).contains("Wrong row");
    }
  }

  private List<String> generateImputed(TestCluster cluster, String night) {
    return List.of(
        cluster
            .ok(
                "generate",
                scratch.resolve("night" + night),
                "--night=" + night,
                "--shape=imputed",
                "--samples=3000",
                "--variants=2000",
                "--case-control=1",
                "--case-rate=0.2",
                "--put=/c")
            .out()
            .strip()
            .split(" "));
  }

  private static void runOn(TestCluster cluster, List<String> study, String... command) {
    cluster.ok(
        Stream.of(List.of(command), study, List.of("--input=/c/vcf"))
            .flatMap(List::stream)
            .toArray());
  }

  private void assertGeneTestsWork(TestCluster cluster) {
    List<String> flags = new ArrayList<>(List.of("--model=/clean"));
    for (String name : List.of("sets", "annotations", "masks")) {
      cluster.ok("put", scratch.resolve("night1/" + name + ".txt"), "/" + name);
      flags.add("--" + name + "=/" + name);
    }
    run(cluster, "scan", "pheno.tsv", "/genes", flags.toArray(String[]::new));
    assertThat(
            rows(cluster, "/genes")
                .map(row -> List.of(row.split("\t")))
                .filter(cells -> cells.contains("ALL"))
                .min(Comparator.comparing(cells -> Double.valueOf(cells.get(cells.size() - 2))))
                .orElseThrow())
        .contains("PLANTED");
    assertFollowsUp(cluster, "/genes", "pheno.tsv", flags.toArray(String[]::new));
  }

  /** One contig has the rows that it had in a whole scan. */
  private static void assertFollowsUp(
      TestCluster cluster, String whole, String table, String... flags) {
    String[] all = Stream.concat(Stream.of(flags), Stream.of("--region=2")).toArray(String[]::new);
    run(cluster, "scan", table, "/follow-up", all);
    assertThat(rows(cluster, "/follow-up"))
        .isNotEmpty()
        .isEqualTo(rows(cluster, whole).filter(row -> row.startsWith("2\t")).toList());
    cluster.ok("rm", "-r", "/follow-up");
  }

  private static Stream<String> rows(TestCluster cluster, String output) {
    return cluster.ok("cat", output + "/PHENO1").out().lines().filter(row -> !row.startsWith("#"));
  }

  private void generate(TestCluster cluster, String night) {
    Stream<Object> start =
        Stream.of(
            "generate",
            scratch.resolve("night" + night),
            "--night=" + night,
            "--case-control=1",
            "--case-rate=0.2");
    cluster.ok(Stream.concat(start, COHORT.stream()).toArray());
  }

  private static Outcome run(
      TestCluster cluster, String command, String table, String output, String... more) {
    Stream<String> start =
        Stream.of(
            command,
            "--input=/c/vcf",
            "--pheno=/c/" + table,
            "--pheno-name=PHENO1,CASE1",
            "--covar-name=COV1,COV2,COV3,COV4",
            "--output=" + output);
    return cluster.ok(Stream.concat(start, Stream.of(more)).toArray());
  }

  private List<String> namesIn(String folder) throws IOException {
    try (Stream<Path> files = Files.list(scratch.resolve(folder))) {
      return files.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    }
  }

  private static long counter(JsonObject report, String name) {
    return report.getAsJsonObject("counters").get(name).getAsLong();
  }
}
