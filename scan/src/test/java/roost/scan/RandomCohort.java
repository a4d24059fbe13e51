package roost.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded samples and calls, kept as numbers so that a test can fit them the slow, plain way. */
final class RandomCohort {
  static final int COVARIATES = 17;
  static final int VARIANTS = 24;

  /** Around the edges of the parser's words. */
  private static final int[] BATCH_SIZES = {1, 63, 64, 65, 129, 278};

  private static final String[] FORMATS = {"GT", "GT", "GT:DP:GQ", "DP:GT"};
  private static final int SAMPLES = IntStream.of(BATCH_SIZES).sum();

  /** NaN where missing, as are the rest. */
  final double[] height = new double[SAMPLES];

  final double[] isCase = new double[SAMPLES];
  final double[][] covariates = new double[SAMPLES][COVARIATES];
  final double[][] copies = new double[VARIANTS][SAMPLES];
  private final Random random;

  RandomCohort(long seed) {
    random = new Random(seed);
    for (int variant = 0; variant < VARIANTS; variant++) {
      double frequency = 0.01 + 0.9 * Math.pow((double) variant / VARIANTS, 3);
      for (int sample = 0; sample < SAMPLES; sample++) {
        copies[variant][sample] =
            orMissing(chance(frequency) + chance(frequency), variant % 3 * 0.03);
      }
    }
    for (int sample = 0; sample < SAMPLES; sample++) {
      double[] x = covariates[sample];
      for (int j = 0; j < COVARIATES; j++) {
        x[j] = orMissing(Math.rint(100 * random.nextGaussian()) / 100, j == 2 ? 0.02 : 0);
      }
      x[0] = 1940 + random.nextInt(40);
      x[1] = x[0] * x[0];
      double effect = copies[18][sample] + x[3];
      height[sample] = orMissing(1e6 + effect + random.nextGaussian(), 0.05);
      isCase[sample] = orMissing(chance(1 / (1 + Math.exp(1.5 - effect))), 0.05);
    }
  }

  private int chance(double probability) {
    return random.nextDouble() < probability ? 1 : 0;
  }

  private double orMissing(double value, double probability) {
    return chance(probability) == 1 ? Double.NaN : value;
  }

  static String covariateFlag(int count) {
    return count == 0
        ? ""
        : IntStream.range(0, count)
            .mapToObj(j -> "C" + j)
            .collect(Collectors.joining(",", " --covar-name ", ""));
  }

  String table() {
    StringBuilder text = new StringBuilder("IID HEIGHT CASE");
    IntStream.range(0, COVARIATES).forEach(j -> text.append(" C").append(j));
    for (int sample = SAMPLES - 1; sample >= 0; sample--) {
      text.append("\nS")
          .append(sample)
          .append(' ')
          .append(height[sample])
          .append(' ')
          .append(isCase[sample]);
      for (double value : covariates[sample]) {
        text.append(' ').append(value);
      }
    }
    return text.toString();
  }

  /** One file for each batch. Some records have unusual spellings among the usual ones. */
  List<String> files() {
    List<String> files = new ArrayList<>();
    int first = 0;
    for (int size : BATCH_SIZES) {
      int[] samples = IntStream.range(first, first + size).toArray();
      String[] records = new String[VARIANTS];
      for (int variant = 0; variant < VARIANTS; variant++) {
        String format = FORMATS[random.nextInt(FORMATS.length)];
        boolean unusual = random.nextBoolean();
        StringBuilder calls = new StringBuilder(format);
        for (int sample : samples) {
          String call = spell(copies[variant][sample], unusual && random.nextInt(40) == 0);
          calls
              .append(' ')
              .append(
                  format
                      .replace("DP", "" + random.nextInt(200))
                      .replace("GQ", "9")
                      .replace("GT", call));
        }
        records[variant] = ScanFixture.record(variant, calls.toString());
      }
      String ids =
          IntStream.of(samples).mapToObj(sample -> "S" + sample).collect(Collectors.joining(" "));
      String text = ScanFixture.vcf(ids, records);
      files.add(random.nextBoolean() ? text : text.replace("\n", "\r\n"));
      first += size;
    }
    return files;
  }

  private String spell(double count, boolean unusual) {
    int kind = Double.isNaN(count) ? 3 : (int) count;
    String usual = List.of("0/0", random.nextBoolean() ? "0/1" : "1/0", "1/1", "./.").get(kind);
    String call =
        unusual ? List.of("0", "/0/1", "1", random.nextBoolean() ? "." : "./1").get(kind) : usual;
    return random.nextBoolean() ? call : call.replace('/', '|');
  }
}
