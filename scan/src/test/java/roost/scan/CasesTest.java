package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.api.BadInputException;
import roost.scan.MemoryJob.Plan;

/** Each case has input/, pheno.tsv, args, and PLINK 2's table or the words of an error. */
class CasesTest {
  private static final List<Plan> PLANS =
      List.of(Plan.SIMPLE, new Plan(5, 3, 2), new Plan(61, 40, 7), new Plan(1000, 2, 50));

  static List<Path> cases() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of("src/test/resources/cases"))) {
      return folders.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("cases")
  void givesTheExpectedResultUnderEveryPlan(Path folder) throws IOException {
    String flags = Files.readString(folder.resolve("args"));
    Path error = folder.resolve("expected-error.txt");
    if (Files.exists(error)) {
      String[] words = Files.readAllLines(error).stream().skip(1).toArray(String[]::new);
      for (Plan plan : PLANS) {
        assertThatThrownBy(() -> Scans.run(folder, flags, plan))
            .isInstanceOf(BadInputException.class)
            .hasMessageContainingAll(words);
      }
      return;
    }
    MemoryJob simple = Scans.run(folder, flags, Plan.SIMPLE);
    double tolerance = flags.contains("--dosage") ? 1e-3 : 2e-5;
    Scans.assertMatches(
        simple.table(""), Files.readString(folder.resolve("expected.tsv")), tolerance);
    for (Plan plan : PLANS) {
      MemoryJob job = Scans.run(folder, flags, plan);
      assertThat(job.table("")).as("%s", plan).isEqualTo(simple.table(""));
      assertThat(job.summary()).as("%s", plan).isEqualTo(simple.summary());
    }
  }
}
