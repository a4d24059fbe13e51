package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that are kept with NA, and the edges of the case/control fit. */
class UntestableVariantsTest extends ScanFixture {
  @ParameterizedTest
  @CsvSource({
    "0/0 0/1 ./. ./. 1/1 ./., 3, too few called samples",
    "0/0 0/1 1/1 0/1 ./. ./., 4, covariates collinear",
    "0/0 0/0 0/0 0/0 0/0 0/0, 6, monomorphic",
    "0/1 0/1 0/1 ./. 0/1 0/1, 5, monomorphic",
    "0/0 0/0 0/0 0/0 1/1 1/1, 6, monomorphic",
    "0/0 0/1 1/1 ./. 0/0 0/1, 5, perfect fit"
  })
  void keepsTheRowAndCountsTheReason(String calls, int called, String reason) throws IOException {
    flags += " --covar-name SITE";
    table = "IID Y SITE\nA 0.1 n\nB 0.4 n\nC 0.7 n\nD 9 n\nE 1.3 s\nF 1.6 s\n";
    records(record(1, "GT " + calls));
    assertThat(results().getFirst()).startsWith(called + " NA NA NA NA ");
    assertThat(counted(reason)).isEqualTo(1);
  }

  @Test
  void caseControlNeedsACalledCaseAndACalledControl() throws IOException {
    table = "IID Y\nA 1\nB 1\nC 1\nD 1\nE 2\nF 2\n";
    records(record(1, "GT 0/0 0/1 0/1 1/1 ./. ./."));
    assertThat(results()).containsExactly("4 NA NA NA NA 0.5");
  }

  @Test
  void aSiteWithOnlyControlsAddsNothingToTheScoreTest() throws IOException {
    file("a.vcf", vcf("A B C D E F G H", record(1, "GT 0/0 0/1 0/1 0/0 1/1 1/1 1/1 0/1")));
    table = "IID Y SITE\nA 1 n\nB 1 n\nC 2 n\nD 1 n\nE 2 n\nF 2 n\n";
    String withoutThatSite = results().getFirst();
    table += "G 1 s\nH 1 s\n";
    flags += " --covar-name SITE";
    assertThat(withoutThatSite).isEqualTo("6 2 1 2 NA 0.5");
    assertThat(results()).containsExactly("8 2 1 2 NA 0.5625");
  }
}
