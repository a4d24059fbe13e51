package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.scan.MemoryJob.Plan;
import roost.scan.table.PredictionList;
import roost.testing.KnownBug;

/** A model should leave a variant its true effect. */
class LargeFamiliesTest extends FitFixture {

  @Test
  void strangersKeepTheirEffects() throws IOException {
    assertThat(meanEffectInFamiliesOf(1)).isCloseTo(1, within(0.1));
  }

  @Test
  @KnownBug("In large families, other chromosomes predict a variant's effect, and so shrink BETA")
  void siblingsKeepTheirEffects() throws IOException {
    assertThat(meanEffectInFamiliesOf(8)).isCloseTo(1, within(0.1));
  }

  /** Each variant of chromosome 3 has an effect of 1, and is not in the model. */
  private double meanEffectInFamiliesOf(int size) throws IOException {
    contigs.clear();
    for (int variants : new int[] {250, 250, 8}) {
      contigs.add(Stream.generate(() -> inherited(size)).limit(variants).toList());
    }
    List<double[]> causal = contigs.removeLast();
    phenotypes.put(
        "Y",
        each(
            i -> causal.stream().mapToDouble(calls -> calls[i]).sum() + random.nextGaussian() / 4));
    PredictionList model = model();
    contigs.add(causal);
    files.clear();
    batch("a.vcf", 0, FITTED);
    MemoryJob job = scan("--pheno-name Y --region 3" + COVARIATES, model, Plan.SIMPLE);
    return Scans.rows(job.table("")).stream()
        .mapToDouble(row -> Scans.number(row, Scans.BETA))
        .average()
        .orElseThrow();
  }

  private double[] inherited(int size) {
    double[] calls = new double[SAMPLES];
    int[] ofParents = random.ints(4L * SAMPLES, 0, 2).toArray();
    Arrays.setAll(
        calls,
        i ->
            ofParents[i / size * 4 + random.nextInt(2)]
                + ofParents[i / size * 4 + 2 + random.nextInt(2)]);
    return calls;
  }
}
