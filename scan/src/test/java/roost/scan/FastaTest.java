package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.formats.Bgzf;
import roost.formats.LineChunks;
import roost.testing.KnownBug;

class FastaTest extends ScanFixture {
  /** A run of A at 4 to 8, and of TG at 10 to 15. */
  private static final String BASES = "TTCAAAAACTGTGTGCAT";

  private static final String CALLS = "0/0 0/1 1/1 0/0 0/1 0/0";

  @BeforeEach
  void reference() throws IOException {
    flags += " --fasta ref.fa";
    fasta(">chr2\nGGG\n>chr1 a comment\r\nTTCaaaaa\r\nCTGTGTGC\r\nAT");
  }

  private void fasta(String text) throws IOException {
    Files.writeString(folder.resolve("ref.fa"), text);
  }

  private void batches(String one, String other) {
    file("a.vcf", vcf("A B C", "1 " + one + " GT 0/0 0/1 1/1"));
    file("b.vcf", vcf("D E F", "1 " + other + " GT 0/0 0/1 0/0"));
  }

  /** The rows of a normalised file, without the option. */
  private List<List<String>> rowsOf(String... records) throws IOException {
    files.clear();
    flags = flags.replace(" --fasta ref.fa", "");
    records(records);
    return rows();
  }

  @ParameterizedTest
  @CsvSource({
    "7 . AA A . . ., 3 . CA C",
    "8 . AC C . . ., 3 . CA C",
    "5 . aaaac aaac . . ., 3 . CA C",
    "7 . AA A . . PR, 3 . CA C",
    "8 . A AAA . . ., 3 . C CAA",
    "12 . TGT T . . ., 9 . CTG C",
    "16 . C TGC . . ., 9 . C CTG",
    "2 . T TT . . ., 1 . T TT",
    "2 . TC C . . ., 1 . TT T"
  })
  void anIndelInTwoAlignmentsHasOneRow(String written, String aligned) throws IOException {
    batches(aligned + " . . .", written);
    assertThat(counted("Indels that --fasta left-aligned")).isEqualTo(1);
    assertThat(rows()).isEqualTo(rowsOf("1 " + aligned + " . . . GT " + CALLS));
  }

  @Test
  void eachWayToWriteAHaplotypeGivesOneRow() throws IOException {
    Random random = new Random(1);
    for (int trial = 0; trial < 20; trial++) {
      StringBuilder bases = new StringBuilder("G");
      random.ints(1100, 0, 2).forEach(base -> bases.append("AC".charAt(base)));
      fasta(">1\n" + bases.toString().replaceAll("(.{61})", "$1\n"));
      int length = 1 + random.nextInt(4);
      int at = 505 + random.nextInt(10);
      String left = new StringBuilder(bases).delete(at, at + length).toString();
      List<String> ways = new ArrayList<>();
      for (int from = 1; from + length <= bases.length(); from++) {
        if (left.contentEquals(new StringBuilder(bases).delete(from, from + length))) {
          ways.add(
              "%d . %s %s"
                  .formatted(
                      from, bases.substring(from - 1, from + length), bases.charAt(from - 1)));
        }
      }
      batches(ways.get(ways.size() / 2) + " . . .", ways.getLast() + " . . .");
      assertThat(firstColumns(5)).containsExactly("1 " + ways.getFirst());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0/0 0/1 1/1 0/0 0/0 0/0, 0/0 0/0 0/0 0/0 0/1 0/0, 0/0 0/1 1/1 0/0 0/1 0/0",
    "0/0 0/1 1/1 0/0 0/1 0/0, 0/0 0/1 1/1 0/0 0/1 0/0, 0/0 0/1 1/1 0/0 0/1 0/0",
    "0/0 0/1 1/1 ./. ./. ./., ./. ./. ./. 0/0 0/1 0/0, 0/0 0/1 1/1 0/0 0/1 0/0",
    "./. 0/1 1/1 0/0 0/0 0/0, 0/0 ./. 0/0 ./. 0/1 0/0, ./. 0/1 1/1 0/0 0/1 0/0"
  })
  void aBatchsTwoSpellingsAreOneRecord(String one, String other, String both) throws IOException {
    records("1 5 . AA A . . . GT " + one, "1 7 . AA A . . . GT " + other);
    assertThat(counted("Records united with another spelling")).isEqualTo(1);
    List<List<String>> united = rows();
    files.clear();
    file("1.vcf", vcf("A B C D E F", "1 3 . CA C . . . GT " + other));
    file("2.vcf", vcf("A B C D E F", "1 7 . AA A . . . GT " + one));
    assertThat(rows()).isEqualTo(united).isEqualTo(rowsOf("1 3 . CA C . . . GT " + both));
  }

  @Test
  void soAreTheirDosagesOnXUnderEitherName() throws IOException {
    fasta(">X\n" + BASES);
    Files.writeString(folder.resolve("list.txt"), "rs2");
    flags += " --dosage DS --extract list.txt";
    records(
        "X 3 rs3 CA C . . . GT:DS 0:0.1 1:0.9 1/1:1.8 0/0:0 0/0:0 0/0:0",
        "X 7 rs2 AA A . . . GT:DS 0:0 0:0 0/0:0 0/0:0 0/1:0.7 0/0:0");
    assertThat(rows())
        .isEqualTo(rowsOf("X 3 rs2 CA C . . . GT:DS 0:0.1 1:0.9 1/1:1.8 0/0:0 0/1:0.7 0/0:0"));
  }

  @ParameterizedTest
  @CsvSource({"7 . AA A . . ., 7 . AAC AC . . .", "5 . AA A . . PR, 7 . AA A . . PR"})
  void oneSpellingTwiceOrTwoGuessesAreARepeat(String one, String other) throws IOException {
    records("1 " + one + " GT " + CALLS, "1 " + other + " GT " + CALLS);
    assertFails("repeated within a file (1)");
  }

  @Test
  void twoGuessesWithOneIdAreOneRecord() throws IOException {
    records(
        "1 1 . T C . . . GT " + CALLS,
        "1 5 rs1 AA A . . PR GT " + CALLS,
        "1 7 rs1 AA A . . PR GT " + CALLS);
    assertThat(rows().getLast().get(Scans.BETA)).isNotEqualTo("NA");
  }

  @ParameterizedTest
  @CsvSource({"7 . AA, A, ., 3 . CA C", "7 . aa, a, PR, 3 . CA C", "12 . TGT, T, PR, 9 . CTG C"})
  void aBatchWithoutCarriersCountsForADeletionThatMoves(
      String site, String alt, String info, String aligned) throws IOException {
    file("a.vcf", vcf("A B C", "1 " + site + " " + alt + " . . . GT 0/0 0/1 1/1"));
    file("b.vcf", vcf("D E F", "1 " + site + " . . . " + info + " GT 0/0 ./. 0/0"));
    List<List<String>> whole = rows();
    flags += " --region 1:%s-%<s".formatted(aligned.substring(0, 1));
    assertThat(rows())
        .isEqualTo(whole)
        .isEqualTo(rowsOf("1 " + aligned + " . . . GT 0/0 0/1 1/1 0/0 ./. 0/0"));
  }

  @Test
  void butNotForAnotherIndelThere() throws IOException {
    file("a.vcf", vcf("A B C", "1 7 . A AA . . . GT 0/0 0/1 1/1"));
    file("b.vcf", vcf("D E F", "1 7 . AA . . . . GT 0/0 0/0 0/0"));
    assertThat(firstColumns(7)).containsExactly("1 3 . C CA CA 3", "1 7 . AA . . 3");
  }

  @Test
  @KnownBug("A record without ALT doesn't follow an insertion that --fasta moves")
  void aBatchWithoutCarriersCountsForAnInsertionThatMoves() throws IOException {
    file("a.vcf", vcf("A B C", "1 7 . A AA . . . GT 0/0 0/1 1/1"));
    file("b.vcf", vcf("D E F", "1 7 . A . . . . GT 0/0 0/0 0/0"));
    assertThat(firstColumns(7)).containsExactly("1 3 . C CA CA 6");
  }

  @Test
  void itMayBeCompressedAndNameItsContigsAsRefSeqDoes() throws IOException {
    byte[] text = (">NC_000001.11 chromosome 1\n" + BASES + "\n").getBytes(UTF_8);
    Files.write(folder.resolve("ref.fa"), Bgzf.compress(ByteBuffer.wrap(text), true));
    batches("3 . CA C . . .", "7 . AA A . . .");
    assertThat(rows()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"CM000663.2, 1", "NC_060947.1, X", "J01415.2, MT"})
  void orAsGenBankAndT2tDo(String accession, String contig) throws IOException {
    fasta(">" + accession + "\n" + BASES);
    records(contig + " 7 . AA A . . . GT " + CALLS);
    assertThat(firstColumns(5)).containsExactly(contig + " 3 . CA C");
  }

  @Test
  void plinksNumberForMtMeansTheRevisedSequence() throws IOException {
    fasta(">chrM\n" + "G".repeat(16_571) + "\n>chrMT\n" + "A".repeat(16_569));
    records("26 7 . A C . . . GT " + CALLS);
    assertThat(rows()).hasSize(1);
  }

  @Test
  void aLineMayBeLongerThanAnyThatIsHeld() throws IOException {
    int length = LineChunks.MAX_LINE_BYTES + (1 << 20);
    try (Writer out = Files.newBufferedWriter(folder.resolve("ref.fa"))) {
      out.write(">1\n");
      for (int written = 0; written < length; written += 1 << 20) {
        out.write("G".repeat(1 << 20));
      }
      out.write(BASES);
    }
    records("1 %d . AA A . . . GT %s".formatted(length + 7, CALLS));
    assertThat(run(MemoryJob.Plan.SIMPLE).table("")).contains((length + 3) + "\t.\tCA\tC\t");
  }

  @Test
  void aSequenceMayLieAcrossTwoSlabs() throws IOException {
    fasta(">2\n" + "N".repeat((8 << 20) - 5) + "\n>1\n" + BASES);
    batches("3 . CA C . . .", "7 . AA A . . .");
    assertThat(rows()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "3 . G T . . .",
    "3 . CAC C . . .",
    "3 . G T . . PR",
    "3 . A . . . .",
    "19 . A C . . .",
    "3 . G <DEL> . . ."
  })
  void aRefThatContradictsItIsAnError(String record) {
    batches("4 . A G . . .", record);
    assertFails("b.vcf", "contradicts", "--fasta");
  }

  @ParameterizedTest
  @CsvSource({
    "3 . N T . . .",
    "3 . I D . . PR",
    "3 . T . . . PR",
    "3 HLA_A_01 A T . . .",
    "0 . G T . . ."
  })
  void whatClaimsNoBaseOfTheReferenceIsKept(String record) throws IOException {
    batches("4 . A G . . .", record);
    assertThat(rows()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "3 . T C | 1/1 0/1 0/0 ./. 0/1 1/1 | 3 . C T | 0/0 0/1 1/1 ./. 0/1 0/0",
        "8 . AA A | 1/1 0/1 0/0 ./. 0/1 1/1 | 3 . C CA | 0/0 0/1 1/1 ./. 0/1 0/0",
        "3 . T G,C | 0/0 0/1 1/2 ./. 0/2 2/2 | 3 . C T,G | 1/1 1/2 0/2 ./. 0/1 0/0"
      })
  void itSettlesAProvisionalRef(String guess, String calls, String site, String trueCalls)
      throws IOException {
    records("1 " + guess + " . . PR GT " + calls);
    assertThat(rows()).isEqualTo(rowsOf("1 " + site + " . . . GT " + trueCalls));
  }

  @Test
  void contigsThatItLacksAreCountedUnlessAllAre() throws IOException {
    records("1 3 . C T . . . GT " + CALLS, "5 3 . C T . . . GT " + CALLS);
    assertThat(counted("Records on contigs that --fasta lacks")).isEqualTo(1);
    fasta(">scaffold\nACGT\n");
    assertFails("none of the genotypes' contigs");
    fasta("chr1\t18\t6\t60\t61\n");
    assertFails("ref.fa is no FASTA file");
  }

  @ParameterizedTest
  @CsvSource({"1:3:CA:C", "chr1:7:AA:A", "1_7_AA_A", "rs1"})
  void aNameMaySpellItAsAnyBatchDoes(String name) throws IOException {
    batches("3 rs1 CA C . . .", "7 1_7_AA_A AA A . . .");
    Files.writeString(folder.resolve("list.txt"), name);
    flags += " --extract list.txt --region 1:3-3";
    assertThat(firstColumns(7)).containsExactly("1 3 rs1 CA C C 6");
  }

  @Test
  void aConditionFindsAnIndelThatMovedFar() throws IOException {
    fasta(">1\nGC" + "A".repeat(5000));
    records("1 1 . G T . . . GT 0/1 0/0 0/0 0/1 1/1 0/1", "1 4000 . AA A . . . GT " + CALLS);
    flags += " --condition 1:4000:AA:A";
    assertThat(run().summary()).contains("1:2:CA:C");
  }
}
