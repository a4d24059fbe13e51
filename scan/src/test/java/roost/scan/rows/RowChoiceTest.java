package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.api.BadInputException;
import roost.scan.rows.Reduction.Row;

/** Which rows are NA, which are left out, and which scans are refused. */
class RowChoiceTest {
  @TempDir Path folder;

  private Cohort cohort;

  /** Values and calls are digits, and a dot is missing. */
  private Reduction reduction(String values, String... variants) {
    cohort = new Cohort(values.length(), 1);
    cohort.phenotype("Y", i -> digit(values, i));
    cohort.batches(values.length());
    for (String calls : variants) {
      cohort.variant(i -> digit(calls, i));
    }
    return new Reduction(cohort, folder);
  }

  private static double digit(String digits, int at) {
    return digits.charAt(at) == '.' ? Double.NaN : digits.charAt(at) - '0';
  }

  @ParameterizedTest
  @CsvSource({
    "357946, 01..2., 3, TOO_FEW_SAMPLES, too few called samples",
    "357946, ......, 0, TOO_FEW_SAMPLES, too few called samples",
    "357946, 000000, 6, MONOMORPHIC, monomorphic",
    "357946, 111.11, 5, MONOMORPHIC, monomorphic",
    "357946, 000022, 6, MONOMORPHIC, monomorphic",
    "357.46, 222122, 5, MONOMORPHIC, monomorphic",
    "357946, 012.01, 5, PERFECT_FIT, the phenotype is fully predicted",
    "111122, 0112.., 4, NO_CASE_OR_CONTROL, 'no called case, or no called control'",
    "111122, 011201, 6, PERFECT_FIT, the phenotype is fully predicted",
    "121212, 111111, 6, MONOMORPHIC, monomorphic"
  })
  void keepsARowWithoutStatistics(String values, String calls, int called, String note, String why)
      throws IOException {
    Reduction reduction = reduction(values, calls);
    cohort.category("SITE", i -> i < 4 ? 0 : 1);
    Row row = reduction.run().rows("Y").getFirst();
    assertThat(List.of(row.beta(), row.error(), row.statistic(), row.log10P()))
        .containsOnly(Double.NaN);
    assertThat(row.samples()).isEqualTo(called);
    assertThat(row.note()).isEqualTo(note);
    assertThat(reduction.counts("Y")).containsEntry("NA rows: " + why, 1L);
    assertThat(reduction.tally().whyAllNa(0)).contains(why + " (1)");
  }

  @ParameterizedTest
  @CsvSource({
    "2, 0, 1, 1, --min-mac, 1 3 4",
    "0, 0.125, 1, 1, --min-maf, 1 3 4",
    "0, 0, 0.125, 1, --max-missing, 0 1 2 4 5",
    "0, 0, 1, 0.01, --max-p, 4"
  })
  void filtersGoByThePhenotypesOwnSamples(
      double mac, double maf, double missing, double p, String flag, String kept)
      throws IOException {
    Reduction reduction =
        reduction(
            "13245987.",
            "000010002",
            "00100100.",
            ".22221220",
            "1..000010",
            "000012221",
            "000000001");
    reduction.filters = new RowFilters(mac, maf, missing, p, false);
    List<String> found =
        reduction.run().rows("Y").stream().map(row -> Integer.toString(row.variant())).toList();
    assertThat(String.join(" ", found)).isEqualTo(kept);
    assertThat(reduction.counts("Y"))
        .containsEntry("Rows", (long) found.size())
        .containsEntry("Rows left out by " + flag, 6L - found.size());
    assertThat(reduction.tally().whyAllNa(0)).isEmpty();
  }

  @Test
  void aFewCalledSamplesOfAVeryRareDiseaseAreTested() throws IOException {
    Reduction reduction = reduction("2" + "1".repeat(9999), "1000" + ".".repeat(9996));
    Row row = reduction.run().rows("Y").getFirst();
    // One case in four, who is the only carrier: U = 3/4 and V = 9/64.
    assertThat(row.statistic()).isEqualTo(2);
  }

  @Test
  void plotsGetEveryPThatMaxPLeavesOut() throws IOException {
    Reduction reduction = reduction("13245987", "00100100", "00000000", "00001222");
    List<String> all =
        reduction.run().text("Y").lines().skip(1).map(row -> row.split("\t", -1)[10]).toList();
    reduction.filters = new RowFilters(0, 0, 1, 0.01, true);
    assertThat(reduction.run().rows("Y")).hasSize(1);
    assertThat(reduction.text(RowWriter.POINTS_FOLDER + "/Y"))
        .isEqualTo("1\t0\t%s\n1\t2\t%s\n".formatted(all.get(0), all.get(2)));
  }

  @Test
  void halvingDoublesTheEffectAndHalvesTheCount() throws IOException {
    Row whole = reduction("135798", "020222").run().rows("Y").getFirst();
    Reduction reduction = reduction("135798", "020222");
    reduction.halved = true;
    Row halved = reduction.run().rows("Y").getFirst();
    assertThat(List.of(whole.beta(), whole.minorCount())).containsExactly(1.875, 4.0);
    assertThat(List.of(halved.beta(), halved.minorCount())).containsExactly(3.75, 2.0);
    assertThat(halved.log10P()).isEqualTo(whole.log10P());
    assertThat(halved.frequency()).isEqualTo(0.666667);
  }

  @Test
  void whatWouldNotFitIsRefusedByTheCheck() {
    Cohort wide = new Cohort(3000, 1);
    for (int i = 0; i < 30; i++) {
      wide.covariate("C" + i, _ -> wide.random.nextGaussian());
    }
    for (int i = 0; i < 100; i++) {
      wide.phenotype("Y" + i, _ -> wide.random.nextGaussian());
    }
    Reduction reduction = new Reduction(wide, folder);
    reduction.memory = 1 << 17;
    assertThatThrownBy(reduction::run)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("too many of its columns");
    reduction.memory = 600 << 10;
    assertThatThrownBy(reduction::run)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("this one has 100");
    reduction.phenotypes = List.of("Y0");
    assertThatThrownBy(reduction::run)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("30 covariate columns for 3000 samples need 5 MiB");
  }

  @Test
  void filtersNameTheFlagThatIsOutOfRange() {
    assertThatThrownBy(() -> new RowFilters(0, 0.6, 1, 1, false)).hasMessageContaining("--min-maf");
    assertThatThrownBy(() -> new RowFilters(0, 0, 1, Double.NaN, false))
        .hasMessageContaining("--max-p");
  }

  @Test
  void theFitsOfRowsThatAreNotWrittenCountAsProgress() throws IOException {
    Reduction reduction = reduction("1212211212", "0110.10210", "01.0010210", "0110010.12");
    reduction.filters = new RowFilters(0, 0, 1, 1e-8, false);
    AtomicInteger steps = new AtomicInteger();
    reduction.progress = steps::incrementAndGet;
    reduction.run();
    int withThree = steps.getAndSet(0);
    cohort.variant(i -> i == 0 ? Double.NaN : i % 3);
    assertThat(reduction.run().rows("Y")).isEmpty();
    assertThat(steps.get() - withThree).isGreaterThan(1);
  }

  @Test
  void aKilledTaskStopsThoughItWritesNoRow() {
    Reduction reduction = reduction("1212211212", "0110.10210");
    reduction.filters = new RowFilters(0, 0, 1, 1e-8, false);
    Thread task = Thread.currentThread();
    reduction.progress = task::interrupt;
    try {
      assertThat(rootOf(catchThrowable(reduction::run))).isInstanceOf(InterruptedIOException.class);
    } finally {
      Thread.interrupted();
    }
  }

  private static Throwable rootOf(Throwable thrown) {
    return thrown.getCause() == null ? thrown : rootOf(thrown.getCause());
  }

  @Test
  void aLonePhenotypeWhoseNameIsTooLongForAFolderHasPoints() throws IOException {
    reduction("357946", "012010");
    String name = "Y".repeat(300);
    cohort.phenotype(name, i -> i * i);
    Reduction reduction = new Reduction(cohort, folder);
    reduction.phenotypes = List.of(name);
    reduction.filters = new RowFilters(0, 0, 1, 1e-8, true);
    assertThat(reduction.run().text(RowWriter.POINTS_FOLDER + "/phenotype")).startsWith("1\t0\t");
  }

  /** A reducer decodes its first variant, so those with one each are the oracle. */
  @Test
  void variantsThatMinMacSkipsUnreadAreCountedAlike() throws IOException {
    cohort = new Cohort(900, 1);
    cohort.batches(5, 140, 900);
    cohort.phenotype("Y", _ -> cohort.sometimesMissing(0.1, cohort.random.nextGaussian()));
    for (int variant = 0; variant < 300; variant++) {
      double frequency = cohort.logUniform(0.0005, 0.01);
      double missing = cohort.logUniform(0.0005, 0.5);
      double copies = variant % 3 == 0 ? 2 : variant % 3 == 1 ? 1 : 1.7;
      cohort.variant(
          _ -> cohort.sometimesMissing(missing, cohort.call(frequency) > 0 ? copies : 0));
    }
    AtomicInteger skippingSteps = new AtomicInteger();
    AtomicInteger decodingSteps = new AtomicInteger();
    Reduction skipping = new Reduction(cohort, folder);
    skipping.filters = new RowFilters(6, 0, 0.3, 1, false);
    Reduction decoding = new Reduction(cohort, folder);
    decoding.filters = skipping.filters;
    decoding.reducers = 300;
    skipping.progress = skippingSteps::incrementAndGet;
    decoding.progress = decodingSteps::incrementAndGet;
    assertThat(skipping.run().text("Y")).isEqualTo(decoding.run().text("Y"));
    assertThat(skipping.counts("Y")).isEqualTo(decoding.counts("Y"));
    assertThat(decodingSteps.get()).isGreaterThan(300);
    assertThat(skippingSteps.get()).isLessThan(290);
  }
}
