package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

/** Gene tests of a clinic with more cases, whose kit has other variants than the cohort's. */
class GeneKitsTest extends ScanFixture {
  private static final int SAMPLES = 4000;
  private static final int CLINIC = 3000;
  private static final int GENES = 9;
  private static final int VARIANTS = 40;
  private static final int BETA = 9;
  private static final int P = 14;

  private static final List<String> CALLS = List.of("./.", "0/0", "0/1");

  /** By variant and sample. Only the first gene has an effect. */
  private final int[][] copies = new int[GENES * VARIANTS][SAMPLES];

  /** Whether a batch lists only the variants that it carries, or all that it has calls at. */
  private boolean onlyCarried = true;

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
    StringBuilder text = new StringBuilder("IID Y CASE SITE TOWN NOISE\n");
    for (int i = 0; i < SAMPLES; i++) {
      double own = risk[i] + (i >= CLINIC ? clinicRisk : 0);
      int isCase = random.nextDouble() < 1 / (1 + Math.exp(-baseRisk - own)) ? 1 : 0;
      text.append(
          "S%d %s %d s%d t%d %s\n"
              .formatted(i, own + random.nextGaussian(), isCase, i / CLINIC, i % 7, Math.sin(i)));
    }
    table = text.toString();
    IntFunction<String> members =
        gene -> each(gene * VARIANTS, (gene + 1) * VARIANTS, v -> "v" + v, ",");
    save("sets.txt", GENES, gene -> "G%d 1 1 %s".formatted(gene, members.apply(gene)));
    save("anno.txt", copies.length, v -> "v%d G%d LoF".formatted(v, v / VARIANTS));
    save("masks.txt", 1, _ -> "M LoF");
  }

  /** By gene: the cohort lacks most variants, the clinic does, or each has a half of its own. */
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

  /** Each has two files, which part the middle gene. */
  private void writeBatchesOf(int size) {
    for (int from = 0; from < SAMPLES; from += size) {
      writeFile(from, Math.min(SAMPLES, from + size), 0, copies.length / 2);
      writeFile(from, Math.min(SAMPLES, from + size), copies.length / 2, copies.length);
    }
  }

  private void writeFile(int from, int to, int firstVariant, int endVariant) {
    List<String> records = new ArrayList<>();
    for (int variant = firstVariant; variant < endVariant; variant++) {
      int[] g = copies[variant];
      if (Arrays.stream(g, from, to).anyMatch(own -> own >= (onlyCarried ? 1 : 0))) {
        String calls = each(from, to, i -> CALLS.get(g[i] + 1), " ");
        records.add("1 %d v%d A C . . . GT %s".formatted(variant + 1, variant, calls));
      }
    }
    file(
        from + "-" + firstVariant + ".vcf",
        vcf(each(from, to, i -> "S" + i, " "), records.toArray(String[]::new)));
  }

  /** One file for the men of all batches. */
  private void writeY() {
    String calls = each(0, SAMPLES / 2, i -> i % 99 == 0 ? "1" : "0", " ");
    file("y.vcf", vcf(each(0, SAMPLES / 2, i -> "S" + 2 * i, " "), "Y 1 y A C . . . GT " + calls));
  }

  private static String each(int from, int to, IntFunction<String> cell, String between) {
    return IntStream.range(from, to).mapToObj(cell).collect(joining(between));
  }

  private MemoryJob scan(String more) throws IOException {
    flags = "--pheno-name Y,CASE --sets sets.txt --aaf-bins 0.01 --build-mask sum" + more;
    return run(Plan.SIMPLE);
  }

  private static double number(List<String> row, int column) {
    return Double.parseDouble(row.get(column));
  }

  /** The true gene's carriers skew a quantitative phenotype. */
  private static boolean isTested(List<String> row, boolean disease) {
    return row.getLast().equals(".") || (!disease && row.getLast().equals("SKEWED"));
  }

  private static void assertOnlyTheTrueGeneIsFound(MemoryJob job) {
    for (String phenotype : List.of("Y/", "CASE/")) {
      List<List<String>> rows = Scans.rows(job.table(phenotype));
      assertThat(rows)
          .as(job.table(phenotype))
          .allMatch(row -> isTested(row, phenotype.equals("CASE/")));
      assertThat(rows)
          .filteredOn(row -> number(row, P) < 1e-3)
          .extracting(row -> row.get(2))
          .as(job.table(phenotype))
          .containsOnly("G0");
    }
    assertThat(Scans.rows(job.table("Y/")))
        .filteredOn(row -> row.get(2).equals("G0") && row.get(4).equals("0.01"))
        .singleElement()
        .satisfies(row -> assertThat(number(row, BETA)).isCloseTo(2, within(0.3)));
  }

  @ParameterizedTest
  @CsvSource({"3000, -2, 2", "250, -2, 2", "10, -2, 2", "3000, -4, 3"})
  void aKitMakesNoHit(int batchSize, double baseRisk, double clinicRisk) throws IOException {
    makeCohort(baseRisk, clinicRisk, true);
    writeBatchesOf(batchSize);
    MemoryJob job = scan("");
    assertOnlyTheTrueGeneIsFound(job);
    assertThat(job.summary()).contains("each set is adjusted for those that cover it");
  }

  @ParameterizedTest
  @ValueSource(ints = {SAMPLES, 5})
  void norDoesOneInAMergedFileOrInTinyBatches(int batchSize) throws IOException {
    makeCohort(-2, 2, true);
    Random random = new Random(2);
    for (int[] g : copies) {
      random.ints(SAMPLES / 100, 0, SAMPLES).forEach(i -> g[i] = -1);
    }
    onlyCarried = false;
    writeBatchesOf(batchSize);
    MemoryJob job = scan("");
    assertOnlyTheTrueGeneIsFound(job);
    assertThat(job.summary()).contains("Sets adjusted for batches or kits of their own");
  }

  /** Its people have higher values, and the gene lowers them as much. */
  @Test
  void aSubstudyInAMergedFileKeepsItsTrueGene() throws IOException {
    makeCohort(-2, 0, false);
    int sequenced = SAMPLES / 5;
    Random random = new Random(3);
    int[] burden = new int[SAMPLES];
    for (int variant = 0; variant < VARIANTS; variant++) {
      Arrays.fill(copies[variant], -1);
      if (variant < 6) {
        Arrays.fill(copies[variant], 0, sequenced, 0);
        for (int i : random.ints(0, sequenced).distinct().limit(14).toArray()) {
          copies[variant][i] = 1;
          burden[i]++;
        }
      }
    }
    IntFunction<String> line =
        i ->
            "S%d %s %d"
                .formatted(
                    i, random.nextGaussian() + (i < sequenced ? 1.5 : 0) - 1.2 * burden[i], i % 2);
    table = "IID Y CASE\n" + each(0, SAMPLES, line, "\n") + "\n";
    writeBatchesOf(SAMPLES);

    assertThat(Scans.rows(scan("").table("Y/")))
        .filteredOn(row -> row.get(2).equals("G0") && row.get(4).equals("0.01"))
        .singleElement()
        .satisfies(row -> assertThat(number(row, BETA)).isCloseTo(-1.2, within(0.35)))
        .satisfies(row -> assertThat(number(row, P)).isLessThan(1e-10));
  }

  @ParameterizedTest
  @CsvSource({"NOISE, false", "'TOWN,NOISE', false", "NOISE, true"})
  void rowsAreThoseWithTheBatchAsACovariate(String covariates, boolean overlap) throws IOException {
    makeCohort(-2, 2, true);
    for (int variant = VARIANTS; variant < 2 * VARIANTS; variant++) {
      Arrays.fill(copies[variant], CLINIC, SAMPLES, -1);
    }
    writeBatchesOf(CLINIC);
    if (overlap) {
      writeY();
    }
    MemoryJob found = scan(" --covar-name " + covariates);
    MemoryJob wanted = scan(" --covar-name SITE," + covariates);
    assertThat(wanted.summary()).doesNotContain("adjusted");
    assertAlike(found.table("Y/"), wanted.table("Y/"), false);
    assertAlike(found.table("CASE/"), wanted.table("CASE/"), true);
  }

  private static void assertAlike(String found, String wanted, boolean disease) {
    List<List<String>> rows = Scans.rows(found);
    List<List<String>> exact = Scans.rows(wanted);
    assertThat(rows).hasSameSizeAs(exact).allMatch(row -> isTested(row, disease));
    // A disease's variance allows for each batch's intercept, which a covariate's does not.
    double share = disease ? 0.002 : 0;
    for (int i = 0; i < rows.size(); i++) {
      assertThat(rows.get(i).subList(0, BETA)).isEqualTo(exact.get(i).subList(0, BETA));
      // SITE is constant in a set that only one batch covers.
      assertThat(rows.get(i).getLast())
          .isEqualTo(exact.get(i).getLast().replace("REDUNDANT_COVARIATE", "."));
      double log10P = Math.log10(number(exact.get(i), P));
      assertThat(Math.log10(number(rows.get(i), P)))
          .isCloseTo(log10P, within(0.01 - share * log10P));
    }
  }

  @Test
  void soAreThoseWithPredictions() throws IOException {
    makeCohort(-2, 2, true);
    writeBatchesOf(CLINIC);
    table = table.replace("IID Y CASE", "IID OTHER Y");
    String names = each(0, SAMPLES, i -> "S" + i, " ");
    String offsets =
        each(0, SAMPLES, i -> Double.toString(Math.sin(i) + (i < CLINIC ? 0 : 1)), " ");
    save("Y.loco", 2, List.of("FID_IID " + names, "1 " + offsets)::get);
    flags = "--pheno-name Y --sets sets.txt --aaf-bins 0.01 --loco";
    String found = run(Plan.SIMPLE).table("");
    // SITE would take up the rest, but the scan distrusts predictions that a covariate explains.
    String even = each(0, SAMPLES, i -> Double.toString(Math.sin(i)), " ");
    save("Y.loco", 2, List.of("FID_IID " + names, "1 " + even)::get);
    flags += " --covar-name SITE";
    assertAlike(found, run(Plan.SIMPLE).table(""), true);
  }

  @Test
  void aFileOfMenChangesNoRowOfOneBatch() throws IOException {
    makeCohort(-2, 2, false);
    writeBatchesOf(SAMPLES);
    String alone = scan("").table("CASE/");
    writeY();
    MemoryJob job = scan("");
    assertThat(job.table("CASE/")).isEqualTo(alone);
    assertThat(job.summary()).doesNotContain("adjusted");
  }

  @Test
  void tinyBatchesThatListOnlyWhatTheyCarryLoseNoRow() throws IOException {
    makeCohort(-2, 0, false);
    writeBatchesOf(5);
    assertOnlyTheTrueGeneIsFound(scan(""));
  }

  @ParameterizedTest
  @CsvSource({"2, 0.5", "2, 2", "4, 2", "7, 2"})
  void norDoTheirKitsMakeAHit(int batchSize, double clinicRisk) throws IOException {
    assertThat(hitsIn("Y/", batchSize, clinicRisk, "")).containsOnly("G0");
  }

  @Test
  void norForADisease() throws IOException {
    assertThat(hitsIn("CASE/", 4, 2, "")).containsOnly("G0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Y/", "CASE/"})
  void theyMakeNoneWithTheKitAsACovariate(String phenotype) throws IOException {
    assertThat(hitsIn(phenotype, 4, 2, " --covar-name SITE")).containsOnly("G0");
  }

  private List<String> hitsIn(String phenotype, int batchSize, double clinicRisk, String more)
      throws IOException {
    makeCohort(-2, clinicRisk, true);
    writeBatchesOf(batchSize);
    return Scans.rows(scan(more).table(phenotype)).stream()
        .filter(row -> number(row, P) < 1e-3)
        .map(row -> row.get(2))
        .toList();
  }

  /** As in a merged file of batches that listed only what they carried. */
  @Test
  void aKitIsFoundThoughEachVariantHasAnotherGap() throws IOException {
    makeCohort(-2, 2, false);
    for (int variant = 0; variant < VARIANTS; variant++) {
      int[] g = copies[VARIANTS + variant];
      Arrays.fill(g, variant == 0 ? 0 : -1);
      Arrays.fill(g, CLINIC + 25 * variant, CLINIC + 25 * variant + 19, 0);
      g[CLINIC + 25 * variant] = 1;
    }
    writeBatchesOf(SAMPLES);
    assertOnlyTheTrueGeneIsFound(scan(""));
  }

  /**
   * Three of each batch's samples have it, so that a third of their weight goes to its intercept.
   */
  @Test
  void aDiseaseThatFewOfEachBatchHaveIsCalibrated() throws IOException {
    makeCohort(-2, 0, false);
    writeBatchesOf(20);
    Random random = new Random(3);
    String names = each(0, 100, disease -> "D" + disease, ",");
    table =
        "IID "
            + names.replace(',', ' ')
            + "\n"
            + each(
                0,
                SAMPLES,
                i ->
                    "S"
                        + i
                        + " "
                        + each(0, 100, d -> (i + d) % 20 < 3 ? "" + random.nextInt(2) : "NA", " "),
                "\n");
    flags = "--sets sets.txt --aaf-bins 0.01 --pheno-name " + names;
    MemoryJob job = run(Plan.SIMPLE);
    DoubleSummaryStatistics squares = new DoubleSummaryStatistics();
    for (String name : names.split(",", -1)) {
      Scans.rows(job.table(name + "/")).stream()
          .filter(row -> row.get(4).equals("0.01"))
          .forEach(row -> squares.accept(Math.pow(number(row, BETA) / number(row, BETA + 1), 2)));
    }
    assertThat(squares.getAverage()).isBetween(0.7, 1.1);
  }

  /** Cases have their own batch, and most of the first gene's singletons. */
  private void makeCasesOwnBatch() throws IOException {
    makeCohort(-30, 60, false);
    for (int variant = 0; variant < VARIANTS; variant++) {
      Arrays.fill(copies[variant], 0);
      copies[variant][variant % 5 == 0 ? variant : CLINIC + variant] = 1;
    }
    writeBatchesOf(CLINIC);
  }

  @Test
  void aPhenotypeThatTheBatchDeterminesIsLeftOut() throws IOException {
    makeCasesOwnBatch();
    flags = "--pheno-name CASE,NOISE --sets sets.txt --aaf-bins 0.01";
    MemoryJob job = run(Plan.SIMPLE);
    assertThat(job.summary()).contains("Warning: CASE is left out: the batch nearly determines");
    assertThat(job.table("CASE/")).isEmpty();
    assertThat(Scans.rows(job.table("NOISE/"))).isNotEmpty();
    flags = "--pheno-name CASE --sets sets.txt --aaf-bins 0.01";
    assertFails("the batch nearly determines CASE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unlessAllBatchesListTheSameSites(boolean overlap) throws IOException {
    onlyCarried = false;
    makeCasesOwnBatch();
    if (overlap) {
      writeY();
    }
    assertThat(Scans.rows(scan("").table("CASE/")).get(1).get(P)).matches(".*e-\\d\\d");
  }

  @Test
  void aSetIsNaIfItsKitDeterminesThePhenotype() throws IOException {
    makeCohort(-30, 60, false);
    Arrays.fill(copies[VARIANTS], 0, CLINIC, -1);
    writeBatchesOf(SAMPLES);
    assertThat(Scans.rows(scan("").table("CASE/")))
        .allMatch(row -> row.getLast().equals(row.get(2).equals("G1") ? "UNEVEN_CALLS" : "."))
        .anyMatch(row -> row.get(2).equals("G1") && row.get(3).equals("ALL"));
  }
}
