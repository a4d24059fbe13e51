package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.table.PredictionList;

class PredictionsTest extends ScanFixture {
  private static final String CALLS = " 1 . A C . . . GT 0/0 0/1 1/1 0/0 0/1 1/1";

  @BeforeEach
  void threeContigs() {
    records("1" + CALLS, "2" + CALLS, "scaffold" + CALLS);
    flags += " --loco";
  }

  private void predictions(String text) throws IOException {
    Files.writeString(folder.resolve("Y.loco"), text);
  }

  /** Without F, who has no prediction, the standard deviation is 2. */
  @Test
  void aLinearRowTestsThePhenotypeLessItsContigsScaledPrediction() throws IOException {
    table = "IID Y\nA 3\nB 3\nC 5\nD 7\nE 7\nF 50\n";
    predictions(
        "FID_IID 0_E 0_Q 0_A 0_B 0_C 0_D 0_F \n1 0 9 0.5 0 0 0 NA \n2 -1 9 0 0 0 0 NA \n23 0 9 0 0 0.25 0 NA \n");
    List<String> found = results();
    assertThat(counted("Samples left out for a missing prediction")).isOne();
    assertThat(counted("Samples left out for a missing covariate")).isZero();
    flags = "--pheno-name Y";
    String plain = table.replace("50", "NA");
    List<String> adjusted =
        List.of(
            plain.replace("A 3", "A 2"),
            plain.replace("E 7", "E 9"),
            plain.replace("C 5", "C 4.5"));
    for (int contig = 0; contig < adjusted.size(); contig++) {
      table = adjusted.get(contig);
      assertThat(found.get(contig)).isEqualTo(results().get(contig));
    }
  }

  /** Offsets of ±log 3 give chances of 3/4 and 1/4, which on contig 2 make the score 0. */
  @Test
  void aCaseControlRowAddsItToTheLogOdds() throws IOException {
    table = "IID Y\nA 0\nB 0\nC 1\nD 1\nE 0\nF 1\n";
    predictions(
        "FID_IID A B C D E F\n1 0 0 0 0 0 0\n2 -L L L -L -L L\n23 L L L L L L\n"
            .replace("L", "1.098612"));
    List<Double> z = rows().stream().map(row -> Scans.number(row, Scans.STATISTIC)).toList();
    assertThat(z.get(0)).isCloseTo(1, within(0.02));
    assertThat(z.get(1)).isCloseTo(0, within(0.02));
    assertThat(z.get(2)).isCloseTo(1, within(0.02));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "FID_IID A B C;1 0 0 1;23 0 0 1|no line 2",
        "FID_IID A B C;1 0 0|2 predictions for 3 samples",
        "FID_IID A B C;1 0 0 inf|is no prediction",
        "FID_IID A B C;1 0 0 1;1 0 0 1|another of 1 to 23",
        "FID_IID A 0_A;1 0 1|sample A twice",
        "FID_IID a b;1 0 1|none of the table",
        "IID A B;1 0 1|FID_IID"
      })
  void refusesABadFile(String lines, String cause) throws IOException {
    predictions(lines.replace(';', '\n'));
    assertFails("/Y.loco", cause);
  }

  @Test
  void aRegionLeavesOutASampleThatAnotherContigsLineLacks() throws IOException {
    predictions("FID_IID A B C D E F\n1 0 0 1 0 0 0\n2 0 0 0 0 0 NA\n23 0 0 0 0 0 0\n");
    List<String> first = rows().getFirst();
    flags += " --region 1";
    assertThat(rows()).containsExactly(first);
  }

  @Test
  void refusesAPhenotypeThatTheListLacks() throws IOException {
    predictions("FID_IID A B C\n1 0 0 1\n");
    table = table.replace("Y", "Z");
    flags = "--pheno-name Z --loco";
    assertFails("/pred.list has no line for phenotype Z");
  }

  @Test
  void aRowWithoutGenotypesThatHidesTheCodingCostsNoPredictions() throws IOException {
    files.clear();
    records(record(1, "GT 0/1 0/0 1/1 0/0 0/1 0/1"));
    Files.writeString(folder.resolve("Y.loco"), "FID_IID A B C D E F\n1 1 -1 0.5 0 2 0\n");
    flags = "--pheno-name Y --loco";
    table = "IID Y\nA 1\nB 0\nC 1\nD 1\nE 0\nF 0\n";
    String clean = run().table("");
    table += "STRAY 7\n";
    assertThat(run().table("")).isEqualTo(clean);
  }

  @Test
  void theListsFilesLieBesideIt() throws IOException {
    String text = "A /home/my runs/s_1.loco.gz\r\nB /other/s_1.loco.gz\n\nC\ts_3.loco\n";
    assertThat(PredictionList.parse("/in/list", text, name -> !name.equals("B")).files())
        .containsExactly("/in/s_1.loco.gz", "/in/s_3.loco");
    assertThat(PredictionList.parse("/in/list", "A s.loco\nB s.loco", _ -> true).files())
        .containsExactly("/in/s.loco", "/in/s.loco");
    assertThatThrownBy(() -> PredictionList.parse("/in/list", text, _ -> true))
        .hasMessageContaining("twice");
  }
}
