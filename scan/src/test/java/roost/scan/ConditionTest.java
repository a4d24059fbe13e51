package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.testing.KnownBug;

class ConditionTest extends ScanFixture {
  @BeforeEach
  void write() {
    table = "IID Y C\nA 1.5 2\nB 2.25 1\nC 4 2\nD 3 NA\nE 7.5 0\nF 5 2\nG 2 1.5\nH 9 NA\nI 3 2\n";
    file(
        "a.vcf",
        vcf(
            "A B C D E F G",
            "1 1 rs1 A C . . . DS 2 1 2 . 0 2 1.5",
            "1 2 rs2 A C,G . . . GT 0/1 0/2 0/0 0/1 1/1 0/0 0/0",
            "2 3 rs3 A C . . . GT 0/0 0/1 0/1 0/0 0/0 1/1 0/0"));
    file("b.vcf", vcf("H", "2 3 rs3 A C . . . GT 0/1"));
    file("c.vcf", vcf("I", "1 1 . A C . . . GT 1/1", "2 3 rs3 A C . . . GT 0/1"));
    flags += " --dosage DS";
  }

  private void assertSameAsACovariate(String names) throws IOException {
    String plain = flags;
    flags = plain + " --covar-name C";
    List<List<String>> wanted = rows();
    long records = counted("Records");
    flags = plain + " --condition " + names;
    assertThat(rows()).isEqualTo(wanted);
    assertThat(counted("Records")).isEqualTo(records);
    assertThat(run().summary()).contains("Covariates: 1:1:A:C\n");
    flags = plain;
  }

  @Test
  void aVariantIsACovariateByAnyOfItsNames() throws IOException {
    assertSameAsACovariate("rs1");
    assertSameAsACovariate("chr1:1:A:C");
    assertSameAsACovariate("rs1,1:1:A:C");
  }

  @Test
  void itNeedNotBeAmongThoseThatAreTested() throws IOException {
    flags += " --region 2 --rank-normal";
    assertSameAsACovariate("rs1");
  }

  @Test
  void geneTestsTakeItToo() throws IOException {
    Files.writeString(folder.resolve("sets.txt"), "GENE 2 3 rs3,1:2:A:G");
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    flags += " --sets sets.txt --aaf-bins 0.5";
    assertSameAsACovariate("rs1");
  }

  @Test
  void aNameMustBeThatOfOneVariant() {
    String plain = flags;
    flags = plain + " --condition rs1,rs9";
    assertFails("rs9, which is no variant");
    flags = plain + " --condition rs2";
    assertFails("2 variants, such as 1:2:A:C and 1:2:A:G");
  }

  @ParameterizedTest
  @CsvSource({
    "7 one N <DEL> . . END=20,7 two N <DEL> . . END=90",
    "7 one N <INS> . . END=7;SVLEN=20,7 two N <INS> . . END=7;SVLEN=90",
    "0 one A C . . .,0 two A C . . ."
  })
  void twoVariantsOfOnePlaceAreTwoCovariates(String one, String two) throws IOException {
    String samples = "A B C D E F G H I";
    String first = " GT 0/1 0/0 1/1 0/0 0/1 0/0 0/0 0/1 0/0";
    String second = " GT 0/0 0/0 0/1 0/1 1/1 0/1 0/0 1/1 0/0";
    flags += " --region 2 --condition one,two";
    file("d.vcf", vcf(samples, "3 1 one A C . . ." + first, "3 2 two A C . . ." + second));
    List<List<String>> wanted = rows();

    file("d.vcf", vcf(samples, "3 " + one + first, "3 " + two + second));
    assertThat(rows()).isEqualTo(wanted);
  }

  @Test
  void anIdMayLookLikeAnotherPlace() throws IOException {
    file("lifted.vcf", vcf("A B C D", "2 9 1:1:A:C A C . . . GT 0/0 0/1 1/1 0/1"));
    flags += " --condition 1:1:A:C";
    assertFails("2 variants, such as 1:1:A:C and 2:9:A:C");
  }

  @Test
  void anIdOfAnotherBuildIsFound() throws IOException {
    file("lifted.vcf", vcf("A B C D E F", "2 9 1:77:A:C A C . . . GT 0/0 0/1 1/1 0/1 0/0 0/1"));
    flags += " --condition 1:77:A:C";
    assertThat(run().summary()).contains("Covariates: 2:9:A:C\n");
  }

  @Test
  @KnownBug("A region reads all that is kept if --condition names an ID")
  void aRegionReadsNoFarVariant() throws IOException {
    flags += " --region 1 --condition rs1";
    assertThat(run().mostKeysReduced()).isEqualTo(2);
  }
}
