package roost.scan;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.flatMapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.scan.rows.Levels;
import roost.scan.table.PredictionList;

/**
 * Demands both the null level and the true hits of scans that add covariates to their model's. A
 * large sweep is -Dstudies=40 -Dpeople=40000, from any -Dseed.
 */
class ModelSweepTest {
  private static final int PEOPLE = Integer.getInteger("people", 10_000);
  private static final int VARIANTS = 240;
  private static final List<String> PHENOTYPES = List.of("Y", "CASE");

  @TempDir Path folder;
  private ModelledCohort cohort;
  private int[] ofBmi;
  private int[] direct;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("studies", 4))
        .map(i -> i + Long.getLong("seed", 0));
  }

  /** Only one, unless it is a large sweep. */
  static LongStream fewSeeds() {
    return seeds().skip(1).limit(Integer.getInteger("studies", 1));
  }

  /** Its phenotypes rise with BMI, with ancestry, and with loci of their own. */
  private PredictionList fit(
      Random random, int siblings, double byBmi, double byAncestry, double byLoci)
      throws IOException {
    cohort =
        new ModelledCohort(
            random, PEOPLE, VARIANTS, siblings, 2, byAncestry > 0 ? 0.55 : 0, folder);
    int[] loci = random.ints(0, VARIANTS).distinct().limit(32).toArray();
    ofBmi = Arrays.copyOf(loci, 12);
    direct = Arrays.copyOfRange(loci, 12, 32);
    double[] inherited = cohort.score(ofBmi);
    double[] own = cohort.score(direct);
    double[] age = cohort.column("AGE", _ -> random.nextGaussian());
    double[] bmi = cohort.column("BMI", i -> 0.7 * (inherited[i] + random.nextGaussian()));
    cohort.column("ORIGIN", i -> 1 + cohort.ancestry[i]);
    cohort.column("PLATE", _ -> random.nextInt(40));
    double[] mean =
        cohort.each(
            i -> age[i] / 3 + byBmi * bmi[i] + byAncestry * cohort.ancestry[i] + byLoci * own[i]);
    cohort.column("Y", i -> mean[i] + random.nextGaussian());
    cohort.column("CASE", i -> random.nextDouble() < 1 / (1 + Math.exp(1.5 - mean[i])) ? 1 : 0);
    return cohort.fit(PHENOTYPES, "AGE");
  }

  private static double[] column(MemoryJob job, String phenotype, int column) {
    return Scans.rows(job.table(phenotype + "/")).stream()
        .mapToDouble(row -> Scans.number(row, column))
        .toArray();
  }

  private double trueChiSquare(MemoryJob job, String phenotype) {
    double[] statistics = column(job, phenotype, Scans.STATISTIC);
    return Arrays.stream(direct)
        .mapToDouble(j -> statistics[j] * statistics[j])
        .average()
        .orElseThrow();
  }

  private IntStream nulls() {
    return IntStream.range(0, VARIANTS)
        .filter(j -> Arrays.stream(direct).noneMatch(locus -> locus == j));
  }

  private void assertCalibrated(MemoryJob job, String phenotype) {
    double[] log10Ps = column(job, phenotype, Scans.P);
    List<Double> nulls = nulls().mapToObj(j -> log10Ps[j]).toList();
    assertThat(Levels.excess(nulls)).as(phenotype).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void addedCovariatesGiveNoFalseHitAndKeepThePowerOfAPlainScan(long seed) throws IOException {
    Random random = new Random(new Random(seed).longs(2).sum());
    double byBmi = seed % 4 == 3 ? 0 : random.nextDouble(1, 2.5);
    double byAncestry = seed % 2 == 1 ? random.nextDouble(0.5, 2) : 0;
    double byLoci = seed % 4 == 0 ? 0.35 : random.nextDouble(0.5, 1);
    PredictionList model = fit(random, random.nextInt(1, 3), byBmi, byAncestry, byLoci);
    String covariates = "BMI,AGE,PLATE,ORIGIN --categorical PLATE,ORIGIN";
    MemoryJob plain = cohort.scan(PHENOTYPES, covariates, null);
    MemoryJob modelled = cohort.scan(PHENOTYPES, covariates, model);

    for (String name : PHENOTYPES) {
      assertCalibrated(modelled, name);
      assertThat(trueChiSquare(modelled, name))
          .as(name)
          .isGreaterThan(0.93 * trueChiSquare(plain, name));
    }
    assertThat(modelled.summary())
        .containsPattern("predictions go with " + (byBmi > 0 ? "BMI" : "ORIGIN"));
  }

  /** BMI's loci also act directly: every other one against its effect through BMI. */
  private PredictionList fitWithLociThatActTwice(Random random, double byAncestry)
      throws IOException {
    cohort = new ModelledCohort(random, PEOPLE, VARIANTS, 1, 2, byAncestry > 0 ? 0.55 : 0, folder);
    int[] loci = random.ints(0, VARIANTS).distinct().limit(32).toArray();
    double[] inherited = cohort.score(Arrays.copyOf(loci, 12));
    double[] own = cohort.score(Arrays.copyOfRange(loci, 12, 32));
    double[] against = cohort.score(Arrays.copyOf(loci, 4));
    double[] along = cohort.score(Arrays.copyOfRange(loci, 4, 8));
    direct = Arrays.copyOf(loci, 8);
    cohort.column("AGE", _ -> random.nextGaussian());
    double[] bmi = cohort.column("BMI", i -> 0.7 * (inherited[i] + random.nextGaussian()));
    double[] mean =
        cohort.each(
            i ->
                1.5 * bmi[i]
                    + 0.8 * own[i]
                    + 0.3 * (along[i] - against[i])
                    + byAncestry * cohort.ancestry[i]);
    cohort.column("ORIGIN", i -> cohort.ancestry[i]);
    cohort.column("Y", i -> mean[i] + random.nextGaussian());
    cohort.column("CASE", i -> random.nextDouble() < 1 / (1 + Math.exp(0.5 - mean[i])) ? 1 : 0);
    return cohort.fit(PHENOTYPES, "AGE");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bmisOwnLociKeepTheirHitsAndTheirEffects(long seed) throws IOException {
    assertLociKept(
        fitWithLociThatActTwice(new Random(new Random(seed).longs(2).sum()), 0), "AGE,BMI");
  }

  @Test
  void soTheyDoWithPredictionsAsText() throws IOException {
    PredictionList model = fitWithLociThatActTwice(new Random(1), 0);
    Path list = folder.resolve(PredictionList.MODELS_LIST);
    assertLociKept(
        PredictionList.of(list.toString(), Files.readString(list), model.phenotypes()), "AGE,BMI");
  }

  @Test
  void aLimitOnPChangesNoRowThatOnlyTheMoveTakesUnderIt() throws IOException {
    PredictionList model = fitWithLociThatActTwice(new Random(1), 0);
    double[] all = column(cohort.scan(PHENOTYPES, "AGE,BMI", model), "CASE", Scans.BETA);
    List<List<String>> hits =
        Scans.rows(cohort.scan(PHENOTYPES, "AGE,BMI --max-p 1e-6", model).table("CASE/"));

    assertThat(hits).isNotEmpty();
    for (List<String> row : hits) {
      assertThat(Scans.number(row, Scans.BETA))
          .isCloseTo(all[Integer.parseInt(row.get(1)) - 1], within(2e-5));
    }
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void soTheyDoIfAncestryIsAddedToo(long seed) throws IOException {
    assertLociKept(fitWithLociThatActTwice(new Random(seed), 2), "AGE,BMI,ORIGIN");
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void soDoTheMinorLociOfACovariateWithAMajorOne(long seed) throws IOException {
    Random random = new Random(seed);
    cohort = new ModelledCohort(random, PEOPLE, VARIANTS, 1, 2, 0, folder);
    int[] loci = random.ints(0, VARIANTS).distinct().limit(65).toArray();
    direct = Arrays.copyOf(loci, 4);
    double[] minor = cohort.score(direct);
    double[] major = cohort.score(Arrays.copyOfRange(loci, 4, 5));
    double[] own = cohort.score(Arrays.copyOfRange(loci, 5, 65));
    cohort.column("AGE", _ -> random.nextGaussian());
    double[] marker =
        cohort.column("LPA", i -> 0.6 * major[i] + 0.2 * minor[i] + 0.77 * random.nextGaussian());
    double[] mean = cohort.each(i -> 1.4 * marker[i] + own[i] - 0.25 * minor[i]);
    cohort.column("Y", i -> mean[i] + random.nextGaussian());
    cohort.column("CASE", i -> random.nextDouble() < 1 / (1 + Math.exp(-mean[i])) ? 1 : 0);
    assertLociKept(cohort.fit(PHENOTYPES, "AGE"), "AGE,LPA");
  }

  private void assertLociKept(PredictionList model, String covariates) throws IOException {
    MemoryJob plain = cohort.scan(PHENOTYPES, covariates, null);
    MemoryJob modelled = cohort.scan(PHENOTYPES, covariates, model);

    for (String name : PHENOTYPES) {
      for (int j : direct) {
        double wanted = column(plain, name, Scans.STATISTIC)[j];
        assertThat(Math.signum(wanted) * column(modelled, name, Scans.STATISTIC)[j])
            .as("%s at %d", name, j)
            .isGreaterThan(0.9 * Math.abs(wanted) - 0.5);
        assertThat(column(modelled, name, Scans.BETA)[j])
            .as("%s at %d", name, j)
            .isCloseTo(
                column(plain, name, Scans.BETA)[j], within(1.5 * column(plain, name, Scans.SE)[j]));
      }
    }
  }

  /** So no row may simply become the plain scan's. */
  @Test
  void withAddedAncestryAModelStillTakesMostOfTheInflationOfLargeFamilies() throws IOException {
    PredictionList model = fit(new Random(25), 25, 0, 1.5, 1);
    String covariates = "AGE,ORIGIN --categorical ORIGIN";
    double plain = nullChiSquare(cohort.scan(PHENOTYPES, covariates, null));

    assertThat(nullChiSquare(cohort.scan(PHENOTYPES, covariates, model)) - 1)
        .isLessThan((plain - 1) / 3);
  }

  /** A trait's major locus differs by ancestry, so that one part of the genome has most of it. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void soItDoesIfAncestryActsThroughOneLocus(long seed) throws IOException {
    Random random = new Random(seed);
    cohort = new ModelledCohort(random, PEOPLE, VARIANTS, 25, 2, 0.55, folder);
    ToDoubleFunction<double[]> apart =
        g -> Math.abs(Arrays.stream(cohort.each(i -> g[i] * (3 * cohort.ancestry[i] - 1))).sum());
    double[] major = cohort.variants.stream().max(comparingDouble(apart)).orElseThrow();
    int[] minor = random.ints(0, VARIANTS).distinct().limit(20).toArray();
    direct =
        IntStream.concat(IntStream.of(cohort.variants.indexOf(major)), Arrays.stream(minor))
            .toArray();
    double[] own = cohort.score(minor);
    cohort.column("AGE", _ -> random.nextGaussian());
    cohort.column("ORIGIN", i -> cohort.ancestry[i]);
    cohort.column("Y", i -> 2 * major[i] + own[i] + random.nextGaussian());
    cohort.column("CASE", _ -> random.nextInt(2));
    PredictionList model = cohort.fit(PHENOTYPES, "AGE");
    double plain = nullChiSquare(cohort.scan(PHENOTYPES, "AGE,ORIGIN", null));

    assertThat(nullChiSquare(cohort.scan(PHENOTYPES, "AGE,ORIGIN", model)) - 1)
        .isLessThan((plain - 1) / 3);
  }

  private double nullChiSquare(MemoryJob job) {
    double[] statistics = column(job, "Y", Scans.STATISTIC);
    return nulls().mapToDouble(j -> statistics[j] * statistics[j]).average().orElseThrow();
  }

  @Test
  void soItIsForGenesOfBmisLoci() throws IOException {
    PredictionList model = fit(new Random(4), 1, 1.5, 0, 0.8);
    int[] loci = IntStream.concat(Arrays.stream(ofBmi), Arrays.stream(direct)).sorted().toArray();
    List<String> sets = new ArrayList<>();
    List<String> annotations = new ArrayList<>();
    for (int locus : loci) {
      int neighbour = locus ^ 1;
      boolean isLone = Arrays.binarySearch(loci, neighbour) >= 0;
      int contig = 1 + locus * ModelledCohort.CONTIGS / VARIANTS;
      sets.add(
          "%d %d %d v%d".formatted(locus, contig, locus + 1, locus)
              + (isLone ? "" : ",v" + neighbour));
      Stream.of(locus, neighbour)
          .limit(isLone ? 1 : 2)
          .forEach(j -> annotations.add("v%d %d LoF".formatted(j, locus)));
    }
    Files.write(folder.resolve("sets.txt"), sets);
    Files.write(folder.resolve("anno.txt"), annotations);
    Files.writeString(folder.resolve("masks.txt"), "M LoF");
    MemoryJob job =
        cohort.scan(PHENOTYPES, "AGE,BMI --sets sets.txt --aaf-bins 0.5 --build-mask sum", model);

    for (String name : PHENOTYPES) {
      List<List<String>> rows =
          Scans.rows(job.table(name + "/")).stream().filter(row -> row.get(3).equals("M")).toList();
      Map<Boolean, List<Double>> byTruth =
          rows.stream()
              .collect(
                  partitioningBy(
                      row -> Arrays.stream(direct).anyMatch(j -> row.get(2).equals("" + j)),
                      flatMapping(
                          row ->
                              row.subList(11, 15).stream()
                                  .map(p -> Math.log10(Double.parseDouble(p))),
                          toList())));
      assertThat(byTruth.get(false)).as(name).isNotEmpty().allMatch(log10P -> log10P > -3.5);
      assertThat(byTruth.get(true)).as(name).anyMatch(log10P -> log10P < -8);
    }
  }

  @Test
  void soItIsIfAColumnOfTheFitsHasBeenReplaced() throws IOException {
    PredictionList model = fit(new Random(3), 1, 2, 0, 0.5);
    cohort.columns.put("AGE", cohort.columns.get("BMI"));

    assertCalibrated(cohort.scan(PHENOTYPES, "AGE", model), "Y");
  }

  @Test
  void thoseThatExplainNoPredictionCostNoPower() throws IOException {
    PredictionList model = fit(new Random(1), 1, 0, 0, 1);
    MemoryJob same = cohort.scan(PHENOTYPES, "AGE", model);
    MemoryJob more = cohort.scan(PHENOTYPES, "AGE,PLATE --categorical PLATE", model);

    assertThat(more.summary()).doesNotContain("predictions go with");
    for (String name : PHENOTYPES) {
      assertThat(trueChiSquare(more, name)).isGreaterThan(0.98 * trueChiSquare(same, name));
    }
  }

  @Test
  void bmiLeavesTheOtherLociTheirGain() throws IOException {
    PredictionList model = fit(new Random(2), 1, 0.7, 0, 1);

    assertThat(trueChiSquare(cohort.scan(PHENOTYPES, "AGE,BMI", model), "Y"))
        .isGreaterThan(1.25 * trueChiSquare(cohort.scan(PHENOTYPES, "AGE,BMI", null), "Y"));
  }
}
