package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.table.PredictionList;

/** Only kinship may raise a model's factor on BETA, also if the fit knew nothing of ancestry. */
class AncestryAndKinshipTest {
  private static final int VARIANTS = 900;
  private static final List<String> Y = List.of("Y");

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 20", "8, 2"})
  void betaIsThatOfAScanWithoutAModel(int siblings, int ancestries) throws IOException {
    Random random = new Random(Long.getLong("seed", 1));
    ModelledCohort cohort =
        new ModelledCohort(random, 4000, VARIANTS, siblings, ancestries, 0.6, folder);
    int[] loci = IntStream.range(0, VARIANTS / 15).map(i -> 15 * i).toArray();
    double[] inherited = cohort.score(loci);
    cohort.column("AGE", _ -> random.nextGaussian());
    cohort.column("ORIGIN", i -> cohort.ancestry[i]);
    cohort.column("Y", i -> inherited[i] + cohort.ancestry[i] % 2 + random.nextGaussian() / 2);
    PredictionList model = cohort.fit(Y, "AGE");
    String covariates = "AGE,ORIGIN --categorical ORIGIN";
    MemoryJob modelled = cohort.scan(Y, covariates, model);

    assertThat(meanBeta(modelled, loci) / meanBeta(cohort.scan(Y, covariates, null), loci))
        .isCloseTo(1, within(siblings > 1 ? 0.07 : 0.05));
    assertThat(modelled.summary().contains("multiply BETA and SE")).isEqualTo(siblings > 1);
  }

  @Test
  void norDoesLinkageInAModelOfFewVariants() throws IOException {
    Random random = new Random(Long.getLong("seed", 1));
    ModelledCohort cohort = new ModelledCohort(random, 10_000, 180, 1, 1, 0, 5, folder);
    double[] inherited = cohort.score(IntStream.range(0, 36).map(i -> 5 * i).toArray());
    cohort.column("AGE", _ -> random.nextGaussian());
    cohort.column("Y", i -> inherited[i] + random.nextGaussian() / 2);

    assertThat(cohort.scan(Y, "AGE", cohort.fit(Y, "AGE")).summary())
        .doesNotContain("multiply BETA and SE");
  }

  private static double meanBeta(MemoryJob job, int[] loci) {
    List<List<String>> rows = Scans.rows(job.table(""));
    return Arrays.stream(loci)
        .mapToDouble(j -> Scans.number(rows.get(j), Scans.BETA))
        .average()
        .orElseThrow();
  }
}
