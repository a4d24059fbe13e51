package roost.scan.sums;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloatResidualsTest {
  private static final int SLOTS = 40_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @SuppressWarnings("ArrayRecordComponent")
  private record Found(double[] sums, FloatError bound) {}

  /** Covariates and residuals that are all alike round the same way, which is the worst case. */
  @ParameterizedTest
  @CsvSource({"0, 3, 1", "4, 32, 1", "11, 17, 3", "20, 32, 1", "37, 9, 2"})
  void runsStayInTheirBoundAndHaveTheSameBitsInAnyPanel(int slopes, int phenotypes, int levels) {
    Design design = design(slopes, levels);
    Layout layout = design.layout();
    List<double[]> residuals =
        IntStream.range(0, phenotypes)
            .mapToObj(p -> random.doubles(SLOTS).map(x -> p % 2 == 0 ? 0.7 : x - 0.5).toArray())
            .toList();
    Panel panel = new Panel(design, Panel.widthFor(phenotypes), Panel.interleave(residuals, SLOTS));
    Calls calls = calls(0.02, 20);

    for (int lane : new int[] {0, 1, phenotypes - 1}) {
      Found wide = uncalled(panel, phenotypes, lane, calls);
      Found lone = uncalled(new Panel(design, 1, residuals.get(lane)), 1, 0, calls);
      assertThat(wide.sums).containsExactly(lone.sums);
      assertThat(wide.bound.run).isGreaterThan(20);

      double[] errors = Layout.allocate(layout.sampleSums());
      new NarrowSums(design).sumSamples(panel, lane, calls.missing(), errors);
      Arrays.setAll(errors, i -> Math.abs(errors[i] + wide.sums[i]));
      assertThat(errors[Layout.OUTCOME]).isLessThan(wide.bound.ofOutcome());
      for (int column = 0; column <= slopes; column++) {
        double[] coefficients = new double[slopes + levels];
        coefficients[column == 0 ? slopes : column - 1] = 1;
        assertThat(errors[layout.residuals(0) + column])
            .isLessThan(wide.bound.ofResiduals(wide.bound.reach(coefficients), 0));
      }
    }
  }

  @Test
  void runsShortenWithMoreCarriersAndMissingCalls() {
    Panel panel = new Panel(design(20, 1), 1, random.doubles(SLOTS, -1, 1).toArray());
    int rare = uncalled(panel, 1, 0, calls(0.02, 20)).bound.run;
    assertThat(uncalled(panel, 1, 0, calls(0.02, 1000)).bound.run).isBetween(1, rare - 1);
    assertThat(uncalled(panel, 1, 0, calls(0.5, 20)).bound.run).isZero();
  }

  private Design design(int slopes, int levels) {
    char[] levelOf = new char[SLOTS];
    for (int slot = 0; slot < SLOTS; slot++) {
      levelOf[slot] = (char) (slot * levels / SLOTS);
    }
    return new Design(
        Stream.generate(() -> random.doubles(SLOTS).map(x -> x < 0.9 ? 0.3 : -2.7).toArray())
            .limit(slopes)
            .toList(),
        levelOf);
  }

  private Calls calls(double uncalled, int carriers) {
    int[] missing = IntStream.range(0, SLOTS).filter(_ -> random.nextDouble() < uncalled).toArray();
    int[] slots = random.ints(0, SLOTS).distinct().limit(carriers).sorted().toArray();
    char[] units = new char[carriers];
    Arrays.fill(units, (char) UNITS_PER_COPY);
    Listed listed = new Listed(slots, units, 0, carriers);
    return new Calls(new BitSet(), null, SLOTS - missing.length, Listed.of(missing), listed, false);
  }

  private static Found uncalled(Panel panel, int phenotypes, int lane, Calls calls) {
    BlockSums sums = new BlockSums(panel.design());
    sums.take(List.of(calls));
    sums.start(panel, phenotypes);
    BitSet everyone = new BitSet();
    everyone.set(0, SLOTS);
    sums.startPhenotype(everyone.toLongArray());
    Layout layout = panel.design().layout();
    Found found = new Found(Layout.allocate(layout.sampleSums()), new FloatError(layout));
    sums.subtractUncalled(0, lane, found.sums, found.bound);
    return found;
  }
}
