package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.rows.Reduction.Row;

/** Batches of two and of seven list only what they carry, and the pairs have higher values. */
class TinyBatchesTest {
  private static final int PAIRED = 700;
  private static final int SAMPLES = 2 * PAIRED;
  private static final int NULLS = 200;

  private final Cohort cohort = new Cohort(SAMPLES, Long.getLong("seed", 1));

  @TempDir Path folder;

  private void addBatches() {
    cohort.batches(
        IntStream.iterate(2, end -> end <= SAMPLES, end -> end + (end < PAIRED ? 2 : 7)).toArray());
  }

  private void addVariants(int count, double frequency) {
    for (int left = count; left > 0; left--) {
      cohort.variant(_ -> cohort.call(frequency));
      double[] g = cohort.variants.getLast();
      List<int[]> listing =
          cohort.batches.stream()
              .filter(batch -> Arrays.stream(batch).anyMatch(i -> g[i] > 0))
              .toList();
      cohort.batchesOf.set(cohort.batchesOf.size() - 1, listing);
    }
  }

  /** The last variant has an effect, and the others have none. */
  private List<Row> rows(boolean isDisease, double ofPairs, double frequency) throws IOException {
    addBatches();
    addVariants(NULLS, frequency);
    addVariants(1, 0.05);
    double[] cause = cohort.variants.getLast();
    IntToDoubleFunction mean = i -> (i < PAIRED ? ofPairs : 0) + 2 * cause[i];
    cohort.phenotype(
        "Y",
        i ->
            isDisease
                ? cohort.isCase(mean.applyAsDouble(i) - 2)
                : cohort.random.nextGaussian() + mean.applyAsDouble(i));
    Reduction reduction = new Reduction(cohort, folder);
    return reduction.run().rows("Y");
  }

  private static void assertSound(List<Row> rows) {
    assertThat(Levels.excess(rows.stream().limit(NULLS).map(Row::log10P).toList())).isEmpty();
    assertThat(rows.getLast().log10P()).isLessThan(-7.3);
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 0.02", "false, 0.5, 0.1", "true, 2, 0.02"})
  void nullVariantsKeepTheirLevel(boolean isDisease, double ofPairs, double frequency)
      throws IOException {
    assertSound(rows(isDisease, ofPairs, frequency));
  }

  @Test
  void soTheyDoWithNoTrueEffectBesideThem() throws IOException {
    cohort.phenotype("Y", i -> cohort.random.nextGaussian() + (i < PAIRED ? 1 : 0));
    addBatches();
    addVariants(NULLS, 0.02);

    List<Row> rows = new Reduction(cohort, folder).run().rows("Y");
    assertThat(Levels.excess(rows.stream().map(Row::log10P).toList())).isEmpty();
  }

  @Test
  void theyDoWithTheSizeAsACovariate() throws IOException {
    cohort.covariate("PAIRED", i -> i < PAIRED ? 1 : 0);
    assertSound(rows(false, 1, 0.02));
  }

  /** The last batch lists none of them, as a file of Y doesn't. The first may lack them too. */
  @ParameterizedTest
  @CsvSource({"0, 0.3, 0.45", "1, 0.3, 0.45", "0, 0.004, 0.04"})
  void casesInTinyBatchesKeepTheirHits(int lacking, double ofControls, double ofCases)
      throws IOException {
    int cases = 12 * 48;
    cohort.batches(IntStream.rangeClosed(1, 12).map(batch -> 48 * batch).toArray());
    cohort.batches.add(IntStream.range(cases, SAMPLES).toArray());
    int[] first = cohort.batches.getFirst();
    cohort.batches.subList(0, lacking).clear();
    cohort.variant(i -> cohort.call(i < cases ? ofCases : ofControls));
    cohort.batches.clear();
    cohort.batches.add(first);
    cohort.batches.add(IntStream.range(SAMPLES - 400, SAMPLES).toArray());
    cohort.variant(_ -> cohort.call(0.3));
    cohort.phenotype("Y", i -> i < cases ? 1 : 0);

    assertThat(new Reduction(cohort, folder).run().rows("Y").getFirst().log10P()).isLessThan(-6);
  }
}
