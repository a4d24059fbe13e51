package roost.cohort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.math3.stat.correlation.PearsonsCorrelation;
import org.apache.commons.math3.stat.descriptive.moment.Kurtosis;
import org.apache.commons.math3.stat.descriptive.moment.Skewness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BiobankTest {
  private static final double HIT = 4.417;

  @TempDir Path dir;

  @Test
  void aLargerCohortHasTheSameTableAndASmallerOnesVariants() throws IOException {
    Recipe small = recipe("imputed", 2_000, 400, Hits.CROWDED);
    Recipe large = small.withVariants(1_000);
    CohortWriter.writeTable(small, Files.createDirectory(dir.resolve("small")));
    CohortWriter.writeTable(large, Files.createDirectory(dir.resolve("large")));

    assertThat(dir.resolve("large/pheno.tsv"))
        .hasSameBinaryContentAs(dir.resolve("small/pheno.tsv"));
    for (int variant = 0; variant < 400; variant += 7) {
      int same = variant / 2 * 5 + variant % 2;
      assertThat(large.genome().site(same)).isEqualTo(small.genome().site(variant));
      assertThat(large.genome().values(same, large.batches()))
          .isEqualTo(small.genome().values(variant, small.batches()));
    }
  }

  @Test
  void frequenciesAreTheRealNights() {
    Genome genome = recipe("biobank", 500_000, 40_000, Hits.CROWDED).genome();
    double[] tested =
        IntStream.range(0, genome.variants())
            .mapToDouble(variant -> genome.site(variant).frequency())
            .filter(frequency -> frequency >= 20e-6)
            .toArray();

    assertThat(tested.length / 40_000.0).isCloseTo(0.23, within(0.005));
    assertThat(shareFrom(tested, 0.01)).isCloseTo(0.06, within(0.005));
    assertThat(shareFrom(tested, 0.001)).isCloseTo(0.11, within(0.005));
  }

  @Test
  void dosagesAreRareVagueOrDenseAndPackLikeRealOnes() {
    Recipe recipe = recipe("imputed", 10_000, 400, Hits.CROWDED);
    double[] blurred =
        IntStream.range(0, 400)
            .mapToObj(variant -> recipe.genome().values(variant, recipe.batches()))
            .mapToDouble(all -> Arrays.stream(all).filter(g -> g != Math.rint(g)).count() / 1e4)
            .toArray();
    long bytes =
        CohortWriter.files(recipe, new Part(1, 1), false).mapToLong(f -> f.bytes().length).sum();

    assertThat(shareFrom(blurred, 0.9)).isCloseTo(0.08, within(0.04));
    assertThat(shareFrom(blurred, 0.15)).isGreaterThan(0.25);
    assertThat(bytes / 400.0 / 10_000).isBetween(0.1, 0.5);
  }

  @Test
  void hitsCrowdInOneRegionUnlessTheyAreSpreadOrTakenAway() throws IOException {
    List<Integer> crowded = blocksOfHits(Hits.CROWDED);
    List<Integer> spread = blocksOfHits(Hits.SPREAD);

    assertThat(crowded).filteredOn(BiobankTest::isCrowded).hasSizeGreaterThan(4);
    assertThat(spread).hasSizeGreaterThan(4).noneMatch(BiobankTest::isCrowded);
    assertThat(blocksOfHits(Hits.NONE)).isEmpty();
  }

  @Test
  void diversePeopleDifferInAllelesAndTheirCallsAreMissingByStatus() throws IOException {
    Traits traits = new Traits(3, 8, 0, 0.02, false, Hits.NONE, true);
    Recipe recipe =
        Recipe.of(Shape.of("biobank", 1_000_000L, null, 20_000, traits), 5, 1).withVariants(2_000);
    CohortWriter.writeTable(recipe, dir);
    Table table = Table.read(dir, recipe, List.of("CASE1", "PHENO1", "PHENO3"));
    double[] cases = table.phenotypes()[0];
    double[] component = Arrays.stream(table.design()).mapToDouble(row -> row[3]).toArray();
    List<double[]> common =
        IntStream.range(0, 2_000)
            .filter(variant -> recipe.genome().site(variant).frequency() >= 0.01)
            .mapToObj(variant -> recipe.genome().values(variant, recipe.batches()))
            .toList();
    double[] ofMissing =
        common.stream()
            .mapToDouble(
                calls -> z(Arrays.stream(calls).map(g -> Double.isNaN(g) ? 1 : 0).toArray(), cases))
            .toArray();
    double[] ofAncestry =
        common.stream()
            .mapToDouble(
                calls ->
                    Math.abs(
                        z(
                            Arrays.stream(calls).map(g -> Double.isNaN(g) ? 0 : g).toArray(),
                            component)))
            .toArray();

    assertThat(new Kurtosis().evaluate(component)).isGreaterThan(5);
    assertThat(shareFrom(ofAncestry, HIT)).isGreaterThan(0.25);
    assertThat(shareFrom(ofMissing, HIT)).isBetween(0.01, 0.3);
    assertThat(new Skewness().evaluate(table.phenotypes()[1])).isCloseTo(0, within(0.1));
    assertThat(new Skewness().evaluate(table.phenotypes()[2])).isGreaterThan(0.3);
  }

  @Test
  void theCheckBoundsARaisedPAlsoIfThePhenotypesSpreadGrows() throws IOException {
    Traits traits = new Traits(6, 0, 0, 0.02, false, Hits.NONE, true);
    Recipe recipe =
        Recipe.of(Shape.of("imputed", 1_000_000L, null, 2_000, traits), 5, 1).withVariants(200);
    CohortWriter.writeTable(recipe, dir);
    int common =
        IntStream.range(0, 200)
            .filter(variant -> recipe.genome().site(variant).frequency() >= 0.1)
            .findFirst()
            .orElseThrow();
    double[] dosages = recipe.genome().values(common, recipe.batches());

    for (String name : List.of("PHENO3", "PHENO6")) {
      Subject subject = Subject.of(name, Table.read(dir, recipe, List.of(name)), 0, recipe, null);
      LinearFit fit = (LinearFit) subject.fit(subject.at(1, dosages));
      assertThat(subject.hasOneSpread()).as(name).isEqualTo(name.equals("PHENO3"));
      assertThat(fit.skewed().get().least()).as(name).isGreaterThan(2 * fit.log10P() - 1);
    }
  }

  private static boolean isCrowded(int block) {
    return block == Linkage.CROWDED || block == Linkage.CROWDED + 1;
  }

  /** One for each hit of the first disease. */
  private List<Integer> blocksOfHits(Hits hits) throws IOException {
    Recipe recipe = recipe("imputed", 10_000, 8_000, hits);
    Path folder = Files.createDirectory(dir.resolve(hits.name()));
    CohortWriter.writeTable(recipe, folder);
    double[] cases = Table.read(folder, recipe, List.of("CASE1")).phenotypes()[0];
    Genome genome = recipe.genome();
    Night night = recipe.batches();
    return IntStream.range(0, genome.variants())
        .filter(variant -> genome.site(variant).frequency() >= 0.05)
        .filter(variant -> Math.abs(z(genome.values(variant, night), cases)) > HIT)
        .mapToObj(genome.linkage()::blockOf)
        .toList();
  }

  private static double z(double[] dosages, double[] cases) {
    return new PearsonsCorrelation().correlation(dosages, cases) * Math.sqrt(cases.length);
  }

  private static double shareFrom(double[] values, double least) {
    return Arrays.stream(values).filter(value -> value >= least).count() / (double) values.length;
  }

  private static Recipe recipe(String shape, int samples, int variants, Hits hits) {
    Traits traits = new Traits(1, 1, 0, 0.2, false, hits, false);
    return Recipe.of(Shape.of(shape, 1_000_000L, null, samples, traits), 5, 1)
        .withVariants(variants);
  }
}
