package roost.scan.fit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static roost.scan.fit.Places.STRIP;

import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.scan.stats.Vectors;

/** What only a large cohort reaches. */
class LargeFoldsTest {
  private final Random random = new Random(4);

  /** Some variants are alike in all samples, so that a chunk's sums are as large as can be. */
  @Test
  void productsOverSeveralChunksAreThoseOfTheCentredCalls() {
    int samples = 2 * Places.CHUNK + 77;
    Places places = new Places(new int[0], new int[] {5, samples, 0, 0, 0});
    double[][] centred = new double[19][samples];
    CallBlock block = new CallBlock(places, centred.length);
    for (int variant = 0; variant < centred.length; variant++) {
      long[] planes = new long[2 * places.size() / Long.SIZE];
      double mean = 2 * random.nextDouble();
      for (int sample = 0; sample < samples; sample++) {
        int call = variant < 8 ? variant % 4 : random.nextInt(3 + variant % 2);
        int place = places.foldStart(1) + sample;
        planes[place / Long.SIZE] |= call == 0 || call == 3 ? 1L << place : 0;
        planes[(places.size() + place) / Long.SIZE] |= call >= 2 ? 1L << place : 0;
        centred[variant][sample] = call == 3 ? 0 : call - mean;
      }
      block.add(mean, LongBuffer.wrap(planes));
    }
    double[] products = block.products(1, () -> {}).values();
    for (int j = 0; j < centred.length; j++) {
      for (int i = 0; i <= j; i++) {
        assertThat(products[Triangle.at(i, j)])
            .isCloseTo(Vectors.dot(centred[i], centred[j]), within(1e-6));
      }
    }
  }

  @Test
  void columnsPastTheHeapComeBackFromAFileThatLeavesNothing(@TempDir Path folder)
      throws IOException {
    List<float[]> strips = new ArrayList<>();
    try (Columns columns = new Columns(10, folder, 2L * 10 * STRIP * Float.BYTES)) {
      for (int index = 0; index < 6; index++) {
        float[] strip = new float[10 * STRIP];
        for (int i = 0; i < strip.length; i++) {
          strip[i] = random.nextFloat();
        }
        strips.add(strip);
        columns.add(strip);
      }
      for (int index : new int[] {5, 0, 2, 1, 4, 3}) {
        assertThat(columns.strip(index)).isEqualTo(strips.get(index));
      }
    }
    assertThat(folder).isEmptyDirectory();
  }
}
