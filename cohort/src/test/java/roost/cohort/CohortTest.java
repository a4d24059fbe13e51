package roost.cohort;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CohortTest {
  private static final Part WHOLE = new Part(1, 1);

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"demo", "night", "regions", "full"})
  void everySampleHasEveryVariantOnce(String name) {
    Recipe recipe = Recipe.of(Shape.of(name, 4_000_000L, 200, 1_500, Traits.ONE), 3, 1);
    List<CohortFile> files = files(recipe, WHOLE);

    assertThat(files).hasSize(200);
    assertThat(callsByVariant(files)).hasSize(recipe.variants());
    assertThat(callsByVariant(files).values()).containsOnly(1_500);
  }

  @Test
  void genomesHaveMostlyRareVariantsThatHalfOfTheBatchesDontList() {
    Recipe recipe = Recipe.of(Shape.of("genomes", 20_000_000L, null, 20_000, Traits.ONE), 3, 1);
    Map<String, Integer> listed = callsByVariant(files(recipe, WHOLE));
    Night night = recipe.batches();
    double[] copies = new double[recipe.variants()];
    for (int variant = 0; variant < copies.length; variant++) {
      for (byte call : recipe.genome().calls(variant, night)) {
        copies[variant] += call == Genome.MISSING ? 0 : call;
      }
    }

    assertThat(share(copies, 1)).isCloseTo(0.5, within(0.04));
    assertThat(share(copies, 400)).isCloseTo(0.97, within(0.015));
    assertThat(listed).hasSize(recipe.variants());
    assertThat(listed.values().stream().mapToInt(calls -> calls).average().orElseThrow())
        .isBetween(8_000.0, 15_000.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"night", "genomes"})
  void aLargeCohortHasTheBriefsSizes(String name) {
    Recipe recipe = Recipe.of(Shape.of(name, 60_000_000_000L, null, null, Traits.ONE), 3, 1);
    List<CohortFile> files = files(recipe, WHOLE);
    var sizes = files.stream().mapToLong(CohortFile::storedBytes).summaryStatistics();
    long plain =
        files.stream()
            .filter(f -> f.name().endsWith(".vcf"))
            .mapToLong(CohortFile::storedBytes)
            .sum();

    assertThat(sizes.getAverage()).isCloseTo(13e6, within(0.5e6));
    assertThat(sizes.getMin()).isBetween(30_000L, 200_000L);
    assertThat(sizes.getMax()).isBetween(300_000_000L, 2_100_000_000L);
    assertThat((double) plain / sizes.getSum()).isCloseTo(0.5, within(0.03));
  }

  @Test
  void thePartsMakeUpTheWhole() {
    Recipe recipe = Recipe.of(Shape.named("night"), 3, 1);
    List<String> names = new ArrayList<>();
    for (int part = 0; part <= 5; part++) {
      files(recipe, new Part(part, 5)).forEach(file -> names.add(file.name()));
    }
    assertThat(names)
        .containsExactlyInAnyOrderElementsOf(
            files(recipe, WHOLE).stream().map(CohortFile::name).toList());
  }

  @Test
  void aLaterNightAddsAndWithdrawsBatches() throws IOException {
    Shape shape = Shape.of("night", 20_000_000L, null, 100_000, Traits.ONE);
    Recipe second = Recipe.of(shape, 3, 2);
    CohortWriter.writeTable(second, dir);

    assertThat(callsByVariant(files(second, WHOLE)).values()).containsOnly(2_000);
    assertThat(second.batches().withdrawn().stream().mapToInt(Batch::samples).sum())
        .isBetween(800, 1_000);
    assertThat(Files.readAllLines(dir.resolve("withdrawn.txt")))
        .isNotEmpty()
        .allMatch(
            f ->
                files(Recipe.of(shape, 3, 1), WHOLE).stream()
                    .anyMatch(file -> file.name().startsWith(f + "/")));
  }

  @Test
  void phenotypesHaveTheChosenSharesMissingAndOfCases() throws IOException {
    Traits traits = new Traits(1, 1, 0.3, 0.05, false, Hits.CROWDED, false);
    Recipe recipe = Recipe.of(Shape.of("demo", 9_000_000L, null, 40_000, traits), 3, 1);
    CohortWriter.writeTable(recipe, dir);
    double[][] columns = Table.read(dir, recipe, traits.names()).phenotypes();

    assertThat(share(columns[0], 1_000)).isCloseTo(0.7, within(0.01));
    assertThat(share(columns[1], 1) / share(columns[1], 2)).isCloseTo(0.95, within(0.005));
  }

  @Test
  void aPhenomeHasRareAndCommonDiseasesAndSomeOfOneSex() throws IOException {
    Traits traits = new Traits(0, 21, 0, 0.01, true, Hits.CROWDED, false);
    Recipe recipe = Recipe.of(Shape.of("demo", 9_000_000L, null, 20_000, traits), 3, 1);
    CohortWriter.writeTable(recipe, dir);
    Table table = Table.read(dir, recipe, traits.names());
    List<Double> rates =
        Stream.of(table.phenotypes()).map(y -> 1 - share(y, 1) / share(y, 2)).sorted().toList();
    Called oneSex =
        Called.of(table.design(), table.phenotypes()[9], new double[20_000], new double[20_000]);

    assertThat(rates.getFirst()).isCloseTo(0.002, within(0.001));
    assertThat(rates.getLast()).isCloseTo(0.3, within(0.05));
    assertThat(oneSex.size()).isBetween(9_700, 10_300);
    assertThat(oneSex.width()).isEqualTo(table.design()[0].length - 1);
  }

  @Test
  void theSeedDecidesTheCohort() throws IOException {
    assertThat(wholeText(3)).isEqualTo(wholeText(3)).isNotEqualTo(wholeText(4));
  }

  private String wholeText(long seed) throws IOException {
    Recipe recipe = Recipe.of(Shape.of("demo", 2_000_000L, 40, 1_500, Traits.ONE), seed, 1);
    CohortWriter.writeTable(recipe, dir);
    return Files.readString(dir.resolve(CohortWriter.TABLE))
        + files(recipe, WHOLE).stream().map(CohortTest::text).collect(Collectors.joining());
  }

  private static double share(double[] values, double atMost) {
    return (double) IntStream.range(0, values.length).filter(i -> values[i] <= atMost).count()
        / values.length;
  }

  private static List<CohortFile> files(Recipe recipe, Part part) {
    return CohortWriter.files(recipe, part, false).toList();
  }

  private static Map<String, Integer> callsByVariant(List<CohortFile> files) {
    Map<String, Integer> calls = new HashMap<>();
    for (CohortFile file : files) {
      for (String line : text(file).lines().filter(line -> !line.startsWith("#")).toList()) {
        String[] cells = line.split("\t", -1);
        calls.merge(cells[2], cells.length - 9, Integer::sum);
      }
    }
    return calls;
  }

  private static String text(CohortFile file) {
    InputStream raw = new ByteArrayInputStream(file.bytes());
    try (InputStream in = file.name().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
      return new String(in.readAllBytes(), US_ASCII);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
