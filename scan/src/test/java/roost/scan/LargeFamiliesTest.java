package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;
import roost.scan.genes.GeneText;
import roost.scan.table.PredictionList;

/** A model should leave a variant its true effect. */
class LargeFamiliesTest extends FitFixture {
  private IntPredicate measured = _ -> true;

  /** The frequency of each ALT. */
  private int percent = 50;

  /** Those from here on have no relative. */
  private int inFamilies = SAMPLES;

  private int firstScanned;

  /** The same scan without a model, with one, and with one that has not measured its shrinkage. */
  private record Three(MemoryJob plain, MemoryJob scaled, MemoryJob shrunk) {
    /** Chance moves all three alike, and by more than a tenth in a hundred families. */
    void assertUndoShrinkageOf(int column) {
      assertThat(meanOf(shrunk, column) / meanOf(plain, column)).isLessThan(0.85);
      assertThat(meanOf(scaled, column) / meanOf(plain, column)).isCloseTo(1, within(0.07));
    }
  }

  @Test
  void strangersKeepTheirEffects() throws IOException {
    Three scans = scansOfFamiliesOf(1, "Y");
    assertThat(meanOf(scans.scaled(), Scans.BETA)).isCloseTo(1, within(0.1));
    assertThat(scans.scaled().table("")).isEqualTo(scans.shrunk().table(""));
  }

  @Test
  void siblingsKeepTheirEffects() throws IOException {
    Three scans = scansOfFamiliesOf(8, "Y");
    scans.assertUndoShrinkageOf(Scans.BETA);
    assertThat(scans.scaled().summary()).contains("multiply BETA and SE by 1.");
    assertThat(scans.shrunk().summary()).contains("Warning: an earlier release fitted the model");
  }

  /** One draw of a hundred families is off by a tenth, with or without a model. */
  @Test
  void onAverageThoseAreTheTrueEffects() throws IOException {
    int draws = 8;
    double sum = 0;
    for (int i = 0; i < draws; i++) {
      sum += meanOf(scansOfFamiliesOf(8, "Y").scaled(), Scans.BETA);
    }
    assertThat(sum / draws).isCloseTo(1, within(0.1));
  }

  @Test
  void soDoThoseOfAPhenotypeThatHalfOfThemLack() throws IOException {
    measured = i -> i % 2 == 0;
    scansOfFamiliesOf(16, "Y").assertUndoShrinkageOf(Scans.BETA);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartOfTheCohortGetsTheFactorOfItsOwnKinship(boolean byFiles) throws IOException {
    inFamilies = 400;
    Files.write(folder.resolve("list"), iids.subList(inFamilies, FITTED));
    firstScanned = byFiles ? inFamilies : 0;
    Three strangers = scansOfFamiliesOf(16, byFiles ? "Y" : "Y --keep list");
    assertThat(meanOf(strangers.scaled(), Scans.BETA) / meanOf(strangers.plain(), Scans.BETA))
        .isCloseTo(1, within(0.07));

    Files.write(folder.resolve("list"), iids.subList(0, inFamilies));
    firstScanned = 0;
    files.clear();
    Three families = scansOfFamiliesOf(16, "Y --keep list");
    // Too few families to compare with the plain scan. The whole cohort's factor is under 1.3.
    assertThat(meanOf(families.scaled(), Scans.BETA) / meanOf(families.shrunk(), Scans.BETA))
        .isBetween(1.35, 1.7);
  }

  @Test
  void soDoBurdens() throws IOException {
    List<String> names = IntStream.rangeClosed(1, 8).mapToObj("3:%d:A:C"::formatted).toList();
    Files.writeString(folder.resolve("sets.txt"), "G 3 1 " + String.join(",", names));
    Files.write(folder.resolve("anno.txt"), names.stream().map(name -> name + " G LoF").toList());
    Files.writeString(folder.resolve("masks.txt"), "M LoF");
    percent = 30;

    scansOfFamiliesOf(8, "Y --sets sets.txt --aaf-bins 0.5 --build-mask sum")
        .assertUndoShrinkageOf(List.of(GeneText.HEADER.split("\t")).indexOf("BETA"));
  }

  @Test
  void aDiseasesBetaAndSeGrowAlike() throws IOException {
    Three scans = scansOfFamiliesOf(8, "CASE");
    double plain = meanOf(scans.plain(), Scans.BETA);
    double scaled = meanOf(scans.scaled(), Scans.BETA);
    double shrunk = meanOf(scans.shrunk(), Scans.BETA);

    assertThat(shrunk / plain).isLessThan(0.95);
    // An odds ratio grows a little when it is adjusted for a predictor.
    assertThat(scaled / plain).isBetween(0.95, 1.15);
    assertThat(meanOf(scans.scaled(), Scans.BETA + 1) / meanOf(scans.shrunk(), Scans.BETA + 1))
        .isCloseTo(scaled / shrunk, within(1e-4));
    assertThat(meanOf(scans.scaled(), Scans.STATISTIC))
        .isEqualTo(meanOf(scans.shrunk(), Scans.STATISTIC));
  }

  /** Each variant of chromosome 3 has an effect of 1 on Y, and is not in the model. */
  private Three scansOfFamiliesOf(int size, String chosen) throws IOException {
    contigs.clear();
    for (int variants : new int[] {250, 250, 8}) {
      contigs.add(Stream.generate(() -> inherited(size)).limit(variants).toList());
    }
    List<double[]> causal = contigs.removeLast();
    double[] y =
        each(i -> causal.stream().mapToDouble(calls -> calls[i]).sum() + random.nextGaussian() / 4);
    phenotypes.put("Y", each(i -> measured.test(i) ? y[i] : Double.NaN));
    phenotypes.put("CASE", each(i -> y[i] > 0.17 * percent ? 1 : 0));
    PredictionList model = model();
    contigs.add(causal);
    files.clear();
    batch("a.vcf", firstScanned, FITTED);
    String flags = "--region 3 --pheno-name " + chosen + COVARIATES;
    MemoryJob plain = MemoryJob.run(Scans.options(flags), table(true), files, Plan.SIMPLE);
    MemoryJob scaled = scan(flags, model, Plan.SIMPLE);
    asOfFormatSix();
    return new Three(plain, scaled, scan(flags, model, Plan.SIMPLE));
  }

  private static double meanOf(MemoryJob job, int column) {
    return Scans.rows(job.table("")).stream()
        .filter(row -> !row.get(column).equals("NA"))
        .mapToDouble(row -> Scans.number(row, column))
        .average()
        .orElseThrow();
  }

  private double[] inherited(int size) {
    double[] calls = new double[SAMPLES];
    int[] ofParents = random.ints(4L * SAMPLES, 0, 100).map(u -> u < percent ? 1 : 0).toArray();
    Arrays.setAll(
        calls,
        i -> {
          int first = 4 * (i < inFamilies ? i / size : i);
          return ofParents[first + random.nextInt(2)] + ofParents[first + 2 + random.nextInt(2)];
        });
    return calls;
  }
}
