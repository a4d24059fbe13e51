package roost.cohort;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CohortTest {
  private static final Shape SHAPE = Shape.named("demo").sized(2_000_000, 40, 1_500);

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"demo", "full"})
  void everySampleHasEveryVariantOnce(String name) throws IOException {
    Shape shape = Shape.named(name).sized(2_000_000, 400, 1_500);
    CohortWriter.Written written = CohortWriter.write(shape, 3, dir);

    Map<String, Integer> callsByVariant = new HashMap<>();
    for (Path file : files(dir)) {
      for (String line : text(file).lines().filter(line -> !line.startsWith("#")).toList()) {
        String[] cells = line.split("\t", -1);
        callsByVariant.merge(cells[2], cells.length - 9, Integer::sum);
      }
    }
    assertThat(files(dir)).hasSize(shape.files());
    assertThat(callsByVariant).hasSize(written.variants());
    assertThat(callsByVariant.values()).containsOnly(shape.samples());
  }

  @Test
  void theSeedDecidesTheCohort() throws IOException {
    assertThat(wholeText("a", 3)).isEqualTo(wholeText("b", 3)).isNotEqualTo(wholeText("c", 4));
  }

  @Test
  void theCheckerRefusesAWrongAbsentOrMisplacedRow() throws IOException {
    int variants = CohortWriter.write(SHAPE, 3, dir).variants();
    ScanChecker checker = new ScanChecker(dir);
    List<String> right = new ArrayList<>(List.of(ScanChecker.HEADER));
    for (int variant = 0; variant < variants; variant++) {
      right.add(checker.expected(variant));
    }
    assertThat(check(right)).isEqualTo(variants);

    for (int column = 6; column <= 10; column++) {
      String[] cells = right.get(5).split("\t", -1);
      cells[column] = Double.toString(Double.parseDouble(cells[column]) * 1.001 + 1e-4);
      List<String> wrong = new ArrayList<>(right);
      wrong.set(5, String.join("\t", cells));
      assertThatThrownBy(() -> check(wrong)).hasMessageContaining("Wrong row");
    }
    assertThatThrownBy(() -> check(right.subList(0, variants))).hasMessageContaining("rows, not");
    right.add(right.remove(1));
    assertThatThrownBy(() -> check(right)).hasMessageContaining("Wrong row");
  }

  private int check(List<String> table) throws IOException {
    Path result = Files.createDirectories(dir.resolve("result"));
    Files.write(result.resolve("part-00000"), table);
    return ScanChecker.check(dir, result);
  }

  private String wholeText(String name, long seed) throws IOException {
    Path cohort = dir.resolve(name);
    CohortWriter.write(SHAPE, seed, cohort);
    StringBuilder all = new StringBuilder(Files.readString(cohort.resolve(Recipe.TABLE)));
    for (Path file : files(cohort)) {
      all.append(text(file));
    }
    return all.toString();
  }

  private static List<Path> files(Path cohort) throws IOException {
    try (Stream<Path> paths = Files.walk(cohort.resolve("vcf"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static String text(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
      return new String(in.readAllBytes(), US_ASCII);
    }
  }
}
