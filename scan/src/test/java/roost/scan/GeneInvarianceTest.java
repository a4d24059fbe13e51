package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.scan.MemoryJob.Plan;
import roost.scan.stats.PValues;

/**
 * True genes of drawn studies keep their P if calls fail at random, or the table gets another
 * order. The large form is -Dstudies=100, with any -Dseed.
 */
class GeneInvarianceTest extends ScanFixture {
  private static final int SAMPLES = 3000;
  private static final int GENES = 20;
  private static final int P_BURDEN = 11;
  private static final List<String> CALLS = List.of("./.", "0/0", "0/1");

  private Random random = new Random(0);

  /** By variant and sample, with −1 for no call. */
  private final List<int[]> copies = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("seed", 1), seed -> seed + 1)
        .limit(Integer.getInteger("studies", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomGapsLeaveNineTenthsOfARareDiseasesBurdens(long seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    int cases = random.nextInt(20, 60);
    int sites = random.nextInt(30, 150);
    int variantsEach = random.nextInt(20, 70);
    table =
        "IID Y AGE SITE\n"
            + each(SAMPLES, i -> row(i, i < cases ? 1 : 0, random.nextInt(sites)), "\n");
    drawVariants(variantsEach, i -> i < cases ? 0.025 : 0.006);
    flags = "--pheno-name Y --covar-name AGE,SITE --build-mask sum";
    double whole = meanSquare(scan(1));
    for (int[] g : copies) {
      random.ints(SAMPLES / 50, 0, SAMPLES).forEach(i -> g[i] = -1);
    }
    assertThat(whole).isGreaterThan(5);
    assertThat(meanSquare(scan(1)) / whole).isBetween(0.9, 1.05);
  }

  private static double meanSquare(List<List<String>> rows) {
    return rows.stream()
        .mapToDouble(row -> Math.pow(PValues.normalDeviate(log10(row.get(P_BURDEN))), 2))
        .average()
        .orElseThrow();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theTablesOrderMovesNoP(long seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    boolean isDisease = seed % 2 == 0;
    int batches = seed % 4 < 2 ? 1 : 3;
    int sites = random.nextInt(2, 30);
    drawVariants(random.nextInt(8, 30), _ -> 0.008);
    int variantsEach = copies.size() / GENES;
    List<String> rows = new ArrayList<>();
    for (int i = 0; i < SAMPLES; i++) {
      double effect = 0;
      for (int variant = 0; variant < 8 * variantsEach; variant += variantsEach / 2) {
        effect += copies.get(variant)[i];
      }
      int site = random.nextInt(sites);
      double value =
          isDisease
              ? (random.nextDouble() < 0.01 + 0.25 * effect ? 1 : 0)
              : Math.exp(random.nextGaussian()) * (1 + site % 2) + 3 * effect;
      rows.add(row(i, value, site) + " t" + random.nextInt(3));
    }
    for (int[] g : copies) {
      random.ints(SAMPLES / 100, 0, SAMPLES).forEach(i -> g[i] = -1);
    }
    flags = "--pheno-name Y --covar-name SITE,TOWN" + (random.nextBoolean() ? ",AGE" : "");
    table = "IID Y AGE SITE TOWN\n" + String.join("\n", rows);
    List<List<String>> before = scan(batches);
    Collections.shuffle(rows, random);
    table = "IID Y AGE SITE TOWN\n" + String.join("\n", rows);
    List<List<String>> after = scan(batches);

    assertThat(before)
        .as("Some SKAT is drawn")
        .anyMatch(row -> log10(row.get(P_BURDEN + 1)) < log10("0.05"));
    for (int gene = 0; gene < GENES; gene++) {
      for (int column = P_BURDEN; column < P_BURDEN + 4; column++) {
        assertThat(log10(after.get(gene).get(column)))
            .as("%s and %s", before.get(gene), after.get(gene))
            .isCloseTo(log10(before.get(gene).get(column)), within(1e-3));
      }
    }
  }

  private static double log10(String p) {
    return Math.log10(Double.parseDouble(p));
  }

  private String row(int sample, double value, int site) {
    return "S%d %s %d s%d".formatted(sample, (float) value, random.nextInt(40, 70), site);
  }

  private void drawVariants(int variantsEach, IntToDoubleFunction chance) throws IOException {
    for (int left = GENES * variantsEach; left > 0; left--) {
      copies.add(
          IntStream.range(0, SAMPLES)
              .map(i -> random.nextDouble() < chance.applyAsDouble(i) ? 1 : 0)
              .toArray());
    }
    IntFunction<String> set =
        gene ->
            "G" + gene + " 1 1 " + each(variantsEach, j -> "v" + (gene * variantsEach + j), ",");
    Files.writeString(folder.resolve("sets.txt"), each(GENES, set, "\n"));
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
  }

  /** Each gene's row of all variants. */
  private List<List<String>> scan(int batches) throws IOException {
    files.clear();
    int size = SAMPLES / batches;
    for (int batch = 0; batch < batches; batch++) {
      int first = batch * size;
      String[] records = new String[copies.size()];
      for (int variant = 0; variant < records.length; variant++) {
        int[] g = copies.get(variant);
        String calls = each(size, i -> CALLS.get(g[first + i] + 1), " ");
        records[variant] = "1 " + (variant + 1) + " v" + variant + " A C . . . GT " + calls;
      }
      file(batch + ".vcf", vcf(each(size, i -> "S" + (first + i), " "), records));
    }
    String own = flags;
    flags += " --sets sets.txt --aaf-bins 0.5";
    List<List<String>> rows = Scans.rows(run(Plan.SIMPLE).table(""));
    flags = own;
    return rows.stream().filter(row -> row.get(4).equals("0.5")).toList();
  }

  private static String each(int count, IntFunction<String> cell, String between) {
    return IntStream.range(0, count).mapToObj(cell).collect(joining(between));
  }
}
