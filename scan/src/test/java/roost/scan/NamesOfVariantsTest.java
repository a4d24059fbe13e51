package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.testing.KnownBug;

/** Sets, annotations, --extract and --condition find variants by one rule. */
class NamesOfVariantsTest extends ScanFixture {
  private static final String TWO_ALTS = " . . . GT 0/1 0/2 0/2 0/2 0/0 0/0";
  private static final String RARE_ALT = " GT 0/1 0/0 0/0 0/0 0/0 0/0";
  private static final String RARE_REF = " GT 0/1 1/1 1/1 1/1 1/1 1/1";
  private static final String OTHER = "1 900 rs900 A C . . . GT 0/0 0/1 0/0 1/1 0/1 0/0";

  private void save(String name, String text) throws IOException {
    Files.writeString(folder.resolve(name), text);
  }

  private void gene(String... names) throws IOException {
    flags = "--pheno-name Y --sets sets.txt --aaf-bins 0.4";
    save("sets.txt", "G 1 1 " + String.join(",", names));
    save("anno.txt", String.join(" G LoF\n", names) + " G LoF\n");
    save("masks.txt", "M LoF");
  }

  private String variantsAndCarriers() throws IOException {
    List<List<String>> rows = rows();
    return String.join(" ", rows.get(rows.size() - 2).subList(6, 8));
  }

  private void assertConditionsOn(String name, String place) throws IOException {
    flags = "--pheno-name Y --condition " + name;
    assertThat(run().summary()).contains("Covariates: " + place);
  }

  private List<String> extracted(String... names) throws IOException {
    flags = "--pheno-name Y --extract list";
    save("list", String.join("\n", names));
    return rows().stream().map(row -> row.get(3) + ">" + row.get(4)).toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1:100:A:C;1:100:A:G A C,G|1:100:A:C",
        "1:100:A:C A C,G|chr1:100:A:C",
        "1:100:A:C,G A C,G|1:100:A:C",
        "chr1_100_A_C;chr1_100_A_G A C,G|chr1_100_A_C",
        "chr1_100_A_C_b38 A C,G|chr1_100_A_C_b38",
        "1-100-A-C A C,*|1-100-A-C",
        "1:100_A/C A C,G|1:100_A/C",
        "1:100:AT:CT AT CT,AG|1:100:AT:CT",
        "1:100:A:C;1:101:T:G AT CT,AG|1:100:A:C",
        "1:77000:A:C A C,G|1:77000:A:C"
      })
  void anIdThatSpellsAllelesNamesThatAltAlone(String site, String name) throws IOException {
    records("1 100 " + site + TWO_ALTS, OTHER);
    gene(name);
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
    assertThat(extracted(name)).containsExactly("A>C");
    assertConditionsOn(name, "1:100:A:C\n");
  }

  @ParameterizedTest
  @CsvSource({"'A C,G',1:100:A:G", "'AT CT,AG',1:101:T:G"})
  void anyOtherIdOfSeveralAltsIsAmbiguous(String alleles, String second) throws IOException {
    records("1 100 rs1 " + alleles + TWO_ALTS, OTHER);
    assertThat(extracted("rs1", "rs2")).hasSize(2);
    assertThat(counted("Names listed for --extract that match no variant")).isEqualTo(1);
    gene("rs1");
    assertFails("rs1", "1:100:A:C", second);
    save("sets.txt", "G 1 1 1:100:A:C");
    assertFails("rs1", "1:100:A:C", second);
    flags = "--pheno-name Y --condition rs1";
    assertFails("rs1", "1:100:A:C", second);
  }

  @ParameterizedTest
  @CsvSource({
    "rs1 C A,rs1",
    "rs1 C A,1:100:A:C",
    "chr1_100_A_C C A,chr1_100_A_C",
    "rs1 C CA,rs1",
    "1:100:CA:C C CA,1:100:CA:C"
  })
  void aProvisionalRefMayBeTheAlleleThatIsMeant(String site, String name) throws IOException {
    records("1 100 " + site + " . . PR" + RARE_REF, OTHER);
    gene(name);
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
    assertThat(extracted(name)).hasSize(1);
    assertConditionsOn(name, "1:100:C:");
  }

  @Test
  void aTurnedNameCountsNoThirdAllele() throws IOException {
    records("1 100 . C A,G . . PR GT 0/1 1/2 1/2 1/1 1/1 1/1");
    gene("1:100:A:C");
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
  }

  @ParameterizedTest
  @CsvSource({"C A . . .,1:100:A:C", "C CA . . PR,1:100:CA:C"})
  void aKnownRefOrAnIndelIsNotTurnedForAName(String site, String name) throws IOException {
    records("1 100 . " + site + RARE_REF, OTHER);
    assertThat(extracted(name, "rs900", "1:900:A:C", "rs900")).hasSize(1);
    assertThat(counted("Names listed for --extract that match no variant")).isEqualTo(1);
  }

  @Test
  void idsTellARepeatsIndelsApartThoughBothAreTurned() throws IOException {
    records(
        "1 100 1:100:CA:C C CA . . PR" + RARE_REF,
        "1 100 1:100:C:CA CA C . . PR GT 1/1 0/1 0/1 1/1 1/1 1/1");
    gene("1:100:C:CA");
    assertThat(variantsAndCarriers()).isEqualTo("1 2");
  }

  @Test
  void everyBatchsIdNamesTheVariant() throws IOException {
    file("a.vcf", vcf("A B C", "1 100 probe7 A C . . . GT 0/1 0/0 0/0"));
    file("b.vcf", vcf("D E F", "1 100 rs1 A C . . . GT 0/1 0/0 0/0"));
    file("c.vcf", vcf("A B C D E F", OTHER));
    gene("probe7");
    assertThat(variantsAndCarriers()).isEqualTo("1 2");
    assertConditionsOn("probe7", "1:100:A:C\n");
  }

  @Test
  void aBatchWithoutCarriersLendsItsIdToNoOtherAlt() throws IOException {
    file("a.vcf", vcf("A B C", "1 100 rs1 A . . . . GT 0/0 0/0 0/0"));
    file(
        "b.vcf",
        vcf("D E F", "1 100 rs1 A C . . . GT 0/1 0/0 0/0", "1 100 rs2 A G . . . GT 0/0 0/1 0/1"));
    gene("rs1");
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
  }

  @ParameterizedTest
  @CsvSource({"AT,rs2", "AT,.", "A,rs2"})
  void aRecordWithoutAltLendsNoIdPastAnotherRefOrRsId(String ref, String id) throws IOException {
    file("a.vcf", vcf("A B C", "1 100 rs1 " + ref + " . . . . GT 0/0 0/0 0/0"));
    file("b.vcf", vcf("D E F", "1 100 " + id + " A G . . . GT 0/1 0/0 0/0"));
    file("c.vcf", vcf("A B C D E F", OTHER));

    assertThat(firstColumns(7)).contains("1 100 " + id + " A G G 6");
    assertThat(extracted("rs1", "rs900")).containsExactly("A>C");
  }

  @ParameterizedTest
  @CsvSource({"A,. A G", "A,probe7 A G", "AT,. AT GT", "TA,. TA TG"})
  void aRecordWithoutAltLendsItsIdWhereNothingSpeaksAgainstIt(String ref, String site)
      throws IOException {
    file("a.vcf", vcf("A B C", "1 100 rs1 " + ref + " . . . . GT 0/0 0/0 0/0"));
    file("b.vcf", vcf("D E F", "1 100 " + site + " . . . GT 0/1 0/0 0/0"));

    assertThat(extracted("rs1")).containsExactly("A>G");
  }

  @Test
  void anIdThatListsBothIndelsOfARepeatDoesNotTurnOneIntoTheOther() throws IOException {
    records("1 100 chr1_100_AT_A;chr1_100_A_AT AT A . . ." + RARE_ALT, OTHER);

    assertThat(extracted("chr1_100_A_AT", "rs900")).containsExactly("A>C");
    assertThat(extracted("chr1_100_AT_A")).containsExactly("AT>A");
  }

  @ParameterizedTest
  @CsvSource({
    "1:100:A:G,T C",
    "1:100-C-T,A G",
    "1_100_AC_GT,A G",
    "1_99_AC_GT,C T",
    "1:100:N:A,C A",
    "1:100:N:<DEL>,C <DEL>",
    "1_100_A_C_G,A G",
    "1_100_A_AT,AT A",
    "1_100_AT_A,GA G"
  })
  void anIdOutlivesAChangeInTheSpellingOfItsAlleles(String id, String alleles) throws IOException {
    for (String info : List.of(".", "PR")) {
      records("1 100 %s %s . . %s%s".formatted(id, alleles, info, RARE_ALT), OTHER);
      assertThat(extracted(id, "rs900")).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"1:100:T:G,'A C,T',A>C", "1:100:N:C,'A C,T',A>C", "1_100_AC_GT,'AC GT,AT',AC>GT"})
  void suchAnIdStillNamesNoOtherAlt(String id, String alleles, String meant) throws IOException {
    records("1 100 " + id + " " + alleles + TWO_ALTS);

    assertThat(extracted(id)).containsExactly(meant);
  }

  @Test
  void categoriesAreComparedAsLevelsAre() throws IOException {
    records("1 100 rs1 A C . . ." + RARE_ALT, OTHER);
    gene("rs1", "rs900");
    save("anno.txt", "rs1 G LoF\nrs900 G LOF\n");
    assertThat(variantsAndCarriers()).isEqualTo("2 4");
  }

  @Test
  void aSetsVariantsMayHaveWhiteSpaceBetweenThem() throws IOException {
    records("1 100 rs1 A C . . ." + RARE_ALT, OTHER);
    gene("rs1", "rs900");
    save("sets.txt", "G 1 1 rs7\trs1, rs900\n");
    assertThat(variantsAndCarriers()).isEqualTo("2 4");
  }

  @Test
  void eachListedVariantInNoMaskIsCountedWithItsReason() throws IOException {
    records(
        "1 1 used A C . . ." + RARE_ALT,
        "1 2 twice A C . . ." + RARE_ALT,
        "1 2 twice A C . . ." + RARE_ALT,
        "1 3 common A C . . ." + RARE_REF,
        "1 4 silent A C . . ." + RARE_ALT,
        "1 5 uncarried A C . . . GT 0/0 0/0 0/0 0/0 0/0 0/0",
        "1 6 unsound A C . . . GT 0/1 0/1 0/1 0/1 0/1 0/1",
        "1 7 unwanted A C . . ." + RARE_ALT);
    gene("used", "twice", "common", "uncarried", "unsound", "unwanted");
    save("sets.txt", "G 1 1 used,twice,common,silent,uncarried,unsound,unwanted,absent");
    save("list", "used twice common silent uncarried unsound");
    flags += " --hwe 0.2 --extract list";
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
    assertThat(counted("Names listed in sets that match no variant")).isEqualTo(1);
    for (String reason :
        List.of(
            "that a file repeats",
            "too common",
            "whose category",
            "without a carrier",
            "left out by --hwe",
            "left out by --extract")) {
      assertThat(counted("Variants of sets " + reason)).as(reason).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"PR,false", "PR,true", ".,false", ".,true"})
  void batchesThatNameBothIndelsOfARepeatAreJoined(String info, boolean turned) throws IOException {
    records(
        "1 100 rs1 C CA . . . GT 0/1 0/0 0/0 0/0 0/1 1/1",
        "1 100 rs2 CA C . . . GT 0/0 0/1 0/0 0/1 0/0 0/0");
    String whole = Scans.withRefCell(run().table(""), info.equals("PR") ? "Y" : "N");
    file(
        "a.vcf",
        vcf(
            "A B C",
            "1 100 rs1 C CA . . " + info + " GT 0/1 0/0 0/0",
            "1 100 rs2 CA C . . " + info + " GT 0/0 0/1 0/0"));
    file(
        "b.vcf",
        vcf(
            "D E F",
            "1 100 rs1 " + (turned ? "CA C . . PR GT 1/1 0/1 0/0" : "C CA . . PR GT 0/0 0/1 1/1"),
            "1 100 rs2 " + (turned ? "C CA . . PR GT 0/1 1/1 1/1" : "CA C . . PR GT 0/1 0/0 0/0")));
    assertThat(run().table("")).isEqualTo(whole);
    assertThat(run().summary()).doesNotContain("lack some batches");
  }

  @ParameterizedTest
  @CsvSource({"rs1", "1:100:C:CA", "1:100:CA:C"})
  void aListedIdJoinsACommonIndelThatTwoBatchesHaveTurnedDifferently(String id) throws IOException {
    String site = "1 100 " + id;
    file("a.vcf", vcf("A B C", site + " C CA . . PR GT 0/0 0/1 0/1"));
    file("b.vcf", vcf("D E F", site + " CA C . . PR GT 0/0 0/1 0/1"));
    file("c.vcf", vcf("A B C D E F", OTHER));
    gene(id, "rs900");
    assertThat(variantsAndCarriers()).isEqualTo("1 3");
    assertThat(counted("Variants of sets too common")).isEqualTo(1);
    assertConditionsOn(id, "1:100:C");
  }

  @Test
  void theIdOfARareInsertionAndARareDeletionIsAmbiguous() throws IOException {
    file("a.vcf", vcf("A B C", "1 100 rs1 C CA . . PR GT 0/0 0/0 0/1"));
    file("b.vcf", vcf("D E F", "1 100 rs1 CA C . . PR GT 0/0 0/0 0/1"));
    gene("rs1");
    assertFails("rs1", "1:100:C:CA", "1:100:CA:C");
  }

  @Test
  void itDoesNotMatterWhetherOppositeIndelsThatNoRowTakesAreOne() throws IOException {
    file("a.vcf", vcf("A B C", "1 100 rs1 C CA . . PR GT 0/0 0/1 0/1"));
    file("b.vcf", vcf("D E F", "1 100 rs1 CA C . . PR GT 0/0 0/0 0/0"));
    file("c.vcf", vcf("A B C D E F", "1 900 rs900 A C . . ." + RARE_ALT));
    gene("rs1", "rs900");
    flags = "--pheno-name Y --sets sets.txt --aaf-bins 0.1";
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
  }

  @Test
  void aDeletionKeepsItsPlaceThoughItsIdSortsItsAlleles() throws IOException {
    records("1 100 1:100:C:CA CA C . . PR" + RARE_ALT, OTHER);
    gene("1:100:CA:C");
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
  }

  @Test
  @KnownBug("An insertion that nearly all have looks like a rare deletion whose ID is sorted")
  void anInsertionThatPlinkHasTurnedIsNoListedDeletion() throws IOException {
    records("1 100 1:100:C:CA CA C . . PR" + RARE_ALT, OTHER);
    gene("1:100:CA:C", "rs900");
    assertThat(variantsAndCarriers()).isEqualTo("1 3");
  }

  @Test
  void aPlaceNamesItsOwnIndelThoughEveryBatchHasTurnedBothOfARepeat() throws IOException {
    records("1 100 rs1 CA C . . PR GT 1/1 0/1 0/1 1/1 1/1 1/1", "1 100 rs2 C CA . . PR" + RARE_REF);
    assertThat(firstColumns(5)).containsExactly("1 100 rs1 C CA", "1 100 rs2 CA C");
    gene("1:100:C:CA");
    assertThat(variantsAndCarriers()).isEqualTo("1 2");
  }

  /** The record may as well be a deletion that nearly all have. */
  @Test
  void thePlaceOfALoneIndelThatEveryBatchHasTurnedIsCountedAsNoMatch() throws IOException {
    records("1 100 rs1 CA C . . PR" + RARE_REF, OTHER);
    gene("1:100:C:CA", "rs900");
    assertThat(variantsAndCarriers()).isEqualTo("1 3");
    assertThat(counted("Names listed in sets that match no variant")).isEqualTo(1);
  }

  @Test
  void aTurnedDeletionsIdSettlesWhichOfTwoListedIndelsItIs() throws IOException {
    records("1 100 chr1:100:CA:C C CA . . PR" + RARE_REF, OTHER);
    gene("chr1:100:CA:C", "chr1:100:C:CA");
    save("anno.txt", "chr1:100:CA:C G LoF\nchr1:100:C:CA G splice\n");
    assertThat(variantsAndCarriers()).isEqualTo("1 1");
    assertThat(counted("Names listed in sets that match no variant")).isEqualTo(1);

    // An ID with sorted alleles may be either's.
    records("1 100 chr1:100:C:CA CA C . . PR" + RARE_ALT, OTHER);
    assertFails("two categories");
  }
}
