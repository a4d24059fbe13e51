package roost.cohort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanCheckerTest {
  private static final double EVERY_ROW = Double.POSITIVE_INFINITY;

  @TempDir Path dir;

  @Test
  void refusesAWrongAbsentOrMisplacedRow() throws IOException {
    List<String> right = rightTable();
    int variants = right.size() - 1;
    assertThat(check(right, EVERY_ROW)).isEqualTo(variants);

    for (int column = 6; column <= 10; column++) {
      String[] cells = right.get(5).split("\t", -1);
      cells[column] = Double.toString(Double.parseDouble(cells[column]) * 1.001 + 1e-4);
      List<String> wrong = new ArrayList<>(right);
      wrong.set(5, String.join("\t", cells));
      assertThatThrownBy(() -> check(wrong, EVERY_ROW)).hasMessageContaining("Wrong row");
    }
    assertThatThrownBy(() -> check(right.subList(0, variants), EVERY_ROW))
        .hasMessageContaining("rows, not");
    right.add(right.remove(1));
    assertThatThrownBy(() -> check(right, EVERY_ROW)).hasMessageContaining("Wrong row");
  }

  @Test
  void withMaxPWantsExactlyTheRowsBelowIt() throws IOException {
    List<String> all = rightTable();
    List<String> hits = new ArrayList<>(all);
    hits.removeIf(row -> !row.startsWith("#") && !(Row.number(row.split("\t", -1)[10]) <= 0.05));

    assertThat(check(hits, 0.05)).isEqualTo(hits.size() - 1);
    assertThatThrownBy(() -> check(all, 0.05)).hasMessageContaining("P above");
    hits.remove(1);
    assertThatThrownBy(() -> check(hits, 0.05)).hasMessageContaining("No row for");
  }

  @Test
  void withMinMacWantsExactlyTheRowsThatReachIt() throws IOException {
    List<String> all = rightTable();
    Recipe recipe = Recipe.load(dir);
    Table table = Table.read(dir, recipe, Traits.ONE.names());
    List<String> common = new ArrayList<>(List.of(all.getFirst()));
    for (int variant = 0; variant < recipe.variants(); variant++) {
      double[] calls = recipe.genome().values(variant, recipe.batches());
      if (Called.of(table.design(), table.phenotypes()[0], new double[calls.length], calls)
              .minorCopies()
          >= 20) {
        common.add(all.get(variant + 1));
      }
    }

    assertThat(check(common, EVERY_ROW, 20)).isEqualTo(common.size() - 1);
    assertThatThrownBy(() -> check(all, EVERY_ROW, 20)).hasMessageContaining("below --min-mac");
    common.remove(1);
    assertThatThrownBy(() -> check(common, EVERY_ROW, 20)).hasMessageContaining("No row for");
  }

  @Test
  void aSkewedRowMustHaveALargerPAndTheErrorThatGoesWithIt() {
    LinearFit fit =
        new LinearFit(2, 0.4, Tails.normal(5), LinearFit.TOLERANCE, () -> new SkewedRange(-5, -3));
    double p = Math.pow(10, Tails.normal(4));

    assertThat(fit.objection(linearRow(0.5, p, "SKEWED"))).isEmpty();
    assertThat(fit.objection(linearRow(0.5, p, "."))).isPresent();
    assertThat(fit.objection(linearRow(0.4, p, "SKEWED"))).isPresent();
    assertThat(fit.objection(linearRow(0.4, 1e-9, "SKEWED"))).isPresent();
    assertThat(fit.objection(linearRow(2, Math.pow(10, Tails.normal(1)), "SKEWED"))).isPresent();
  }

  @Test
  void aSkewedRowMustHaveThePOfADraw() {
    // Of 2,000 values 20 are 30 higher, and two of those are the only carriers'.
    Random random = new Random(1);
    double[] y =
        IntStream.range(0, 2000)
            .mapToDouble(i -> (i < 20 ? 30 : 0) + random.nextGaussian() / 10)
            .toArray();
    double[] g = IntStream.range(0, y.length).mapToDouble(i -> i < 2 ? 1 : 0).toArray();
    double[][] x = Arrays.stream(y).mapToObj(_ -> new double[] {1}).toArray(double[][]::new);

    SkewedRange range = SkewedRange.of(new Called(x, y, g, new double[y.length]), true);

    assertThat(range.greatest()).isBetween(-4.0, -3.3);
    assertThat(range.least()).isBetween(-5.8, -4.0);

    g[2] = 1;
    g[30] = 1;
    y[30] = -8;
    range = SkewedRange.of(new Called(x, y, g, new double[y.length]), true);

    // Three of four, with the chance 4 / 100³.
    assertThat(range.greatest()).isBetween(-5.4, -4.6);
    assertThat(range.least()).isBetween(-6.2, -5.4);
  }

  @Test
  void soMustOneWhoseSpreadGrowsWithItsMean() {
    // A hundred carriers lie among the 400 who spread three times as much.
    Random random = new Random(1);
    double[][] x = new double[2000][];
    Arrays.setAll(x, i -> new double[] {1, i % 5 == 0 ? 1 : 0});
    double[] g =
        IntStream.range(0, x.length).mapToDouble(i -> i < 500 && i % 5 == 0 ? 1 : 0).toArray();
    double[] y = new double[x.length];
    Arrays.setAll(y, i -> 10 * x[i][1] + (1 + 2 * x[i][1]) * random.nextGaussian() + 2 * g[i]);
    Called called = new Called(x, y, g, new double[y.length]);
    LinearFit fit = (LinearFit) LinearFit.of(called, LinearFit.TOLERANCE, false);
    double wide = Tails.normal(fit.beta() / 3 * Math.sqrt(75));

    assertThat(fit.skewed().get().greatest()).isBetween(wide, wide / 2);
    assertThat(fit.skewed().get().least()).isLessThan(wide);
  }

  private static Row linearRow(double error, double p, String note) {
    String line = "1\t1\tv0\tA\tC\tC\t1000\t2\t" + error + "\t5\t" + p + "\t" + note;
    return new Row(
        List.of((ScanChecker.header(false) + "\tNOTE").split("\t", -1)),
        List.of(line.split("\t", -1)));
  }

  @Test
  void withoutCovariatesTheCaseControlFitHasClosedForms() {
    // Of 8 carriers 3 are cases, and of 992 others 17.
    CaseControlFit fit = twoByTwo(3, 5, 17, 975);
    double z = (3 - 8 * 0.02) / Math.sqrt(0.02 * 0.98 * 8 * 992 / 1000);
    double p =
        1 - Math.pow(0.98, 8) - 8 * 0.02 * Math.pow(0.98, 7) - 28 * 0.0004 * Math.pow(0.98, 6);
    // Firth's fit adds a half to each cell.
    double beta = Math.log(3.5 / 5.5 / (17.5 / 975.5));
    double firthsError = fit.firth(0).error();
    double error = Math.sqrt(beta / (3 - 8 * 0.02));

    assertThat(fit.z()).isCloseTo(z, within(1e-5));
    assertThat(fit.firth(0).beta()).isCloseTo(beta, within(0.005));
    assertThat(firthsError).isCloseTo(Math.sqrt(81 / (8 * 3.5 * 5.5) + 1 / 17.2), within(0.01));
    assertThat(fit.objection(row(beta, error, z, p))).isEmpty();
    assertThat(fit.objection(row(beta, error, 1.02 * z, p))).get().asString().contains("Z_STAT");
    assertThat(fit.objection(row(beta, error, z, Math.pow(10, Tails.normal(z)))))
        .get()
        .asString()
        .contains("P from");
    assertThat(fit.objection(row(beta + 0.3, error, z, p))).get().asString().contains("Firth");
    assertThat(fit.objection(row(beta, 1.2 * error, z, p))).get().asString().contains("Firth");
    assertThat(fit.objection(row(beta, firthsError, z, p))).get().asString().contains("no more");
  }

  @Test
  void aNormalPComesWithTheScoreTestsEffect() {
    CaseControlFit fit = twoByTwo(0, 8, 20, 972);
    double error = 1 / Math.sqrt(0.02 * 0.98 * 8 * 992 / 1000);
    double z = -8 * 0.02 * error;
    double p = Math.pow(10, Tails.normal(z));

    assertThat(fit.objection(row(z * error, error, z, p))).isEmpty();
    assertThat(fit.objection(row(fit.firth(0).beta(), fit.firth(0).error(), z, p))).isPresent();
  }

  @Test
  void theSaddlepointIsCloseToTheExactTail() {
    double[] weights = new double[400];
    double[] means = new double[400];
    Arrays.fill(weights, 1);
    Arrays.fill(means, 0.01);
    Tails tails = new Tails(weights, means);

    // Half a step back, a smooth tail exceeds one on whole numbers by this factor of its tilt.
    double tilt = Math.log(19.5 / 380.5 * 99);
    double excess = Math.log10(Math.sinh(tilt / 2) / (tilt / 2));

    assertThat(tails.saddlepoint(15.5, 0)).isCloseTo(tails.exact(16, 16) + excess, within(0.01));
  }

  @Test
  void aPThatIsTooSmallForADoubleIsStillChecked() {
    // With two degrees of freedom, P is 1 / t² in the tails.
    assertThat(LinearFit.log10P(1e150, 2)).isCloseTo(-300, within(1e-6));
    // With very many it is the normal one.
    assertThat(Tails.normal(50)).isCloseTo(-544.6653, within(1e-3));
    assertThat(LinearFit.log10P(50, 100_000_000)).isCloseTo(-544.6653, within(0.02));
    assertThat(twoByTwo(600, 10, 10, 3000).allowedLog10P().getMin()).isBetween(-800.0, -400.0);
  }

  private static CaseControlFit twoByTwo(int... cells) {
    int samples = Arrays.stream(cells).sum();
    Called called =
        new Called(
            new double[samples][], new double[samples], new double[samples], new double[samples]);
    Arrays.fill(called.x(), new double[] {1});
    for (int cell = 0, from = 0; cell < 4; from += cells[cell++]) {
      Arrays.fill(called.g(), from, from + cells[cell], cell < 2 ? 1 : 0);
      Arrays.fill(called.y(), from, from + cells[cell], cell % 2 == 0 ? 2 : 1);
    }
    return (CaseControlFit) CaseControlFit.of(called);
  }

  private static Row row(double beta, double error, double z, double p) {
    String line = "1\t1\tv0\tA\tC\tC\t1000\t" + beta + "\t" + error + "\t" + z + "\t" + p;
    return new Row(
        List.of(ScanChecker.header(true).split("\t", -1)), List.of(line.split("\t", -1)));
  }

  private List<String> rightTable() throws IOException {
    Recipe recipe = Recipe.of(Shape.of("demo", 2_000_000L, 40, 1_500, Traits.ONE), 3, 1);
    CohortWriter.writeTable(recipe, dir);
    Table table = Table.read(dir, recipe, Traits.ONE.names());
    List<String> lines = new ArrayList<>(List.of(ScanChecker.header(false)));
    for (int variant = 0; variant < recipe.variants(); variant++) {
      double[] calls = recipe.genome().values(variant, recipe.batches());
      Called called =
          Called.of(table.design(), table.phenotypes()[0], new double[calls.length], calls);
      Genome.Site site = recipe.genome().site(variant);
      String statistics =
          LinearFit.of(called, 0, true)
                  instanceof LinearFit(double beta, double error, double log10P, _, _)
              ? beta + "\t" + error + "\t" + beta / error + "\t" + Math.pow(10, log10P)
              : "NA\tNA\tNA\tNA";
      lines.add(site.columns() + "\t" + site.alt() + "\t" + called.size() + "\t" + statistics);
    }
    return lines;
  }

  private long check(List<String> table, double maxP) throws IOException {
    return check(table, maxP, 0);
  }

  private long check(List<String> table, double maxP, double minMac) throws IOException {
    Path result = Files.createDirectories(dir.resolve("result"));
    Files.write(result.resolve("part-00000"), table);
    return new ScanChecker(dir, Integer.MAX_VALUE, maxP, minMac)
        .check(result, List.of(), null)
        .rows();
  }
}
