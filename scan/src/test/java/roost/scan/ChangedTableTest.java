package roost.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;
import roost.scan.fit.OldDesign;
import roost.scan.table.PredictionList;
import roost.testing.KnownBug;

/** A model is used only with a table that it still fits. */
class ChangedTableTest extends FitFixture {

  @Test
  void aScanNeedsTheFitsCovariatesAndAnUnchangedModel() throws IOException {
    PredictionList model = model();
    assertRefused(() -> scan("--pheno-name Y --covar-name AGE", model, SCATTERED), "AGE,SEX,SITE");
    String flags = "--pheno-name Y" + COVARIATES;
    assertRefused(() -> scan(flags + " --categorical SEX", model, SCATTERED), "SEX as a number");
    assertRefused(() -> scan(flags.replace("Y", "MEN"), model, SCATTERED), "phenotype MEN");
    Path weights = folder.resolve("Y.weights");
    Files.write(weights, Arrays.copyOf(Files.readAllBytes(weights), 500));
    assertRefused(() -> scan(flags, model, SCATTERED), "Y.weights is not as");
    Files.delete(weights);
    assertRefused(() -> scan(flags, model, SCATTERED), "Y.weights is missing");
  }

  /** As the releases without table.bin stored it, if old. */
  private PredictionList storedModel(boolean old) throws IOException {
    PredictionList model = model();
    if (old) {
      Files.deleteIfExists(folder.resolve("table.bin"));
      deleteAll(".predictions");
      for (String name : List.of("Y.weights", "CASE.weights")) {
        byte[] stamped = Files.readAllBytes(folder.resolve(name));
        Files.write(folder.resolve(name), Arrays.copyOf(stamped, stamped.length - 2 * Long.BYTES));
      }
      int first = firstOfTheFit();
      OldDesign.rewrite(
          folder.resolve("design.bin"),
          name ->
              switch (name.covariate()) {
                case "AGE" -> age[first];
                case "SEX" -> sex[first];
                default -> name.level().endsWith("" + (int) site[first]) ? 1 : 0;
              });
    }
    return model;
  }

  private int firstOfTheFit() {
    return iids.indexOf(
        Collections.min(
            iids.subList(0, FITTED),
            Comparator.comparingInt(FitOracle::foldOf).thenComparing(Comparator.naturalOrder())));
  }

  @Test
  void aModelHoldsNobodysCovariates() throws IOException {
    Arrays.setAll(age, i -> age[i] + random.nextDouble());
    double mean = Arrays.stream(age, 0, FITTED).average().orElseThrow();
    double deviation =
        Math.sqrt(Arrays.stream(age, 0, FITTED).map(v -> (v - mean) * (v - mean)).sum() / FITTED);
    MemoryJob job = fit("Y", Plan.SIMPLE);

    Set<Double> stored = new HashSet<>();
    for (String name : List.of("table.bin", "design.bin")) {
      ByteBuffer bytes = ByteBuffer.wrap(job.bytes(name));
      for (int at = 0; at + Double.BYTES <= bytes.limit(); at++) {
        stored.addAll(List.of((double) bytes.getFloat(at), bytes.getDouble(at)));
      }
    }
    assertThat(Arrays.stream(age))
        .noneMatch(
            v -> stored.contains(v) || stored.contains((double) (float) ((v - mean) / deviation)));
  }

  private void scanWith(double[] column, DoubleUnaryOperator change, PredictionList model)
      throws IOException {
    double[] before = column.clone();
    Arrays.setAll(
        column, i -> Double.isNaN(before[i]) ? before[i] : change.applyAsDouble(before[i]));
    try {
      var _ = scan("--pheno-name Y,CASE --region 3" + COVARIATES, model, Plan.SIMPLE);
    } finally {
      System.arraycopy(before, 0, column, 0, SAMPLES);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPhenotypeThatChangedItsDirectionOrKind(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    double[] y = requireNonNull(phenotypes.get("Y"));
    double[] ill = requireNonNull(phenotypes.get("CASE"));
    PredictionList loco =
        new PredictionList(model.path(), model.phenotypes(), model.files(), false);
    for (PredictionList list : List.of(model, loco)) {
      assertRefused(() -> scanWith(ill, v -> 2 - v, list), "CASE does not rise");
      assertRefused(() -> scanWith(y, v -> 300 - v, list), "Y does not rise");
      assertRefused(() -> scanWith(y, v -> v > 171 ? 1 : 0, list), "Y was a measurement");
      assertRefused(
          () -> scanWith(ill, v -> v + random.nextDouble(), list), "CASE was case/control");
      scanWith(ill, v -> v + 1, list);
      scanWith(y, v -> Math.exp(v - 170), list);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARescaledCovariateOnlyIfNewSamplesNeedIt(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    for (DoubleUnaryOperator change :
        List.<DoubleUnaryOperator>of(v -> v * 365, v -> v - 2000, v -> 2014.5 + (v - 2014.5) / 9)) {
      assertRefused(() -> scanWith(age, change, model), "AGE has another scale");
    }
    assertRefused(() -> scanWith(sex, v -> v + 1, model), "SEX has another scale");
    assertRefused(() -> scanWith(site, v -> v + 5, model), "SITE has another scale");
    scanWith(age, v -> v + 1, model);
    files.remove("new.vcf");
    scanWith(age, v -> v * 365, model);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesColumnsThatChangedButKeptTheirMeanAndSpread(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    assertRefused(() -> scanWith(age, v -> 4029 - v, model), "AGE has another scale");
    assertRefused(() -> scanWith(sex, v -> 1 - v, model), "SEX has another scale");
    double[] y = requireNonNull(phenotypes.get("Y"));
    assertRefused(() -> scanWith(y, _ -> 170 + random.nextGaussian(), model), "Y does not rise");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noLossOfRowsIsCalledAChange(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    List<Boolean> accepted = new ArrayList<>();
    for (IntPredicate rows :
        List.<IntPredicate>of(
            i -> sex[i] == 1,
            i -> age[i] > 2024,
            i -> Math.abs(age[i] - 2015) < 3,
            i -> site[i] != 1,
            i -> site[i] == 1,
            i -> i > FITTED - 4)) {
      inTable = rows;
      Throwable refusal = catchThrowable(() -> scanWith(age, v -> v, model));
      if (refusal != null) {
        assertThat(refusal).hasMessageContainingAll("don't show whether", "--keep");
      }
      accepted.add(refusal == null);
    }
    assertThat(accepted).containsExactly(old, old, false, old, false, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aModelFitsAnyChoiceOfSamplesWhoseRowsStayInTheTable(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    Files.write(folder.resolve("list"), iids.subList(FITTED - 3, SAMPLES));

    MemoryJob job = scan("--pheno-name Y,CASE --keep list" + COVARIATES, model, Plan.SIMPLE);
    assertThat(job.summary()).containsPattern("fitted on +3\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agesOfOneSchoolYearMayAllRiseByAYear(boolean old) throws IOException {
    Arrays.setAll(age, _ -> 10 + random.nextDouble());
    PredictionList model = storedModel(old);
    inTable = i -> i % 100 != 7;
    String flags = "--pheno-name Y --region 3" + COVARIATES;
    double[] before = statistics(Scans.rows(scan(flags, model, Plan.SIMPLE).table("")));
    Arrays.setAll(age, i -> age[i] + 1);

    assertThat(statistics(Scans.rows(scan(flags, model, Plan.SIMPLE).table(""))))
        .containsExactly(before, within(1e-4));
  }

  @Test
  void anOldModelFindsItsFirstSampleAmongIidsWithUnderscores() throws IOException {
    iids.replaceAll(iid -> iid.replace("S", "S_"));
    PredictionList model = storedModel(true);
    int first = firstOfTheFit();
    inTable = i -> i == first || i % 30 != 7;

    assertThatCode(() -> scanWith(age, v -> v, model)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 15})
  void refusesChangedColumnsThoughRowsAreGone(int sixteenths) throws IOException {
    PredictionList model = model();
    inTable = i -> i % 16 < sixteenths;

    for (double factor : new double[] {1.4, 1 / 2.54, 0.01, -1}) {
      assertRefused(
          () -> scanWith(age, v -> 2014.5 + (v - 2014.5) * factor, model), "AGE has another scale");
    }
    double[] y = requireNonNull(phenotypes.get("Y"));
    assertRefused(() -> scanWith(y, _ -> random.nextGaussian(), model), "Y does not rise");
    double[] ill = requireNonNull(phenotypes.get("CASE"));
    assertRefused(() -> scanWith(ill, _ -> random.nextInt(2), model), "CASE does not rise");
  }

  @Test
  @KnownBug("A small model has too few sums to show a change through their noise")
  void aModelOfAHundredSamplesRefusesAReplacedCovariate() throws IOException {
    inTable = i -> i % 8 == 0;
    PredictionList model = model();
    inTable = i -> i % 8 == 0 && i != 80;

    for (int draw = 0; draw < 20; draw++) {
      assertRefused(() -> scanWith(age, _ -> 2000 + random.nextInt(30), model), "AGE");
    }
  }

  @Test
  void acceptsCorrectionsRoundingAndNewCases() throws IOException {
    Arrays.setAll(age, i -> i % 100 == 50 ? 20_100 : age[i] + random.nextDouble());
    PredictionList model = model();
    DoubleUnaryOperator corrected = v -> v > 3000 ? v / 10 : v;

    scanWith(age, corrected, model);
    scanWith(age, corrected.andThen(v -> Math.rint(v + 1)), model);
    scanWith(sex, v -> random.nextInt(100) == 0 ? 1 - v : v, model);
    scanWith(requireNonNull(phenotypes.get("CASE")), v -> random.nextInt(5) == 0 ? 1 : v, model);
  }

  @Test
  void refusesAnotherUnitInASmallPartOfTheRows() throws IOException {
    PredictionList model = model();

    assertRefused(
        () -> scanWith(age, v -> random.nextInt(35) == 0 ? v * 365 : v, model), "AGE has another");
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.3, 0.75})
  void anOldModelRefusesASlightlyRescaledCovariate(double factor) throws IOException {
    PredictionList model = storedModel(true);
    assertRefused(
        () -> scanWith(age, v -> 2014.5 + (v - 2014.5) * factor, model), "AGE has another scale");
  }

  @Test
  void anOldModelRefusesATurnedCovariateWithoutItsFirstSample() throws IOException {
    PredictionList model = storedModel(true);
    int first = firstOfTheFit();
    inTable = i -> i != first;
    assertRefused(() -> scanWith(age, v -> 4029 - v, model), "AGE has another scale");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 1})
  void refusesChangedColumnsThoughFewRowsAreLeft(int sixteenths) throws IOException {
    PredictionList model = model();
    inTable = i -> i % 16 < sixteenths;

    for (double factor : new double[] {1.4, 1 / 2.54, 0.01, -1}) {
      assertRefused(
          () -> scanWith(age, v -> 2014.5 + (v - 2014.5) * factor, model), "AGE has another scale");
    }
    files.remove("new.vcf");
    double[] y = requireNonNull(phenotypes.get("Y"));
    assertRefused(() -> scanWith(y, _ -> random.nextGaussian(), model), "turned round or replaced");
    double[] ill = requireNonNull(phenotypes.get("CASE"));
    assertRefused(() -> scanWith(ill, _ -> random.nextInt(2), model), "turned round or replaced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAPhenotypeThatItsCovariatesMostlyExplain(boolean old) throws IOException {
    double[] y = requireNonNull(phenotypes.get("Y"));
    Arrays.setAll(y, i -> y[i] + 0.4 * age[i]);
    scanWith(y, v -> v, storedModel(old));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRenamedLevelsThoughRowsAreGone(boolean old) throws IOException {
    Arrays.setAll(site, i -> 10 + i % 22);
    PredictionList model = storedModel(old);
    inTable = i -> i % 25 != 7;

    assertRefused(() -> scanWith(site, v -> v + 100, model), "SITE has another scale");
    assertRefused(() -> scanWith(site, v -> v == 13 ? 99 : v, model), "SITE has another scale");
    inTable = i -> site[i] != 13;
    scanWith(site, v -> v, model);
  }

  @Test
  void acceptsAFewCorrectionsThatDoubleARareLevel() throws IOException {
    Arrays.setAll(site, i -> i / 3 == 33 ? 2 : i % 2);
    PredictionList model = model();
    Arrays.fill(site, 200, 204, 2);

    assertThatCode(() -> scanWith(site, v -> v, model)).doesNotThrowAnyException();
  }

  @Test
  void refusesARenamedSmallLevel() throws IOException {
    Arrays.setAll(site, i -> i % 8);
    PredictionList model = model();
    assertRefused(() -> scanWith(site, v -> v == 3 ? 9 : v, model), "SITE has another scale");
  }

  /** Site 2 has 12 of the model's samples, and the two others share the rest. */
  private PredictionList modelWithASmallSite(boolean old) throws IOException {
    Arrays.setAll(site, i -> i / 12 == 9 ? 2 : i % 2);
    return storedModel(old);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "false, 7", "true, 0", "true, 1"})
  void acceptsAFewCorrectionsBesideAWithdrawnLevel(boolean old, int corrected) throws IOException {
    PredictionList model = modelWithASmallSite(old);
    inTable = i -> site[i] != 2;
    IntStream.range(200, 300)
        .filter(i -> site[i] != corrected)
        .limit(7)
        .forEach(i -> site[i] = corrected);

    assertThatCode(() -> scanWith(site, v -> v, model)).doesNotThrowAnyException();
  }

  @Test
  void refusesARenamedSmallLevelThoughManyRowsAreGone() throws IOException {
    PredictionList model = modelWithASmallSite(false);
    inTable = i -> i % 11 != 7;

    assertRefused(() -> scanWith(site, v -> v == 2 ? 9 : v, model), "SITE has another scale");
    // The first level has no column, so its name doesn't matter.
    scanWith(site, v -> v == 0 ? 9 : v, model);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void refusesASmallLevelThatWasMergedIntoAnother(int lost) throws IOException {
    PredictionList model = modelWithASmallSite(false);
    inTable = i -> i < 200 || i >= 200 + lost;

    assertRefused(() -> scanWith(site, v -> v == 2 ? 1 : v, model), "SITE has another scale");
  }

  @Test
  void refusesAMergedLevelThoughManyRowsAreGone() throws IOException {
    refusesASmallLevelThatWasMergedIntoAnother(70);
  }

  @Test
  void acceptsAWithdrawnLevelBesideOneThatAnotherCovariateImplies() throws IOException {
    Arrays.setAll(sex, i -> i / 12 == 9 || i >= FITTED ? 0 : i % 2);
    PredictionList model = modelWithASmallSite(false);
    inTable = i -> site[i] != 2 && i % 11 != 7;

    assertThatCode(() -> scanWith(site, v -> v, model)).doesNotThrowAnyException();
  }
}
