package roost.scan.rows;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Draws the kind of a study as well as its data: a disease CASE, and a measurement LEVEL. */
final class RandomDesign {
  final Cohort cohort;

  private final Random random;
  private final int[] batchOf;
  private final int batches;
  private final double[] risk;
  private final double[] ancestry;
  private final double[] y;

  /** 1 for the samples of a group that some variants don't call, if there is one. */
  private double[] sex = {};

  RandomDesign(long seed, int mostSamples, int variants) {
    this(seed, mostSamples, variants, false);
  }

  /** Groups are the sexes, and often many small levels that cut across the batches. */
  RandomDesign(long seed, int mostSamples, int variants, boolean hasGroups) {
    random = random(seed);
    int samples = samples(random, mostSamples);
    cohort = new Cohort(samples, random.nextLong());
    int[] ends =
        IntStream.concat(random.ints(random.nextInt(7), 10, samples), IntStream.of(samples))
            .distinct()
            .sorted()
            .toArray();
    batches = ends.length;
    batchOf = new int[samples];
    Arrays.setAll(batchOf, i -> (int) Arrays.stream(ends).filter(end -> end <= i).count());
    cohort.batches(ends);
    risk = new double[samples];
    ancestry = cohort.draw(i -> Math.clamp(random.nextGaussian(), -3, 3) + batchOf[i] % 2);
    addCovariates();
    if (hasGroups) {
      addGroups();
    }
    y = addPhenotypes();
    for (int variant = 0; variant < variants; variant++) {
      addVariant();
    }
  }

  private static Random random(long seed) {
    return new Random(new Random(seed).nextLong());
  }

  /** Those that a design will have. */
  static int samples(long seed, int most) {
    return samples(random(seed), most);
  }

  private static int samples(Random random, int most) {
    return (int) (most * Math.pow(40.0 / most, Math.pow(random.nextDouble(), 3)));
  }

  private boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  private void addCovariates() {
    double strength = oneIn(3) ? cohort.logUniform(1, 6) : cohort.logUniform(0.05, 0.7);
    for (int j = random.nextInt(Math.min(9, cohort.samples / 15)); j > 0; j--) {
      double[] values = cohort.covariate("C" + j, j == 1 ? i -> ancestry[i] : anyCovariate());
      double slope = strength * random.nextGaussian() / Math.sqrt(j);
      double limit = oneIn(2) ? 4 : 1e9;
      Arrays.setAll(risk, i -> risk[i] + slope * Math.clamp(values[i], -limit, limit));
    }
    if (batches > 1 && oneIn(2)) {
      cohort.category("SITE", i -> batchOf[i]);
    }
  }

  private void addGroups() {
    double share = random.nextDouble(0.2, 0.8);
    sex = cohort.covariate("SEX", _ -> random.nextDouble() < share ? 1 : 0);
    double[] effects =
        random
            .doubles((long) cohort.logUniform(5, 6 + Math.min(60, cohort.samples / 100)))
            .toArray();
    double unevenness = random.nextDouble(1, 2);
    double[] plate =
        oneIn(3)
            ? cohort.draw(_ -> 0)
            : cohort.category(
                "PLATE", _ -> (int) (effects.length * Math.pow(random.nextDouble(), unevenness)));
    double spread = cohort.logUniform(0.1, 5);
    double ofSex = 2 * random.nextGaussian();
    Arrays.setAll(risk, i -> risk[i] + ofSex * (sex[i] - 0.5) - spread * effects[(int) plate[i]]);
  }

  private IntToDoubleFunction anyCovariate() {
    double sigma = random.nextDouble(0.5, 4);
    double share = cohort.logUniform(0.01, 0.5);
    return switch (random.nextInt(8)) {
      case 0 -> _ -> Math.exp(sigma * random.nextGaussian()) / Math.exp(sigma);
      case 1 -> _ -> Math.tan(Math.PI * random.nextDouble());
      case 2, 3 -> _ -> random.nextDouble() < share ? 1 : 0;
      case 4 -> _ -> random.nextExponential();
      default -> _ -> random.nextGaussian();
    };
  }

  private double[] addPhenotypes() {
    double base = Math.log(cohort.logUniform(Math.max(0.002, 15.0 / cohort.samples), 1));
    double[] byBatch = new double[batches];
    boolean uneven = oneIn(2);
    Arrays.setAll(
        byBatch,
        b ->
            b == 0 || !uneven
                ? base
                : oneIn(4) ? (oneIn(3) ? 1e9 : -1e9) : random.nextDouble(-5, 3));
    int lacking = oneIn(3) ? random.nextInt() & ~1 : 0;
    double missing = oneIn(2) ? 0 : cohort.logUniform(0.01, 0.4);
    IntToDoubleFunction absent = i -> (lacking >> batchOf[i] & 1) + missing;
    cohort.phenotype(
        "LEVEL",
        i -> cohort.sometimesMissing(absent.applyAsDouble(i), risk[i] + random.nextGaussian()));
    // The first two keep the phenotype from being constant.
    return cohort.phenotype(
        "CASE",
        i ->
            i < 2
                ? i
                : cohort.sometimesMissing(
                    absent.applyAsDouble(i), cohort.isCase(byBatch[batchOf[i]] + risk[i])));
  }

  private void addVariant() {
    double[] byBatch = new double[batches];
    double usual = cohort.logUniform((oneIn(2) ? 0.5 : 8.0) / cohort.samples, 0.5);
    boolean stratified = oneIn(3);
    Arrays.setAll(
        byBatch, _ -> !stratified ? usual : oneIn(3) ? 1 - usual : usual * random.nextDouble(2));
    double gradient = oneIn(3) ? random.nextDouble(-1, 1) : 0;
    double effect = oneIn(2) ? 0 : random.nextGaussian() * cohort.logUniform(0.2, 3);
    double quality = oneIn(4) ? random.nextDouble(0.2, 1) : 1;
    boolean haploid = oneIn(10);
    boolean turned = oneIn(5);
    IntToDoubleFunction missing = anyMissingness();
    cohort.variant(
        i -> {
          double start = byBatch[batchOf[i]];
          double odds = start * Math.exp(gradient * ancestry[i] + (y[i] == 1 ? effect : 0));
          double frequency = odds / (1 - start + odds);
          double g =
              haploid
                  ? (random.nextDouble() < frequency ? 2 : 0)
                  : cohort.imputed(frequency, quality);
          return cohort.sometimesMissing(missing.applyAsDouble(i), turned ? 2 - g : g);
        });
  }

  private IntToDoubleFunction anyMissingness() {
    double share = cohort.logUniform(0.005, 0.8);
    int unlisted = random.nextInt();
    if (sex.length > 0 && oneIn(4)) {
      double strays = oneIn(4) ? 5.0 / cohort.samples : 0;
      return i -> sex[i] == 1 ? 1 - strays : share / 10;
    }
    return switch (random.nextInt(7)) {
      case 0 -> i -> y[i] == 1 ? share : 0.01;
      case 1 -> i -> y[i] == 0 ? share : 0.01;
      case 2 -> i -> risk[i] > 0 ? share : 0;
      case 3 -> i -> (unlisted >> batchOf[i] & 1) + 0.01;
      case 4 -> _ -> 0;
      default -> _ -> share / 10;
    };
  }
}
