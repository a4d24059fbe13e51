package roost.cohort;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Who takes part in a real biobank, as a function of the seed. Four in five share one ancestry, 12%
 * have one of four far ones, and 8% are admixed. Alleles and diseases differ among them. A few were
 * recruited as patients, and their samples fail at some sites, so calls are missing by status.
 *
 * <p>It needs no other class of this module, so that a benchmark can put it beside an older build.
 */
public record People(long seed) {
  /** The covariates are age, this one, and then principal components. */
  public static final int SEX = 2;

  private static final double[] UNMIXED = {0.80, 0.05, 0.04, 0.02, 0.01};
  private static final double ADMIXED = 0.08;
  private static final int FAR = UNMIXED.length - 1;

  /** Where each far ancestry lies on the first components. The main one lies at 0. */
  private static final double[][] CENTRES = {
    {4, 0.6, -0.2, 0.1}, {0.8, -3, 3, -0.4}, {1.2, -5, -4, 0.2}, {0.3, -0.6, 0.8, 8}
  };

  /** The spread within an ancestry, on those components. */
  private static final double WITHIN = 0.12;

  /** Each later component sets apart a community of this share, by so many standard deviations. */
  private static final double COMMUNITY = 0.005;

  private static final double APART = 6;

  /** Of a common allele's log odds among ancestries. It gives an Fst of about 0.1. */
  private static final double DRIFT = 0.9;

  /** Of a disease's log odds, and of a linear phenotype's mean, among ancestries. */
  private static final double INEQUALITY = 0.5;

  private static final double COMMON = 0.01;
  private static final double RARE_FROM_AFAR = 0.35;

  /** How common a rare allele is outside the ancestry in which it arose. */
  private static final double STRAYED = 0.02;

  private static final double PATIENTS = 0.03;

  /** Patients were recruited for one disease in this many, and have these log odds more of it. */
  private static final int DISEASES_PER_RECRUITED = 8;

  private static final double RECRUITED = 3;
  private static final double FAILING_SITES = 0.1;
  private static final double MOST_FAILED = 0.6;

  private static final int PERSON_STREAM = 0;
  private static final int PATIENT_STREAM = -1;
  private static final int PHENOTYPE_STREAM = -2;

  /** A value for each ancestry. An admixed person's lies between those of two. */
  public final class ByAncestry {
    private final double[] values = new double[UNMIXED.length];

    public double of(int sample) {
      SplittableRandom random = random(sample, PERSON_STREAM);
      double draw = random.nextDouble();
      if (draw < UNMIXED[0]) {
        return values[0];
      }
      double share = draw < 1 - ADMIXED ? 1 : random.nextDouble();
      return values[0] + share * (values[farAncestry(random)] - values[0]);
    }

    public double highest() {
      return Arrays.stream(values).max().orElseThrow();
    }

    private double mean() {
      double mean = values[0];
      for (int far = 1; far <= FAR; far++) {
        double share = UNMIXED[far] * (1 + ADMIXED / 2 / (1 - ADMIXED - UNMIXED[0]));
        mean += share * (values[far] - values[0]);
      }
      return mean;
    }
  }

  /** Covariates count from 1, and have a spread of about 1. */
  public double covariate(int sample, int number) {
    SplittableRandom random = random(sample, number);
    if (number <= SEX) {
      return number == SEX ? (random.nextBoolean() ? 1 : -1) : random.nextDouble(-1.7, 1.7);
    }
    if (number > SEX + FAR) {
      return random.nextGaussian() + (random.nextDouble() < COMMUNITY ? APART : 0);
    }
    ByAncestry centres = new ByAncestry();
    Arrays.setAll(centres.values, far -> far == 0 ? 0 : CENTRES[far - 1][number - SEX - 1]);
    return centres.of(sample) + WITHIN * random.nextGaussian();
  }

  /** A covariate's effect on every phenotype. Ancestry's differs for each, by {@link #shifts}. */
  public static double effect(int covariate) {
    return covariate > SEX && covariate <= SEX + FAR ? 0 : 1.0 / covariate;
  }

  /** What ancestry adds to a phenotype, or to its log odds. */
  public ByAncestry shifts(int phenotype) {
    SplittableRandom random = random(phenotype, PHENOTYPE_STREAM);
    ByAncestry shifts = new ByAncestry();
    Arrays.setAll(shifts.values, far -> far == 0 ? 0 : INEQUALITY * random.nextGaussian());
    return shifts;
  }

  /** A common allele has drifted. A rare one is mostly found where it arose. */
  public ByAncestry frequencies(double frequency, SplittableRandom random) {
    ByAncestry among = new ByAncestry();
    double[] values = among.values;
    if (frequency >= COMMON) {
      for (int far = 0; far <= FAR; far++) {
        double odds = far == 0 ? 1 : StrictMath.exp(DRIFT * random.nextGaussian());
        values[far] = frequency * odds / (frequency * odds + 1 - frequency);
      }
      return among;
    }
    Arrays.fill(values, STRAYED);
    values[random.nextDouble() < RARE_FROM_AFAR ? farAncestry(random) : 0] = 1;
    double scale = frequency / among.mean();
    Arrays.setAll(values, far -> scale * values[far]);
    return among;
  }

  public boolean isPatient(int sample) {
    return random(sample, PATIENT_STREAM).nextDouble() < PATIENTS;
  }

  /** What being a patient adds to a disease's log odds. Diseases count from 0. */
  public double ofPatient(int disease, int sample) {
    return disease % DISEASES_PER_RECRUITED == 0 && isPatient(sample) ? RECRUITED : 0;
  }

  /** The share of the patients that have no call at a site. At most sites it is 0. */
  public static double failedPatients(SplittableRandom random) {
    return random.nextDouble() < FAILING_SITES ? random.nextDouble(MOST_FAILED) : 0;
  }

  /**
   * A linear phenotype's value. One in six has skewed noise, and one in six is log-normal as a
   * whole, so that its spread grows with its mean.
   */
  public static double measured(int phenotype, double mean, double noise) {
    if (spreadGrows(phenotype)) {
      return 3 * StrictMath.exp((mean + noise) / 3);
    }
    return mean + (phenotype % 6 == 2 ? StrictMath.exp(0.8 * noise) / 1.3 : noise);
  }

  static boolean spreadGrows(int phenotype) {
    return phenotype % 6 == 5;
  }

  private static int farAncestry(SplittableRandom random) {
    double left = random.nextDouble(1 - ADMIXED - UNMIXED[0]);
    int far = 1;
    while (far < FAR && left >= UNMIXED[far]) {
      left -= UNMIXED[far++];
    }
    return far;
  }

  private SplittableRandom random(int subject, int stream) {
    long salt = new SplittableRandom(31 * seed + 7).nextLong();
    return new SplittableRandom(
        new SplittableRandom(salt ^ ((long) subject << 16) + stream).nextLong());
  }
}
