package roost.scan;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.DrawnStudy.Ancestry;
import roost.scan.DrawnStudy.Clinic;
import roost.scan.DrawnStudy.Design;
import roost.scan.DrawnStudy.Linkage;
import roost.scan.DrawnStudy.Trait;
import roost.scan.MemoryJob.Plan;
import roost.scan.rows.Levels;

/**
 * Gene tests, and the single variants of diseases, hold their level and find the true genes in
 * whole studies. The large form is -Dstudies=200, with any -Dseed, -Dsamples and -Dgenes.
 * -Dshares=true prints how often each level was reached.
 */
class DrawnStudiesTest extends ScanFixture {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int STUDIES = Integer.getInteger("studies", 6);
  private static final int SAMPLES = Integer.getInteger("samples", 3000);
  private static final int GENES = Integer.getInteger("genes", 30);

  private static final List<String> TESTS = List.of("P_BURDEN", "P_SKAT", "P_ACATV", "P");
  private static final int P_BURDEN = 11;
  private static final double LOG10_HIT = Math.log10(2.5e-6);

  /** With fewer cases, a gene may be no hit though they all carry it. */
  private static final int ENOUGH_CASES = 60;

  private static final Clinic PLAIN = new Clinic(1, 1, 0, 0, 1);

  private static final List<Trait> BOTH_KINDS =
      List.of(Trait.NORMAL, Trait.NORMAL, Trait.COMMON_DISEASE, Trait.COMMON_DISEASE);

  /** The log₁₀ P of null rows, by their kind of phenotype and their test. */
  private final Map<String, List<Double>> nulls = new TreeMap<>();

  private final List<String> faults = new ArrayList<>();

  @Test
  void studiesThatNobodyChose() throws IOException {
    for (long seed = SEED; seed < SEED + STUDIES; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      scan(
          new DrawnStudy(Design.drawn(random, SAMPLES, GENES), Ancestry.NONE, random),
          "Seed " + seed);
    }
    judge(nulls, "All studies");
    assertThat(faults).isEmpty();
  }

  @Test
  void studiesWithTwoAncestries() throws IOException {
    for (long seed = SEED; seed < SEED + STUDIES; seed++) {
      Random random = new Random(new Random(-seed).nextLong());
      Design design = Design.withGaps(random, SAMPLES, GENES, List.of(Trait.values()));
      scan(new DrawnStudy(design, Ancestry.drawn(random), random), "Seed " + seed);
    }
    judge(nulls, "All studies");
    assertThat(faults).isEmpty();
  }

  /** The first clinic has the smallest batches, and any risk. */
  @Test
  void filesMergedFromSmallBatchesThatListWhatTheyCarry() throws IOException {
    for (long seed = SEED; seed < SEED + Integer.getInteger("studies", 2); seed++) {
      Random random = new Random(new Random(~seed).nextLong());
      scan(
          new DrawnStudy(Design.merged(random, SAMPLES, GENES), Ancestry.NONE, random),
          "Seed " + seed);
    }
    judge(nulls, "All studies");
    assertThat(faults).isEmpty();
  }

  /** The clinic has a kit of its own, or its calls fail, or both. */
  @ParameterizedTest
  @CsvSource({"0.5, 0, 0.1, true", "1, 0.3, 0.2, false", "0.5, 0.1, 0.2, true"})
  void gapsInTheVariantsOfOneAncestry(
      double sites, double missing, double share, boolean byComponent) throws IOException {
    Design design = oneFile(40, BOTH_KINDS, PLAIN, new Clinic(1, sites, missing, 2, 1));
    assertSound(design, new Ancestry(share, 1, byComponent));
  }

  /** With levels, the ancestry is a column beside them. Each clinic may be several batches. */
  @ParameterizedTest
  @CsvSource({"3000, 0, false", "3000, 300, true", "150, 0, true"})
  void aBatchThatLacksTheVariantsOfOneAncestry(int batch, int level, boolean byComponent)
      throws IOException {
    List<Clinic> clinics = List.of(PLAIN, new Clinic(1, 0.5, 0, 2, 1));
    assertSound(
        new Design(
            3000,
            clinics,
            batch,
            0,
            false,
            false,
            level,
            level > 0,
            0,
            Linkage.NONE,
            40,
            25,
            BOTH_KINDS),
        new Ancestry(0.2, 1, byComponent));
  }

  @ParameterizedTest
  @CsvSource({"5, 1, STRETCH", "28, 3, NONE", "5, 10, NONE"})
  void aFileMergedFromTinyBatchesWhereTheSmallerHaveHigherValues(
      int growth, int variantsEach, Linkage linkage) throws IOException {
    List<Clinic> clinics = List.of(new Clinic(1, 1, 0, 2, 1), PLAIN);
    assertSound(
        new Design(
            3000,
            clinics,
            2,
            growth,
            true,
            true,
            0,
            false,
            0,
            linkage,
            variantsEach,
            40,
            BOTH_KINDS));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 6})
  void aKitOfMostSamplesBesideHundredsOfLevels(double share) throws IOException {
    List<Clinic> clinics =
        List.of(new Clinic(1, 1, 0.02, 0, 1), new Clinic(share, 0.6, 0.02, 2, 1));
    assertSound(
        new Design(
            3000,
            clinics,
            3000,
            0,
            false,
            true,
            12,
            true,
            0,
            Linkage.NONE,
            20,
            30,
            nCopies(3, Trait.NORMAL)),
        new Ancestry(0.05, 1, true));
  }

  private void assertSound(Design design) throws IOException {
    assertSound(design, Ancestry.NONE);
  }

  private void assertSound(Design design, Ancestry ancestry) throws IOException {
    scan(new DrawnStudy(design, ancestry, new Random(SEED)), "The study");
    assertThat(faults).isEmpty();
  }

  private static Design oneFile(int variantsEach, List<Trait> traits, Clinic... clinics) {
    return new Design(
        6000,
        List.of(clinics),
        6000,
        0,
        false,
        true,
        0,
        false,
        0,
        Linkage.NONE,
        variantsEach,
        25,
        traits);
  }

  @Test
  void aClinicOfCasesThatLacksScatteredCalls() throws IOException {
    Clinic shallow = new Clinic(0.06, 1, 0.3, 5, 1);
    assertSound(oneFile(60, nCopies(6, Trait.RARE_DISEASE), PLAIN, shallow));
  }

  /** Each has under 2% of the samples, or differs by under five standard errors. */
  @ParameterizedTest
  @CsvSource({"0.015, 6", "1, 0.11"})
  void aKitThatIsSmallOrDiffersLittle(double share, double risk) throws IOException {
    assertSound(oneFile(100, nCopies(12, Trait.NORMAL), PLAIN, new Clinic(share, 0.1, 0, risk, 1)));
  }

  @ParameterizedTest
  @EnumSource
  void threeKitsInWhichNoTwoSamplesLackTheSameCalls(Trait trait) throws IOException {
    assertSound(
        oneFile(
            60,
            nCopies(6, trait),
            new Clinic(1, 0.4, 0.2, 0, 1),
            new Clinic(1, 0.4, 0.2, 0.5, 1),
            new Clinic(0.5, 0.4, 0.2, 3, 2)));
  }

  /** Such a batch has one carrier of each variant, however small it is. */
  @ParameterizedTest
  @CsvSource({"1, 0", "10, 300"})
  void tinyBatchesThatListWhatTheyCarryWhereTheSmallerHaveHigherValues(int variantsEach, int level)
      throws IOException {
    List<Clinic> clinics = List.of(new Clinic(1, 1, 0, 2, 1), PLAIN);
    List<Trait> traits =
        nCopies(4, List.of(Trait.NORMAL, Trait.COMMON_DISEASE)).stream()
            .flatMap(List::stream)
            .toList();
    assertSound(
        new Design(
            3000,
            clinics,
            2,
            5,
            true,
            false,
            level,
            true,
            0,
            Linkage.STRETCH,
            variantsEach,
            40,
            traits));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void smallLevels(int level) throws IOException {
    List<Trait> traits = nCopies(8, Trait.COMMON_DISEASE);
    assertSound(
        new Design(
            300 * level,
            List.of(PLAIN),
            9999,
            0,
            false,
            true,
            level,
            false,
            0,
            Linkage.NONE,
            30,
            60,
            traits));
  }

  @ParameterizedTest
  @CsvSource({"RARE_DISEASE, STRETCH", "RARE_DISEASE, NONE", "LOG_NORMAL, HAPLOTYPE"})
  void skatOfResidualsThatAreNotNormal(Trait trait, Linkage linkage) throws IOException {
    assertSound(
        new Design(
            3000,
            List.of(PLAIN),
            3000,
            0,
            false,
            true,
            0,
            false,
            0,
            linkage,
            30,
            60,
            nCopies(60, trait)));
  }

  private void scan(DrawnStudy study, String label) throws IOException {
    files.clear();
    study.files().forEach(text -> file(files.size() + ".vcf", text));
    table = study.table();
    Files.writeString(folder.resolve("sets.txt"), study.sets());
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    List<Trait> traits = study.design.traits();
    int[] all = IntStream.range(0, traits.size()).toArray();
    int[] diseases = IntStream.of(all).filter(i -> traits.get(i).isDisease()).limit(4).toArray();
    Map<String, List<Double>> own = new TreeMap<>();
    String named = label + ", " + study.design + ", " + study.ancestry;

    MemoryJob genes = run(study, all, " --sets sets.txt --aaf-bins 0.5");
    for (int index : all) {
      takeGenes(study, index, Scans.rows(genes.table(DrawnStudy.name(index) + "/")), own, named);
    }
    // A single variant counts only the batches that list it, and needs their sizes as a covariate.
    if (diseases.length > 0 && !(study.design.onlyCarried() && study.design.growth() > 0)) {
      MemoryJob variants = run(study, diseases, "");
      for (int index : diseases) {
        Scans.rows(variants.table(DrawnStudy.name(index) + "/")).stream()
            .filter(row -> Integer.parseInt(row.get(1)) <= study.nullVariants())
            .filter(row -> isOwnTest(study, row))
            .forEach(row -> add(own, traits.get(index) + " variants", row.get(Scans.P)));
      }
    }
    judge(own, named);
    own.forEach((test, found) -> nulls.computeIfAbsent(test, _ -> new ArrayList<>()).addAll(found));
  }

  /** Linked variants would count one chance many times, so only a gene's first counts. */
  private static boolean isOwnTest(DrawnStudy study, List<String> row) {
    return study.design.linkage() == Linkage.NONE
        || Integer.parseInt(row.get(1)) % study.design.variantsEach() == 1;
  }

  private MemoryJob run(DrawnStudy study, int[] phenotypes, String more) throws IOException {
    String names = IntStream.of(phenotypes).mapToObj(DrawnStudy::name).collect(joining(","));
    flags = "--pheno-name " + names + " --covar-name " + study.covariates() + more;
    return run(Plan.SIMPLE);
  }

  private void takeGenes(
      DrawnStudy study,
      int index,
      List<List<String>> rows,
      Map<String, List<Double>> own,
      String label) {
    Trait trait = study.design.traits().get(index);
    boolean found = trait.isDisease() && study.cases(index) < ENOUGH_CASES;
    String ofTrue = "no row";
    for (List<String> row : rows) {
      for (int test = 0; test < TESTS.size(); test++) {
        if (row.get(2).startsWith("NULL") && row.get(4).equals("0.5")) {
          add(own, trait + " " + TESTS.get(test), row.get(P_BURDEN + test));
        }
      }
      if (row.get(2).equals(DrawnStudy.trueGene(index)) && row.get(3).equals("ALL")) {
        ofTrue = row.get(P_BURDEN + 3);
        found |= !ofTrue.equals("NA") && Math.log10(Double.parseDouble(ofTrue)) < LOG10_HIT;
      }
    }
    if (!found) {
      faults.add("%s: the true gene of a %s has %s".formatted(label, trait, ofTrue));
    }
  }

  private static void add(Map<String, List<Double>> into, String test, String p) {
    if (!p.equals("NA")) {
      into.computeIfAbsent(test, _ -> new ArrayList<>()).add(Math.log10(Double.parseDouble(p)));
    }
  }

  private void judge(Map<String, List<Double>> found, String label) {
    found.forEach(
        (test, log10Ps) ->
            Levels.excess(log10Ps).ifPresent(how -> faults.add(label + ": " + test + ": " + how)));
    if (Boolean.getBoolean("shares")) {
      System.out.println(label);
      found.forEach((test, log10Ps) -> System.out.println(shares(test, log10Ps)));
    }
  }

  /** As multiples of some levels. */
  private static String shares(String test, List<Double> log10Ps) {
    StringBuilder line = new StringBuilder("  %-26s %7d".formatted(test, log10Ps.size()));
    for (double level : new double[] {0.05, 0.01, 0.001, 0.0001}) {
      long reached = log10Ps.stream().filter(each -> each <= Math.log10(level)).count();
      line.append(" %6.2f".formatted((double) reached / log10Ps.size() / level));
    }
    return line.toString();
  }
}
