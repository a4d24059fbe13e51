package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.scan.rows.Reduction.Row;
import roost.testing.KnownBug;

/** Batches of two and of seven list only what they carry, and the pairs have higher values. */
class TinyBatchesTest {
  private static final int PAIRED = 700;
  private static final int SAMPLES = 2 * PAIRED;

  private final Cohort cohort = new Cohort(SAMPLES, 1);

  @TempDir Path folder;

  private List<Double> log10Ps() throws IOException {
    cohort.phenotype("Y", i -> cohort.random.nextGaussian() + (i < PAIRED ? 1 : 0));
    cohort.batches(
        IntStream.iterate(2, end -> end <= SAMPLES, end -> end + (end < PAIRED ? 2 : 7)).toArray());
    for (int left = 200; left > 0; left--) {
      cohort.variant(_ -> cohort.call(0.02));
      double[] g = cohort.variants.getLast();
      List<int[]> listing =
          cohort.batches.stream()
              .filter(batch -> Arrays.stream(batch).anyMatch(i -> g[i] > 0))
              .toList();
      cohort.batchesOf.set(cohort.batchesOf.size() - 1, listing);
    }
    return new Reduction(cohort, folder).run().rows("Y").stream().map(Row::log10P).toList();
  }

  @Test
  @KnownBug("A listed variant is commoner in a smaller batch, and its row is plain least squares")
  void nullVariantsKeepTheirLevel() throws IOException {
    assertThat(Levels.excess(log10Ps())).isEmpty();
  }

  @Test
  void theyDoWithTheSizeAsACovariate() throws IOException {
    cohort.covariate("PAIRED", i -> i < PAIRED ? 1 : 0);
    assertThat(Levels.excess(log10Ps())).isEmpty();
  }
}
