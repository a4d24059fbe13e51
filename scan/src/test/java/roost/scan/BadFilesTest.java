package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

/** No file is lost in silence, one run names all the bad ones, and --exclude gets past them. */
class BadFilesTest extends ScanFixture {
  private static final String CALLS = "GT 0/0 0/1 0/1 0/0 1/1 1/1";

  @BeforeEach
  void addAGoodFile() {
    records(record(1, CALLS));
  }

  @Test
  void namesEachOfSeveralEqualFilesAndOnlyTheFirstProblemOfEach() {
    String twiceBad =
        vcf("A B", record(2, "GT 0/0"), record(3, "GT 0/0 0/0"), record(4, "GT 0/0 0/7"));
    for (String name : List.of("x", "y")) {
      file(name + "/empty.vcf.gz", "");
      file(name + "/short.vcf", twiceBad);
    }
    assertFails(
        "4 files are bad",
        "/in/x/empty.vcf.gz: it has 0 bytes",
        "/in/y/empty.vcf.gz: it has 0 bytes",
        "/in/x/short.vcf, line 3 (1:2): it has 10",
        "/in/y/short.vcf, line 3 (1:2): it has 10");
  }

  @Test
  void namesAHundredAndCountsThemAll() {
    for (int i = 0; i < 70; i++) {
      file("empty" + i + ".vcf", "");
      file("batch" + i + ".bcf", "BCF");
    }
    assertThatThrownBy(() -> run(Plan.SIMPLE))
        .hasMessageContaining("140 files are bad")
        .satisfies(e -> assertThat(e.getMessage()).hasLineCount(101));
  }

  @Test
  void namesEveryPairOfFilesThatShareASample() {
    file("b.vcf", vcf("A", record(1, "GT 0/0")));
    file("c.vcf", vcf("A B", record(9, "GT 0/0 0/1")));
    file("d.vcf", vcf("B", record(9, "GT 0/0")));
    assertFails(
        "2 pairs",
        "/in/a.vcf and /in/b.vcf",
        "Sample B has variant 1:9 A>C in both /in/c.vcf and /in/d.vcf");
  }

  @ParameterizedTest
  @ValueSource(strings = {".bcf", ".bgen", ".pgen", ".vcf.zst", ".vcf.bz2", ".vcf.xz", ".BCF"})
  void genotypesInAnotherFormatAreAnErrorUnlessHiddenOrExcluded(String suffix) throws IOException {
    file("_old/b" + suffix, "x");
    assertThat(rows()).hasSize(1);
    file("new/b" + suffix, "x");
    assertFails("1 file is bad", "new/b" + suffix, "--exclude");
    flags += " --exclude *" + suffix;
    assertThat(rows()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "old/*, true",
    "*/b1.vcf, true",
    "*b?.vcf, true",
    "old/x[1]/b[0-9].vcf, false",
    "old/*/b[0-9].vcf, true",
    "old/*/b[!1].vcf, false",
    "old/x[1]/b1.vcf, true",
    "b1.vcf, false",
    "old, false",
    "old/x.*, false"
  })
  void excludeMatchesTheWholePathBelowTheInput(String glob, boolean matches) throws IOException {
    file("old/x[1]/b1.vcf", "");
    flags += " --exclude " + glob;
    if (matches) {
      assertThat(counted("by --exclude")).isEqualTo(1);
    } else {
      assertFails("old/x[1]/b1.vcf");
    }
  }

  @Test
  void countsSkippedFilesBySuffix() throws IOException {
    for (String name :
        List.of("a.vcf.gz.tbi", "b.vcf.gz.tbi", "c.gvcf.gz", "d.md5", "v1.2/README")) {
      file(name, "x");
    }
    assertThat(run().counters())
        .containsEntry("files skipped: .tbi", 2L)
        .containsEntry("files skipped: .gvcf.gz", 1L)
        .containsEntry("files skipped: .md5", 1L)
        .containsEntry("files skipped: other names", 1L);
    assertThat(counted(".tbi")).isEqualTo(2);
  }

  @Test
  void theSummarysCountsAreCounters() throws IOException {
    table += "G 1\n";
    assertThat(run().counters())
        .containsEntry("records", 1L)
        .containsEntry("half calls", 0L)
        .containsEntry("samples in the table only, left out", 1L)
        .containsEntry("Y: samples used", 6L)
        .containsEntry("Y: NA rows", 0L);
  }

  @Test
  void aHeaderWithOneSampleUnderBothItsNamesIsAnError() {
    table = "FID IID Y\nf A 1.5\nf B 2.25\nf C 4\nf D 3\nf E 7.5\nf F 5\n";
    file("b.vcf", vcf("A f_A", record(2, "GT 0/0 0/1")));
    assertFails("/in/b.vcf has sample A twice");
  }

  @Test
  void aLineWithOneHashIsNoComment() {
    file("b.vcf", "# made by hand\n" + vcf("A B"));
    assertFails("b.vcf, line 1", "no #CHROM line");
    file("b.vcf", vcf("A B", "#checked"));
    assertFails("b.vcf, line 3", "1 tab-separated columns");
  }

  @Test
  void readsALineThatIsLongerThanItCanHold() throws IOException {
    String unread = ":" + "255,".repeat(14 << 20) + "0";
    flags += " --min-dp 5";
    records(record(1, "GT:DP 0/0:4 0/1:9 0/1:9 0/0:9 1/1:9 1/1:9"));
    List<String> expected = results();
    StringBuilder line =
        new StringBuilder(vcf("A B C D E F", record(1, "GT:PL:DP")).stripTrailing());
    for (String call : List.of("0/0@:4", "0/1@:9", "0/1@:9", "0/0@:9", "1/1@:9", "1/1@:9")) {
      line.append('\t').append(call.replace("@", unread));
    }
    files.put("a.vcf", line.append('\n').toString().getBytes(UTF_8));
    assertThat(files.get("a.vcf").length).isGreaterThan(327_000_000);
    List<String> row = Scans.rows(run(new Plan(4 << 20, 2, 1)).table("")).getFirst();
    assertThat(String.join(" ", row)).contains(expected.getFirst());
  }
}
