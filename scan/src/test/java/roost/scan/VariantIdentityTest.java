package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which records of which files are one variant. Batch a has samples A to C, and b has D to F. */
class VariantIdentityTest extends ScanFixture {
  private static final String A_CALLS = " GT 0/0 0/1 0/1";
  private static final String B_CALLS = " GT 0/0 1/1 1/1";
  private static final String REFERENCE = " GT 0/0 0/0 0/0";

  private void batchA(String... records) {
    file("a.vcf", vcf("A B C", records));
  }

  private void batchB(String... records) {
    file("b.vcf", vcf("D E F", records));
  }

  /** The results of one file that has these calls for all six samples. */
  private List<String> resultsOf(String... calls) throws IOException {
    files.clear();
    String[] records = new String[calls.length];
    for (int i = 0; i < calls.length; i++) {
      records[i] = record(i, "GT " + calls[i]);
    }
    records(records);
    return results();
  }

  @ParameterizedTest
  @CsvSource({
    "10 . CAG TAG, 1 10 . C T",
    "10 . CAG CTG, 1 11 . A T",
    "10 . cag CAt, 1 12 . G T",
    "10 . CAAA CAA, 1 10 . CA C",
    "10 . GCAT GCACAT, 1 10 . G GCA",
    "10 . GGCA GGT, 1 12 . CA T",
    "10 . ACGT ATTT, 1 11 . CG TT",
    "10 . CNG TNG, 1 10 . C T",
    "10 . CRG TRG, 1 10 . CRG TRG",
    "10 . CA *, 1 10 . CA *",
    "10 . CA CA[2:5[, 1 10 . CA CA[2:5["
  })
  void allelesTakeTheirShortestForm(String written, String printed) throws IOException {
    batchA("1 " + written + " . . ." + A_CALLS);
    batchB(printed + " . . ." + B_CALLS);
    assertThat(firstColumns(5)).containsExactly(printed);
    assertThat(results().getFirst()).startsWith("6 ");
  }

  @Test
  void aPaddedAndAPlainFormInOneFileAreARepeat() throws IOException {
    batchA(
        "1 1 . A C . . ." + A_CALLS, "1 9 . GC GT . . ." + A_CALLS, "1 10 . C T . . ." + A_CALLS);
    assertThat(results().getLast()).isEqualTo("0 NA NA NA NA NA");
  }

  @Test
  void symbolicAllelesDifferByTheirEnds() throws IOException {
    batchA(
        "1 10 far N <DEL> . . CIEND=0,5;END=1000;SVLEN=-5" + A_CALLS,
        "1 10 near N <DEL> . . END=90" + A_CALLS,
        "1 10 open N <DEL> . . END=.;SVEND=7" + A_CALLS);
    batchB(
        "1 10 x N <DUP>,<DEL> . . SVLEN=7,-80 GT 0/0 2/2 1/2",
        "1 10 y N <DUP> . . SVLEN=8" + B_CALLS);
    assertThat(firstColumns(7))
        .containsExactly(
            "1 10 open N <DEL> <DEL> 3",
            "1 10 near N <DEL> <DEL> 6",
            "1 10 far N <DEL> <DEL> 3",
            "1 10 x N <DUP> <DUP> 3",
            "1 10 y N <DUP> <DUP> 3");
    batchB("1 10 . N <DEL> . . END=9e3" + B_CALLS);
    assertFails("b.vcf, line 3 (1:10)", "END '9e3'");
  }

  @Test
  void ofSeveralSymbolicAllelesEachHasItsOwnEnd() throws IOException {
    batchA("1 10 . N <DEL>,<DEL>,<INS> . . END=510;SVLEN=100,500,40 GT 0/1 2/3 1/2");
    batchB(
        "1 10 long N <DEL> . . END=510" + B_CALLS,
        "1 10 short N <DEL> . . END=110;SVLEN=100" + B_CALLS,
        "1 10 new N <INS> . . END=10;SVLEN=40" + B_CALLS);
    assertThat(firstColumns(7))
        .containsExactly(
            "1 10 short N <DEL> <DEL> 6", "1 10 long N <DEL> <DEL> 6", "1 10 new N <INS> <INS> 6");
  }

  @Test
  void noAltCountsForEachVariantThatItsBatchDoesNotList() throws IOException {
    batchA("1 1 . A C,G . . . GT 0/2 0/1 0/1", "1 1 . AT A . . ." + A_CALLS);
    batchB("1 1 . A . . . . GT 0/0 0/0 ./.", "1 2 . C . . . ." + REFERENCE);
    file("b2.vcf", vcf("F E D", "1 1 . A G . . . GT 1/1 0/1 0/0"));
    assertThat(firstColumns(7))
        .containsExactly("1 1 . A C C 5", "1 1 . A G G 6", "1 1 . AT A A 3", "1 2 . C . . 3");
    assertThat(results().subList(0, 2))
        .isEqualTo(resultsOf("0/0 0/1 0/1 0/0 0/0 ./.", "0/1 0/0 0/0 0/0 0/1 1/1"));
  }

  @Test
  void aCallOfAnAlleleThatAltLacksIsMissing() throws IOException {
    batchA("1 1 . A C . . ." + A_CALLS);
    batchB("1 1 . A . . . . GT 0/0 0/1 1");
    assertThat(counted("Calls of allele 1 where ALT is a dot")).isEqualTo(2);
    assertThat(results()).isEqualTo(resultsOf("0/0 0/1 0/1 0/0 ./. ./."));
  }

  @Test
  void noAltDoesNotHideASampleThatTwoBatchesHave() {
    batchA("1 1 . A C . . ." + A_CALLS);
    file("b.vcf", vcf("C D E", "1 1 . A . . . ." + REFERENCE));
    assertFails("Sample C", "1:1 A>C", "/in/a.vcf and /in/b.vcf");
  }

  @ParameterizedTest
  @CsvSource({
    "C A . . PR GT 1/1 0/0 0/0, ''",
    "CT AT . . AC=2;PR GT 1 0|0 0, ''",
    "'C G,A . . PR GT 1/2 0/0 0/0', ''",
    "C A . . PR GT:DS 0/0:2 0/1:0 0/0:0, --dosage DS"
  })
  void aProvisionalRecordIsTurnedRound(String record, String flag) throws IOException {
    flags += " " + flag;
    batchA("1 1 rs2 A C . . ." + A_CALLS);
    batchB("1 1 rs1 " + record);
    assertThat(firstColumns(7).getFirst()).isEqualTo("1 1 rs1 A C C 6");
    assertThat(counted("Records with PR that were turned round")).isEqualTo(1);
    assertThat(results().subList(0, 1)).isEqualTo(resultsOf("0/0 0/1 0/1 0/0 1/1 1/1"));
  }

  @ParameterizedTest
  @CsvSource({
    "A C . . ., C A . . .",
    "AG CT . . PR, CT AG . . PR",
    "A C . . ., C A . . PRECISE",
    "A C . . ., G T . . PR"
  })
  void anyOtherDisagreementKeepsItsRowsApart(String first, String second) throws IOException {
    batchA("1 1 . " + first + A_CALLS, "1 2 . A C . . ." + A_CALLS);
    batchB("1 1 . " + second + B_CALLS, "1 2 . N <DEL> . . ." + B_CALLS);
    assertThat(rows()).hasSize(4);
    assertThat(counted("Positions whose rows disagree")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "rs9, rs10",
    "rs1, rs007",
    "rs, rs1",
    "1:1:A:C, rs5",
    "1:1:A:C, x;rs5",
    "GSA-rs5, AX-1",
    "., rs1x",
    "rs99999999999999999999, rs999999999999999999"
  })
  void theIdIsTheBytewiseSmallestThatListsAnRsIdOrElseOfAll(String larger, String smaller)
      throws IOException {
    batchA("1 1 " + larger + " A C . . ." + A_CALLS);
    batchB("1 1 " + smaller + " A C . . ." + B_CALLS);
    assertThat(firstColumns(3)).containsExactly("1 1 " + smaller);
  }

  @Test
  void noAltTwiceInAFileCountsOnceWithTheCallsOfBoth() throws IOException {
    batchA("1 1 . A C,G . . . GT 0/2 0/1 0/1");
    batchB("1 1 . A . . . . GT ./. 0/0 ./.", "1 1 . A . . . . GT 0/0 ./. ./.");
    assertThat(results())
        .isEqualTo(resultsOf("0/0 0/1 0/1 0/0 0/0 ./.", "0/1 0/0 0/0 0/0 0/0 ./."));
  }

  @Test
  void noAltCountsForEachVariantThatWasWrittenWithItsRef() throws IOException {
    batchA(
        "1 1 . CAG C,TAG,CAT . . . GT 0/2 0/1 0/3",
        "1 2 . A G . . ." + A_CALLS,
        "1 7 . GA GT . . ." + A_CALLS);
    batchB("1 1 . cag . . . ." + REFERENCE, "1 7 . GA . . . ." + REFERENCE);
    assertThat(firstColumns(7))
        .containsExactly(
            "1 1 . C T T 6", "1 1 . CAG C C 6", "1 2 . A G G 3", "1 3 . G T T 6", "1 8 . A T T 6");
  }

  @Test
  void ofABatchsRecordsWithNoAltEachVariantTakesOne() throws IOException {
    batchA("1 1 . C T . . ." + A_CALLS, "1 1 . CA C . . ." + A_CALLS);
    batchB("1 1 . CA . . . ." + REFERENCE);
    assertThat(firstColumns(7)).containsExactly("1 1 . C T T 6", "1 1 . CA C C 6");
    file("b2.vcf", vcf("F E D", "1 1 . C . . . . GT 0/0 0/0 ./."));
    assertThat(firstColumns(7)).containsExactly("1 1 . C T T 5", "1 1 . CA C C 6");
  }

  @ParameterizedTest
  @CsvSource({"A G, G", "AC GT, GT"})
  void aProvisionalRecordWithNoAltMayBeHomozygousForAlt(String alleles, String only)
      throws IOException {
    batchA("1 1 . " + alleles + " . . ." + A_CALLS);
    batchB("1 1 . " + only + " . . . PR GT 0/0 ./. 0/0");
    assertThat(counted("Records with PR that were turned round")).isEqualTo(1);
    assertThat(results()).isEqualTo(resultsOf("0/0 0/1 0/1 1/1 ./. 1/1"));
  }

  @Test
  void aProvisionalBaseWithNoAltIsNoDeletion() throws IOException {
    batchA("1 1 del AT A . . ." + A_CALLS);
    batchB("1 1 snp A . . . PR" + REFERENCE);
    assertThat(firstColumns(7)).containsExactly("1 1 snp A . . 3", "1 1 del AT A A 3");
    batchA("1 1 del AT A . . ." + A_CALLS, "1 1 snp A G . . PR" + A_CALLS);
    assertThat(firstColumns(7)).containsExactly("1 1 snp A G G 6", "1 1 del AT A A 3");
  }

  @Test
  void aProvisionalRefWithNoAltIsNoInsertion() throws IOException {
    batchA("1 1 . A AT . . ." + A_CALLS);
    batchB("1 1 . AT . . . PR" + REFERENCE);
    assertThat(firstColumns(7)).containsExactly("1 1 . A AT AT 3", "1 1 . AT . . 3");
  }

  @ParameterizedTest
  @CsvSource({"A AT, AT A, AT .", "A G, G T, G .", "A G, G ., G .", "A G, G ., G A"})
  void aFailedRecordStillKeepsItsRefFromBeingTurned(String passed, String failed, String plinks)
      throws IOException {
    flags += " --pass-only";
    batchA("1 1 . " + passed + " . PASS ." + A_CALLS, "1 1 . " + failed + " . Low ." + A_CALLS);
    batchB("1 1 . " + plinks + " . . PR" + REFERENCE);
    assertThat(rows().stream().map(row -> row.get(Scans.OBS_CT))).containsExactly("3", "3");
  }

  @Test
  void aRecordWithNoAltTurnsNoIndelRound() throws IOException {
    batchA("1 1 . AT . . . ." + REFERENCE);
    batchB("1 1 . A AT . . PR GT 0/0 0/1 1/1");
    assertThat(firstColumns(7)).containsExactly("1 1 . A AT AT 3", "1 1 . AT . . 3");
  }

  @Test
  void anInsertionIsNotTheDeletionThatItsBatchHasToo() throws IOException {
    batchA("1 1 . AT A . . ." + A_CALLS);
    batchB("1 1 . A AT . . PR GT 0/1 0/0 0/0", "1 1 . AT A . . PR" + B_CALLS);
    assertThat(firstColumns(7)).containsExactly("1 1 . A AT AT 3", "1 1 . AT A A 6");
    flags += " --pass-only";
    batchB("1 1 . A AT . . PR GT 0/1 0/0 0/0", "1 1 . AT A . LowQual PR" + B_CALLS);
    assertThat(firstColumns(7)).containsExactly("1 1 . A AT AT 3", "1 1 . AT A A 3");
  }

  @ParameterizedTest
  @CsvSource({
    "A G . LowQual ., A",
    "A G . LowQual ., AT",
    "'AT A,GT . LowQual .', AT",
    "G A . LowQual PR, A"
  })
  void aFailedRecordStillListsItsVariant(String failed, String noAlt) throws IOException {
    flags += " --pass-only";
    batchA("1 1 . A G,C . PASS . GT 0/2 0/1 0/1");
    batchB("1 1 . " + failed + B_CALLS, "1 1 . " + noAlt + " . . PASS ." + REFERENCE);
    assertThat(firstColumns(7)).containsExactly("1 1 . A C C 6", "1 1 . A G G 3");
  }

  @Test
  void aPaddedRefThatFitsBothProvisionalAllelesStaysApart() throws IOException {
    batchA("1 1 . ATG . . . ." + REFERENCE);
    batchB("1 1 . A AT . . PR" + B_CALLS);
    assertThat(firstColumns(7)).containsExactly("1 1 . A AT AT 3", "1 1 . ATG . . 3");
  }

  @ParameterizedTest
  @CsvSource({"C G . . PR, G .", "C CG . . ., CG ."})
  void noAltDoesNotCountWhereItsBatchMayHaveTheAlt(String variant, String other)
      throws IOException {
    batchA("1 1 row " + variant + A_CALLS);
    batchB("1 1 . C . . . PR" + REFERENCE, "1 1 . " + other + " . . PR" + REFERENCE);
    assertThat(rows())
        .filteredOn(row -> row.contains("row"))
        .extracting(row -> row.get(Scans.OBS_CT))
        .containsExactly("3");
    assertThat(counted("Variants absent from some batch")).isPositive();
  }

  @Test
  void aProvisionalRefIsNotPaddedThoughAnotherBatchsIs() throws IOException {
    file("a.vcf", vcf("A B", "1 1 . C CA . . . GT 0/1 1/1"));
    file("c.vcf", vcf("C", "1 1 . CA . . . . GT 0/0"));
    batchB("1 1 . CA . . . PR" + REFERENCE);
    assertThat(firstColumns(7)).containsExactly("1 1 . C CA CA 3");
  }

  @Test
  void aRecordWithNoAltVouchesForItsRef() throws IOException {
    batchA("1 1 . A . . . ." + REFERENCE);
    batchB("1 1 . G A . . PR GT 0/0 0/1 1/1");
    assertThat(firstColumns(7)).containsExactly("1 1 . A G G 6");
    assertThat(results()).isEqualTo(resultsOf("0/0 0/0 0/0 1/1 0/1 0/0"));
  }

  @ParameterizedTest
  @CsvSource({
    "<INS>, END=10;",
    "<INS:ME:ALU>, END=11;",
    "<ALU>, SVTYPE=INS;END=11;",
    "<DUP>, END=10;"
  })
  void insertionsDifferByTheirLengths(String alt, String info) throws IOException {
    String site = " N " + alt + " . . " + info + "SVLEN=";
    batchA("1 10 long" + site + 6020 + A_CALLS, "1 10 short" + site + 310 + A_CALLS);
    batchB("1 10 ." + site + 310 + B_CALLS);
    assertThat(rows().stream().map(row -> row.get(2) + " " + row.get(Scans.OBS_CT)))
        .containsExactly("short 6", "long 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "<INS> . . END=10;INSLEN=6020 | <INS> . . END=10;INSLEN=310 | <INS> . . SVLEN=310",
        "<DEL> . . END=90;INSLEN=7 | <DEL> . . END=90;INSLEN=0 | <DEL> . . END=90",
        "<CNV> . . END=90;CN=4 | <CNV> . . END=90;CN=3 | <CNV> . . SVLEN=80;CN=3.0",
        "<CNV:TR> . . SVLEN=30;RUC=40 | <CNV:TR> . . SVLEN=30;RUC=12 | <CNV:TR> . . END=40;RUC=12.0",
        "<CNV:TR> . . RUS=CTG;RUC=9 | <CNV:TR> . . RUS=CAG;RUC=9 | <CNV:TR> . . RN=1;RUC=9;RUS=cag"
      })
  void symbolicAllelesDifferByWhatTheyHold(String other, String one, String same)
      throws IOException {
    batchA("1 10 other N " + other + A_CALLS, "1 10 one N " + one + A_CALLS);
    batchB("1 10 . N " + same + B_CALLS);
    assertThat(rows().stream().map(row -> row.get(2) + " " + row.get(Scans.OBS_CT)))
        .containsExactly("one 6", "other 3");
  }

  @Test
  void eachAltHasItsShareOfTheRepeats() throws IOException {
    batchA("1 10 . N <CNV:TR>,<CNV:TR> . . RN=2,1;RUS=CAG,CA,CAG;RUC=4,7,9 GT 0/2 0/1 0/1");
    batchB("1 10 . N <CNV:TR> . . RUS=CAG;RUC=9" + B_CALLS);
    assertThat(rows().stream().map(row -> row.get(Scans.OBS_CT))).containsExactly("6", "3");
    batchB("1 10 . N <CNV:TR> . . RN=1;RUC=9,12" + B_CALLS);
    assertFails("RUC has 2 values");
  }

  @Test
  void aProvisionalBatchWithOneAlleleLacksTheSitesOthers() throws IOException {
    batchA("1 1 . A G,T . . . GT 0/2 0/1 2/2");
    batchB("1 1 . G . . . PR GT 0/0 ./. 0/0");
    List<String> joined = results();
    assertThat(joined.subList(0, 1)).isEqualTo(resultsOf("0/0 0/1 0/0 1/1 ./. 1/1"));
    assertThat(joined.subList(1, 2)).isEqualTo(resultsOf("0/1 0/0 1/1 0/0 ./. 0/0"));
  }

  @Test
  void aLoneProvisionalInsertionStays() throws IOException {
    batchB("1 1 . A AT . . PR" + B_CALLS);
    assertThat(firstColumns(7)).containsExactly("1 1 . A AT AT 3");
  }

  @ParameterizedTest
  @CsvSource({"<NON_REF>, .", "<*>, .", "<NON_REF>, END=2"})
  void aGvcfWithARecordForEachBaseIsRefused(String any, String info) {
    String carriers = "1 2 . A G," + any + " . . ." + A_CALLS;
    batchA("1 1 . C " + any + " . . ." + REFERENCE, carriers);
    batchB("1 1 . C " + any + " . . ." + REFERENCE, "1 2 . A " + any + " . . " + info + REFERENCE);
    assertFails("joint-call", "1:2 A>G", "/in/b.vcf");
  }

  @Test
  void aGvcfIsRefusedThoughItsReferenceRecordsFail() {
    flags += " --pass-only";
    batchA("1 2 . A G,<*> . . ." + A_CALLS);
    batchB("1 2 . A <*> . RefCall ." + REFERENCE);
    assertFails("joint-call", "1:2 A>G", "/in/b.vcf");
  }

  @ParameterizedTest
  @CsvSource({"PASS, 3", "Low, 1"})
  void aPaddedVariantBesideAnyOtherAlleleIsNoGvcf(String filter, int rows) throws IOException {
    flags += " --pass-only";
    batchA("1 1 . CA CG,<NON_REF> . " + filter + " . GT 0/0 0/1 0/2");
    batchB("1 1 . C T . . ." + B_CALLS);
    assertThat(rows()).hasSize(rows);
  }

  @Test
  void anotherBatchsPaddedVariantHidesNoGvcf() {
    batchA("1 1 . CA CG,TA . . ." + A_CALLS);
    batchB("1 1 . C <*> . . ." + REFERENCE);
    assertFails("joint-call", "1:1 C>T", "/in/b.vcf");
  }

  @Test
  void anyOtherAlleleBesideABatchsOwnIsOnlyAName() throws IOException {
    flags += " --pass-only";
    batchA("1 1 . A G . . ." + A_CALLS, "1 2 . A G . . ." + A_CALLS);
    batchB(
        "1 1 . A T . . ." + B_CALLS,
        "1 1 . A <*> . . ." + REFERENCE,
        "1 2 . A G . Low ." + B_CALLS,
        "1 2 . A <*> . . ." + REFERENCE);
    assertThat(rows()).hasSize(5);
  }

  @Test
  void aPrWithAValueIsNotPlinksFlag() throws IOException {
    batchA("1 1 . A C . . ." + A_CALLS);
    batchB("1 1 . C A . . PR=0.3" + B_CALLS);
    assertThat(firstColumns(7)).containsExactly("1 1 . A C C 3", "1 1 . C A A 3");
  }

  @ParameterizedTest
  @CsvSource({"X, 0X", "Y, 0Y", "MT, 0M"})
  void plinksPaddedLettersAreTheSameContigs(String plain, String padded) throws IOException {
    batchA(plain + " 1 . A C . . ." + A_CALLS);
    batchB(padded + " 1 . A C . . ." + B_CALLS);
    assertThat(firstColumns(7)).containsExactly(plain + " 1 . A C C 6");
  }
}
