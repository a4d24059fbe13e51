package roost.scan.vcf;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

class ColumnCoderTest {
  private final ColumnCoder coder = new ColumnCoder();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 63, 64, 65, 128, 1000, 70_001})
  void copiesComeBackAtEveryDensity(int columns) {
    for (double frequency : new double[] {0, 0.0005, 0.01, 0.1, 0.13, 0.5, 0.99, 1}) {
      roundTrip(columns, _ -> copies(frequency));
    }
  }

  @Test
  void oneGapMayBeFarLongerThanTheOthers() {
    for (int gap = 1; gap < 3000; gap += 7) {
      int end = 1000 + gap;
      roundTrip(5000, column -> column < 1000 || column == end ? 1 + column % 2 : 0);
    }
  }

  @Test
  void sparseSetTakesUnderAByteForEachColumn() {
    long[] set = genotypes(100_000, _ -> copies(0.01)).carriers();
    ByteWriter out = new ByteWriter();
    int count = coder.write(set, set, 100_000, out);
    assertThat(out.length()).isLessThan(count * 92 / 100);
  }

  private int copies(double frequency) {
    return (random.nextDouble() < frequency ? 1 : 0) + (random.nextDouble() < frequency ? 1 : 0);
  }

  private static Genotypes genotypes(int columns, IntUnaryOperator copies) {
    Genotypes genotypes = new Genotypes();
    genotypes.reset(columns);
    for (int column = 0; column < columns; column++) {
      genotypes.setCopies(column, copies.applyAsInt(column));
    }
    return genotypes;
  }

  private void roundTrip(int columns, IntUnaryOperator copies) {
    Genotypes given = genotypes(columns, copies);
    long[] mask = genotypes(columns, column -> column % 10 == 3 ? 0 : 1).carriers();
    Genotypes expected = genotypes(columns, column -> column % 10 == 3 ? 0 : given.copies(column));
    ByteWriter out = new ByteWriter();
    coder.writeCopies(given, mask, columns, out);
    coder.write(given.carriers(), mask, columns, out);

    ByteReader in = new ByteReader().open(out.view().copy(), 0);
    Genotypes read = genotypes(columns, _ -> 0);
    coder.readCopies(in, columns, read);
    assertThat(read.carriers()).isEqualTo(expected.carriers());
    assertThat(read.homozygous()).isEqualTo(expected.homozygous());
    assertThat(IntStream.range(0, coder.readList(in, columns)).map(coder::listed).toArray())
        .isEqualTo(BitSet.valueOf(expected.carriers()).stream().toArray());
    assertThat(in.position()).isEqualTo(out.length());
  }
}
