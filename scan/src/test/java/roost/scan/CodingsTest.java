package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static roost.scan.Scans.A1_FREQ;
import static roost.scan.Scans.BETA;
import static roost.scan.Scans.OBS_CT;
import static roost.scan.Scans.P;
import static roost.scan.Scans.STATISTIC;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.BinaryFiles.Marker;
import roost.scan.DosageFiles.Cell;
import roost.scan.DosageFiles.Snp;
import roost.scan.genotype.Coding;
import roost.scan.results.JointTable;
import roost.scan.results.ParquetResult;
import roost.scan.results.Query;
import roost.scan.support.StoredFile;

/**
 * The oracle is the additive scan of a file whose DS is twice each sample's chance of the class.
 */
class CodingsTest extends ScanFixture {
  private static final int SAMPLES = 300;
  private static final int MAC = A1_FREQ + 1;
  private static final double[] FREQUENCIES = {0, 0.01, 0.08, 0.3, 0.5, 0.8, 0.97, 1};

  private final Random random = new Random(1);

  /** A sample's chance of ALT on each haplotype. Both are NaN without a call. */
  private record Pair(double first, double second) {
    boolean isMissing() {
      return Double.isNaN(first);
    }

    double two() {
      return first * second;
    }

    double none() {
      return (1 - first) * (1 - second);
    }

    Pair turned() {
      return new Pair(1 - first, 1 - second);
    }

    String as(String key) {
      return isMissing()
          ? "."
          : switch (key) {
            case "GT" -> Math.round(first) + "/" + Math.round(second);
            case "DS" -> "%.2f".formatted(first + second);
            case "HDS" -> "%.2f,%.2f".formatted(first, second);
            case "GP" -> "%.4f,%.4f,%.4f".formatted(none(), Math.abs(1 - none() - two()), two());
            case "recessive" -> "%.4f".formatted(2 * two());
            default -> "%.4f".formatted(2 - 2 * none());
          };
    }
  }

  private List<List<Pair>> cohort(boolean vague, boolean disease) {
    table =
        "IID Y AGE\n"
            + columns(
                    0,
                    SAMPLES,
                    s ->
                        "S%d,%s,%.2f\n"
                            .formatted(
                                s,
                                s % 11 == 0
                                    ? "NA"
                                    : disease
                                        ? (random.nextInt(3) == 0 ? 1 : 0)
                                        : random.nextGaussian(),
                                random.nextGaussian()))
                .replace(" ", "")
                .replace(',', ' ');
    flags += " --covar-name AGE";
    List<List<Pair>> variants = new ArrayList<>();
    for (int i = 0; i < 5 * FREQUENCIES.length; i++) {
      double frequency = FREQUENCIES[i % FREQUENCIES.length];
      variants.add(
          IntStream.range(0, SAMPLES)
              .mapToObj(
                  _ ->
                      random.nextInt(30) == 0
                          ? new Pair(Double.NaN, Double.NaN)
                          : new Pair(haplotype(frequency, vague), haplotype(frequency, vague)))
              .toList());
    }
    return variants;
  }

  private double haplotype(double frequency, boolean vague) {
    double doubt =
        vague && frequency % 1 > 0 && random.nextBoolean() ? random.nextInt(30) / 100.0 : 0;
    return random.nextDouble() < frequency ? 1 - doubt : doubt;
  }

  private static String columns(int from, int to, IntFunction<String> cell) {
    return IntStream.range(from, to).mapToObj(cell).collect(joining(" "));
  }

  /**
   * @param keys "recessive" and "dominant" are written as DS
   * @param turned whether it has the alleles the other way round, provisionally
   */
  private static String batch(
      List<List<Pair>> variants, int from, int to, String keys, boolean turned) {
    String[] records = new String[variants.size()];
    Arrays.setAll(
        records,
        i ->
            "1 %d . %s %s %s"
                .formatted(
                    i + 1,
                    turned ? "C A . . PR" : "A C . . .",
                    keys.replaceAll("[a-z]+", "DS"),
                    columns(from, to, s -> cell(variants.get(i).get(s), keys, turned))));
    return vcf(columns(from, to, s -> "S" + s), records);
  }

  private static String cell(Pair pair, String keys, boolean turned) {
    return Arrays.stream(keys.split(":"))
        .map((turned ? pair.turned() : pair)::as)
        .collect(joining(":"));
  }

  private void assertTests(List<List<Pair>> variants, String test) throws IOException {
    List<List<String>> additive = rows();
    String given = flags;
    flags += " --test " + test;
    List<List<String>> rows = rows();
    files.clear();
    file("classes.vcf", batch(variants, 0, SAMPLES, test, false));
    flags = given + " --dosage DS";
    List<List<String>> wanted = rows();

    assertThat(rows).hasSameSizeAs(variants);
    for (int i = 0; i < rows.size(); i++) {
      List<String> row = rows.get(i);
      assertThat(row.subList(0, BETA)).isEqualTo(wanted.get(i).subList(0, BETA));
      for (int column = BETA; column <= P; column++) {
        assertClose(row, wanted.get(i), column, column < STATISTIC ? 2 : 1);
      }
      assertClose(row, additive.get(i), A1_FREQ, 1);
      double samples = Scans.number(row, OBS_CT);
      double inClass = samples * Scans.number(wanted.get(i), A1_FREQ);
      assertThat(Scans.number(row, MAC))
          .isCloseTo(Math.min(inClass, samples - inClass), within(0.01));
    }
  }

  private static void assertClose(List<String> row, List<String> wanted, int column, int times) {
    if (row.get(column).equals("NA") || wanted.get(column).equals("NA")) {
      assertThat(row.get(column)).as("%s", row).isEqualTo(wanted.get(column));
    } else {
      double value = times * Scans.number(wanted, column);
      assertThat(Scans.number(row, column))
          .as("%s beside %s", row, wanted)
          .isCloseTo(value, within(1e-3 * Math.max(1, Math.abs(value))));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "recessive, GT, false",
    "dominant, GT, false",
    "recessive, GT, true",
    "dominant, GT, true",
    "recessive, GP, false",
    "dominant, GT:DS:GP, false",
    "recessive, GT:DS:HDS, false",
    "dominant, HDS, false",
    "recessive, GT:DS:HDS:GP, true"
  })
  void theClassIsTestedInBatchesOfEitherDirection(String test, String keys, boolean disease)
      throws IOException {
    List<List<Pair>> variants = cohort(!keys.equals("GT"), disease);
    flags += keys.equals("GT") ? "" : " --dosage DS";
    file("a.vcf", batch(variants, 0, 100, keys, false));
    file("b.vcf", batch(variants, 100, 230, keys, true));
    files.put("c.bcf", BcfFiles.of(batch(variants, 230, SAMPLES, keys, false)));
    assertTests(variants, test);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recessive", "dominant"})
  void aBgenHasTheChancesOfGenotypes(String test) throws IOException {
    List<List<Pair>> variants = cohort(false, false);
    List<Marker> markers = new ArrayList<>();
    for (List<Pair> pairs : variants) {
      String calls =
          pairs.stream()
              .map(pair -> pair.isMissing() ? "3" : "" + Math.round(pair.first + pair.second))
              .collect(joining());
      markers.add(new Marker("1", markers.size() + 1, ".", "A", "C", calls));
    }
    files.put(
        "a.bgen", BinaryFiles.bgen(markers, List.of(columns(0, SAMPLES, s -> "S" + s).split(" "))));
    flags += " --dosage DS";
    assertTests(variants, test);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recessive", "dominant"})
  void aPhasedBgenHasThoseOfHaplotypes(String test) throws IOException {
    List<List<Pair>> variants =
        cohort(true, false).stream()
            .map(pairs -> pairs.stream().map(pair -> new Pair(pair.first, pair.first)).toList())
            .toList();
    List<Snp> snps = new ArrayList<>();
    for (List<Pair> pairs : variants) {
      List<Cell> cells =
          pairs.stream()
              .map(pair -> new Cell(pair.isMissing() ? 3 : 0, 2 * pair.first, false))
              .toList();
      snps.add(new Snp("1", snps.size() + 1, cells));
    }
    files.put("a.bgen", DosageFiles.bgen(snps));
    file(
        "a.sample",
        "ID_1 ID_2\n0 0\n"
            + columns(0, SAMPLES, s -> "0,S" + s + "\n").replace(" ", "").replace(',', ' '));
    flags += " --dosage DS";
    assertTests(variants, test);
  }

  /** BETA, A1_FREQ and MAC. */
  private List<String> effects(String more) throws IOException {
    flags = "--pheno-name Y " + more;
    return rows().stream()
        .map(row -> String.join(" ", row.get(BETA), row.get(A1_FREQ), row.get(MAC)))
        .toList();
  }

  @Test
  void aHaploidCallIsHomozygous() throws IOException {
    records("X 5000000 . A C . . . GT 0 0/1 0/0 1 1/1 1", "Y 1 . A C . . . GT 0 0 0 1 1 1");
    // On X, the mean of the effects in men and in women.
    assertThat(effects("--test recessive")).containsExactly("3.4375 0.583333 3", "2.58333 0.5 3");
    assertThat(effects("--test dominant")).containsExactly("1.6875 0.583333 2", "2.58333 0.5 3");
  }

  @Test
  void aBgensHaploidSamplesHaveFewerProbabilities() throws IOException {
    List<Cell> cells =
        IntStream.range(0, 6).mapToObj(s -> new Cell(0, 0.4 * s, s % 2 == 1)).toList();
    files.put("a.bgen", DosageFiles.bgen(List.of(new Snp("X", 5_000_000, cells))));
    file("a.sample", "ID_1 ID_2\n0 0\n0 A\n0 B\n0 C\n0 D\n0 E\n0 F\n");
    // 0 + 0.2 + 0.16 + 0.6 + 0.64 + 1
    assertThat(effects("--test recessive --dosage DS").getFirst()).endsWith(" 0.5 2.6");
  }

  @Test
  void minMacCountsTheSmallerClassAndMinMafTheAllele() throws IOException {
    records(
        record(1, "GT 0/1 0/1 0/1 0/1 0/0 1/1"),
        record(2, "GT 0/0 0/0 0/0 0/0 1/1 1/1"),
        record(3, "GT 0/1 0/1 1/1 1/1 1/1 1/1"));
    flags += " --test recessive --min-mac 2";
    assertThat(firstColumns(2)).containsExactly("1 2", "1 3");
    flags = "--pheno-name Y --test dominant --min-mac 2";
    assertThat(firstColumns(2)).containsExactly("1 2");
    flags = "--pheno-name Y --test recessive --min-maf 0.3";
    assertThat(firstColumns(2)).containsExactly("1 1", "1 2");
  }

  @Test
  void eachAlleleOfARecordHasItsOwnHomozygotes() throws IOException {
    String calls = "GT 0/0 1/2 2/2";
    String chances = "GP 1,0,0,0,0,0 0,0,0,0,1,0 0,0,0,0,0,1";
    file("b.vcf", vcf("D E F", "1 1 . C A . . . GT 1/1 0/1 0/0"));
    for (String test : List.of("--test recessive", "--test dominant")) {
      file("a.vcf", vcf("A B C", "1 1 . A C,G . . PR " + calls));
      List<String> wanted = effects(test);
      file("a.vcf", vcf("A B C", "1 1 . A C,G . . PR " + chances));
      assertThat(effects(test + " --dosage DS")).isEqualTo(wanted);
    }
    file("a.vcf", vcf("A B C", "1 1 . A C,G . . . " + chances));
    files.remove("b.vcf");
    assertThat(effects("--test recessive --dosage DS"))
        .containsExactly("NA 0.166667 0", "2.125 0.5 1");
  }

  @Test
  void chancesOutliveTheUnitingOfAnIndelsSpellings() throws IOException {
    Files.writeString(folder.resolve("ref.fa"), ">1\nTTCAAAAACT\n");
    String none = "1,0,0 1,0,0 1,0,0";
    records(
        "1 3 . CA C . . . GP 0,0.5,0.5 0.5,0,0.5 1,0,0 " + none,
        "1 7 . AA A . . . GP " + none + " 0,1,0 0,0,1 0.25,0.5,0.25");
    List<String> united = effects("--test recessive --dosage DS --fasta ref.fa");
    records("1 3 . CA C . . . GP 0,0.5,0.5 0.5,0,0.5 1,0,0 0,1,0 0,0,1 0.25,0.5,0.25");
    assertThat(united).isEqualTo(effects("--test recessive --dosage DS"));
    assertThat(united.getFirst()).endsWith(" 2.25");
  }

  @ParameterizedTest
  @ValueSource(strings = {"recessive", "dominant"})
  void anAltThatWasSplitFromAnotherKeepsItsChances(String test) throws IOException {
    String options = "--dosage DS --test " + test;
    records(
        "1 1 . A C,G . . . DS:GP 1,1:0,0,0,0,1,0 1,0.8:0.1,0,0.1,0,0.8,0 0,2:0,0,0,0,0,1"
            + " 1.5,0.25:0,0.25,0.5,0,0.25,0 0,0:1,0,0,0,0,0 0.5,0.5:0.25,0.25,0,0.25,0.25,0");
    List<String> whole = effects(options).subList(0, 1);
    records(
        "1 1 . A C . . . DS:GP 1:0,0,0 1:0.1,0,0.1 0:0,0,0 1.5:0,0.25,0.5 0:1,0,0 0.5:0.25,0.25,0");
    assertThat(effects(options)).isEqualTo(whole);
  }

  @Test
  void aDosageAloneIsRefused() {
    flags += " --dosage DS --test dominant";
    records(record(1, "GT:DS 0/0:0 0/1:. 1/1:2 0/0:0 0/1:1 0/0:0"));
    assertFails("a.vcf", "sample E", "no GP or HDS", "without --dosage");
    records(record(1, "DS:GP 0:1,0,0 1:0,1,0 2:1,0,0 0:1,0,0 1:0,1,0 0:1,0,0"));
    assertFails("a.vcf", "sample C", "disagree");
  }

  @Test
  void theQualityIsThatOfTheCopies() throws IOException {
    records(
        record(1, "GP 1,0,0 0.5,0.5,0 0,1,0 0,1,0 0,0.5,0.5 0,0,1"),
        record(2, "GP 1,0,0 1,0,0 1,0,0 1,0,0 1,0,0 1,0,0"));
    for (String test : List.of("additive", "recessive")) {
      flags = "--pheno-name Y --dosage DS --info --test " + test;
      assertThat(run().table("").lines().map(line -> line.split("\t", 16)[15]))
          .containsExactly("INFO\tPROVISIONAL_REF", "0.833333\tN", "NA\tN");
      assertThat(SummaryFile.coding(run().summary())).isEqualTo(Coding.named(test));
    }
  }

  @Test
  void parquetHasTheQualityToo() throws IOException {
    table = "IID Y Z\nA 1.5 1\nB 2.25 0\nC 4 1\nD 3 0\nE 7.5 1\nF 5 0\n";
    records(record(1, "DS 0 0.5 1 1 1.5 2"), record(2, "DS 0 0 0 0 0 0"));
    flags = "--pheno-name Y,Z --dosage DS --info --format parquet";
    byte[] part = run(MemoryJob.Plan.SIMPLE).bytes("part-00000");
    StoredFile file = new StoredFile("part", part.length, MemorySplit.whole("part", part)::read);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    JointTable.print(new ParquetResult(List.of(file)), List.of("Y", "Z"), Query.ALL, text);

    assertThat(
            text.toString(UTF_8).lines().map(line -> line.split("\t", 17)[16].replace('\t', ' ')))
        .containsExactly(
            "CASE_CT A1_CASE_CT INFO PROVISIONAL_REF",
            "NA NA 0.833333 N",
            "3 2.5 0.833333 N",
            "NA NA NA N",
            "3 0 NA N");
  }

  @Test
  void onlyProbabilitiesAreKeptApart() {
    assertThat(kept("--test dominant")).isEqualTo(kept(""));
    assertThat(kept("--dosage DS --info")).isEqualTo(kept("--dosage DS"));
    assertThat(kept("--dosage DS --test dominant"))
        .isEqualTo(kept("--dosage DS --test recessive"))
        .isNotEqualTo(kept("--dosage DS"));
  }

  private static String kept(String flags) {
    return ScanJob.kept(ScanOptions.fromArgs(Scans.options(flags).toArgs())).keptVersion();
  }

  @ParameterizedTest
  @CsvSource({
    "--info, --dosage DS",
    "--test recessive --sets sets.txt --aaf-bins 0.01, single variants",
    "--test genotypic, not genotypic"
  })
  void anOptionThatCannotWorkIsRefused(String given, String words) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Scans.options(given))
        .withMessageContaining(words);
  }
}
