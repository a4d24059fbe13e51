package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** MAC counts a haploid call once. */
class HaploidCountTest extends ScanFixture {
  private static final int MAC = 12;
  private static final int SAMPLES = 300;

  @ParameterizedTest
  @CsvSource({
    "X, GT 1 0 0 0/1 0/0 0/0, '', 2",
    "X, GT 0 0 0 0 1/1 1/1, '', 4",
    "X, GT 1 1 1 0/0 0/0 ./., '', 3",
    "Y, GT 1 1/1 0 0 0 0, '', 2",
    "X, GT ./1 0 0 0/1 0/0 0/0, --half-call haploid, 2",
    "X, GT:DP 0:1 0:9 1:9 1/1 1/1 0/1, --min-dp 5, 2",
    "X, GT:DS 1:0.75 1 0:0 0/1:1.25 0/0 0/0, --dosage DS, 3"
  })
  void inOneRecord(String contig, String calls, String flag, String count) throws IOException {
    flags += " " + flag;
    records(contig + " 1 . A C . . . " + calls);
    assertThat(rows().getFirst().get(MAC)).isEqualTo(count);
  }

  @Test
  void throughJoinsOfRecords() throws IOException {
    file("a.vcf", vcf("A B C", "X 1 . A G,C . . . GT 2/2 2/2 2"));
    file("b.vcf", vcf("D", "X 1 . C A,T . . PR GT 1"));
    file("c.vcf", vcf("E F", "X 1 . A . . . . GT 0 .", "X 1 . A . . . . GT . 0"));
    assertThat(rows().getFirst().get(MAC)).isEqualTo("3");
  }

  @Test
  void amongEachPhenotypesOwnSamples() throws IOException {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder("IID Y Z\n");
    for (int sample = 0; sample < SAMPLES; sample++) {
      text.append(
          "S%d %d %s\n".formatted(sample, sample % 17, sample % 3 == 0 ? "NA" : sample % 7));
    }
    table = text.toString();
    flags = "--pheno-name Y,Z";
    List<Integer> order = new ArrayList<>(IntStream.range(-5, SAMPLES).boxed().toList());
    List<String> expected = new ArrayList<>();
    for (double frequency : new double[] {0.02, 0.3, 0.98, 0.5, 0.03, 0.9}) {
      StringBuilder calls = new StringBuilder();
      int[] alleles = new int[2];
      for (int sample : order) {
        for (int copy = 0; copy < 1 + (sample & 1); copy++) {
          int allele = random.nextDouble() < frequency ? 1 : 0;
          calls.append(copy == 0 ? ' ' : '/').append(allele);
          alleles[allele] += sample > 0 && sample % 3 != 0 ? 1 : 0;
        }
      }
      expected.add(Integer.toString(Math.min(alleles[0], alleles[1])));
      String ids = String.join(" ", order.stream().map(sample -> "S" + sample).toList());
      file(expected.size() + ".vcf", vcf(ids, "X " + expected.size() + " . A C . . . GT" + calls));
      if (expected.size() >= 3) {
        Collections.shuffle(order, random);
      }
    }
    assertThat(Scans.rows(run().table("Z/"))).extracting(row -> row.get(MAC)).isEqualTo(expected);
  }
}
