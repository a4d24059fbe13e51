package roost.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanMemoryTest {
  private static final int GENOTYPED = 20;
  private static final int VARIANTS = 200;

  @TempDir Path scratch;

  private final Random random = new Random(1);

  @Test
  void theSmallestWorkersRunOrRefuseLargeScans() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3", "--memory=1g")) {
      cluster.ok("put", genotypes(), "/a.vcf");
      assertThat(scan(cluster, 10_000, 2000, "/out").err()).contains("and this one has 10000");
      assertThat(scan(cluster, 100_000, 5, "/out").err())
          .contains("too many of its columns are chosen");
      TestCluster.Outcome fitting = scan(cluster, 8000, 600, "/out");
      assertThat(fitting.exitCode()).as(fitting.err()).isZero();
      assertThat(cluster.ok("cat", "/out/P7999/part-00000").out()).hasLineCount(1 + VARIANTS);

      assertThat(scan(cluster, 2, 500_000, "/many").err())
          .contains("500000 samples don't fit", "more --memory");

      save(cluster, "sets", "G 1 1 1:1:A:C,1:2:A:C");
      save(cluster, "annotations", "1:1:A:C G lof");
      save(cluster, "masks", "M lof");
      TestCluster.Outcome genes =
          scan(
              cluster,
              600,
              100,
              "/genes",
              "--sets=/sets",
              "--annotations=/annotations",
              "--masks=/masks",
              "--aaf-bins=0.5");
      assertThat(genes.exitCode()).as(genes.err()).isZero();
    }
  }

  private TestCluster.Outcome scan(
      TestCluster cluster, int phenotypes, int rows, String output, String... more)
      throws IOException {
    Path table = scratch.resolve(phenotypes + ".tsv");
    try (Writer out = Files.newBufferedWriter(table)) {
      out.write(line("IID", phenotypes, column -> "P" + column));
      for (int row = 0; row < rows; row++) {
        out.write(line("S" + row, phenotypes, _ -> Integer.toString(random.nextInt(10))));
      }
    }
    String stored = "/" + table.getFileName();
    cluster.ok("put", table, stored);
    Stream<String> usual =
        Stream.of(
            "scan",
            "--input=/a.vcf",
            "--pheno=" + stored,
            "--all-phenotypes",
            "--reduces=1",
            "--output=" + output);
    return cluster.roost(Stream.concat(usual, Stream.of(more)).toArray());
  }

  private void save(TestCluster cluster, String name, String line) throws IOException {
    cluster.ok("put", Files.writeString(scratch.resolve(name), line + "\n"), "/" + name);
  }

  private Path genotypes() throws IOException {
    String columns = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
    StringBuilder text = new StringBuilder(line(columns, GENOTYPED, sample -> "S" + sample));
    for (int position = 1; position <= VARIANTS; position++) {
      String site = "1\t" + position + "\t.\tA\tC\t.\t.\t.\tGT";
      text.append(line(site, GENOTYPED, _ -> "0/" + random.nextInt(2)));
    }
    return Files.writeString(scratch.resolve("a.vcf"), text);
  }

  private static String line(String start, int cells, IntFunction<String> cell) {
    return IntStream.range(0, cells).mapToObj(cell).collect(joining("\t", start + "\t", "\n"));
  }
}
