package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the phenotype and covariate table is read. */
class TableRulesTest extends ScanFixture {
  @BeforeEach
  void oneVariant() {
    records(record(1, "GT 0/0 0/1 0/1 0/0 1/1 1/1"));
  }

  /** Makes the table from columns, each a name and then the cells of samples A to F. */
  private void columns(String... columns) {
    StringBuilder text = new StringBuilder();
    for (int row = 0; row <= 6; row++) {
      text.append(row == 0 ? "IID" : "ABCDEF".charAt(row - 1));
      for (String column : columns) {
        text.append('\t').append(column.split(" ", -1)[row]);
      }
      text.append('\n');
    }
    table = text.toString();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#IID\tY\nA\t1.5\nB\t2.25\nC\t4\nD\t3\nE\t7.5\nF\t5",
        "\uFEFF\"IID\",\"Y\",note\r\n\"A\",\"1.5\",\"a, \"\"b\"\", c\"\r\nB,2.25,\r\nC,4,x y\r\nD, 3 ,inf\r\n,,\r\nE,7.5,1\r\nF,5,5'11\"\r\n\r\n",
        "  #FID   IID Y\n1 A   15e-1\n1 B 2.25 \n  x C +4\n0\tD 3.\nE E 7.50\n\"F 1\" F 5\n",
        "\"#IID\"\tY\nF 5\nE  7.5\nD\t\t3\nC\t4\t\nB\t2.25\nA\t1.5\n",
        "\nIID Y\rA 1.5\rB 2.25\rC 4\rD 3\rE 7.5\rF 5\r"
      })
  void readsEverySpellingOfTheSameTable(String text) throws IOException {
    List<String> expected = results();
    table = text;
    assertThat(results()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NA", "na", "NaN", "none", "NONE", ".", "", "-9", "-9.0", "\"NA\""})
  void leavesOutASampleWithAMissingCell(String cell) throws IOException {
    columns("Y " + cell + " 2.25 4 3 7.5 5", "X 1 2 3 4 5 7");
    assertThat(results().getFirst()).startsWith("5 ");
    flags += " --covar-name X";
    columns("Y 1 2.25 4 3 7.5 5", "X " + cell + " u v u v v");
    assertThat(results().getFirst()).startsWith("5 ");
  }

  @Test
  void minusNineAmongItsNeighboursNeedsAChoice() throws IOException {
    columns("Y -9 -8.2 4 3 7.5 5");
    assertFails("/pheno.tsv, line 2", "-8.2 in line 3", "--no-input-missing-phenotype");
    flags += " --no-input-missing-phenotype";
    assertThat(results().getFirst()).startsWith("6 ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "Y 1 2 3 4 5 high; X 1 2 3 4 5 9; line 7: Y has the text 'high'",
        "Y a b a b a b; X 1 2 3 4 5 9; line 2: phenotype Y has the text 'a'",
        "Y 3 3 3 NA 3 3; X 1 2 3 4 5 9; Y has the same value",
        "Y 1 2 3 4 5 6; X NA NA NA NA NA NA; column X has no value",
        "Y 1 2 3 NA NA NA; X NA NA NA 4 5 6; Y has no row",
        "Y 1 2 3 4 5 6; X 1,5 2,5 1,5 4,0 2,5 4,0; line 2: X is '1,5'",
        "Y 1 2 3 4 5 6; X 1 2 n/a 4 5 9; line 4: X has the text 'n/a'",
        "Y 1 2 3 4 5 6; X a b -Inf a b a; line 4: X is '-Inf'",
        "Y 1 1e999 3 4 5 6; X 1 2 3 4 5 9; line 3: Y is '1e999'",
        "Y 1 2 3 4 5 6; Z 1 2 3 4 5 9; no column X. Choose from: Y, Z",
        "Y 0 1 2 1 2 0; X 1 2 3 4 5 9; Y has exactly the values 0, 1 and 2",
        "Y 1 1 1 2 2 2; X 1 2 3 4 5 9; Y is fully predicted"
      })
  void refusesABadColumnBeforeReadingInput(String phenotype, String covariate, String message) {
    file("a.vcf", "not VCF");
    flags += " --covar-name X";
    columns(phenotype, covariate);
    assertFails("/pheno.tsv", message);
  }

  @Test
  void refusesABadShape() {
    table = "IID Y\nA 1\nB 2 3\n";
    assertFails("line 3", "3 cells", "header has 2");
    table = "IID Y\nA 1\nB 2\nA 3\n";
    assertFails("line 4", "IID A is repeated");
    table = "IID,Y\nA,1\n,2\n";
    assertFails("line 3", "IID is empty");
    table = "sample Y\nA 1\n";
    assertFails("line 1", "must start with IID");
    table = "IID Y Y\nA 1 2\n";
    assertFails("two columns are named Y");
    table = "";
    assertFails("empty");
  }

  @Test
  void tellsCaseControlFromItsValues() throws IOException {
    columns("Y NA 1 2 1 2 2");
    String caseControl = run().table("");
    assertThat(caseControl).contains("Z_STAT");
    assertThat(counted("cases")).isEqualTo(3);
    columns("Y NA 0 1 0 1.0 1");
    assertThat(run().table("")).isEqualTo(caseControl);

    columns("Y 0 1 2 1 2 2");
    flags = "--pheno-name Y --binary";
    assertThat(run().table("")).isEqualTo(caseControl);
    flags = "--pheno-name Y --linear";
    assertThat(run().table("")).contains("T_STAT");
    assertThat(counted("Samples used")).isEqualTo(6);
  }

  @Test
  void aTextCovariateIsOneIndicatorForEachFurtherLevel() throws IOException {
    columns("Y 1.5 2.25 4 3 7.5 5", "SITE n s é n s é", "S 0 1 0 0 1 0", "E 0 0 1 0 0 1");
    flags = "--pheno-name Y --covar-name SITE";
    List<String> asText = results();
    flags = "--pheno-name Y --covar-name S,E";
    assertThat(asText).isEqualTo(results()).containsExactly("6 3.125 1.67938 1.86081 0.203838 0.5");
  }

  @Test
  void dropsAConstantCovariateAndRefusesCollinearOnes() throws IOException {
    List<String> unadjusted = results();
    columns(
        "Y 1.5 2.25 4 3 7.5 5",
        "K 0.1 0.1 0.1 0.1 0.1 0.1",
        "C 0.1 0.7 0.3 2 5 1.1",
        "F 32.18 33.26 32.54 35.6 41 33.98");
    flags = "--pheno-name Y --covar-name K";
    assertThat(results()).isEqualTo(unadjusted);
    assertThat(run().summary()).contains("Warning: covariate K is constant");
    flags = "--pheno-name Y --covar-name C,F";
    assertFails("covariate F is collinear");
  }

  @Test
  void matchesNamesOutsideAscii() throws IOException {
    table = "IID Größe\nÅ 1.5\nà 2.25\nC 4\n";
    flags = "--pheno-name Größe";
    file("a.vcf", vcf("Å à C", record(1, "GT 0/0 0/1 0/1")));
    assertThat(counted("Samples used")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--pheno-name Y,Y",
        "--pheno-name Y --covar-name Y",
        "--pheno-name Y,kg/m2",
        "--pheno-name Y,.."
      })
  void refusesNamesThatCannotWork(String flags) {
    assertThatIllegalArgumentException().isThrownBy(() -> Scans.options(flags));
  }
}
