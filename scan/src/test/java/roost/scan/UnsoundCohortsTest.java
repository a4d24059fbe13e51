package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.testing.KnownBug;

/** Well-formed files that would give wrong rows are refused, and their sound neighbours are not. */
class UnsoundCohortsTest extends ScanFixture {
  private static final String CALLS = "GT 0/0 0/1 1/1";

  private void batchesWithContigs(String first, String second) {
    file("a.vcf", "##contig=<" + first + ">\n" + vcf("A B C", record(1, CALLS)));
    file("b.vcf", "##contig=<" + second + ">\r\n" + vcf("D E F", record(1, CALLS)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ID=chr20,length=64444167 | GRCh38",
        "ID=chrX,assembly=b38,length=156040895,species=\"Homo sapiens\" | GRCh38",
        "length=248387328,ID=NC_060925.1 | T2T-CHM13",
        "ID=22, length=\"49691432\" | NCBI36"
      })
  void twoGenomeBuildsAreRefused(String contig, String build) {
    batchesWithContigs("ID=20,length=63025520", contig);
    assertFails("GRCh37, such as /in/a.vcf", build + ", such as /in/b.vcf");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ID=20,length=62965355", "ID=3,length=64444167", "ID=1,length=249250621"})
  void lengthsThatMerelyDifferProveNothing(String contig) throws IOException {
    batchesWithContigs("ID=20,length=63025520", contig);
    assertThat(rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GT:DS 0/0:2 0/1:1 1/1:0.1 0/0:0 0/1:1 0/1:1",
        "GT:GP 0/0:0,0,1 0/1:0,1,0 1/1:1,0,0 ./. 0/0 0/0",
        "GT:HDS 0:1 1:0 0:0.9 1:0 0|0:1,1 0|1:1,0"
      })
  void dosagesThatWereNotTurnedWithTheirCallsAreRefused(String calls) throws IOException {
    records(record(7, calls));
    assertThat(rows()).hasSize(1);
    flags += " --dosage DS";
    assertFails("a.vcf, line 3 (1:7)", "opposite dosage");
  }

  @Test
  void soAreManyVagueOnes() {
    flags += " --dosage DS";
    file("a.vcf", vcf("A B C D E F G H I J", record(1, "GT:DS" + " 0/0:1.3 1/1:0.6".repeat(5))));
    assertFails("opposite dosage");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GT:DS 0/0:2 0/1:1 1/1:2 0/1:0 0/1:2 0/1:1",
        "GT:DS 0/0:1.2 0/1:1 0/1:1 0/1:0.8 ./.:2 0/1:1"
      })
  void aFewDiscordantOrVagueDosagesAreRead(String calls) throws IOException {
    flags += " --dosage DS";
    records(record(1, calls));
    assertThat(results().getFirst()).startsWith("6 ");
  }

  @Test
  void carriersAndGapsWithoutAnyReferenceCallAreRefused() throws IOException {
    String severalAlts = "1 2 . A C,G . . . GT 2/2 1/1 1/2 0/1 0/2 1";
    records(severalAlts);
    assertThat(rows()).hasSize(2);
    records(record(1, "GT 0/1 ./. 1/1 ./. 0/1 0/1"), severalAlts);
    assertFails("no 0/0", "joint-call");
    file("b.vcf", vcf("Z", record(1, "GT 0")));
    assertThat(rows()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"., 0/1 ./. ./., true", "., 0/1 0/1 1/1, false", "PR, 0/1 ./. ./., false"})
  void strayReferenceCallsExcuseNoCohortOfManyGaps(String info, String calls, boolean refused)
      throws IOException {
    String[] records = new String[100];
    Arrays.setAll(
        records,
        i ->
            "1 %d . A C . . %s GT %s 0/1 1/1 %s"
                .formatted(1 + i, info, i < 3 ? "0/0" : "./.", calls));
    records(records);
    if (refused) {
      assertFails("only 3 of 0/0", "joint-call");
    } else {
      assertThat(rows()).hasSize(records.length);
    }
  }

  @Test
  void referenceCallsThatAllFailTheirFilterDoNotCount() {
    flags += " --pass-only";
    file("a.vcf", vcf("A B C", record(1, "GT 0/1 1/1 0/1")));
    file("b.vcf", vcf("D", "1 1 . A C . RefCall . GT 0/0"));
    assertFails("no 0/0", "joint-call");
  }

  @ParameterizedTest
  @CsvSource({"--min-dp, DP, GQ", "--min-gq, GQ, DP"})
  void aFilterWhoseFieldNoCallHasIsRefused(String option, String field, String other)
      throws IOException {
    flags += " " + option + " 5";
    file("a.vcf", vcf("A B C", record(1, "GT:" + other + ":" + field + " 0/0:9 0/1:9:. 1/1")));
    assertFails(option, "has " + field);
    file("b.vcf", vcf("D", record(1, "GT:" + field + " 0/1:9")));
    assertThat(results().getFirst()).startsWith("4 ");
  }

  @ParameterizedTest
  @CsvSource({"GENOTYPED, 2", "GENOTYPED_ONLY;PASS, 2", "GENOTYPED;LowR2, 1", "PASS;q10, 1"})
  void beingOnTheArrayIsNoFailure(String filter, int rows) throws IOException {
    flags += " --pass-only";
    file("a.vcf", vcf("A B C", record(1, CALLS), "1 2 . A C . " + filter + " . " + CALLS));
    assertThat(rows()).hasSize(rows);
  }

  @Test
  void inARegionOnePhenotypeWithOnlyNaRowsFailsNoOther() throws IOException {
    table = "IID Y Z\nA 1.5 NA\nB 2.25 NA\nC 4 NA\nD 3 1.5\nE 7.5 3\nF 5 8\n";
    records(record(1, CALLS + " 0/0 0/0 0/0"));
    flags = "--pheno-name Y,Z";
    flags += " --region 1";
    assertThat(run().summary()).contains("not tested. Every row of Z is NA");
  }

  @Test
  void theSameIdsAtShiftedPositionsAreRefused() {
    for (int shift : new int[] {0, 5000}) {
      String[] records = new String[30];
      Arrays.setAll(records, i -> "1 %d rs%d A C . . . %s".formatted(shift + i + 1, i + 1, CALLS));
      file(shift + ".vcf", vcf(shift == 0 ? "A B C" : "D E F", records));
    }
    assertFails("build");
  }

  @Test
  void onePersonFilesWithSomeReferenceCallsAreRefused() {
    onePersonFiles(1);
    assertFails("joint-call");
  }

  private void onePersonFiles(int fifthsOfReference) {
    for (int person = 0; person < 6; person++) {
      int first = 1 + person;
      String[] records = new String[20];
      Arrays.setAll(
          records, i -> record(first + 2 * i, i % 5 < fifthsOfReference ? "GT 0/0" : "GT 0/1"));
      file(person + ".vcf", vcf(Character.toString('A' + person), records));
    }
  }

  @Test
  void aCodeAmongRealValuesIsRefused() {
    table = "IID Y\nA 71.5\nB 99\nC 104.2\nD 99\nE 87.5\nF 99\n";
    records(record(1, CALLS + " 0/0 0/1 0/1"));
    assertFails("--missing-code");
  }

  private void batch(String samples, int count, IntFunction<String> site) {
    String[] records = new String[count];
    Arrays.setAll(records, i -> site.apply(i + 1) + " . . . " + CALLS);
    file(samples.charAt(0) + ".vcf", vcf(samples, records));
  }

  @ParameterizedTest
  @CsvSource({"1,50000", "NA,0", "NC_000001.11,0"})
  void aSparseBatchWithOtherPlacesShowsAmongDenseOnes(String contig, int shift) {
    batch("A B C", 6000, i -> "1 %d rs%d A C".formatted(i, i));
    batch("G H I", 6000, i -> "1 %d rs%d A C".formatted(i, i));
    batch("D E F", 60, i -> "%s %d rs%d C A".formatted(contig, shift + 100 * i, 100 * i));
    assertFails("build", "/in/D.vcf");
    flags += " --region 1:100-200";
    assertFails("build", "/in/D.vcf");
  }

  @Test
  void strayProbesAndIdsReusedOnOtherChromosomesProveNoOtherBuild() throws IOException {
    batch("A B C", 500, i -> "1 %d rs%d A C".formatted(i, i));
    batch("D E F", 500, i -> "1 %d rs%d A C".formatted(i <= 8 ? 9000 + i : i, i));
    batch("B C D", 500, i -> "2 %d rs%d A C".formatted(i, i));
    assertThat(rows()).hasSize(1008);
  }

  @Test
  void aBatchOnTheOtherStrandIsRefusedWithoutPrToo() throws IOException {
    batch("A B C", 40, i -> "1 " + i + " . A C");
    batch("D E F", 40, i -> "1 " + i + (i <= 2 ? " . T G" : " . A C"));
    assertThat(rows()).hasSize(42);
    batch("D E F", 40, i -> "1 " + i + (i <= 20 ? " . T G" : " . A C"));
    assertFails("strand", "20 of 40 SNPs", "/in/D.vcf");
  }

  @Test
  void batchesThatEachClaimTheOthersAltAsRefAreRefused() throws IOException {
    batch("A B C", 40, i -> "1 " + i + " . A C");
    batch("D E F", 40, i -> "1 " + i + (i <= 2 ? " . C A" : " . A C"));
    assertThat(rows()).hasSize(42);
    batch("D E F", 40, i -> "1 " + i + " . C A");
    assertFails("--ref-first", "40 of 40 SNPs", "/in/A.vcf", "/in/D.vcf");
    flags += " --region 1:7-7";
    assertFails("--ref-first");
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "PR"})
  void anArrayThatIsFlippedOnlyWhereTheAllelesDontShowItIsRefused(String info) throws IOException {
    table =
        IntStream.range(0, 400)
            .mapToObj(i -> "S%d %d\n".formatted(i, i * i % 17))
            .collect(joining("", "IID Y\n", ""));
    palindromes(0, 0, info, _ -> false);
    palindromes(200, 0.15, "PR", _ -> false);
    assertThat(Scans.rows(run(MemoryJob.Plan.SIMPLE).table(""))).hasSize(300);
    palindromes(200, 0.15, "PR", snp -> snp % 2 == 0);
    assertThatThrownBy(() -> run(new MemoryJob.Plan(9000, 2, 3)))
        .hasMessageContainingAll("A/T and C/G", "opposite frequency", "/in/200.vcf");
  }

  /** A batch of 200, whose frequencies have drifted from the first's by an Fst. */
  private void palindromes(int first, double drift, String info, IntPredicate flipped) {
    Random shared = new Random(1);
    Random own = new Random(2 + first);
    String[] records = new String[300];
    for (int snp = 0; snp < records.length; snp++) {
      double base = shared.nextDouble(0.02, 0.98);
      double frequency = base + own.nextGaussian() * Math.sqrt(2 * drift * base * (1 - base));
      Supplier<String> allele = () -> own.nextDouble() < frequency ? "1" : "0";
      records[snp] =
          "1 %d . %s . . %s GT %s"
              .formatted(
                  1 + snp,
                  flipped.test(snp) ? "T A" : "A T",
                  info,
                  Stream.generate(() -> allele.get() + "/" + allele.get())
                      .limit(200)
                      .collect(joining(" ")));
    }
    String ids = IntStream.range(first, first + 200).mapToObj(i -> "S" + i).collect(joining(" "));
    file(first + ".vcf", vcf(ids, records));
  }

  @Test
  void onePersonFilesOfTwoArraysAreRead() throws IOException {
    for (int person = 0; person < 6; person++) {
      int own = person;
      String[] records = new String[40];
      Arrays.setAll(records, i -> record(1 + i + own % 2 * 30, i % 6 == own ? "GT 0/0" : "GT 0/1"));
      file(person + ".vcf", vcf(Character.toString('A' + person), records));
    }
    assertThat(rows()).hasSize(70);
  }

  @Test
  void mergingOnePersonFilesHidesNothing() {
    records(
        IntStream.rangeClosed(1, 100)
            .mapToObj(i -> record(i, "GT 0/1 1/1 ./. ./. ./. " + (i % 2 == 0 ? "0/0" : "./.")))
            .toArray(String[]::new));
    assertFails("joint-call");
  }

  @Test
  void aRegionWhoseBatchesAgreeReadsNothingElse() throws IOException {
    flags += " --region 1:1-5";
    IntFunction<String> site = i -> "1 %d rs%d A C".formatted(i <= 5 ? i : 90_000 + i, i);
    batch("A B C", 50, site);
    batch("D E F", 50, site);
    assertThat(run().mostKeysReduced()).isEqualTo(5);
  }

  @Test
  @KnownBug("A region reads all that is kept if it doesn't show that the batches agree")
  void aRegionThatOneBatchLacksReadsLittleElse() throws IOException {
    flags += " --region 1:1-5";
    batch("A B C", 50, i -> "1 %d rs%d A C".formatted(i <= 5 ? i : 90_000 * i, i));
    batch("D E F", 45, i -> "1 %d rs%d A C".formatted(90_000 * (i + 5), i + 5));
    assertThat(run().mostKeysReduced()).isLessThan(50);
  }

  @Test
  void aRegionHasItsBuildJudgedByTheWholeGenome() {
    aRegionOfTwoBuilds();
    assertFails("build");
  }

  private void aRegionOfTwoBuilds() {
    flags += " --region 1:3-3";
    batch("A B C", 30, i -> "1 %d rs%d A C".formatted(i, i));
    batch("D E F", 30, i -> "1 %d rs%d A C".formatted(800_000 + i, i));
  }

  @Test
  void aProbeThatOneBatchRepeatsShowsNoAgreement() {
    flags += " --region 1:1-100";
    IntUnaryOperator place = i -> i <= 5 ? 10 * Math.max(2, i) : 90_000 + 10 * i;
    batch("A B C", 50, i -> "1 %d %s A C".formatted(place.applyAsInt(i), i <= 5 ? "." : "rs" + i));
    batch("D E F", 50, i -> "1 %d rs%d A C".formatted(place.applyAsInt(i) + 1 + i % 2, i));
    assertFails("build");
  }

  @Test
  void anIndelThatIsNotLeftAlignedIsNamedIfABatchLacksIt() throws IOException {
    batch("A B C", 2, i -> i == 1 ? "1 100 . CA C" : "1 200 . TGT T");
    batch("D E F", 2, i -> i == 1 ? "1 101 . TT T" : "1 200 . TGT T");
    assertThat(counted("Indels that are not left-aligned")).isEqualTo(1);
    assertThat(run().summary()).contains("--fasta");
  }

  @Test
  @KnownBug("Sparse batches on two builds pass without contig lengths and rsIDs")
  void unnamedSnpsAtShiftedPositionsAreRefused() {
    batch("A B C", 30, i -> "1 %d . A C".formatted(1000 * i));
    batch("D E F", 30, i -> "1 %d . A C".formatted(1000 * i + 7 * i * i));
    assertFails("build");
  }

  @Test
  @KnownBug("One-person files pass if 40% of their calls are 0/0")
  void onePersonFilesWithManyReferenceCallsAreRefused() {
    onePersonFiles(2);
    assertFails("joint-call");
  }

  @Test
  @KnownBug("A code for missing that is as rare as the real values is fitted as a number")
  void aRareCodeAmongRealValuesIsRefused() {
    table = "IID Y\nA 71.5\nB 99\nC 104.2\nD 93\nE 87.5\nF 101\n";
    records(record(1, CALLS + " 0/0 0/1 0/1"));
    assertFails("--missing-code");
  }
}
