package roost.scan.rows;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Draws a study like a biobank's: far ancestries that have their own rare alleles, batches that
 * list only what they carry, and patients whose calls fail at some sites. Its first disease is
 * CASE, and the others are D1, D2 and so on.
 */
final class ClusteredDesign {
  private static final int BATCHES = 100;
  private static final int COMPONENTS = 12;

  final Cohort cohort;
  private final Random random;
  private final int batchSize;

  /** 0 for most, and 1 to 3 for the far ones. */
  private final double[] ancestry;

  private final double[] patient;

  ClusteredDesign(long seed, int samples, int diseases, int variants) {
    random = new Random(new Random(seed).nextLong());
    cohort = new Cohort(samples, random.nextLong());
    batchSize = samples / BATCHES;
    cohort.batches(IntStream.rangeClosed(1, BATCHES).map(batch -> batch * batchSize).toArray());
    ancestry = cohort.draw(_ -> random.nextInt(8) == 0 ? random.nextInt(1, 4) : 0);
    patient = cohort.draw(_ -> random.nextInt(25) == 0 ? 1 : 0);
    double[] age = cohort.covariate("AGE", _ -> random.nextDouble(-1.7, 1.7));
    double[] site = cohort.category("SITE", _ -> random.nextInt(3));
    for (int j = 1; j <= COMPONENTS; j++) {
      int far = j;
      cohort.covariate("PC" + j, i -> random.nextGaussian() + (ancestry[i] == far ? 20 : 0));
    }
    for (int disease = 0; disease < diseases; disease++) {
      double[] shifts = random.doubles(4, -0.7, 0.7).toArray();
      double level = Math.log(cohort.logUniform(0.05, 0.4));
      double ofPatients = random.nextDouble(2);
      double lacking = random.nextInt(4) == 0 ? 0.4 : 0.03;
      cohort.phenotype(
          disease == 0 ? "CASE" : "D" + disease,
          i ->
              cohort.sometimesMissing(
                  lacking,
                  cohort.isCase(
                      level
                          + age[i] / 2
                          + site[i] / 5
                          + shifts[(int) ancestry[i]]
                          + ofPatients * patient[i])));
    }
    for (int variant = 0; variant < variants; variant++) {
      addVariant();
    }
  }

  private void addVariant() {
    int home = random.nextBoolean() ? 0 : random.nextInt(1, 4);
    double frequency = cohort.logUniform(4, 60) / cohort.samples * (home == 0 ? 1 : 24);
    double[] calls = cohort.draw(i -> cohort.call(ancestry[i] == home ? frequency : 0));
    boolean[] lists = new boolean[BATCHES + 1];
    for (int i = 0; i < BATCHES * batchSize; i++) {
      lists[i / batchSize] |= calls[i] > 0 || i / batchSize % 2 == 0;
    }
    double failing = random.nextInt(3) == 0 ? random.nextDouble(0.6) : 0;
    double[] missing = cohort.draw(i -> 0.025 + failing * patient[i]);
    Arrays.setAll(missing, i -> lists[Math.min(BATCHES, i / batchSize)] ? missing[i] : 1);
    cohort.variant(i -> cohort.sometimesMissing(missing[i], calls[i]));
  }
}
