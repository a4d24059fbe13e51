package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.scan.casecontrol.Diseases;
import roost.scan.casecontrol.Tiers;
import roost.scan.rows.Reduction.Row;
import roost.scan.stats.Result.Tier;

/**
 * Forces the same rows down each statistical path, since an error can hide in one that few rows
 * take. Try other designs with -Dseed and -Ddesigns.
 */
class EveryPathTest {
  private static final int SAMPLES = 12_000;
  private static final int VARIANTS = 30;

  @TempDir Path folder;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("designs", 2))
        .map(i -> new Random(i + Long.getLong("seed", 1)).nextLong());
  }

  /** One step, a draw, and an exact fit in floats are each held to the fit in doubles. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aDiseasesRows(long seed) throws IOException, ReflectiveOperationException {
    Cohort cohort = new Cohort(SAMPLES, seed);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    cohort.category("SITE", _ -> cohort.random.nextInt(6));
    double level = cohort.random.nextDouble(-3, -1.5);
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(age[i] / 2 + level));
    cohort.batches(SAMPLES / 3, SAMPLES);
    for (int variant = 0; variant < VARIANTS; variant++) {
      double frequency = cohort.logUniform(0.001, 0.4);
      double ratio = 1 + 2.8 / Math.sqrt(2 * frequency * SAMPLES * Math.exp(level));
      double quality = variant % 4 == 0 ? 0.9 : 1;
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  0.01, cohort.imputed(frequency * (y[i] == 1 ? ratio : 1), quality)));
    }
    Reduction reduction = new Reduction(cohort, folder);
    reduction.reducers = 0;
    Study study = reduction.run().study();
    Diseases diseases =
        study.models(0, new MemoryTask(folder, () -> {}).context(0)).models().diseases();

    for (Tier tier : List.of(Tier.STEP, Tier.DRAWN)) {
      Diseases open = tier == Tier.STEP ? diseases : Tiers.withoutTheFirst(diseases);
      TierCheck check =
          new TierCheck(open, study.covariates(), reduction.bySlot(y), _ -> 0, reduction.calls());
      assertThat(check.differing).as("%s", tier).isEmpty();
      assertThat(check.tails.get(tier)).as("%s", tier).isGreaterThanOrEqualTo(VARIANTS / 5);
    }
    assertThat(ExactFitsTest.fit(cohort, 4, folder).differences())
        .hasSize(VARIANTS)
        .allMatch(difference -> difference <= TierCheck.EXACT_SHARE);
  }

  /**
   * A batch that lacks the variants has a far covariate and other residuals. So the rows can use
   * neither the phenotype's sums nor its pools, and are worked out from their own samples.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void aSkewedPhenotypesRows(long seed) throws IOException {
    Cohort cohort = new Cohort(SAMPLES + 200, seed);
    double[] x =
        cohort.covariate("X", i -> i < SAMPLES ? cohort.random.nextGaussian() : 1e7 * (i % 2));
    cohort.covariate("GROUP", i -> i < SAMPLES / 10 ? 1 : 0);
    double[] y =
        cohort.phenotype(
            "Y", i -> i < SAMPLES ? x[i] + Math.exp(cohort.random.nextGaussian() / 2) : 0);
    cohort.batches(SAMPLES);
    for (int variant = 0; variant < 4 * VARIANTS; variant++) {
      int among = variant % 2 == 0 ? SAMPLES : SAMPLES / 10;
      double frequency = cohort.logUniform(5, among / 8.0) / among;
      double pull = 3 / Math.sqrt(frequency * among);
      cohort.variant(
          i ->
              i < among ? cohort.call(frequency * Math.max(0, 1 + pull * (y[i] - x[i] - 1.1))) : 0);
    }
    List<Row> quick = new Reduction(cohort, folder).run().rows("Y");
    cohort.batches.add(IntStream.range(SAMPLES, cohort.samples).toArray());
    cohort.batchesOf.replaceAll(_ -> List.copyOf(cohort.batches));
    List<Row> slow = new Reduction(cohort, folder).run().rows("Y");

    assertThat(quick).filteredOn(row -> row.note().equals("SKEWED")).hasSizeGreaterThan(5);
    for (Row row : quick) {
      Row other = slow.get(row.variant());
      assertThat(other.statistic()).as("%s", row).isCloseTo(row.statistic(), within(1e-4));
      assertThat(other.log10P())
          .as("%s", row)
          .isCloseTo(row.log10P(), within(0.3 - 0.06 * row.log10P()));
    }
  }
}
