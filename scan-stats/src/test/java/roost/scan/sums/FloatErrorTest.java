package roost.scan.sums;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloatErrorTest {
  private static final int SLOTS = 60_000;
  private static final int LEVELS = 3;

  /** A covariate of few values rounds the same way each time, which is the worst case. */
  @ParameterizedTest
  @CsvSource({"0.02, 0.03", "0.9, 0.4", "0.5, 0.8", "0.001, 0"})
  void boundsEverySumOfFloats(double uncalled, double lacking) {
    SplittableRandom random = new SplittableRandom(1);
    char[] levels = new char[SLOTS];
    double[] residuals = new double[SLOTS];
    BitSet usable = new BitSet();
    for (int slot = 0; slot < SLOTS; slot++) {
      levels[slot] = (char) (slot * LEVELS / SLOTS);
      usable.set(slot, random.nextDouble() >= lacking);
      residuals[slot] = usable.get(slot) ? 0.7 : 0;
    }
    double[] few = random.doubles(SLOTS).map(draw -> draw < 0.9 ? 0.3 : -2.9).toArray();
    Design design = new Design(List.of(few, random.doubles(SLOTS).toArray()), levels);
    Layout layout = design.layout();
    Panel panel = new Panel(design, 1, residuals);
    Listed missing =
        Listed.of(IntStream.range(0, SLOTS).filter(_ -> random.nextDouble() < uncalled).toArray());

    double[] errors = Layout.allocate(layout.sampleSums());
    new NarrowSums(design).sumSamples(panel, 0, missing, errors);
    BlockSums sums = new BlockSums(design);
    sums.take(
        List.of(
            new Calls(new BitSet(), null, SLOTS - missing.size(), missing, Listed.NONE, false)));
    sums.start(panel, 1);
    sums.startPhenotype(usable.toLongArray());
    FloatError bound = new FloatError(layout);
    sums.subtractUncalled(0, 0, errors, bound);
    Arrays.setAll(errors, i -> Math.abs(errors[i]));

    assertThat(errors[Layout.COUNT]).isZero();
    assertThat(errors[Layout.OUTCOME]).isPositive().isLessThan(bound.ofOutcome());
    FloatError.Reach slope = bound.reach(new double[] {1, 0, 0, 0, 0});
    FloatError.Reach level = bound.reach(new double[] {0, 0, 0, 1, 0});
    assertThat(errors[Layout.TRIANGLE]).isPositive().isLessThan(bound.ofProducts(slope, slope, 0));
    assertThat(errors[layout.weights(1) + 1]).isLessThan(bound.ofProducts(slope, level, 0));
    assertThat(errors[layout.residuals(1)]).isLessThan(bound.ofResiduals(level, 0));
    assertThat(errors[layout.residuals(1) + 1]).isLessThan(bound.ofResiduals(slope, 0));
  }
}
