package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The script that the archive's timer runs. */
class NightScriptTest {
  private static final int SAMPLES = 200;

  @TempDir Path scratch;

  @Test
  void eachNightFollowsTheDeliveriesAndSaysWhatIsNew() throws Exception {
    Path source = Files.createDirectories(scratch.resolve("the source/vcf")).getParent();
    Random random = new Random(1);
    StringBuilder table = new StringBuilder("IID\tY\n");
    for (int i = 0; i < SAMPLES; i++) {
      table.append("S%d\t%s\n".formatted(i, 3 * (i % 2) + random.nextGaussian()));
    }
    Files.writeString(source.resolve("pheno.tsv"), table);
    deliver(source, "1");
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=3", "--workers-per-rack=1")) {
      Path bad = Files.writeString(source.resolve("vcf/bad.vcf"), "");
      run(cluster, source, "2030-01-01", 1);
      Files.delete(bad);
      run(cluster, source, "2030-01-01", 0);
      deliver(source, "2");
      Files.delete(source.resolve("vcf/1.vcf"));
      run(cluster, source, "2030-01-02", 0);
      run(cluster, source, "2030-01-02", 0);

      assertThat(Files.readAllLines(scratch.resolve("loci-2030-01-02.tsv")))
          .map(line -> line.replaceAll("^\\w+\t(\\w+)\t.*\t(\\w+)$", "$1 $2"))
          .containsExactly("CHROM CHANGE", "1 unscanned", "2 new");
      assertThat(cluster.ok("job", "list", "--label=night").out()).hasLineCount(3);
    }
  }

  private static void deliver(Path source, String contig) throws IOException {
    StringBuilder vcf =
        new StringBuilder(
            "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT");
    for (int i = 0; i < SAMPLES; i++) {
      vcf.append("\tS").append(i);
    }
    vcf.append("\n" + contig + "\t100\t.\tA\tC\t.\t.\t.\tGT" + "\t0/0\t0/1".repeat(SAMPLES / 2));
    Files.writeString(source.resolve("vcf/" + contig + ".vcf"), vcf.append("\n"));
  }

  private void run(TestCluster cluster, Path source, String night, int exitCode) throws Exception {
    Path log = scratch.resolve("night.log");
    ProcessBuilder script =
        new ProcessBuilder(TestCluster.CHECKOUT.resolve("packaging/night").toString())
            .directory(scratch.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    script
        .environment()
        .putAll(
            Map.of(
                "PATH",
                TestCluster.CHECKOUT.resolve("bin") + ":" + System.getenv("PATH"),
                "ROOST_CONF",
                cluster.dir().resolve("client.conf").toString(),
                "SOURCE",
                source.toString(),
                "COHORT",
                "/the cohort",
                "RESULTS",
                "/results",
                "SCAN",
                "--input '/the cohort/vcf' --pheno '/the cohort/pheno.tsv' --pheno-name Y",
                "DEADLINE",
                "06:30",
                "NIGHT",
                night));
    assertThat(script.start().waitFor()).as(Files.readString(log)).isEqualTo(exitCode);
  }
}
