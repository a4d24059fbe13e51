package roost.scan.rows;

import java.util.Arrays;
import java.util.Random;

/** Studies of a disease CASE, each with something that has made a shortcut wrong. */
enum HardDesign {
  /** One value of a strong covariate is in another unit. */
  OUTLIER,
  FEW_CASES,
  HAPLOID,
  /** Only men are cases, and only they are haploid. */
  DISEASE_OF_MEN,
  ANY;

  Cohort draw(long seed, int mostSamples, int variants) {
    if (this == ANY) {
      return new RandomDesign(seed, mostSamples, variants, seed % 2 == 1).cohort;
    }
    Random random = new Random(new Random(seed).nextLong());
    Cohort cohort = new Cohort(random.nextInt(mostSamples / 2, mostSamples), random.nextLong());
    double[] age = cohort.covariate("AGE", _ -> random.nextGaussian());
    double[] male = cohort.covariate("SEX", _ -> random.nextInt(2));
    double far = this == OUTLIER ? cohort.logUniform(30, 1e8) : 0;
    double[] lab = cohort.covariate("LAB", i -> random.nextGaussian() + (i == 0 ? far : 0));
    double cases =
        this == FEW_CASES ? cohort.logUniform(6, 60) : cohort.logUniform(30, cohort.samples / 4.0);
    double base = Math.log(cases / cohort.samples) - 0.5;
    double[] y =
        cohort.phenotype(
            "CASE",
            i ->
                this == DISEASE_OF_MEN && male[i] == 0
                    ? 0
                    : cohort.isCase(base + 0.5 * age[i] - 0.9 * lab[i]));
    y[1] = 1;
    male[1] = 1;
    double found = Arrays.stream(y).sum();
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < variants; variant++) {
      double usual = cohort.logUniform(2.0 / cohort.samples, 0.2);
      double withLab = random.nextBoolean() ? 0 : random.nextDouble(-1, 1);
      double inCases = 1 + random.nextDouble(5) * random.nextDouble() / Math.sqrt(usual * found);
      boolean onlyMen = random.nextInt(3) == 0;
      cohort.variant(
          i -> {
            double frequency =
                usual * Math.exp(withLab * Math.min(lab[i], 3)) * (y[i] == 1 ? inCases : 1);
            if (onlyMen && male[i] == 0) {
              return Double.NaN;
            }
            boolean haploid = this == HAPLOID || (this == DISEASE_OF_MEN && male[i] == 1);
            return haploid ? (random.nextDouble() < frequency ? 2 : 0) : cohort.call(frequency);
          });
    }
    return cohort;
  }
}
