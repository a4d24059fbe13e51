package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.testing.KnownBug;

/** Null variants that are private to an ancestry, in which a few values are wild. */
class WildGroupsTest {
  private static final int SAMPLES = 30_000;
  private static final int GROUP = 2400;

  private final Cohort cohort = new Cohort(SAMPLES, Long.getLong("seed", 1));

  @TempDir Path folder;

  private List<Double> log10Ps(IntToDoubleFunction values, int carriers, int variants)
      throws IOException {
    cohort.covariate("PC1", i -> cohort.random.nextGaussian() + (i < GROUP ? 12 : 0));
    IntStream.rangeClosed(2, 12)
        .forEach(k -> cohort.covariate("PC" + k, _ -> cohort.random.nextGaussian()));
    cohort.phenotype("Y", values);
    return scan(GROUP, carriers, variants);
  }

  /** Each variant has so many carriers among the first samples. */
  private List<Double> scan(int first, int carriers, int variants) throws IOException {
    List<Double> found = new ArrayList<>();
    new StreamedScan(cohort, folder)
        .run(
            variants,
            genotypes ->
                cohort
                    .random
                    .ints(0, first)
                    .distinct()
                    .limit(carriers)
                    .forEach(i -> genotypes.setCopies(i, 1)),
            row -> found.add(row.log10P()));
    return found;
  }

  @ParameterizedTest
  @CsvSource({"1, 60, 1200, 1500", "10, 7, 3, 6000", "10, 7, 2, 6000", "10, 7, 1, 12000"})
  void theyKeepTheirLevel(int wild, double value, int carriers, int variants) throws IOException {
    assertThat(
            Levels.excess(
                log10Ps(i -> i < wild ? value : cohort.random.nextGaussian(), carriers, variants)))
        .isEmpty();
  }

  /** The component's bins cut the cluster in several, and the outermost holds only a few. */
  @ParameterizedTest
  @ValueSource(ints = {8, 32})
  void soDoThoseOfAClusterAmidOthersWhoseWildValueIsAtItsEdge(int carriers) throws IOException {
    int cluster = 200;
    cohort.covariate(
        "PC",
        i ->
            i == 0 ? -3 : cohort.random.nextGaussian() + (i < cluster ? 0 : i % 3 == 0 ? -12 : 12));
    cohort.phenotype("Y", i -> i == 0 ? 60 : cohort.random.nextGaussian());
    assertThat(Levels.excess(scan(cluster, carriers, 1000))).isEmpty();
  }

  @Test
  void soDoThoseOfAGroupWhoseWildValuesAreUnlike() throws IOException {
    double[] wild = {6, 10, 16, 26, 42};
    IntToDoubleFunction values = i -> i < wild.length ? wild[i] : cohort.random.nextGaussian();
    assertThat(Levels.excess(log10Ps(values, 2, 24_000))).isEmpty();
  }

  @Test
  void soDoThoseOfAGroupWhoseWildValuesTheOthersHaveLessOften() throws IOException {
    IntToDoubleFunction values =
        i -> i < 10 || i >= SAMPLES - 20 ? 7 : cohort.random.nextGaussian();
    List<Double> found = log10Ps(values, 2, 12_000);
    // One in 120 has a wild carrier, and a quarter of those would be under this level.
    assertThat(found).filteredOn(log10P -> log10P < -3).hasSizeLessThan(2 * 12);
  }

  @Test
  @KnownBug("Two carriers and two wild values are too few to show their group")
  void soDoTwoCarriersBesideTwoWildValues() throws IOException {
    // Such a variant is one in 600, so its P must be at least half of that.
    assertThat(log10Ps(i -> i < 2 ? 12 : cohort.random.nextGaussian(), 2, 3000))
        .filteredOn(log10P -> log10P < -3.5)
        .hasSizeLessThan(2);
  }
}
