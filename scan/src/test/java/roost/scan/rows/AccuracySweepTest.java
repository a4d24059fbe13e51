package roost.scan.rows;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.api.BadInputException;
import roost.scan.WholeScan;
import roost.scan.rows.Reduction.Row;

/**
 * Scans hard designs, and holds each variant's row, and the burden of a set of that variant alone,
 * to fits that share no code with the scan. Try others with -Dseed, -Ddesigns, -Dsamples and
 * -Dvariants.
 */
class AccuracySweepTest {
  @TempDir Path folder;

  static LongStream seeds() {
    long first = 100_000 * Long.getLong("seed", 1);
    return LongStream.range(first, first + Long.getLong("designs", 24));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void variantsAndBurdensHaveTheStatedAccuracy(long seed) throws IOException {
    List<HardDesign> kinds = List.of(HardDesign.values());
    HardDesign kind = kinds.get(Math.floorMod(seed, kinds.size()));
    Cohort cohort =
        kind.draw(seed, Integer.getInteger("samples", 4000), Integer.getInteger("variants", 24));
    String flags = write(cohort);
    List<Row> rows = new ArrayList<>();
    try {
      WholeScan.table(folder, flags).lines().skip(1).map(Row::parse).forEach(rows::add);
    } catch (BadInputException e) {
      assertThat(e).hasMessageFindingMatch("is collinear|fully predicted");
      abort("The table is refused");
    }
    assertThat(rows).hasSameSizeAs(cohort.variants);
    WholeScan.table(folder, flags + " --sets sets.txt --aaf-bins 0.5")
        .lines()
        .map(line -> line.split("\t", -1))
        .filter(cells -> cells[4].equals("0.5"))
        .forEach(cells -> rows.add(Row.ofBurden(cells)));
    assertThat(rows).hasSizeGreaterThan(cohort.variants.size());

    System.out.printf(
        "Design %d, %s: %d samples, %d rows%n", seed, kind, cohort.samples, rows.size());
    cohort.variants.addFirst(new double[0]); // Positions count from 1.
    assertThat(new CaseControlJudge(cohort, "CASE").missesBesideSmallLevels(rows))
        .as("%s", kind)
        .isEmpty();
  }

  /** Returns the scan's flags. */
  private String write(Cohort cohort) throws IOException {
    Files.writeString(folder.resolve("pheno.tsv"), cohort.tableText());
    StringBuilder sets = new StringBuilder();
    try (Writer vcf =
        Files.newBufferedWriter(Files.createDirectory(folder.resolve("input")).resolve("a.vcf"))) {
      vcf.write("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT");
      vcf.write(IntStream.range(0, cohort.samples).mapToObj(i -> "\tS" + i).collect(joining()));
      int position = 0;
      for (double[] g : cohort.variants) {
        boolean whole = Arrays.stream(g).noneMatch(copies -> copies % 1 > 0);
        boolean haploid = Arrays.stream(g).noneMatch(copies -> copies % 2 > 0);
        String contig = haploid ? "X" : "1";
        position++;
        vcf.write(
            "\n%s\t%d\tv%<d\tA\tC\t.\t.\t.\t%s".formatted(contig, position, whole ? "GT" : "DS"));
        List<String> calls = haploid ? List.of("0", "", "1") : List.of("0/0", "0/1", "1/1");
        for (double copies : g) {
          vcf.write(
              "\t"
                  + (Double.isNaN(copies)
                      ? "."
                      : whole ? calls.get((int) copies) : Double.toString(copies)));
        }
        sets.append(whole ? "G%d %s %1$d v%1$d\n".formatted(position, contig) : "");
      }
      vcf.write("\n");
    }
    Files.writeString(folder.resolve("sets.txt"), sets);
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    return "--pheno-name CASE --dosage DS --no-input-missing-phenotype"
        + listed("--covar-name", cohort.covariates)
        + listed("--numbers", cohort.covariates)
        + listed("--categorical", cohort.categorical);
  }

  private static String listed(String flag, List<String> names) {
    return names.isEmpty() ? "" : " " + flag + " " + String.join(",", names);
  }
}
