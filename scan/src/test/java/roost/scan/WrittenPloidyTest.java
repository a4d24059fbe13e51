package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.scan.MemoryJob.Plan;
import roost.scan.joined.Form;
import roost.testing.KnownBug;

/** Other tools find in the files of roost genotypes the copies of X that a scan counts. */
class WrittenPloidyTest extends ScanFixture {
  private static final String TWO = " . A C . . . GT 0/1 0/1 0/0 0/1 0/0 1/1";
  private static final String ONE = " . A C . . . GT 0 1 0 0/1 0/0 1/1";

  private List<String> column(String file, int number) throws IOException {
    return Scans.rows(genotypes(Form.PGEN, new Plan(50, 2, 3)).file(file)).stream()
        .map(row -> row.get(number))
        .toList();
  }

  @Test
  @KnownBug("PLINK refuses a split contig, so a variant of XY amid X is written as X")
  void aVariantOfXyAmidXStaysDiploidInAPgen() throws IOException {
    records("X 40000000" + ONE, "XY 50000000" + TWO, "X 60000000" + ONE);
    assertThat(column("genotypes.pvar", 0)).filteredOn("X"::equals).hasSize(2);
  }

  @Test
  void aPgenNamesThePseudoautosomalRegionsAndMarksHaploidPeopleAsMen() throws IOException {
    records(
        "X 500000" + TWO,
        "X 2500000" + TWO,
        "X 2700000" + ONE,
        "X 2710000" + ONE,
        "X 2720000" + TWO,
        "X 50000000" + ONE,
        "X 154000000" + ONE,
        "XY 155000000" + TWO,
        "X 155100000" + TWO);
    assertThat(column("genotypes.pvar", 0))
        .containsExactly("PAR1", "PAR1", "X", "X", "X", "X", "X", "PAR2", "PAR2");
    assertThat(column("genotypes.psam", 1)).containsExactly("1", "1", "1", "NA", "NA", "NA");
  }

  @Test
  void aVcfKeepsAVagueManHaploid() throws IOException {
    flags += " --dosage DS";
    records("X 50000000 . A C . . . GT:DS 1:0.535 0:0.08 1:0.93 0:0.3 0/1:1.07 0/0:0");
    assertThat(writtenVcf(Plan.SIMPLE))
        .endsWith("\t.:0.535\t0:0.08\t1:0.93\t.:0.3\t0/1:1.07\t0/0:0\n");
  }
}
