package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

/** Dosages that a tool has left behind are refused, and poorly imputed ones are not. */
class DosagesAndCallsTest extends ScanFixture {
  /** How a program derives GT from the chances that each haplotype has ALT. */
  enum Caller {
    /** Minimac and Beagle. */
    EACH_HAPLOTYPE,
    /** IMPUTE. */
    LIKELIEST_GENOTYPE,
    /** The truth, or a sampled pair of haplotypes. */
    DRAWN
  }

  private static final List<String> CALLS = List.of("0/0", "0/1", "1/1");

  private final Random random = new Random(1);
  private int samples = 200;

  @BeforeEach
  void useDosages() {
    flags += " --dosage DS";
  }

  private String each(IntFunction<String> cell) {
    return IntStream.range(0, samples).mapToObj(cell).collect(joining(" "));
  }

  private String text(String... records) {
    table = "IID Y\n" + each(i -> "S" + i + "\t" + i % 7).replace(' ', '\n').replace('\t', ' ');
    return vcf(each(i -> "S" + i), records);
  }

  private void assertRefused(String record, String cause) {
    String text = text(record);
    String place = record.split(" ", -1)[0] + ":7";
    files.clear();
    file("a.vcf", text);
    assertFails("a.vcf", place, cause, "without --dosage");
    files.clear();
    files.put("a.bcf", BcfFiles.of(text));
    assertFails("a.bcf", place, cause, "without --dosage");
  }

  private void assertRead(String... records) throws IOException {
    String text = text(records);
    files.clear();
    file("a.vcf", text);
    assertThat(Scans.rows(run(Plan.SIMPLE).table(""))).hasSize(records.length);
    files.clear();
    files.put("a.bcf", BcfFiles.of(text));
    assertThat(Scans.rows(run(Plan.SIMPLE).table(""))).hasSize(records.length);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "X GT:DS:HDS:GP 0|0:0:0,0:1,0,0 0/0:0:0:1,0",
        "X GT:DS:HDS 0|0:0:0,0 0/0:0:0",
        "X GT:DS:HDS 0|0:0:0,0 0/0:0:0,.",
        "X GT:DS:GP 0|0:0:1,0,0 ./.:0.5:0.5,0.5",
        "X GT:HDS:GP 0|0:0,0:1,0,0 0/0:0,0:1,0",
        "X GT:GP 0|0:1,0,0 1/1:0,1",
        "X GT:HDS 0|0:0,0 1:1,1",
        "NC_000023.11 GT:DS:GP 0|0:0:1,0,0 1/1:1:0,1",
        "1 GT:DS:GP 0|0:0:1,0,0 0:0:1,0,0"
      })
  void oneSampleWhoseListsShowAnotherPloidyIsEnough(
      String contig, String keys, String usual, String changed) {
    for (int at : new int[] {0, 63, 100, 199}) {
      String cells = each(i -> i == at ? changed : usual);
      assertRefused("%s 7 . A C . . . %s %s".formatted(contig, keys, cells), "S" + at + ", GT is");
    }
  }

  @Test
  void plinksHeterozygousMenAreRead() throws IOException {
    String head = "X 7 . A C . . . GT:DS:HDS ";
    assertRead(head + each(i -> i % 9 == 0 ? "0/1:1.03:0.515" : ".:0.2:0.2"));
    assertRefused(head + each(i -> i % 9 == 0 ? "0/1:0.515:0.515" : ".:0.2:0.2"), "GT is diploid");
  }

  /** As bcftools merge writes them, for GP declared with Number=G and with Number=3. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "1 C,G GT:DS:GP 0|1:0.8,.:0.2,0.8,0,.,.,. 0|2:.,0.6:0.4,.,.,0.6,.,0 0.2",
        "X C,G GT:DS:GP 0|1:0.8,.:0.2,0.8,0,.,.,. 0|2:.,0.6:0.4,.,.,0.6,.,0 0.2",
        "1 C,G GT:DS:GP 0|1:0.8,.:0.2,0.8,0 0|2:.,0.6:0.4,0.6,0 0.2",
        "1 C,G GT:DS:HDS:GP 0|1:0.8:0,0.8:0.2,0.8,0 0|2:0.6:0,0.6:0.4,0.6,0 0.25",
        "1 C,G DS:GP 0.8,.:0.2,0.8,0,.,.,. 0,0.6:0.4,0,0,0.6,0,0 0.2",
        "1 C,G,T,AC,AG GT:GP 0|1:0,1,0,0,0,0 0|5:0,0,0,1,0,0 0.25"
      })
  void mergedBatchesWithDifferentAltsAreRead(
      String contig, String alts, String keys, String first, String second, double frequency)
      throws IOException {
    String cells = each(i -> i < samples / 2 ? first : second);
    String text = text("%s 7 . A %s . . . %s %s".formatted(contig, alts, keys, cells));
    file("a.vcf", text);
    String fromText = run(Plan.SIMPLE).table("");
    assertThat(Scans.rows(fromText))
        .filteredOn(row -> row.get(4).equals("C"))
        .singleElement()
        .extracting(row -> row.get(Scans.A1_FREQ))
        .isEqualTo(String.valueOf(frequency));
    files.clear();
    files.put("a.bcf", BcfFiles.of(text));
    assertThat(run(Plan.SIMPLE).table("")).isEqualTo(fromText);
  }

  @ParameterizedTest
  @CsvSource({"0.2, 0.1, 0.8", "0.2, 0.1, 0.5", "0.05, 0.05, 0.6"})
  void mergedBatchesWhoseAltsThenShareTheirDosagesAreRefused(
      double first, double second, double quality) {
    String text = mergedAndSplit(first, second, quality);
    file("a.vcf", text);
    assertThatThrownBy(() -> run(Plan.SIMPLE)).hasMessageContainingAll("1:7", "bcftools norm");
    files.clear();
    files.put("a.bcf", BcfFiles.of(text));
    assertThatThrownBy(() -> run(Plan.SIMPLE)).hasMessageContainingAll("1:7", "bcftools norm");
  }

  @Test
  void andSoWhereTwoMapsReadThem() {
    file("a.vcf", mergedAndSplit(0.2, 0.1, 0.5));
    assertFails("1:7", "bcftools norm");
  }

  private String mergedAndSplit(double first, double second, double quality) {
    samples = 4000;
    List<String> cells =
        IntStream.range(0, samples)
            .mapToObj(i -> i < samples / 2 ? first : second)
            .map(p -> cell(Caller.EACH_HAPLOTYPE, haplotype(p, quality), haplotype(p, quality), 3))
            .toList();
    IntFunction<String> ofOtherAlt = i -> "0/0" + cells.get(i).substring(3);
    return text(
        "1 7 . A C . . . GT:DS " + each(i -> i < 2000 ? cells.get(i) : ofOtherAlt.apply(i)),
        "1 7 . A G . . . GT:DS " + each(i -> i < 2000 ? ofOtherAlt.apply(i) : cells.get(i)));
  }

  @ParameterizedTest
  @EnumSource
  void soundAltsWithTheSameDosagesAreRead(Caller caller) throws IOException {
    samples = 1000;
    double[] chances = IntStream.range(0, 2000).mapToDouble(_ -> haplotype(0.3, 0.5)).toArray();
    assertRead(
        List.of("C", "G", "T").stream()
            .map(
                alt ->
                    "1 7 . A %s . . . GT:DS %s"
                        .formatted(alt, each(i -> cell(caller, chances[i], chances[i + 1000], 3))))
            .toArray(String[]::new));
  }

  /** The carriers are no more than chance gives, once in a night, for dosages that round so. */
  @ParameterizedTest
  @CsvSource({"2000, 8, 0.00", "2000, 90, 0.0", "20000, 18, 0.000", "30, 5, 0.002"})
  void drawnCarriersOfTinyDosagesAreRead(int count, int carriers, String dosage)
      throws IOException {
    samples = count;
    assertRead(
        record(7, "GT:DS " + each(i -> (i < carriers ? "0/1:" : "0/0:") + dosage)),
        record(8, "GT:DS " + each(i -> CALLS.get(i % 3) + ":" + i % 3)));
  }

  @Test
  void listsOfDotsShowNoPloidy() throws IOException {
    List<String> cells =
        List.of("0/1:1:0,1:0,1,0", "0/0:0:.:.,.", "1:1:.,.:.,.,.", "0:0:0,.:1,0,.", "./.:.:.:.");
    assertRead("X 7 . A C . . . GT:DS:HDS:GP " + each(i -> cells.get(i % cells.size())));
  }

  @ParameterizedTest
  @CsvSource({"200, 2, 0.4, 0.97", "2000, 10, 0.1, 0.995", "200, 1, 0.2, 0.9", "40, 2, 0.5, 0.999"})
  void soAreMenWhoseDsAloneStayedHaploid(int count, int every, double frequency, double quality) {
    samples = count;
    String cells =
        each(
            i -> {
              double first = haplotype(frequency, quality);
              double second = haplotype(frequency, quality);
              return i % every == 0
                  ? (first > 0.5 ? "1/1:" : "0/0:") + rounded(first, 3)
                  : cell(Caller.EACH_HAPLOTYPE, first, second, 3);
            });
    assertRefused("X 7 . A C . . . GT:DS " + cells, "+fixploidy");
  }

  @ParameterizedTest
  @CsvSource({
    "800, 0.25, 0.15, 0.9999",
    "800, 0.25, 0.15, 0.4",
    "30, 0.25, 0.2, 0.99",
    "2000, 0.002, 0.2, 0.9",
    "2000, 0.2, 0.002, 0.9",
    "2000, 0.004, 0.003, 0.99",
    "2000, 0.01, 0, 0.9999"
  })
  void andAnotherAltsDosages(int count, double other, double own, double quality) {
    samples = count;
    String cells =
        each(
            _ -> {
              double[] pair = {haplotype(other, quality), haplotype(other, quality)};
              long copies =
                  Arrays.stream(pair).filter(h -> h < 0.5 && random.nextDouble() < own).count();
              return CALLS.get((int) copies) + ":" + rounded(pair[0] + pair[1], 3);
            });
    assertRefused("1 7 . A C . . . GT:DS " + cells, "bcftools norm");
  }

  /** Set roost.seeds for more rounds. */
  @ParameterizedTest
  @EnumSource
  void poorImputationIsRead(Caller caller) throws IOException {
    for (int round = 0; round < Integer.getInteger("roost.seeds", 1); round++) {
      for (int count : new int[] {8, 30, 150, 1500}) {
        samples = count;
        assertRead(
            IntStream.range(1, Math.min(1500, 200_000 / count))
                .mapToObj(position -> record(position, "GT:DS " + imputed(caller)))
                .toArray(String[]::new));
      }
    }
  }

  private String imputed(Caller caller) {
    double minor = 0.5 * Math.pow(10, -3 * Math.pow(random.nextDouble(), 2));
    double frequency = random.nextInt(5) == 0 ? 1 - minor : minor;
    double quality = 0.99 * Math.pow(10, -3 * Math.pow(random.nextDouble(), 2));
    int decimals = 2 + random.nextInt(2);
    // Some haplotypes match two of the panel's equally well, of which one has ALT.
    double torn = random.nextInt(4) == 0 ? minor : 0;
    DoubleSupplier chance =
        () ->
            random.nextDouble() < torn
                ? 0.5 + 0.02 * random.nextGaussian()
                : haplotype(frequency, quality);
    // Drawn calls agree with their dosages only on average, which a handful don't show.
    Caller own = caller == Caller.DRAWN && samples < 30 ? Caller.EACH_HAPLOTYPE : caller;
    return each(_ -> cell(own, chance.getAsDouble(), chance.getAsDouble(), decimals));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GT:DS 0/0:0 0/0:0 0/1:1 0/0:1 1/1:2",
        "GT:DS:GP 0/0:0:1,0,0 0/0:1:0.333,0.333,0.333",
        "GT:DS 0|0:1 1|1:1 0|1:1.01",
        "GT:DS 0/0:0 1/.:2 0/.:0 0/1:1"
      })
  void soAreTiesAndHalfCalls(String record) throws IOException {
    flags += " --half-call reference";
    String[] words = record.split(" ", -1);
    assertRead(record(7, words[0] + " " + each(i -> words[1 + i % (words.length - 1)])));
  }

  @Test
  void andAFewErrorsInALargeCohort() throws IOException {
    samples = 3000;
    assertRead(
        record(7, "GT:DS " + each(i -> CALLS.get(i % 3) + ":" + (i + (i < 90 ? i / 30 : 0)) % 3)));
  }

  private String cell(Caller caller, double first, double second, int decimals) {
    double none = (1 - first) * (1 - second);
    double both = first * second;
    int copies =
        switch (caller) {
          case EACH_HAPLOTYPE -> (first > 0.5 ? 1 : 0) + (second > 0.5 ? 1 : 0);
          case LIKELIEST_GENOTYPE ->
              1 - none - both > Math.max(none, both) ? 1 : none >= both ? 0 : 2;
          case DRAWN ->
              (random.nextDouble() < first ? 1 : 0) + (random.nextDouble() < second ? 1 : 0);
        };
    return CALLS.get(copies) + ":" + rounded(first + second, decimals);
  }

  private static String rounded(double value, int decimals) {
    return BigDecimal.valueOf(Math.round(value * Math.pow(10, decimals)), decimals).toPlainString();
  }

  /** A chance from the beta distribution whose variance is quality × p(1 − p). */
  private double haplotype(double frequency, double quality) {
    double size = 1 / quality - 1;
    return 1 / (1 + Math.exp(logGamma((1 - frequency) * size) - logGamma(frequency * size)));
  }

  /** The logarithm of a gamma variate, by Marsaglia and Tsang's method. Tiny shapes underflow. */
  private double logGamma(double shape) {
    double d = shape + 2.0 / 3;
    while (true) {
      double x = random.nextGaussian();
      double v = Math.pow(1 + x / Math.sqrt(9 * d), 3);
      if (v > 0 && Math.log(random.nextDouble()) < x * x / 2 + d - d * v + d * Math.log(v)) {
        return Math.log(d * v) + Math.log(1 - random.nextDouble()) / shape;
      }
    }
  }
}
