package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Phenotypes share the search for where a variant's carriers gather. */
class SharedCellsTest {
  private static final int SAMPLES = 8000;
  private static final int GROUP = 600;

  private final Cohort cohort = new Cohort(SAMPLES, 1);

  @TempDir Path folder;

  /** One that only two covariates together mark. */
  private double[] corner() {
    double[] first = cohort.covariate("PC1", _ -> cohort.random.nextGaussian());
    double[] second = cohort.covariate("PC2", _ -> cohort.random.nextGaussian());
    return cohort.draw(i -> first[i] > 0.5 && second[i] > 0.5 ? 1 : 0);
  }

  @Test
  void aPhenotypeHasTheSameRowsAloneAndInAnyMemory() throws IOException {
    double[] inCorner = corner();
    for (int p = 0; p < 12; p++) {
      cohort.phenotype(
          "Y" + p,
          i -> cohort.sometimesMissing(0.06, (1 + 2 * inCorner[i]) * cohort.random.nextGaussian()));
    }
    cohort.batches(SAMPLES);
    for (int variant = 0; variant < 120; variant++) {
      double frequency = cohort.logUniform(0.005, 0.1);
      double quality = variant % 3 == 0 ? 0.9 : 1;
      cohort.variant(i -> cohort.imputed(frequency * (inCorner[i] + 0.01), quality));
    }
    Reduction all = reduction().run();
    assertThat(all.counts("Y11").get("Rows with a P larger than Student's")).isGreaterThan(10);

    Reduction alone = reduction();
    alone.phenotypes = List.of("Y11");
    assertThat(alone.run().text("Y11")).isEqualTo(all.text("Y11"));
    Reduction cramped = reduction();
    cramped.memory = 1 << 20;
    assertThat(cramped.run().text("Y11")).isEqualTo(all.text("Y11"));
  }

  private Reduction reduction() {
    Reduction reduction = new Reduction(cohort, folder);
    reduction.format = new ExactRows();
    return reduction;
  }

  /** Together with those who lack it, the carriers are spread evenly. */
  @Test
  void carriersWithoutThePhenotypeHideNoGroup() throws IOException {
    cohort.covariate("PC1", i -> cohort.random.nextGaussian() + (i < GROUP ? 12 : 0));
    cohort.covariate("PC2", _ -> cohort.random.nextGaussian());
    IntPredicate lacks = i -> i % 13 == 12 && (i >= GROUP || i < 350);
    int[] lacking = IntStream.range(0, SAMPLES).filter(lacks).toArray();
    cohort.phenotype(
        "Y", i -> lacks.test(i) ? Double.NaN : i == 0 ? 60 : cohort.random.nextGaussian());
    List<Double> found = log10Ps(lacks, lacking);
    List<Double> control = log10Ps(lacks, new int[0]);
    assertThat(found)
        .hasSize(20)
        .zipSatisfy(control, (own, other) -> assertThat(own).isCloseTo(other, within(1e-3)));
  }

  /** Of variants that the wild sample, 16 others of its group, and these carry. */
  private List<Double> log10Ps(IntPredicate lacks, int[] more) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Double> found = new ArrayList<>();
    new StreamedScan(cohort, folder)
        .run(
            20,
            genotypes -> {
              IntStream.of(more).forEach(i -> genotypes.setCopies(i, 1));
              IntStream own = random.ints(1, GROUP).filter(lacks.negate());
              own.distinct().limit(16).forEach(i -> genotypes.setCopies(i, 1));
              genotypes.setCopies(0, 1);
            },
            row -> found.add(row.log10P()));
    return found;
  }
}
