package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What depends on both the table and the samples that have genotypes. */
class TableChoicesTest extends ScanFixture {
  @BeforeEach
  void oneVariant() {
    records(record(1, "GT 0/0 0/1 1/1 0/0 0/1 1/1"));
  }

  private void list(String text) throws IOException {
    Files.writeString(folder.resolve("list"), text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "B\nE\n",
        "\uFEFFB\r\n\r\nE",
        "0 B\nE\tE\nQ Q\n",
        "B\nE,E\n",
        "#FID\tIID\nf\tB\ng\tE\n",
        "\"why\",\"IID\"\n\"moved, left\",\"B\"\n,\"E\"\n",
        "f B 0 0 1 -9\ng E 0 0 2 -9\n"
      })
  void removingSamplesIsLikeDeletingTheirRows(String list) throws IOException {
    list(list);
    flags += " --remove list";
    List<String> removed = results();
    assertThat(counted("Samples left out by --keep or --remove")).isEqualTo(2);
    assertThat(counted("Samples in the table only")).isZero();
    assertThat(counted("Samples left out for a missing covariate")).isZero();
    list("F\nA\nC\nD\n");
    flags = "--pheno-name Y --keep list";
    assertThat(results()).isEqualTo(removed);
    flags = "--pheno-name Y";
    table = table.replaceAll("(?m)^[BE] .*\n", "");
    assertThat(results()).isEqualTo(removed);
  }

  @Test
  void aListThatMatchesNobodyIsRefusedOrNamed() throws IOException {
    list("a\nb\n");
    flags = "--pheno-name Y --keep list";
    assertFails("/list", "lists no sample", "'A'");
    flags = "--pheno-name Y --remove list";
    assertFails("/list, line 1", "may mean sample A");
    list("q\nr\n");
    assertThat(run().summary()).contains("2 of the samples in /list, such as 'q'");
    list("");
    assertThat(counted("Samples used")).isEqualTo(6);
    list("A withdrew\n");
    assertFails("/list", "start with an IID");
    list("A\n");
    flags += " --keep list";
    assertFails("leave none");
  }

  @Test
  void ranksAreAmongTheUsableSamplesWithTiesAveraged() throws IOException {
    table = "IID Y\nA -1.28155157\nB 0.25334710\nC 0.25334710\nD -0.52440051\nE NA\nF 1.28155157\n";
    List<String> quantiles = results();
    table = "IID Y\nA 1.5\nB 30\nC 30\nD 3\nE NA\nF 500\nG 2\nH 7\n";
    flags += " --rank-normal";
    assertThat(results()).isEqualTo(quantiles);
  }

  @Test
  void theSummaryNamesASkewedPhenotype() throws IOException {
    List<String> ids = IntStream.range(0, 60).mapToObj(i -> "S" + i).toList();
    file("a.vcf", vcf(String.join(" ", ids), record(1, "GT" + " 0/0 0/1 1/1".repeat(20))));
    table =
        IntStream.range(0, ids.size())
            .mapToObj(i -> ids.get(i) + " " + Math.exp(i / 8.0))
            .collect(Collectors.joining("\n", "IID Y\n", "\n"));
    assertThat(run().summary()).contains("is skewed", "--rank-normal").doesNotContain("Warning");
    flags += " --student-p";
    assertThat(run().summary()).contains("Warning", "too skewed", "Leave out --student-p");
    flags += " --rank-normal";
    assertThat(run().summary()).doesNotContain("skewed");
  }

  @Test
  void aMildSkewIsNamedWhereChanceCannotExplainIt() throws IOException {
    List<String> ids = IntStream.range(0, 3000).mapToObj(i -> "S" + i).toList();
    file("a.vcf", vcf(String.join(" ", ids), record(1, "GT" + " 0/0 0/1 1/1".repeat(1000))));
    table =
        IntStream.range(0, ids.size())
            .mapToObj(i -> ids.get(i) + " " + Math.exp(i / 1300.0))
            .collect(Collectors.joining("\n", "IID Y\n", "\n"));

    assertThat(run(MemoryJob.Plan.SIMPLE).summary()).contains("is skewed", "skewness 0.8");
  }

  @Test
  void aSkewedPhenotypeGivesNoFalseHits() throws IOException {
    List<String> ids = IntStream.range(0, 200).mapToObj(i -> "S" + i).toList();
    // One null singleton in 200 belongs to the sample with the highest value.
    file("a.vcf", vcf(String.join(" ", ids), record(1, "GT" + " 0/0".repeat(199) + " 0/1")));
    table =
        IntStream.range(0, ids.size())
            .mapToObj(i -> ids.get(i) + " " + Math.exp(i / 8.0))
            .collect(Collectors.joining("\n", "IID Y\n", "\n"));

    assertThat(Scans.number(rows().getFirst(), Scans.P)).isGreaterThan(-3);
  }

  @Test
  void aCovariateThatIsCollinearAmongTheGenotypedIsDroppedAndNamed() throws IOException {
    table = "IID Y X Z\nA 1.5 1 2\nB 2 4 8\nC 4 2 4\nD 3 7 14\nE 7.5 3 6\nF 5 5 10\nG 1 1 5\n";
    flags += " --covar-name X";
    List<String> without = results();
    flags += ",Z";
    assertThat(results()).isEqualTo(without);
    assertThat(run().summary()).contains("covariate Z is collinear");
  }

  @Test
  void aPhenotypeWithOnlyNaRowsFailsNoOther() throws IOException {
    records(record(1, "GT 0/0 0/0 0/0 0/0 0/1 1/1"));
    table = "IID Y Z\nA 1.5 3\nB 2.25 5\nC 4 4\nD 3 8\nE 7.5 NA\nF 5 NA\n";
    flags = "--pheno-name Y,Z";
    assertThat(run().summary())
        .contains("Warning: Z: not tested. Every row of Z is NA: monomorphic");
    flags = "--pheno-name Z --region 1";
    assertFails("Every row of Z is NA");
  }

  @ParameterizedTest
  @ValueSource(strings = {"A B\n", "A,B,C\nD,E,F\n", "Q A B C D\n"})
  void refusesAListWithSeveralSamplesOnALine(String list) throws IOException {
    list(list);
    flags += " --remove list";
    assertFails("/list, line 1", "several samples");
  }
}
