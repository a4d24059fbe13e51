package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import roost.scan.table.TableOptions;
import roost.scan.table.TableOptions.ZeroOneTwo;

/** What the scan's tests share: options as they are typed, and the comparison of tables. */
final class Scans {
  static final int OBS_CT = 6;
  static final int BETA = 7;
  static final int SE = 8;
  static final int STATISTIC = 9;
  static final int P = 10;
  static final int A1_FREQ = 11;

  private Scans() {}

  static ScanOptions options(String flags) {
    List<String> words = List.of(flags.strip().split(" "));
    ZeroOneTwo zeroOneTwo =
        words.contains("--linear")
            ? ZeroOneTwo.SCORE
            : words.contains("--binary") ? ZeroOneTwo.CASE_CONTROL : ZeroOneTwo.UNKNOWN;
    return new ScanOptions(
        new TableOptions(
            "/pheno.tsv",
            names(words, "--pheno-name"),
            names(words, "--covar-name"),
            zeroOneTwo,
            words.contains("--no-input-missing-phenotype")),
        words.contains("--dosage"));
  }

  private static List<String> names(List<String> words, String flag) {
    return words.contains(flag)
        ? List.of(words.get(words.indexOf(flag) + 1).split(","))
        : List.of();
  }

  /** Scans a folder that holds input/ and pheno.tsv. */
  static MemoryJob run(Path folder, String flags, MemoryJob.Plan plan) throws IOException {
    Path input = folder.resolve("input");
    SortedMap<String, byte[]> files = new TreeMap<>();
    try (Stream<Path> tree = Files.walk(input)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        files.put(input.relativize(file).toString(), Files.readAllBytes(file));
      }
    }
    return MemoryJob.run(options(flags), folder.resolve("pheno.tsv"), files, plan);
  }

  static List<List<String>> rows(String table) {
    return table
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> List.of(line.split("\t")))
        .toList();
  }

  /** Compares with PLINK 2's table: labels and NAs exactly, and statistics within a tolerance. */
  static void assertMatches(String table, String expected, double tolerance) {
    assertThat(table).startsWith(expected.lines().findFirst().orElseThrow());
    List<List<String>> rows = rows(table);
    List<List<String>> wanted = rows(expected);
    assertThat(rows.stream().map(row -> row.subList(0, BETA)))
        .isEqualTo(wanted.stream().map(row -> row.subList(0, BETA)).toList());
    for (int i = 0; i < rows.size(); i++) {
      assertRowMatches(rows.get(i), wanted.get(i), tolerance);
    }
  }

  private static void assertRowMatches(List<String> row, List<String> wanted, double tolerance) {
    for (int column = BETA; column <= P; column++) {
      if (wanted.get(column).equals("NA") || row.get(column).equals("NA")) {
        assertThat(row.get(column)).as("%s", row).isEqualTo(wanted.get(column));
        continue;
      }
      double value = number(wanted, column);
      double scale = Math.max(Math.abs(value), column <= SE ? number(wanted, SE) : 1);
      assertThat(number(row, column)).as("%s", row).isCloseTo(value, within(tolerance * scale));
    }
  }

  /** A cell's value; for P, its base-10 logarithm. */
  static double number(List<String> row, int column) {
    BigDecimal value = new BigDecimal(row.get(column));
    return column == P
        ? Math.log10(value.unscaledValue().doubleValue()) - value.scale()
        : value.doubleValue();
  }
}
