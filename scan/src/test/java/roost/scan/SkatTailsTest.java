package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.MemoryJob.Plan;

/** SKAT's far tail for a disease, which no count of null genes can reach, against enumeration. */
class SkatTailsTest extends ScanFixture {
  private static final int SAMPLES = 20_000;
  private static final int COLUMNS = 4;
  private static final int CARRIERS = 20;

  /** So many sets have the same variants, and so differ only in their draws. */
  private static final int SETS = 12;

  private static final int P_SKAT = 12;

  private static String each(int count, IntFunction<String> cell, String between) {
    return IntStream.range(0, count).mapToObj(cell).collect(joining(between));
  }

  /**
   * @param shared so many people carry all variants, beside each one's own carriers
   * @param sharedCases the cases among them
   * @param ownCases those among the first variant's own carriers
   */
  @ParameterizedTest
  @CsvSource({
    "200, 0, 0, 2",
    "200, 0, 0, 5",
    "2000, 0, 0, 3",
    "200, 5, 1, 0",
    "200, 5, 3, 0",
    "2000, 5, 2, 1",
    "10, 5, 5, 10",
    "200, 0, 0, 12"
  })
  void pIsThatOfEnumeration(int oneIn, int shared, int sharedCases, int ownCases)
      throws IOException {
    int others = SAMPLES / oneIn - sharedCases - ownCases;
    IntFunction<String> status =
        i ->
            i < sharedCases || (i >= shared && i < shared + ownCases) || i >= SAMPLES - others
                ? "1"
                : "0";
    table = "IID Y\n" + each(SAMPLES, i -> "S" + i + " " + status.apply(i), "\n");
    String[] records = new String[COLUMNS];
    Arrays.setAll(
        records,
        j -> {
          IntFunction<String> call =
              i -> i < shared || (i - shared) / CARRIERS == j ? "0/1" : "0/0";
          return record(j + 1, "GT " + each(SAMPLES, call, " "));
        });
    file("a.vcf", vcf(each(SAMPLES, i -> "S" + i, " "), records));
    String variants = each(COLUMNS, j -> "1:" + (j + 1) + ":A:C", ",");
    Files.writeString(
        folder.resolve("sets.txt"), each(SETS, i -> "G" + i + " 1 1 " + variants, "\n"));
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    flags = "--pheno-name Y --sets sets.txt --aaf-bins 0.01";
    List<Double> found =
        Scans.rows(run(Plan.SIMPLE).table("")).stream()
            .filter(row -> row.get(3).equals("M"))
            .map(row -> Math.log10(Double.parseDouble(row.get(P_SKAT))))
            .toList();

    double exact = Math.log10(chance(1.0 / oneIn, shared, sharedCases, ownCases));
    double mean = found.stream().mapToDouble(each -> each).average().orElseThrow();
    assertThat(mean).isBetween(1.05 * exact - 0.25, 0.95 * exact + 0.25);
    assertThat(found).hasSize(SETS).allMatch(each -> each > 1.1 * exact - 0.5);
  }

  private static double chance(double rate, int shared, int sharedCases, int ownCases) {
    double expected = rate * (shared + CARRIERS);
    double q =
        Math.pow(sharedCases + ownCases - expected, 2)
            + (COLUMNS - 1) * Math.pow(sharedCases - expected, 2);
    BinomialDistribution ofShared = new BinomialDistribution(null, shared, rate);
    BinomialDistribution ofOwn = new BinomialDistribution(null, CARRIERS, rate);
    double[] own = IntStream.rangeClosed(0, CARRIERS).mapToDouble(ofOwn::probability).toArray();
    return IntStream.rangeClosed(0, shared)
        .mapToDouble(count -> ofShared.probability(count) * tail(COLUMNS, q, count - expected, own))
        .sum();
  }

  /**
   * The chance that so many columns, whose scores start at one value, have squares of q or more.
   */
  private static double tail(int columns, double q, double start, double[] own) {
    if (columns == 0) {
      return q < 1e-9 ? 1 : 0;
    }
    return IntStream.range(0, own.length)
        .mapToDouble(
            count -> own[count] * tail(columns - 1, q - Math.pow(start + count, 2), start, own))
        .sum();
  }
}
