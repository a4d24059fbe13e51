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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.special.Erf;
import org.jspecify.annotations.Nullable;
import roost.api.FileId;
import roost.scan.genes.GeneOptions;
import roost.scan.genome.Fasta;
import roost.scan.genotype.Coding;
import roost.scan.output.Format;
import roost.scan.rows.CaseControlJudge;
import roost.scan.rows.CaseControlJudge.Effect;
import roost.scan.rows.QualityFilters;
import roost.scan.rows.RowContent;
import roost.scan.rows.RowFilters;
import roost.scan.table.MissingCodes;
import roost.scan.table.PredictionList;
import roost.scan.table.SampleChoice;
import roost.scan.table.TableOptions;
import roost.scan.table.TableOptions.ZeroOneTwo;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.DecodeOptions.HalfCall;
import roost.scan.vcf.RefSource;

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
    return options(
        flags,
        flags.contains("--loco")
            ? new PredictionList("/pred.list", List.of("Y"), List.of("/Y.loco"), false)
            : null);
  }

  static ScanOptions options(String flags, @Nullable PredictionList predictions) {
    List<String> words = List.of(flags.strip().replace("'", "").split(" +"));
    ZeroOneTwo zeroOneTwo =
        words.contains("--linear")
            ? ZeroOneTwo.SCORE
            : words.contains("--binary") ? ZeroOneTwo.CASE_CONTROL : ZeroOneTwo.UNKNOWN;
    return new ScanOptions(
        new TableOptions(
            "/pheno.tsv",
            path(words, "--covar"),
            names(words, "--pheno-name"),
            names(words, "--covar-name"),
            names(words, "--categorical"),
            zeroOneTwo,
            new MissingCodes(
                names(words, "--missing-code"),
                names(words, "--numbers"),
                words.contains("--no-input-missing-phenotype")),
            new SampleChoice(path(words, "--keep"), path(words, "--remove")),
            words.contains("--rank-normal"),
            predictions,
            (int) number(words, "--min-cases", 0),
            words.contains("--student-p")),
        new DecodeOptions(
            DecodeOptions.Source.of(words.contains("--dosage"), words.contains("--hard-calls")),
            words.contains("--pass-only"),
            (int) number(words, "--min-dp", 0),
            (int) number(words, "--min-gq", 0),
            HalfCall.named(values(words, "--half-call").stream().findAny().orElse("missing")),
            new RefSource(
                RefSource.InBgen.of(words.contains("--ref-first"), words.contains("--ref-last")),
                words.contains("--fasta")
                    ? new Fasta(path(words, "--fasta"), new FileId(1, 0), 0)
                    : null)),
        new RowFilters(
            number(words, "--min-mac", 0),
            number(words, "--min-maf", 0),
            number(words, "--max-missing", 1),
            number(words, "--max-p", 1),
            false,
            new QualityFilters(number(words, "--hwe", 0), number(words, "--min-info", 0))),
        values(words, "--exclude"),
        values(words, "--region"),
        words.contains("--extract") ? "/" + values(words, "--extract").getFirst() : null,
        Format.named(values(words, "--format").stream().findAny().orElse("tsv")),
        names(words, "--condition"),
        words.contains("--sets")
            ? new GeneOptions(
                path(words, "--sets"),
                "/anno.txt",
                "/masks.txt",
                names(words, "--aaf-bins").stream().map(Double::valueOf).toList(),
                words.contains("sum"))
            : null,
        new RowContent(
            Coding.named(values(words, "--test").stream().findAny().orElse("additive")),
            words.contains("--info")));
  }

  private static List<String> values(List<String> words, String flag) {
    return IntStream.range(1, words.size())
        .filter(i -> words.get(i - 1).equals(flag))
        .mapToObj(words::get)
        .toList();
  }

  private static String path(List<String> words, String flag) {
    return words.contains(flag) ? "/" + values(words, flag).getFirst() : null;
  }

  private static List<String> names(List<String> words, String flag) {
    return values(words, flag).stream().flatMap(list -> Stream.of(list.split(","))).toList();
  }

  private static double number(List<String> words, String flag, double otherwise) {
    return values(words, flag).stream()
        .mapToDouble(Double::parseDouble)
        .findAny()
        .orElse(otherwise);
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

  /** The table with this cell as every row's PROVISIONAL_REF. */
  static String withRefCell(String table, String cell) {
    return table.replaceAll("(?m)\t[YN]$", "\t" + cell);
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
    String header = expected.lines().findFirst().orElseThrow();
    assertThat(table).startsWith(header.replace("\tSCORE_SE", ""));
    List<List<String>> rows = rows(table);
    List<List<String>> wanted = rows(expected);
    assertThat(rows.stream().map(row -> row.subList(0, BETA)))
        .isEqualTo(wanted.stream().map(row -> row.subList(0, BETA)).toList());
    for (int i = 0; i < rows.size(); i++) {
      if (header.contains("Z_STAT") && !wanted.get(i).get(P).equals("NA")) {
        assertCaseControlRowMatches(rows.get(i), wanted.get(i));
      } else {
        assertRowMatches(rows.get(i), wanted.get(i), tolerance);
      }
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

  /** The wanted BETA and SE are Firth's, and the column after P is the score test's SE. */
  private static void assertCaseControlRowMatches(List<String> row, List<String> wanted) {
    double z = number(wanted, STATISTIC);
    double scoreSe = number(wanted, P + 1);
    double ownZ = number(row, STATISTIC);
    Effect own = new Effect(number(row, BETA), number(row, SE));
    assertThat(ownZ).as("%s", row).isCloseTo(z, within(0.02 + 0.01 * Math.abs(z)));
    if (Math.abs(ownZ) < 1.95) {
      double logP = Math.log10(Erf.erfc(Math.abs(ownZ) / Math.sqrt(2)));
      assertThat(number(row, P)).as("%s", row).isCloseTo(logP, within(1e-3));
      assertThat(own.error()).as("%s", row).isCloseTo(scoreSe, within(0.05 * scoreSe));
      assertThat(own.beta() / own.error()).as("%s", row).isCloseTo(ownZ, within(1e-4));
    } else {
      double logP = number(wanted, P);
      Effect firth = new Effect(number(wanted, BETA), number(wanted, SE));
      assertThat(number(row, P)).as("%s", row).isCloseTo(logP, within(0.15 - 0.03 * logP));
      assertThat(CaseControlJudge.isNear(own, number(row, P), firth, z / scoreSe))
          .as("%s beside %s", row, firth)
          .isTrue();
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
