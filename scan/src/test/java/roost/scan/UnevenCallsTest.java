package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.MemoryJob.Plan;
import roost.testing.KnownBug;

/** Gene tests of a clinic with more cases, whose panel has other variants than the cohort's. */
class UnevenCallsTest extends ScanFixture {
  private static final int SAMPLES = 4000;
  private static final int CLINIC = 3000;
  private static final int GENES = 9;
  private static final int VARIANTS = 40;
  private static final int BETA = 9;
  private static final int P = 14;
  private static final List<String> CALLS = List.of("./.", "0/0", "0/1");

  /** By variant and sample. Only the first gene has an effect. */
  private final int[][] copies = new int[GENES * VARIANTS][SAMPLES];

  private void makeCohort(double baseRisk, double clinicRisk, boolean panels) throws IOException {
    Random random = new Random(1);
    double[] risk = new double[SAMPLES];
    for (int variant = 0; variant < copies.length; variant++) {
      int gene = variant / VARIANTS;
      for (int i = 0; i < SAMPLES; i++) {
        int g = random.nextDouble() < (gene < GENES / 2 ? 0.002 : 0.012) ? 1 : 0;
        risk[i] += gene == 0 ? 2 * g : 0;
        copies[variant][i] = panels && !isOnPanel(variant, i >= CLINIC) ? -1 : g;
      }
    }
    StringBuilder text = new StringBuilder("IID Y CASE SITE\n");
    for (int i = 0; i < SAMPLES; i++) {
      double own = risk[i] + (i >= CLINIC ? clinicRisk : 0);
      int isCase = random.nextDouble() < 1 / (1 + Math.exp(-baseRisk - own)) ? 1 : 0;
      text.append("S%d %s %d s%d\n".formatted(i, own + random.nextGaussian(), isCase, i / CLINIC));
    }
    table = text.toString();
    IntFunction<String> members =
        gene -> each(gene * VARIANTS, (gene + 1) * VARIANTS, v -> "v" + v, ",");
    save("sets.txt", GENES, gene -> "G%d 1 1 %s".formatted(gene, members.apply(gene)));
    save("anno.txt", copies.length, v -> "v%d G%d LoF".formatted(v, v / VARIANTS));
    save("masks.txt", 1, _ -> "M LoF");
  }

  /** By gene: the clinic lacks most variants, the cohort does, or each has a half of its own. */
  private static boolean isOnPanel(int variant, boolean clinic) {
    return switch (variant / VARIANTS % 3) {
      case 0 -> clinic || variant % 4 == 0;
      case 1 -> !clinic || variant % 4 == 0;
      default -> clinic == (variant % 2 == 0);
    };
  }

  private void save(String name, int lines, IntFunction<String> line) throws IOException {
    Files.writeString(folder.resolve(name), each(0, lines, line, "\n"));
  }

  /** Each batch lists only the variants that it carries. */
  private void writeBatchesOf(int size) {
    for (int from = 0; from < SAMPLES; from += size) {
      int to = Math.min(SAMPLES, from + size);
      List<String> records = new ArrayList<>();
      for (int variant = 0; variant < copies.length; variant++) {
        int[] g = copies[variant];
        if (Arrays.stream(g, from, to).anyMatch(own -> own > 0)) {
          String calls = each(from, to, i -> CALLS.get(g[i] + 1), " ");
          records.add("1 %d v%d A C . . . GT %s".formatted(variant + 1, variant, calls));
        }
      }
      file(from + ".vcf", vcf(each(from, to, i -> "S" + i, " "), records.toArray(String[]::new)));
    }
  }

  private static String each(int from, int to, IntFunction<String> cell, String between) {
    return IntStream.range(from, to).mapToObj(cell).collect(joining(between));
  }

  private MemoryJob scan(String more) throws IOException {
    flags = "--pheno-name Y,CASE --sets sets.txt --aaf-bins 0.01" + more;
    MemoryJob job = run(Plan.SIMPLE);
    for (String phenotype : List.of("Y/", "CASE/")) {
      assertThat(Scans.rows(job.table(phenotype)))
          .filteredOn(row -> !row.get(P).equals("NA") && Double.parseDouble(row.get(P)) < 1e-4)
          .extracting(row -> row.get(2))
          .as(job.table(phenotype))
          .containsOnly("G0");
    }
    return job;
  }

  @ParameterizedTest
  @CsvSource({"3000, -2, 2", "4000, -2, 2", "250, -2, 2", "3000, -4, 3"})
  void aPanelMakesNoHit(int batchSize, double baseRisk, double clinicRisk) throws IOException {
    makeCohort(baseRisk, clinicRisk, true);
    writeBatchesOf(batchSize);

    MemoryJob job = scan("");

    assertThat(job.table("CASE/")).contains("\tNA\tUNEVEN_CALLS\n");
    assertThat(job.summary()).contains("make the batch a covariate");
    assertThat(scan(" --covar-name SITE").summary()).doesNotContain("make the batch");
  }

  @Test
  void smallBatchesThatListOnlyWhatTheyCarryLoseNoRow() throws IOException {
    makeCohort(-2, 0, false);
    writeBatchesOf(8);

    assertThat(scan("").summary()).doesNotContain("make the batch");
  }

  @Test
  void theOtherMasksDoNotPassADoubtfulGeneOffAsNull() throws IOException {
    makeCohort(-2, 2, true);
    save(
        "anno.txt",
        copies.length,
        v -> "v%d G%d %s".formatted(v, v / VARIANTS, v % 4 == 0 ? "synonymous" : "LoF"));
    save("masks.txt", 2, List.of("M LoF", "S synonymous")::get);
    writeBatchesOf(CLINIC);

    assertThat(Scans.rows(scan("").table("Y/")))
        .filteredOn(row -> row.get(2).equals("G3"))
        .extracting(row -> row.get(3), row -> row.get(P).equals("NA"), List::getLast)
        .contains(tuple("S", false, "."), tuple("ALL", true, "UNEVEN_CALLS"));
  }

  @Test
  @KnownBug("A true gene looks like a wider panel if the batch of cases lists only what it carries")
  void aTrueGeneIsFoundThoughCasesHaveTheirOwnBatch() throws IOException {
    makeCohort(-30, 60, false);
    for (int variant = 0; variant < VARIANTS; variant++) {
      Arrays.fill(copies[variant], 0);
      copies[variant][variant % 5 == 0 ? variant : CLINIC + variant] = 1;
    }
    writeBatchesOf(CLINIC);
    flags = "--pheno-name CASE --sets sets.txt --aaf-bins 0.01";

    assertThat(Scans.rows(run(Plan.SIMPLE).table("")).get(1).get(P)).matches(".*e-\\d\\d");
  }

  @Test
  @KnownBug("Without the batch as a covariate, absent calls bias a gene's row unless it is NA")
  void aRealHitHasNoBias() throws IOException {
    makeCohort(-2, 2, true);
    writeBatchesOf(CLINIC);

    List<String> row = Scans.rows(scan(" --build-mask sum").table("Y/")).get(1);

    assertThat(Double.parseDouble(row.get(BETA))).isCloseTo(2, within(0.3));
  }
}
