package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.scan.cells.Row;
import roost.scan.rows.DrawnStudy.Group;

/**
 * Demands both the null level and the true hits of linear phenotypes, in drawn studies. A large
 * sweep is -Dstudies=40 -Dpeople=100000 -Dvariants=2000, from any -Dseed.
 */
class CalibrationSweepTest {
  private static final int PEOPLE = Integer.getInteger("people", 20_000);
  private static final int VARIANTS_EACH = Integer.getInteger("variants", 400);
  private static final int PHENOTYPES = 8;
  private static final double HIT = Math.log10(5e-8);

  private record Kind(String name, Supplier<int[]> carriers) {}

  @TempDir Path folder;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("studies", 3))
        .map(i -> i + Long.getLong("seed", 1));
  }

  /** Fewer carriers than these can't show which group they come from. */
  private static List<Kind> kindsOf(DrawnStudy study) {
    int[] everyone = study.everyone();
    List<Kind> kinds = new ArrayList<>();
    kinds.add(new Kind("anyone", () -> some(study, everyone, 1)));
    for (Group group : study.groups) {
      int[] own = group.members();
      kinds.add(new Kind(group.name(), () -> some(study, own, group.takesTwo() ? 12 : 4)));
      kinds.add(
          new Kind(
              "mostly " + group.name(),
              () -> {
                int[] inside = some(study, own, 12);
                int[] outside = study.pick(everyone, inside.length / 2);
                return IntStream.concat(Arrays.stream(inside), Arrays.stream(outside))
                    .distinct()
                    .toArray();
              }));
    }
    return kinds;
  }

  private static int[] some(DrawnStudy study, int[] among, int least) {
    return study.pick(among, (int) study.logUniform(least, Math.min(3000, among.length / 2.0)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nullVariantsKeepTheirLevel(long seed) throws IOException {
    DrawnStudy study = new DrawnStudy(seed, PEOPLE);
    study.addUnevenPhenotypes(PHENOTYPES);
    assertThat(excesses(study, kindsOf(study))).isEmpty();
  }

  /** The wild values show their group where a few carriers can't, and many carriers hide none. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soDoThoseWithFewestAndMostCarriersInGroupsWithWildValues(long seed) throws IOException {
    DrawnStudy study = new DrawnStudy(seed, PEOPLE);
    List<Kind> kinds = new ArrayList<>();
    for (Group group : study.groups) {
      int[] own = group.members();
      study.addWildPhenotype(group);
      kinds.add(new Kind("few of " + group, () -> study.pick(own, study.random.nextInt(2, 4))));
      // Chance gives any other group a mean of its own, which all of its halves share.
      if (group.mark() == DrawnStudy.Mark.TERM) {
        kinds.add(new Kind("half of " + group, () -> study.pick(own, own.length / 2)));
      }
    }
    assertThat(excesses(study, kinds)).isEmpty();
  }

  private List<String> excesses(DrawnStudy study, List<Kind> kinds) throws IOException {
    List<int[]> variants =
        kinds.stream()
            .flatMap(kind -> Stream.generate(kind.carriers).limit(VARIANTS_EACH))
            .toList();
    List<String> excesses = new ArrayList<>();
    study
        .scan(variants, study.everyone(), folder)
        .forEach(
            (name, rows) -> {
              for (int i = 0; i < kinds.size(); i++) {
                String what =
                    "%s, carried by %s: ".formatted(study.story.get(name), kinds.get(i).name);
                List<Row> own = rows.subList(i * VARIANTS_EACH, (i + 1) * VARIANTS_EACH);
                Levels.excess(own.stream().map(Row::log10P).toList())
                    .ifPresent(how -> excesses.add(what + how));
              }
            });
    return excesses;
  }

  /** The covariates have no say in who carries these. */
  @ParameterizedTest
  @MethodSource("seeds")
  void trueHitsSurvive(long seed) throws IOException {
    DrawnStudy study = new DrawnStudy(seed, PEOPLE);
    List<int[]> variants = new ArrayList<>();
    for (int count : new int[] {5, 5, 8, 8, 40, 40, 300, 300, 1500, 1500}) {
      int[] carriers = study.pick(study.everyone(), count);
      double[] effects = new double[study.people];
      double effect = count < 10 ? 20 : 14 / Math.sqrt(count * (1 - (double) count / study.people));
      Arrays.stream(carriers).forEach(i -> effects[i] = effect);
      double skew = variants.size() % 2 == 0 ? 0.001 : 0.4;
      study.phenotype(
          "Y" + variants.size(),
          i -> effects[i] + Math.exp(skew * study.random.nextGaussian()) / skew);
      variants.add(carriers);
    }
    Map<String, List<Row>> rows = study.scan(variants, study.everyone(), folder);
    assertThat(IntStream.range(0, variants.size()).mapToObj(i -> rows.get("Y" + i).get(i)))
        .allMatch(row -> row.log10P() < HIT);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theOrderOfRowsAndSamplesChangesNoP(long seed) throws IOException {
    DrawnStudy study = new DrawnStudy(seed, PEOPLE);
    study.addUnevenPhenotypes(PHENOTYPES);
    List<int[]> variants =
        kindsOf(study).stream().flatMap(kind -> Stream.generate(kind.carriers).limit(40)).toList();
    Map<String, List<Row>> shuffled =
        study.scan(variants, study.pick(study.everyone(), study.people), folder);
    study
        .scan(variants, study.everyone(), folder)
        .forEach(
            (name, rows) -> {
              for (int i = 0; i < rows.size(); i++) {
                assertThat(shuffled.get(name).get(i).log10P())
                    .as("%s", rows.get(i))
                    .isCloseTo(rows.get(i).log10P(), within(1e-3));
              }
            });
  }
}
