package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster makes a dead worker's kept genotypes again by itself, between two scans. */
class MendingTest {
  @TempDir Path scratch;

  @Test
  void theNightAfterADeathDecodesNothing() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--repair-delay=1", "--block-size=1m")) {
      Path cohort = scratch.resolve("cohort");
      cluster.ok("generate", cohort, "--bytes=20m", "--files=60", "--samples=1000");
      cluster.ok("put", cohort, "/cohort");
      scan(cluster, "/first");

      TestCluster.kill(cluster.processes(List.of("r1w1")));
      awaitASoundMending(cluster);

      JsonObject second = scan(cluster, "/second");
      assertThat(second.get("maps").getAsInt()).as("no mirror stands in").isZero();
      assertThat(second.get("reused_input_bytes").getAsLong()).isPositive();
      assertThat(cluster.ok("cat", "/second").out()).isEqualTo(cluster.ok("cat", "/first").out());
    }
  }

  @Test
  void aNewLeaderMendsWithTheScansGenomeAndWithoutItsLabel() throws Exception {
    Path input = Files.createDirectories(scratch.resolve("in/vcf")).getParent();
    Files.writeString(input.resolve("genome.fa"), ">1\n" + "A".repeat(100) + "\n");
    Files.writeString(input.resolve("pheno.tsv"), "IID\tY\nA\t1\nB\t2.5\nC\t3\nD\t7\n");
    for (int i = 1; i <= 30; i++) {
      Files.writeString(
          input.resolve("vcf/" + i + ".vcf"),
          """
          ##fileformat=VCFv4.2
          #CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\tC\tD
          1\t%d\t.\tA\tC\t.\t.\t.\tGT\t0/0\t0/1\t0/0\t1/1
          """
              .formatted(i));
    }
    try (TestCluster cluster =
        TestCluster.start(scratch, "--repair-delay=1", "--racks=3", "--workers-per-rack=1")) {
      cluster.ok("put", input, "/in");
      cluster.ok(
          "scan",
          "--input=/in/vcf",
          "--pheno=/in/pheno.tsv",
          "--pheno-name=Y",
          "--fasta=/in/genome.fa",
          "--reduces=6",
          "--label=night",
          "--deadline=1h",
          "--output=/night");

      TestCluster.kill(cluster.processes(List.of("r1w1")));
      try (Stream<Path> kept = Files.walk(cluster.dir().resolve("r1w1/kept"))) {
        for (Path file : kept.toList().reversed()) {
          Files.delete(file);
        }
      }
      cluster.startNodes();
      TestCluster.kill(cluster.processes(List.of(cluster.leader())));
      awaitASoundMending(cluster);

      assertThat(cluster.ok("job", "list", "--json").out().lines().skip(1))
          .allMatch(job -> job.contains("\"label\":\"\",\"deadline\":null"));
    }
  }

  private static void awaitASoundMending(TestCluster cluster) throws Exception {
    TestCluster.await(
        () ->
            cluster
                .ok("job", "list")
                .out()
                .lines()
                .filter(line -> line.contains("mend-kept"))
                .anyMatch(line -> !line.contains("running")));
    assertThat(cluster.ok("job", "list").out()).doesNotContain("failed");
  }

  private static JsonObject scan(TestCluster cluster, String output) {
    return cluster
        .ok(
            "scan",
            "--input=/cohort/vcf",
            "--pheno=/cohort/pheno.tsv",
            "--reduces=8",
            "--half-call=r",
            "--pheno-name=PHENO1",
            "--output",
            output,
            "--json")
        .json();
  }
}
