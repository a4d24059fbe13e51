package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.scan.MemoryJob.Plan;

/** Holds sets that only one sex has to the same sets with a table of that sex. */
class GeneSubsetTest extends ScanFixture {
  private static final int SAMPLES = 12_000;
  private static final int GENES = 40;
  private static final int DISEASES = 30;
  private static final int BETA = 9;

  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void aSmallBatchLeavesZAccurate() throws IOException {
    assertZIsAccurate(0.35, 0);
  }

  @Test
  void aCovariateWithFarOutValuesLeavesZAccurate() throws IOException {
    assertZIsAccurate(1, 0);
  }

  @Test
  void logOddsOfHundredsLeaveZAccurate() throws IOException {
    assertZIsAccurate(1, 0.3);
  }

  /** The covariate PC has heavier tails with a larger {@code tail}. */
  private void assertZIsAccurate(double tail, double effect) throws IOException {
    file("a.vcf", vcf(each(SAMPLES, i -> "S" + i, " "), records()));
    Files.writeString(
        folder.resolve("sets.txt"),
        each(GENES, gene -> "G%d 1 %d 1:%<d:A:C".formatted(gene, gene + 1), "\n"));
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    String names = each(DISEASES, disease -> "D" + disease, ",");
    String header = "IID SEX PC BATCH " + names.replace(',', ' ') + "\n";
    List<String> lines = IntStream.range(0, SAMPLES).mapToObj(i -> line(i, tail, effect)).toList();
    String common = "--sets sets.txt --aaf-bins 0.5 --pheno-name " + names;

    table = header + String.join("\n", lines);
    flags = common + " --covar-name SEX,PC,BATCH";
    var found = run(Plan.SIMPLE);
    table = header + each(SAMPLES / 2, i -> lines.get(2 * i), "\n");
    flags = common + " --covar-name PC,BATCH";
    var wanted = run(Plan.SIMPLE);

    int compared = 0;
    for (int disease = 0; disease < DISEASES; disease++) {
      double[] zs = zsOf(found.table("D" + disease + "/"));
      double[] exact = zsOf(wanted.table("D" + disease + "/"));
      for (int gene = 0; gene < GENES; gene++) {
        // Further out, BETA / SE is not Z.
        if (Math.abs(exact[gene]) < 1.5) {
          compared++;
          assertThat(zs[gene])
              .as("D%d G%d", disease, gene)
              .isCloseTo(exact[gene], within(0.02 + 0.01 * Math.abs(exact[gene])));
        }
      }
    }
    assertThat(compared).isGreaterThan(DISEASES * GENES / 2);
  }

  private static double[] zsOf(String result) {
    return Scans.rows(result).stream()
        .filter(row -> row.get(4).equals("0.5"))
        .mapToDouble(
            row -> Double.parseDouble(row.get(BETA)) / Double.parseDouble(row.get(BETA + 1)))
        .toArray();
  }

  private static boolean isInBatch(int sample) {
    return sample < SAMPLES / 400;
  }

  private String line(int sample, double tail, double effect) {
    double pc = random.nextGaussian() / Math.pow(-Math.log(random.nextDouble()), tail);
    double risk = 1 / (1 + Math.exp(3.2 - effect * pc));
    return "S%d %d %s %d %s"
        .formatted(
            sample,
            sample % 2,
            pc,
            isInBatch(sample) ? 1 : 0,
            each(DISEASES, _ -> random.nextDouble() < risk ? "1" : "0", " "));
  }

  /** Every second gene has more carriers in the batch. */
  private String[] records() {
    String[] records = new String[GENES];
    for (int gene = 0; gene < GENES; gene++) {
      double share = 0.002 * Math.pow(1.12, gene);
      double inBatch = gene % 2 == 0 ? share : Math.min(0.9, 10 * share);
      IntFunction<String> call =
          i -> random.nextDouble() < (isInBatch(i) ? inBatch : share) ? "0/1" : "0/0";
      records[gene] =
          record(gene + 1, "GT " + each(SAMPLES, i -> i % 2 == 1 ? "./." : call.apply(i), " "));
    }
    return records;
  }

  private static String each(int count, IntFunction<String> cell, String between) {
    return IntStream.range(0, count).mapToObj(cell).collect(joining(between));
  }
}
