package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.MemoryJob.Plan;

/** Which files are read, and how their variants and samples are put together. */
class FileRulesTest extends ScanFixture {
  private static final String CALLS = "GT 0/0 0/1 0/1 0/0 1/1 1/1";
  private static final String THREE_CALLS = "GT 0/0 0/1 1/1";

  @Test
  void refusesLinesThatEndWithCrAlone() throws IOException {
    file(
        "a.vcf",
        vcf("A B", "1 1 . A C . . . GT 0/1 0/0").replaceAll("##.*\n", "").replace('\n', '\r'));
    assertFails("a.vcf, line 1", "LF or CRLF");
  }

  @Test
  void skipsOtherFilesAndAcceptsThoseWithoutCalls() throws IOException {
    records(record(1, CALLS));
    for (String name : List.of("a.vcf.tbi", ".b.vcf", "_b.vcf", "_old/b.vcf", "b.txt")) {
      file(name, "not VCF");
    }
    file("no-records.vcf", vcf("A B"));
    file(
        "no-samples.vcf.gz",
        "#CHROM POS ID REF ALT QUAL FILTER INFO\n1 1 rs1 A C . . .\n".replace(' ', '\t'));
    assertThat(firstColumns(7)).containsExactly("1 1 rs1 A C C 6");
    assertThat(counted("Files read")).isEqualTo(3);
    assertThat(counted("Files skipped")).isEqualTo(5);
    assertThat(run().file("_summary.txt"))
        .isEqualTo(run().summary() + SummaryFile.endOf(run().parts()));
  }

  @Test
  void acceptsCrlfAMarkBlankLinesAndARepeatedHeader() throws IOException {
    records(record(1, CALLS), record(2, CALLS.replace("GT", "GT:DP")));
    String plain = run().table("");
    String joined =
        vcf("A B C D E F", record(1, CALLS), "")
            + vcf("A B C D E F", record(2, CALLS.replace("GT", "GT:DP")));
    file("a.vcf", "\uFEFF" + joined.replace("\n", "\r\n"));
    assertThat(run().table("")).isEqualTo(plain);
  }

  @Test
  void refusesBadHeaders() {
    file("a.vcf", vcf("A B C", record(1, THREE_CALLS)) + vcf("D E F", record(2, THREE_CALLS)));
    assertFails("a.vcf, line 5", "second #CHROM line");
    file("a.vcf", vcf("A B A"));
    assertFails("a.vcf, line 2", "sample A is in the header twice");
    file("a.vcf", vcf("A B").replace('\t', ' '));
    assertFails("a.vcf, line 2", "separated by tabs");
    file("a.vcf", "##fileformat=VCFv4.3\n##source=cut");
    assertFails("a.vcf", "no #CHROM line");
    file("a.vcf", record(1, THREE_CALLS) + "\n" + vcf("A B C"));
    assertFails("a.vcf, line 1", "no #CHROM line");
  }

  @ParameterizedTest
  @CsvSource({
    "1 1e5 . A C, POS",
    "1 -1 . A C, POS",
    "1 99999999999999999999 . A C, POS",
    "1 5 .  C, REF",
    "'1 5 . A C,', ALT"
  })
  void refusesABadSite(String site, String column) {
    records(site + " . . . " + CALLS);
    assertFails("a.vcf, line 3", column);
  }

  @Test
  void numbersALineFarIntoALargeFile() {
    String[] lines = new String[40];
    Arrays.setAll(lines, i -> "1 " + i + " . A C . . " + "x".repeat(1 << 20) + " " + CALLS);
    lines[38] = record(38, "GT 0/0");
    records(lines);
    assertThatThrownBy(() -> run(new Plan(3 << 20, 4, 1))).hasMessageContaining("a.vcf, line 41 ");
  }

  @Test
  void normalisesAndSortsContigs() throws IOException {
    records(
        Stream.of(
                "chrUn_2 1",
                "chrM 3",
                "26 1",
                "MT 2",
                "25 3",
                "24 1",
                "chry 2",
                "23 1",
                "ChrX 2",
                "chr22 1",
                "10 1",
                "2 1",
                "01 5000000000",
                "Chr1 20",
                "chr1 3",
                "27 1",
                "0 1",
                "chrUn 9",
                "chr27 1")
            .map(locus -> locus + " . A C . . . " + CALLS)
            .toArray(String[]::new));
    assertThat(firstColumns(2))
        .containsExactly(
            "1 3",
            "1 20",
            "1 5000000000",
            "2 1",
            "10 1",
            "22 1",
            "X 1",
            "X 2",
            "X 3",
            "Y 1",
            "Y 2",
            "MT 1",
            "MT 2",
            "MT 3",
            "0 1",
            "27 1",
            "chr27 1",
            "chrUn 9",
            "chrUn_2 1");
  }

  @Test
  void sortsByRefThenAltAndKeepsTheSmallestId() throws IOException {
    file(
        "a.vcf",
        vcf("A B C", "1 1 rs9 AT A . . . " + THREE_CALLS, "1 1 . A TT,T . . . " + THREE_CALLS));
    file(
        "b.vcf",
        vcf("F E D", "chr1 1 rs10 AT A . . . " + THREE_CALLS, "1 1 x A T . . . " + THREE_CALLS));
    assertThat(firstColumns(7))
        .containsExactly("1 1 x A T T 6", "1 1 . A TT TT 3", "1 1 rs10 AT A A 6");
    assertThat(counted("Variants absent from some batch")).isEqualTo(1);
  }

  @Test
  void countsVariantsAsAbsentWhenNoneIsInEveryBatch() throws IOException {
    file("a.vcf", vcf("A B C", record(1, THREE_CALLS), record(2, THREE_CALLS)));
    file("b.vcf", vcf("D E F"));
    assertThat(counted("Variants absent from some batch")).isEqualTo(2);
  }

  @Test
  void aVariantRepeatedInAFileGetsOneEmptyRow() throws IOException {
    file(
        "a.vcf",
        vcf(
            "A B C",
            record(1, THREE_CALLS),
            record(2, THREE_CALLS),
            record(1, THREE_CALLS),
            "1 3 . A C,C . . . " + THREE_CALLS));
    file("b.vcf", vcf("D E F", record(1, THREE_CALLS), record(2, THREE_CALLS)));
    assertThat(results().stream().map(row -> row.equals("0 NA NA NA NA NA")))
        .containsExactly(true, false, true);
    assertThat(counted("Variants repeated within a file")).isEqualTo(2);
    assertThat(counted("NA rows")).isEqualTo(2);
  }

  @Test
  void refusesAUsableSampleWithOneVariantInTwoFiles() {
    file("a.vcf", vcf("A B C", record(1, THREE_CALLS), record(2, THREE_CALLS)));
    file("b.vcf", vcf("D", record(2, "GT 0/1")));
    file("c.vcf", vcf("E F B", record(2, THREE_CALLS), record(3, THREE_CALLS)));
    assertFails("Sample B", "1:2 A>C", "/in/a.vcf and /in/c.vcf");
    file("c.vcf", vcf("A B C", record(2, "GT 1/1 1/1 1/1")));
    assertFails("Sample A", "/in/a.vcf and /in/c.vcf");
  }

  @Test
  void allowsOverlapInOtherVariantsOrInUnusableSamples() throws IOException {
    table += "G NA\n";
    file("a.vcf", vcf("A B C G Z", record(1, THREE_CALLS + " 0/0 0/0")));
    file("b.vcf", vcf("D E F G Z", record(1, THREE_CALLS + " 0/0 0/0")));
    file("c.vcf", vcf("A D E", record(2, THREE_CALLS)));
    file("d.vcf", vcf("B C F", record(2, THREE_CALLS)));
    assertThat(firstColumns(7)).containsExactly("1 1 . A C C 6", "1 2 . A C C 6");
  }

  @Test
  void countsEachDroppedSampleOnce() throws IOException {
    flags += " --covar-name X";
    table = "IID Y X\nA 1.5 1\nB 2 3\nC NA 4\nD 3 NA\nE NA NA\n7 4 9\nG 5 2\nH 1 7\nI 8 5\n";
    file("a.vcf", vcf("A B C D E 007", record(1, CALLS)));
    file("b.vcf", vcf("A B C D E Q", record(2, CALLS)));
    file("c.vcf", vcf("007 Q", record(3, "GT 0/0 0/1")));
    file("d.vcf", vcf("H I", record(1, "GT 0/0 1/1")));
    assertThat(counted("Samples in the VCFs only")).isEqualTo(2);
    assertThat(counted("Samples in the table only")).isEqualTo(2);
    assertThat(counted("Samples used")).isEqualTo(4);
    assertThat(counted("Samples left out for a missing phenotype")).isEqualTo(2);
    assertThat(counted("Samples left out for a missing covariate")).isEqualTo(1);
  }

  @Test
  void theSummaryNamesTheCovariates() throws IOException {
    records(record(1, "GT 0/0 0/1 0/1 0/0 1/1 1/1"));
    table = ",IID,Y,AGE,PC\n0,A,1.5,3,1\n1,B,2,4,0\n2,C,4,1,5\n3,D,3,9,2\n4,E,7,2,2\n5,F,5,6,1\n";
    assertThat(run().summary()).contains("\nCovariates: none\n");
    flags += " --covar pheno.tsv";
    assertThat(run().summary()).contains("\nCovariates: AGE, PC\n");
  }

  @Test
  void refusesAScanWithNothingToTest() {
    file("a.txt", "");
    assertFails("no *.vcf", "--input");
    file("a.vcf", "#CHROM POS ID REF ALT QUAL FILTER INFO\n".replace(' ', '\t'));
    assertFails("have no samples");
    file("a.vcf", vcf("P Q R", record(1, THREE_CALLS)));
    assertFails("None of the 3 samples", "'P'", "'A'", "/pheno.tsv");
    file("a.vcf", vcf("A B C R", record(1, "GT ./. . . 0/0")));
    assertFails("no call for any of the 3 samples", "Y");
  }

  @Test
  void refusesAFileInWhichNoRecordHasCalls() throws IOException {
    file("a.vcf", vcf("A B C", record(1, THREE_CALLS), record(2, THREE_CALLS)));
    file("b.vcf", vcf("D E F", record(1, "LGT 0/0 0/1 1/1"), record(2, "PL 0,1,2 0,1,2 2,1,0")));
    assertFails("1 file is bad", "/in/b.vcf: none of its records has GT");
    file(
        "b.vcf",
        vcf("D E F", record(1, "DP 1 2 3"), record(2, THREE_CALLS), record(3, "DP 1 2 3")));
    assertThat(counted("Records without GT")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "chr2.vcf.bgz/part-00000.bgz",
    "b/chr2.vcf/part-r-00000",
    "chr2.vcf.gz/part-0-9f3a.txt.gz",
    "chr2.vcf/000000_0",
    "chr2.VCF.GZ",
    "chr2.vcf.zip"
  })
  void refusesGenotypesThatWouldBeSkipped(String name) throws IOException {
    records(record(1, CALLS));
    file(name, vcf("A B C D E F", record(2, CALLS)));
    assertFails(name, "would be lost");
    flags += " --exclude *chr2*";
    assertThat(rows()).hasSize(1);
  }

  @Test
  void aFolderNamedLikeAFileMayHoldWholeFilesAndTheirCompanions() throws IOException {
    file("b.vcf/part-0.vcf", vcf("A B C D E F", record(1, CALLS)));
    for (String name : List.of("part-0.vcf.tbi", "_SUCCESS", "README", "SHA256SUMS", "run1.log")) {
      file("b.vcf/" + name, "other");
    }
    assertThat(rows()).hasSize(1);
  }

  @Test
  void theNamesOfSkippedFilesDoNotDependOnTheirOrder() throws IOException {
    records(record(1, CALLS));
    file("a.vcf.tbi", "");
    for (int i = 0; i < 150; i++) {
      file("x.a" + i, "");
    }
    assertThat(counted("\\.tbi")).isEqualTo(1);
    assertThat(counted("other names")).isEqualTo(150);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void acceptsLinesThatEndWithTabs(int tabs, boolean crlf) throws IOException {
    String text = vcf("A B C D E F", record(1, CALLS), record(2, CALLS.replace("GT", "GT:DP")));
    file("a.vcf", text);
    String plain = run().table("");
    file("a.vcf", text.replace("\n", "\t".repeat(tabs) + (crlf ? "\r\n" : "\n")));
    assertThat(run().table("")).isEqualTo(plain);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void aTabThatEndsEveryLineIsNoCall(int tabs, boolean crlf) throws IOException {
    String end = "\t".repeat(tabs) + (crlf ? "\r\n" : "\n");
    String text = vcf("A B C D E F", record(1, CALLS), record(2, "GT 0/0 0/1 0/1 0/0 LAST"));
    file("a.vcf", text.replace("LAST", "1/1\t").replace("\n", end));
    assertThat(rows().getLast().get(Scans.OBS_CT)).isEqualTo("5");
    file("a.vcf", text.replace("LAST", "1/1").replace("\n", end));
    assertFails("a.vcf, line 4", "lacks a column");
  }

  @Test
  void refusesAContigInFullWidthDigits() {
    records("chr\uFF11 1 . A C . . . " + CALLS);
    assertFails("a.vcf, line 3", "full-width");
  }
}
