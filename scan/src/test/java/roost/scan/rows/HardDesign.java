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
  /** The same, with small sites and ancestries that have most carriers, and few cases or none. */
  SMALL_GROUPS,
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
    double[] group = this == SMALL_GROUPS ? addGroups(cohort) : new double[cohort.samples];
    boolean ofMen = this == DISEASE_OF_MEN || (this == SMALL_GROUPS && random.nextBoolean());
    double cases =
        this == FEW_CASES || this == SMALL_GROUPS
            ? cohort.logUniform(6, this == FEW_CASES ? 60 : 400)
            : cohort.logUniform(30, cohort.samples / 4.0);
    double base = Math.log(cases / cohort.samples) - 0.5;
    double[] y =
        cohort.phenotype(
            "CASE",
            i -> ofMen && male[i] == 0 ? 0 : cohort.isCase(base + 0.5 * age[i] - 0.9 * lab[i]));
    y[1] = 1;
    male[1] = 1;
    double found = Arrays.stream(y).sum();
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < variants; variant++) {
      double usual = cohort.logUniform(2.0 / cohort.samples, 0.2);
      double withLab = random.nextBoolean() ? 0 : random.nextDouble(-1, 1);
      double inCases = 1 + random.nextDouble(5) * random.nextDouble() / Math.sqrt(usual * found);
      boolean onlyMen = random.nextInt(3) == 0;
      boolean onX = this == DISEASE_OF_MEN || (this == SMALL_GROUPS && variant % 2 == 0);
      double inGroups = this == SMALL_GROUPS ? cohort.logUniform(1, 50) : 1;
      cohort.variant(
          i -> {
            double frequency =
                usual
                    * (group[i] > 0 ? inGroups : 1)
                    * Math.exp(withLab * Math.min(lab[i], 3))
                    * (y[i] == 1 ? inCases : 1);
            if (onlyMen && male[i] == 0) {
              return Double.NaN;
            }
            boolean haploid = this == HAPLOID || (onX && male[i] == 1);
            return haploid ? (random.nextDouble() < frequency ? 2 : 0) : cohort.call(frequency);
          });
    }
    return cohort;
  }

  private static double[] addGroups(Cohort cohort) {
    Random random = cohort.random;
    double share = cohort.logUniform(0.003, 0.1);
    int sites = random.nextInt(1, 7);
    double[] site =
        cohort.category(
            "SITE", i -> i == 2 || random.nextDouble() < share ? 1 + random.nextInt(sites) : 0);
    double[] cluster = cohort.draw(_ -> random.nextDouble() < share ? 1 : 0);
    double apart = cohort.logUniform(0.5, 100);
    cohort.covariate("PC", i -> apart * cluster[i] + random.nextGaussian());
    return cohort.draw(i -> site[i] + cluster[i]);
  }
}
