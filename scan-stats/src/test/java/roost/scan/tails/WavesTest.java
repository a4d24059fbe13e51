package roost.scan.tails;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WavesTest {
  private static final int POINTS = 260;

  @ParameterizedTest
  @CsvSource({"1, 3.2", "16, 1e-4", "17, 1", "75, 40"})
  void sumsWavesAsSinesAndCosinesDo(int count, double widest) {
    SplittableRandom random = new SplittableRandom(count);
    Waves waves = new Waves(POINTS);
    for (int use = 0; use < 2; use++) {
      double[] angles = random.doubles(count, -widest, widest).toArray();
      double[] sizes = random.doubles(count, 0, 1.0 / count).toArray();
      for (int i = 0; i < count; i++) {
        waves.add(angles[i], sizes[i]);
      }
      double[] real = new double[POINTS];
      double[] imaginary = new double[POINTS];
      waves.takeSums(real, imaginary);

      for (int k = 0; k < POINTS; k++) {
        double cosines = 0;
        double sines = 0;
        for (int i = 0; i < count; i++) {
          cosines += sizes[i] * StrictMath.cos(k * angles[i]);
          sines += sizes[i] * StrictMath.sin(k * angles[i]);
        }
        assertThat(real[k]).isCloseTo(cosines, within(1e-10));
        assertThat(imaginary[k]).isCloseTo(sines, within(1e-10));
      }
    }
  }
}
