package roost.scan.levels;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.levels.LevelFit.Genotype;
import roost.scan.stats.Result;
import roost.scan.sums.Design;

class ConditionalFitTest {
  private static final int SETS = 200;
  private static final int VARIANTS = 2000;

  /** Each set's first is a case for sure, and one of its other two by chance. */
  @ParameterizedTest
  @CsvSource({"30", "500"})
  void aSampleWhoseOutcomeIsCertainLeavesTheTailOfTheOthers(double logOdds) {
    int[] slots = IntStream.range(0, 3 * 30).toArray();
    ConditionalFit fit =
        new ConditionalFit(
            new Design(List.of(), new char[slots.length]),
            List.of(),
            Levels.of(slots, IntStream.of(slots).mapToLong(slot -> slot / 3).toArray()),
            slot -> slot % 3 < 2,
            slot -> slot % 3 == 0 ? logOdds : slot % 3 / 2.0,
            () -> {});
    Genotype genotype = sink -> IntStream.range(0, 30).forEach(set -> sink.add(3 * set + 1, 1));
    Result result = new Result();
    fit.test(genotype, fit.fit().scoreOf(genotype), 0, result);
    double exact = -30 * Math.log10(1 + Math.exp(0.5));
    assertThat(result.log10P()).isBetween(exact - 0.2, exact + 0.5);
  }

  /** The last set's controls are so far out in a covariate that they could never be cases. */
  @ParameterizedTest
  @CsvSource({"2, 2000", "4, 2000", "40, 2000"})
  void aSetThatACovariateSeparatesChangesNoTail(int size, double far) {
    int others = 400;
    Random random = new Random(1);
    double[] covariate = new double[others + size];
    Arrays.setAll(
        covariate,
        slot -> slot <= others ? random.nextGaussian() + (slot % size == 0 ? 0.2 : 0) : -far);
    ConditionalFit with = fitOf(covariate, size);
    ConditionalFit without = fitOf(Arrays.copyOf(covariate, others), size);
    for (int left = 50; left > 0; left--) {
      int[] copies =
          IntStream.range(0, others)
              .map(i -> random.nextGaussian() + (i % size == 0 ? 0.7 : 0) > covariate[i] ? 1 : 0)
              .toArray();
      Genotype genotype = sink -> IntStream.range(0, others).forEach(i -> sink.add(i, copies[i]));
      double wanted = log10P(without, genotype);
      assertThat(log10P(with, genotype)).isCloseTo(wanted, within(0.1 - 0.03 * wanted));
    }
  }

  /** Each set's first is its case. */
  private static ConditionalFit fitOf(double[] covariate, int size) {
    int[] slots = IntStream.range(0, covariate.length).toArray();
    return new ConditionalFit(
        new Design(List.of(covariate), new char[slots.length]),
        List.of(),
        Levels.of(slots, IntStream.of(slots).mapToLong(slot -> slot / size).toArray()),
        slot -> slot % size == 0,
        _ -> 0,
        () -> {});
  }

  private static double log10P(ConditionalFit fit, Genotype genotype) {
    Result result = new Result();
    fit.test(genotype, fit.fit().scoreOf(genotype), Double.NEGATIVE_INFINITY, result);
    return result.log10P();
  }

  /** As where matched sets cut across many plates. */
  @ParameterizedTest
  @CsvSource({"2, 20", "2, 50", "4, 50"})
  void manyCovariatesBesideSmallLevelsLeaveAChiSquareOfOne(int size, int covariates) {
    Random random = new Random(1);
    int[] slots = IntStream.range(0, SETS * size).toArray();
    List<double[]> columns =
        Stream.generate(() -> random.doubles(slots.length, -1, 1).toArray())
            .limit(covariates)
            .toList();
    ConditionalFit fit =
        new ConditionalFit(
            new Design(columns, new char[slots.length]),
            List.of(),
            Levels.of(slots, IntStream.of(slots).mapToLong(slot -> slot / size).toArray()),
            slot -> slot % size == 0,
            _ -> 0,
            () -> {});
    double sum = 0;
    for (int left = VARIANTS; left > 0; left--) {
      int[] copies = random.ints(slots.length, 0, 3).toArray();
      Genotype genotype = sink -> IntStream.of(slots).forEach(slot -> sink.add(slot, copies[slot]));
      Result result = new Result();
      fit.test(genotype, fit.fit().scoreOf(genotype), Double.NEGATIVE_INFINITY, result);
      sum += result.statistic() * result.statistic();
    }
    assertThat(sum / VARIANTS).isBetween(0.85, 1.12);
  }
}
