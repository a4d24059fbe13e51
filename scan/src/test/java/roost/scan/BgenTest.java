package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.api.Bytes;
import roost.scan.text.ByteWriter;

/** The forms of BGEN that plink2 doesn't write. Each file is uncompressed, and names no samples. */
class BgenTest extends ScanFixture {
  private static final int LAYOUT_2 = 2 << 2;
  private static final int SAMPLES = 4;

  @BeforeEach
  void samples() {
    flags += " --dosage DS";
    file("a.sample", "ID_1 ID_2 missing\n0 0 0\nf A 0\nf B 0\nf C 0\nf D 0\n");
  }

  /** One variant, whose probabilities are given in thirds. */
  private void bgen(
      int stated, String alleles, String ploidies, boolean phased, int bits, String thirds) {
    ByteWriter block =
        new ByteWriter().putLow(SAMPLES, 4).putLow(alleles.length(), 2).put(0).put(63);
    List.of(ploidies.split(" ")).forEach(flags -> block.put(Integer.parseInt(flags)));
    block.put(phased ? 1 : 0).put(bits);
    String values = thirds.replace(" ", "");
    BigInteger packed = BigInteger.ZERO;
    for (int i = 0; i < values.length(); i++) {
      long value = (values.charAt(i) - '0') * ((1L << bits) - 1) / 3;
      packed = packed.or(BigInteger.valueOf(value).shiftLeft(i * bits));
    }
    for (int bit = 0; bit < values.length() * bits; bit += Byte.SIZE) {
      block.put(packed.shiftRight(bit).byteValue());
    }
    ByteWriter file = new ByteWriter().putLow(20, 4).putLow(20, 4).putLow(stated, 4);
    file.putLow(SAMPLES, 4).put(Bytes.of("bgen")).putLow(LAYOUT_2, 4);
    List.of("name", ".", "01").forEach(text -> file.putLow(text.length(), 2).put(Bytes.of(text)));
    file.putLow(7, 4).putLow(alleles.length(), 2);
    alleles.chars().forEach(allele -> file.putLow(1, 4).put(allele));
    files.put("a.bgen", file.putLow(block.length(), 4).put(block.view()).view().copy());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--ref-first | AC | 30 03 00 30 | A C | 0/0 0/1 1/1 0/0",
        "--ref-last | AC | 30 03 00 30 | C A | 1/1 0/1 0/0 1/1",
        "--ref-last | ACG | 03000 00030 00000 30000 | G A,C | 1/2 0/1 0/0 1/1"
      })
  void theUserMaySayWhichAlleleIsRef(
      String option, String alleles, String thirds, String site, String calls) throws IOException {
    flags += " " + option;
    bgen(1, alleles, "2 2 2 2", false, 8, thirds);
    List<List<String>> rows = rows();
    files.clear();
    file("a.vcf", vcf("A B C D", "1 7 name " + site + " . . . GT " + calls));
    assertFails(option + " would change nothing");
    flags = flags.replace(" " + option, "");
    assertThat(rows).isEqualTo(rows());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "AC | 2 2 2 2 | false | 1 | 30 03 00 30 | A C | GT 0/0 0/1 1/1 0/0",
        "AC | 2 2 2 130 | false | 10 | 30 11 00 33 | A C | DS 0 1 2 .",
        "AC | 2 2 2 2 | true | 32 | 33 12 00 30 | A C | DS 0 1 2 1",
        "AC | 2 2 2 130 | false | 8 | 30 11 00 33 | A C | DS 0 1 2 .",
        "AC | 2 2 2 2 | false | 16 | 00 11 00 00 | A C | DS 2 1 2 2",
        "AC | 2 2 2 2 | true | 8 | 33 12 00 30 | A C | DS 0 1 2 1",
        "AC | 2 2 2 2 | true | 6 | 33 12 00 30 | A C | DS 0 1 2 1",
        "AC | 1 3 2 1 | false | 8 | 3 030 03 0 | A C | GT 0 0/0/1 0/1 1",
        "ACG | 2 2 1 2 | false | 22 | 30000 00003 00 00030 | A C,G | GT 0/0 1/2 2 0/2",
        "ACG | 2 3 2 2 | true | 2 | 3030 303030 0300 0303 | A C,G | GT 0/0 0/0/0 1/2 1/1"
      })
  void givesTheRowsOfTheSameVcf(
      String alleles,
      String ploidies,
      boolean phased,
      int bits,
      String thirds,
      String site,
      String calls)
      throws IOException {
    bgen(1, alleles, ploidies, phased, bits, thirds);
    List<List<String>> rows = rows();
    long polyploid = counted("Calls with ploidy above 2");
    files.clear();
    file("a.vcf", vcf("A B C D", "1 7 name " + site + " . . PR " + calls));
    assertThat(rows).isEqualTo(rows());
    assertThat(polyploid).isEqualTo(counted("Calls with ploidy above 2"));
  }

  @ParameterizedTest
  @CsvSource({"CA, 00 00 00 00", ".A, 00 00 00 00", "A., 30 30 30 30", "A, ''"})
  void itsFirstAlleleIsOnlyProvisionallyRef(String alleles, String thirds) throws IOException {
    bgen(1, alleles, "2 2 2 2", false, 8, thirds);
    file("b.vcf", vcf("E F", record(7, "GT 0/1 1/1")));
    assertThat(results()).singleElement().asString().startsWith("6 ").endsWith(" 0.25");
  }

  @Test
  void aCommonSecondAlleleKeepsNoMoreThanACommonFirst() throws IOException {
    bgen(1, "AC", "2 2 2 2", false, 8, "30 30 30 03");
    long bytes = run().valueBytes();
    bgen(1, "CA", "2 2 2 2", false, 8, "00 00 00 03");
    assertThat(run().valueBytes()).isLessThanOrEqualTo(bytes + 1);
  }

  @Test
  void whatWouldBeMisreadIsRefused() {
    bgen(2, "AC", "2 2 2 2", false, 8, "30 03 00 30");
    assertFails("1 file is bad", "a.bgen", "1 variants, and its header says 2");
    bgen(1, "AC", "2 2 2 2", false, 8, "30 03 00 22");
    assertFails("a.bgen (01:7)", "more than 1");
    file("a.sample", "ID missing\n0 0\nA 0\n");
    assertFails("a.sample has 1 samples, and the genotypes 4");
    files.remove("a.sample");
    assertFails("a.sample is not beside it");
    flags = "--pheno-name Y";
    assertFails("--dosage DS");
  }
}
