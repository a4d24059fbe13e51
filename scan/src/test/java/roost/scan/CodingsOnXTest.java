package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.BinaryFiles.Marker;
import roost.scan.MemoryJob.Plan;
import roost.scan.rows.Levels;
import roost.testing.KnownBug;

/** Recessive and dominant tests on X, of phenotypes that differ between the sexes. */
class CodingsOnXTest extends ScanFixture {
  private static final int SAMPLES = 1200;
  private static final int VARIANTS = 30;
  private static final int NOTE = 13;

  private final Random random = new Random(1);

  /** The last has an effect. */
  private final List<Marker> markers = new ArrayList<>();

  private static boolean isMale(int sample) {
    return sample % 2 == 0;
  }

  private static String each(IntFunction<String> cell, String between) {
    return IntStream.range(0, SAMPLES).mapToObj(cell).collect(joining(between));
  }

  @BeforeEach
  void makeCohort() {
    for (int variant = 0; variant < VARIANTS; variant++) {
      String calls = each(i -> random.nextInt(50) == 0 ? "3" : "" + copies(i), "");
      markers.add(new Marker("X", 50_000_000 + variant, ".", "A", "C", calls));
    }
    table = "IID Y CASE AGE SEX\n" + each(this::row, "\n");
  }

  private int copies(int sample) {
    int first = random.nextInt(3) / 2;
    return first + (isMale(sample) ? first : random.nextInt(3) / 2);
  }

  private String row(int i) {
    double age = random.nextGaussian();
    double risk = (isMale(i) ? 2 : 0) + age / 2 + 0.6 * (markers.getLast().call(i) % 3);
    int status = random.nextDouble() < 1 / (1 + Math.exp(2 - risk)) ? 1 : 0;
    return "S%d %s %d %s %d".formatted(i, risk + random.nextGaussian(), status, age, i % 2);
  }

  private void writeBed(IntFunction<String> sex) {
    files.put("a.bed", BinaryFiles.bed(markers));
    file("a.bim", BinaryFiles.bim(markers));
    file("a.fam", each(i -> "0 S%d 0 0 %s -9".formatted(i, sex.apply(i)), "\n") + "\n");
  }

  private void writeHaploidMen() {
    List<String> ofMen = List.of("0", "", "1", ".");
    List<String> ofWomen = List.of("0/0", "0/1", "1/1", "./.");
    String[] records = new String[VARIANTS];
    for (int variant = 0; variant < VARIANTS; variant++) {
      Marker m = markers.get(variant);
      String calls = each(i -> (isMale(i) ? ofMen : ofWomen).get(m.call(i)), " ");
      records[variant] = "X %d . A C . . . GT %s".formatted(m.position(), calls);
    }
    file("a.vcf", vcf(each(i -> "S" + i, " "), records));
  }

  private List<List<String>> scan(String phenotype, String test, String covariates)
      throws IOException {
    flags = "--pheno-name %s --test %s --covar-name %s".formatted(phenotype, test, covariates);
    return Scans.rows(run(Plan.SIMPLE).table(""));
  }

  @ParameterizedTest
  @CsvSource({
    "Y, recessive, true",
    "Y, dominant, false",
    "CASE, recessive, false",
    "CASE, dominant, true"
  })
  void rowsAreThoseWithTheSexAsACovariate(String phenotype, String test, boolean sideFile)
      throws IOException {
    if (sideFile) {
      writeBed(i -> i == 7 ? "0" : isMale(i) ? "1" : "2");
    } else {
      writeHaploidMen();
    }
    List<List<String>> found = scan(phenotype, test, "AGE");
    List<List<String>> wanted = scan(phenotype, test, "AGE,SEX");
    for (int i = 0; i < VARIANTS; i++) {
      double error = Scans.number(wanted.get(i), Scans.SE);
      assertThat(Scans.number(found.get(i), Scans.BETA))
          .isCloseTo(Scans.number(wanted.get(i), Scans.BETA), within(error / 4));
      assertThat(Scans.number(found.get(i), Scans.STATISTIC))
          .isCloseTo(Scans.number(wanted.get(i), Scans.STATISTIC), within(0.15));
    }
    assertThat(found)
        .filteredOn(row -> Scans.number(row, Scans.P) < -4)
        .containsExactly(found.getLast());
  }

  /** Nearly all of a rare allele's homozygotes are men. */
  @Test
  void nullRowsKeepTheirLevelIfATraitSpreadsMoreInMen() throws IOException {
    markers.clear();
    for (int variant = 0; variant < 600; variant++) {
      String calls = each(i -> "" + (random.nextInt(20) > 0 ? 0 : isMale(i) ? 2 : 1), "");
      markers.add(new Marker("X", 50_000_000 + variant, ".", "A", "C", calls));
    }
    table =
        "IID Y AGE\n"
            + each(
                i ->
                    "S%d %s %d"
                        .formatted(
                            i,
                            random.nextGaussian(isMale(i) ? 12 : 1, isMale(i) ? 4 : 0.5),
                            random.nextInt(40, 70)),
                "\n");
    writeBed(i -> isMale(i) ? "1" : "2");

    List<Double> log10Ps =
        scan("Y", "recessive", "AGE").stream().map(row -> Scans.number(row, Scans.P)).toList();
    assertThat(Levels.excess(log10Ps)).isEmpty();
  }

  /** A man's 0 or 2 varies twice as much as a woman's copies. The last variant has an effect. */
  @ParameterizedTest
  @CsvSource({"false, 0.3", "false, 0.02", "true, 0.3"})
  void soDoAdditiveOnes(boolean isDisease, double frequency) throws IOException {
    markers.clear();
    IntSupplier allele = () -> random.nextDouble() < frequency ? 1 : 0;
    IntPredicate isMan = i -> i % 4 == 0;
    for (int variant = 0; variant <= 3000; variant++) {
      IntFunction<String> call =
          i -> "" + (isMan.test(i) ? 2 * allele.getAsInt() : allele.getAsInt() + allele.getAsInt());
      markers.add(new Marker("X", 50_000_000 + variant, ".", "A", "C", each(call, "")));
    }
    IntFunction<String> row =
        i -> {
          double effect = markers.getLast().call(i) * 0.3 / Math.sqrt(frequency);
          double chance = (isMan.test(i) ? 0.15 : 0.005) * (1 + 3 * effect);
          double value = random.nextGaussian(2 * effect, isMan.test(i) ? 4 : 1);
          return "S%d %s".formatted(i, isDisease ? (random.nextDouble() < chance ? 1 : 0) : value);
        };
    table = "IID Y\n" + each(row, "\n");
    writeBed(i -> isMan.test(i) ? "1" : "2");
    flags = "--pheno-name Y";

    List<Double> log10Ps =
        Scans.rows(run(Plan.SIMPLE).table("")).stream()
            .map(own -> Scans.number(own, Scans.P))
            .toList();
    assertThat(log10Ps.subList(0, 3000).stream().filter(log10P -> log10P < -2).count())
        .isLessThan(45);
    assertThat(Levels.excess(log10Ps.subList(0, 3000))).isEmpty();
    assertThat(log10Ps.getLast()).isLessThan(-5);
  }

  @Test
  @KnownBug("A set's columns don't tell who is haploid")
  void soDoGenes() throws IOException {
    markers.clear();
    IntSupplier allele = () -> random.nextInt(25) == 0 ? 1 : 0;
    IntPredicate isMan = i -> i % 4 == 0;
    List<String> sets = new ArrayList<>();
    for (int variant = 0; variant < 3000; variant++) {
      IntFunction<String> call =
          i -> "" + (isMan.test(i) ? 2 * allele.getAsInt() : allele.getAsInt() + allele.getAsInt());
      markers.add(new Marker("X", 50_000_000 + variant, "v" + variant, "A", "C", each(call, "")));
      sets.add("G%d X %d v%1$d".formatted(variant, 50_000_000 + variant));
    }
    table =
        "IID Y\n" + each(i -> "S" + i + " " + random.nextGaussian(0, isMan.test(i) ? 4 : 1), "\n");
    writeBed(i -> isMan.test(i) ? "1" : "2");
    Files.write(folder.resolve("sets.txt"), sets);
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    flags = "--pheno-name Y --sets sets.txt --aaf-bins 0.5";

    assertThat(Scans.rows(run(Plan.SIMPLE).table("")))
        .filteredOn(row -> row.get(3).equals("M") && Double.parseDouble(row.get(11)) < 0.01)
        .hasSizeLessThan(60);
  }

  @Test
  void theyAreNaWhereNothingShowsTheSex() throws IOException {
    markers.add(new Marker("1", 1, ".", "A", "C", markers.getFirst().calls()));
    markers.add(new Marker("X", 200_000, ".", "A", "C", markers.getFirst().calls()));
    writeBed(i -> i < SAMPLES / 2 ? "0" : isMale(i) ? "1" : "2");
    for (String phenotype : List.of("Y", "CASE")) {
      assertThat(scan(phenotype, "recessive", "AGE"))
          .filteredOn(row -> row.get(NOTE).equals("UNKNOWN_SEX"))
          .hasSize(VARIANTS)
          .allMatch(row -> row.get(1).length() == 8 && row.get(Scans.P).equals("NA"));
      assertThat(run(Plan.SIMPLE).summary()).contains("a covariate named SEX");
      assertThat(scan(phenotype, "recessive", "AGE,SEX"))
          .allMatch(row -> row.get(NOTE).equals("."));
    }
  }
}
