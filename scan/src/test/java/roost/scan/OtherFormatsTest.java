package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.vcf.DecodeOptions;

/** BCF, BGEN, .bed and .pgen give the rows that the same calls give as VCF. */
class OtherFormatsTest extends FormatFixture {
  private static final int MAC = 12;

  @ParameterizedTest
  @CsvSource({
    "calls, calls.bcf, ''",
    "dosages, dosages.bcf, --dosage DS",
    "odd, odd.bcf, ''",
    "odd, odd.bcf, --dosage DS --min-dp 5 --half-call haploid",
    "odd, odd.bcf, --pass-only --min-gq 10 --min-dp 3",
    "dosages, " + BED + ", ''",
    "calls, " + PGEN + ", ''",
    "calls, " + PGEN + ", --pass-only --dosage DS"
  })
  void theTableAndTheCountsAreTheSame(String vcf, String names, String options) throws IOException {
    flags += " " + options;
    use(vcf + ".vcf.gz");
    MemoryJob expected = run();
    use(names);
    MemoryJob job = run();
    assertThat(job.table(""))
        .isEqualTo(
            names.equals(BED) ? Scans.withRefCell(expected.table(""), "Y") : expected.table(""));
    assertThat(job.summary().lines().skip(1))
        .isEqualTo(expected.summary().lines().skip(1).toList());
    assertThat(job.counters()).containsEntry("files read", (long) files.size());
  }

  @Test
  void aPgensDosagesAreDroppedOnlyOnRequest() throws IOException {
    use(DOSAGE_PGEN);
    assertFails("dosages.pgen", "--dosage DS", "--hard-calls");
    flags += " --hard-calls";
    assertThat(rows()).isNotEmpty();
    assertThat(counted("Records read")).isEqualTo(rows().size());
  }

  @Test
  void scansWithAndWithoutHardCallsKeepTheirGenotypesApart() {
    DecodeOptions hard = Scans.options(flags + " --hard-calls").decoding();
    assertThat(hard.toArgs()).isNotEqualTo(DecodeOptions.DEFAULT.toArgs());
    assertThat(DecodeOptions.fromArgs(hard.toArgs())).isEqualTo(hard);
  }

  @ParameterizedTest
  @CsvSource({DOSAGE_PGEN, "zlib.bgen", "zstd.bgen"})
  void dosagesAreTheSameButForRounding(String names) throws IOException {
    flags += " --dosage DS";
    use("dosages.vcf.gz");
    String expected = run().table("");
    use(names);
    String found = run().table("");
    Scans.assertMatches(found, expected, 1e-3);
    List<List<String>> wanted = Scans.rows(expected);
    for (int row = 0; row < wanted.size(); row++) {
      assertThat(Scans.number(Scans.rows(found).get(row), MAC))
          .isCloseTo(Scans.number(wanted.get(row), MAC), within(0.02));
    }
  }

  @ParameterizedTest
  @CsvSource({
    BED + ", dosages.fam",
    BED + ", dosages.bim",
    PGEN + ", calls.psam",
    PGEN + ", calls.pvar"
  })
  void aSideFileThatIsShortOrAbsentIsNamed(String names, String side) throws IOException {
    String main = use(names);
    edit(side, text -> text.replaceFirst("(.*\n){4}$", ""));
    assertFails("1 file is bad", main, side);
    files.remove(side);
    assertFails("1 file is bad", main, side, "is not beside it");
  }

  @Test
  void aFamThatLacksOneSampleShowsInTheBedsLastBits() throws IOException {
    use(BED);
    edit("dosages.fam", text -> text.replaceFirst(".*\n", ""));
    assertFails("dosages.bed", "more samples");
  }

  @Test
  void sideFilesMayBeSavedAsEditorsDo() throws IOException {
    use(BED);
    String expected = run().table("");
    for (String side : List.of("dosages.fam", "dosages.bim")) {
      edit(side, text -> "\uFEFF" + text.replace("\t", "  ").replace("\n", " \r\n") + "\r\n");
    }
    assertThat(run().table("")).isEqualTo(expected);
  }

  @Test
  void aLongListOfVariantsIsEnteredInItsMiddle() throws IOException {
    use(BED);
    List<String> expected = results();
    edit("dosages.bim", text -> text.replace("\n", " ".repeat(300_000) + "\n"));
    assertThat(results()).isEqualTo(expected);
  }

  @Test
  void familiesTellRepeatedIidsApart() throws IOException {
    use(BED);
    List<String> expected = results();
    edit("dosages.fam", text -> text.replaceAll("0\t(S\\d+)", "$1 1"));
    table = table.replace("#IID", "FID\tIID").replaceAll("(S\\d+)", "$1\t1");
    assertThat(results()).isEqualTo(expected);
  }

  @Test
  void aBedsRefIsProvisionalAndItsUnseenAlleleIsNoAlt() throws IOException {
    file("a.vcf", vcf("A B C", "X 1 . A C . . . GT 0/0 0/1 0/0", record(2, "GT 0/0 0/1 0/0")));
    files.put("b.bed", new byte[] {0x6C, 0x1B, 1, 0b01_10_11, 0b11_11_11});
    file("b.bim", "PAR1 . 0 1 A C\n1 . 0 2 0 A\n");
    file("b.fam", "D D 0 0 1 -9\nE E 0 0 1 -9\nF F 0 0 2 -9\n");
    assertThat(rows())
        .extracting(row -> row.getFirst() + " " + row.get(Scans.OBS_CT) + " " + row.get(MAC))
        .containsExactly("1 6 1", "X 5 4");
  }

  @Test
  void aBedOfRegionsIsSkippedUnlessItHasPlinksSideFiles() throws IOException {
    use("calls.bcf dosages.bim dosages.fam");
    file("targets.bed", "chr1\t100\t200\n".repeat(5));
    assertThat(run().counters())
        .containsEntry("files read", 1L)
        .containsEntry("files skipped", 3L)
        .containsEntry("files skipped: .bed", 1L);
    file("dosages.bed", "");
    assertFails("dosages.bed", "its copy may have failed");
  }

  @ParameterizedTest
  @CsvSource({"calls.bcf", PGEN})
  void theirHeadersShowTheirGenomeBuild(String names) throws IOException {
    String main = use(names);
    file("old.vcf", "##contig=<ID=1,length=249250621>\n" + vcf("Z"));
    assertFails("GRCh38, such as /in/" + main, "old.vcf");
  }
}
