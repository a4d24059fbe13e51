package roost.scan.tails;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.stats.Vectors;
import roost.scan.sums.Dosages;
import roost.scan.support.DoubleStore;

class OwnSpreadTest {
  private static final int SLOTS = 30_011;

  /** The first is summed carrier by carrier, and the others slot by slot. */
  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.2, 1})
  void isTheVarianceThatEachSampleGives(double carrying) {
    SplittableRandom random = new SplittableRandom(1);
    char[] units = new char[SLOTS];
    for (int slot = 0; slot < SLOTS; slot++) {
      units[slot] =
          (char) (random.nextDouble() < carrying ? random.nextInt(1, 2 * UNITS_PER_COPY) : 0);
    }
    int[] usable = IntStream.range(0, SLOTS).filter(_ -> random.nextInt(10) > 0).toArray();
    double[] g = Arrays.stream(usable).mapToDouble(i -> 1.0 * units[i] / UNITS_PER_COPY).toArray();
    double[] values =
        Arrays.stream(g).map(own -> own + (1 + 2 * own * own) * random.nextGaussian()).toArray();
    Grades grades =
        Grades.of(
            usable,
            values,
            1,
            SLOTS,
            () -> {
              throw new AssertionError("No covariate has a say");
            });
    Grades.BySlot bySlot = grades.bySlot(new DoubleStore.Buffer());
    double[] r = Arrays.stream(usable).mapToDouble(i -> grades.values[bySlot.of(i)]).toArray();

    CarrierPowers powers = new CarrierPowers();
    powers.take(grades.values, bySlot, SLOTS);
    int size = (int) IntStream.range(0, SLOTS).filter(slot -> units[slot] > 0).count();
    Powers sums = powers.of(counter -> counter.add(new Dosages(units, size)));
    double mean = grades.moment(grades.totals, 0, 1);
    OwnSpread.Everyone everyone =
        new OwnSpread.Everyone(
            usable.length,
            mean,
            grades.moment(grades.totals, mean, 2),
            grades.moment(grades.totals, mean, 4));

    assertThat(new OwnSpread(everyone, sums).ratio().times())
        .isGreaterThan(1.1)
        .isCloseTo(ratioOf(centred(g), centred(r)), withinPercentage(0.001));
  }

  private static double[] centred(double[] values) {
    double mean = Arrays.stream(values).average().orElseThrow();
    return Arrays.stream(values).map(value -> value - mean).toArray();
  }

  private static double ratioOf(double[] g, double[] r) {
    double squares = Vectors.dot(g, g);
    Vectors.addScaled(r, -Vectors.dot(g, r) / squares, g);
    double weighted =
        IntStream.range(0, g.length).mapToDouble(i -> g[i] * g[i] * r[i] * r[i]).sum();
    return weighted / squares / (Vectors.dot(r, r) / r.length);
  }
}
