package roost.scan.casecontrol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.support.DoubleStore;

class CoarseSpreadsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void eachIsRoundedUpALittleAndOutliersToTheLargest(long heapBytes, @TempDir Path folder)
      throws IOException {
    Random random = new Random(1);
    float[] exact = new float[20_000];
    for (int slot = 0; slot < exact.length; slot++) {
      exact[slot] = slot % 7 == 0 ? 0 : (float) Math.pow(2, -20 + 15 * random.nextDouble());
    }
    exact[1] = 100;
    exact[2] = 1000;
    float[] rounded = exact.clone();

    CoarseSpreads spreads = new CoarseSpreads(rounded, new DoubleStore(folder, heapBytes));

    assertThat(rounded).startsWith(0, 1000, 1000);
    for (int slot = 3; slot < exact.length; slot++) {
      assertThat(rounded[slot]).isBetween(exact[slot], exact[slot] * 17 / 16);
    }
    float[] read = new float[10_000];
    spreads.read(5_001, read.length, read, 0);
    assertThat(read).isEqualTo(Arrays.copyOfRange(rounded, 5_001, 15_001));
    int[] words = new int[3 * 3];
    spreads.readWords(0, 11, words, 1, 3);
    for (int slot = 1; slot < 11; slot++) {
      int code = words[1 + slot / 4 * 3] >>> (slot % 4 * Byte.SIZE) & CoarseSpreads.LAST;
      int bits =
          code == CoarseSpreads.LAST ? spreads.top : (spreads.base + code) << CoarseSpreads.SHIFT;
      assertThat(code == 0 ? 0 : Float.intBitsToFloat(bits)).isEqualTo(rounded[slot]);
    }
  }
}
