package roost.scan.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A row depends on its variant and its phenotype alone. Six digits would hide nearly any change in
 * the order of a sum, so each row also gets the exact doubles of its statistics.
 */
class SameBytesTest {
  @TempDir Path folder;

  private static Cohort cohort(int batchSize) {
    Cohort cohort = new Cohort(12 * batchSize, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    for (int j = 0; j < 9; j++) {
      cohort.covariate("PC" + j, _ -> cohort.random.nextGaussian());
    }
    cohort.category("SITE", _ -> cohort.random.nextInt(6));
    cohort.batches(IntStream.rangeClosed(1, 12).map(batch -> batchSize * batch).toArray());
    for (int variant = 0; variant < 60; variant++) {
      double frequency = cohort.logUniform(0.002, 0.9);
      int absent = variant % 3 == 0 ? 0 : variant % 3 == 1 ? 15 : cohort.random.nextInt(1 << 12);
      int steps = variant % 5 == 0 ? 100 : 1;
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  (absent >> (i / batchSize) & 1) + 0.03,
                  cohort.call(frequency) * (steps - cohort.random.nextInt(steps)) / steps));
    }
    for (int p = 0; p < 45; p++) {
      double missing = p % 5 * 0.04 + p % 2 * 0.3;
      double[] g = cohort.variants.get(p);
      boolean linear = p % 9 != 0 && p < 42;
      cohort.phenotype(
          "Y" + p,
          i ->
              cohort.sometimesMissing(
                  missing,
                  linear
                      ? almostExplained(cohort, age[i], g[i])
                      : cohort.isCase(age[i] - (i < 4 * batchSize ? 0 : 2))));
    }
    return cohort;
  }

  /** With less noise than this, rows would be fitted from their samples and not from the sums. */
  private static double almostExplained(Cohort cohort, double age, double copies) {
    double noise = 1e-4 * Math.sqrt(cohort.samples) * cohort.random.nextGaussian();
    return age + (Double.isNaN(copies) ? 0 : copies / 2) + noise;
  }

  private static Reduction reduction(Cohort cohort, Path folder) {
    Reduction reduction = new Reduction(cohort, folder);
    reduction.format = new ExactRows();
    return reduction;
  }

  private static String everything(Reduction reduction) {
    return reduction.phenotypes.stream()
        .sorted()
        .map(reduction::text)
        .collect(Collectors.joining());
  }

  @Test
  void aloneOrWithAnyOtherPhenotypes() throws IOException {
    Cohort cohort = cohort(200);
    Reduction all = reduction(cohort, folder).run();
    assertThat(all.rows("Y1")).filteredOn(row -> row.error() > 0).hasSizeGreaterThan(50);
    for (List<String> chosen :
        List.of(List.of("Y0"), List.of("Y1"), List.of("Y2", "Y9"), List.of("Y44", "Y10", "Y12"))) {
      Reduction some = reduction(cohort, folder);
      some.phenotypes = chosen;
      some.run();
      chosen.forEach(name -> assertThat(some.text(name)).isEqualTo(all.text(name)));
    }
  }

  /** These fill several tiles, and more than one word of a panel's common variants. */
  @Test
  void aloneOrInAPanelWithManySamplesAndCommonVariants() throws IOException {
    Cohort cohort = new Cohort(26_000, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    for (int j = 0; j < 10; j++) {
      cohort.covariate("PC" + j, _ -> cohort.sometimesMissing(0.001, cohort.random.nextGaussian()));
    }
    cohort.batches(9_000, 26_000);
    for (int variant = 0; variant < 100; variant++) {
      double frequency = cohort.logUniform(0.01, 0.9);
      cohort.variant(_ -> cohort.sometimesMissing(0.02, cohort.call(frequency)));
    }
    for (int p = 0; p < 3; p++) {
      double[] g = cohort.variants.get(p);
      cohort.phenotype(
          "Y" + p, i -> cohort.sometimesMissing(0.1, almostExplained(cohort, age[i], g[i])));
    }
    for (int p = 0; p < 7; p++) {
      cohort.phenotype("D" + p, i -> cohort.sometimesMissing(0.1, cohort.isCase(age[i] - 3)));
    }
    Reduction all = reduction(cohort, folder).run();
    assertThat(all.rows("Y2")).filteredOn(row -> row.error() > 0).hasSize(100);
    Reduction alone = reduction(cohort, folder);
    alone.phenotypes = List.of("Y2", "D3");
    assertThat(alone.run().text("Y2")).isEqualTo(all.text("Y2"));
    assertThat(alone.text("D3")).isEqualTo(all.text("D3"));
  }

  /** A lane's neighbours take other draws, and more or fewer of them. */
  @Test
  void secondStepsInAnyLaneOfAnyStrip() throws IOException {
    Cohort cohort = new ClusteredDesign(1, 12_000, 37, 40).cohort;
    Reduction all = reduction(cohort, folder).run();
    List<String> reversed = cohort.phenotypes.reversed();
    for (List<String> chosen :
        List.of(List.of("D17"), List.of("D36", "D3", "D15"), reversed.subList(2, 21))) {
      Reduction some = reduction(cohort, folder);
      some.phenotypes = chosen;
      some.reducers = 1 + chosen.size() % 3;
      some.run();
      chosen.forEach(name -> assertThat(some.text(name)).isEqualTo(all.text(name)));
    }
  }

  /** Variants with every call or nearly, and samples enough for the dense products. */
  private static Cohort imputed() {
    Cohort cohort = new Cohort(17_000, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] site = cohort.category("SITE", _ -> cohort.random.nextInt(5));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 36; variant++) {
      double frequency = cohort.logUniform(0.05, 0.9);
      double quality = variant % 4 == 0 ? 1 : 0.8;
      double lost = variant % 6 == 0 ? 1e-4 : 0;
      // Only a weighted regression explains some, which sends them to their carriers' sums.
      double twist = variant % 9 == 0 ? 0.5 : 0;
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  lost,
                  cohort.imputed(
                      frequency * (age[i] * (site[i] - 2) > 0 ? 1 - twist : 1), quality)));
    }
    for (int p = 0; p < 7; p++) {
      double slope = p / 3.0;
      cohort.phenotype(
          "D" + p, i -> cohort.sometimesMissing(0.1, cohort.isCase(slope * age[i] - 2)));
    }
    for (int p = 0; p < 3; p++) {
      double[] g = cohort.variants.get(p);
      cohort.phenotype(
          "Y" + p, i -> cohort.sometimesMissing(0.1, almostExplained(cohort, age[i], g[i])));
    }
    return cohort;
  }

  @Test
  void denseProductsAloneOrTogetherInAnyBlocks() throws IOException {
    Reduction all = reduction(imputed(), folder).run();
    Reduction alone = reduction(imputed(), folder);
    alone.phenotypes = List.of("Y1", "D6");
    alone.reducers = 3;
    alone.seed = 1;
    assertThat(alone.run().text("Y1")).isEqualTo(all.text("Y1"));
    assertThat(alone.text("D6")).isEqualTo(all.text("D6"));
  }

  /** The seed decides which are flipped. Every other variant has as much ALT as REF. */
  @Test
  void whetherOrNotAllPiecesAreFlipped() throws IOException {
    Cohort cohort = new Cohort(300, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    cohort.phenotype("Y", i -> age[i] + cohort.random.nextGaussian());
    for (int variant = 0; variant < 60; variant++) {
      double frequency = cohort.random.nextDouble();
      double scale = variant % 2 == 0 ? 1 : 0.9;
      cohort.variant(_ -> cohort.sometimesMissing(0.02, scale * cohort.call(frequency)));
      cohort.variant(i -> i % 3);
    }
    Reduction other = reduction(cohort, folder);
    other.seed = 1;
    assertThat(everything(other.run())).isEqualTo(everything(reduction(cohort, folder).run()));
  }

  /** The least memory leaves one phenotype in a panel, and most panels in files. */
  @ParameterizedTest
  @ValueSource(ints = {5, 12, 1000})
  void inAnyMemoryWithAnyReducersAndOrderOfPieces(int mebibytes) throws IOException {
    Cohort cohort = cohort(800);
    String expected = everything(reduction(cohort, folder).run());
    Reduction other = reduction(cohort, folder);
    other.memory = (long) mebibytes << 20;
    other.reducers = 1 + mebibytes % 11;
    other.seed = mebibytes;
    other.phenotypes = new ArrayList<>(cohort.phenotypes);
    Collections.shuffle(other.phenotypes, cohort.random);
    assertThat(everything(other.run())).isEqualTo(expected);
  }

  /** The JVM is told to use vectors of 1, 2 and 4 doubles, whatever this processor has. */
  @ParameterizedTest
  @ValueSource(ints = {8, 16, 32})
  void withVectorsOfAnyLength(int bytes) throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-XX:MaxVectorSize=" + bytes,
                "-cp",
                System.getProperty("java.class.path"),
                SameBytesTest.class.getName(),
                folder.toString(),
                Integer.toString(bytes))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String found = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).isZero();
    assertThat(found).isEqualTo(rowsFor(bytes, folder));
  }

  /** Shorter vectors than AVX2's would take minutes over the dense products. */
  private static String rowsFor(int bytes, Path folder) throws IOException {
    return everything(reduction(cohort(200), folder).run())
        + (bytes < 16 ? "" : everything(reduction(hitsAndTails(), folder).run()))
        + (bytes < 32 ? "" : everything(reduction(imputed(), folder).run()))
        + (bytes < 32
            ? ""
            : everything(reduction(new ClusteredDesign(2, 12_000, 11, 10).cohort, folder).run()));
  }

  /** The effects grow from variant to variant. */
  private static Cohort hitsAndTails() {
    Cohort cohort = new Cohort(3001, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    IntStream.range(0, 4)
        .forEach(j -> cohort.covariate("PC" + j, _ -> cohort.random.nextGaussian()));
    double[] y = cohort.phenotype("D0", i -> cohort.isCase(0.4 * age[i] - 1));
    cohort.phenotype("D1", i -> cohort.sometimesMissing(0.1, y[i]));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 14; variant++) {
      double frequency = variant % 2 == 0 ? 0.02 : 0.2;
      double ratio = 1 + (0.05 + 0.02 * variant) / Math.sqrt(frequency);
      double quality = variant % 3 == 0 ? 0.9 : 1;
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  0.01, cohort.imputed(frequency * (y[i] == 1 ? ratio : 1), quality)));
    }
    return cohort;
  }

  /** The memory decides how many hits share a pass. */
  @Test
  void hitsAndTailsInAnyMemoryAndCompany() throws IOException {
    Cohort cohort = hitsAndTails();
    Reduction all = reduction(cohort, folder).run();
    assertThat(all.rows("D1")).filteredOn(row -> row.log10P() < -5).hasSizeBetween(4, 12);
    Reduction alone = reduction(cohort, folder);
    alone.phenotypes = List.of("D1");
    alone.memory = 1 << 19;
    alone.reducers = 5;
    assertThat(alone.run().text("D1")).isEqualTo(all.text("D1"));
  }

  public static void main(String[] args) throws IOException {
    System.out.print(rowsFor(Integer.parseInt(args[1]), Path.of(args[0])));
  }
}
