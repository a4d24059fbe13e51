package roost.cohort;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.math3.analysis.solvers.BrentSolver;
import org.jspecify.annotations.Nullable;

/**
 * Writes a cohort's table. Each phenotype is made of noise, the covariates, and three variants or
 * its {@link Signals}.
 */
final class Phenotypes {
  private static final int CAUSAL_VARIANTS = 3;

  /** In families, up to so many more variants have effects, which add this much variance. */
  private static final int POLYGENES = 1000;

  private static final double POLYGENIC_VARIANCE = 1;
  private static final double COMMON = 0.1;
  private static final int CELLS_PER_SLICE = 1 << 17;
  private static final int DECIMALS = 100_000;
  // Far from -9, which a table may use for "missing".
  private static final double MEAN = 170;

  private final Recipe recipe;
  private final Traits traits;
  private final int covariates;
  private final Signals signals;
  private final @Nullable People people;

  /** For the diseases and then the linear phenotypes. Empty without people. */
  private final List<People.ByAncestry> shifts;

  /** For each sample: the linear phenotypes' mean, and each disease's chance. */
  private final double[] means;

  private final double[][] risks;

  Phenotypes(Recipe recipe) {
    this.recipe = recipe;
    traits = recipe.shape().traits();
    covariates = recipe.shape().kind().covariates;
    signals = new Signals(recipe);
    people = recipe.people();
    shifts =
        people == null
            ? List.of()
            : IntStream.range(0, traits.names().size()).mapToObj(people::shifts).toList();
    double[] genetic = geneticEffects(recipe);
    double[] polygenic = polygenicEffects(recipe);
    Arrays.parallelSetAll(polygenic, sample -> polygenic[sample] + signals.polygenic(sample));
    // A case says less than a measurement, so the variants need a larger effect to stand out.
    double boost = 0.7 / Math.sqrt(traits.caseRate() * (1 - traits.caseRate()));
    double oddsPerEffect = Math.min(boost, Math.sqrt(recipe.shape().samples()) / 24);
    means = new double[genetic.length];
    double[] logOdds = new double[genetic.length];
    for (int sample = 0; sample < means.length; sample++) {
      double fromCovariates = 0;
      for (int i = 1; i <= covariates; i++) {
        fromCovariates +=
            people == null ? deviation(sample, i) / i : deviation(sample, i) * People.effect(i);
      }
      means[sample] = MEAN + genetic[sample] + fromCovariates + polygenic[sample];
      logOdds[sample] = oddsPerEffect * genetic[sample] + fromCovariates / 2 + polygenic[sample];
    }
    Map<Double, double[]> byRate =
        IntStream.range(0, traits.caseControl())
            .mapToObj(traits::caseRate)
            .distinct()
            .toList()
            .parallelStream()
            .collect(Collectors.toMap(rate -> rate, rate -> risksAt(rate, logOdds)));
    risks = new double[traits.caseControl()][];
    Arrays.setAll(risks, i -> byRate.get(traits.caseRate(i)));
  }

  private static double[] risksAt(double rate, double[] logOdds) {
    double intercept =
        new BrentSolver()
            .solve(100, a -> risks(logOdds, a).average().orElseThrow() - rate, -50, 50);
    return risks(logOdds, intercept).toArray();
  }

  /** The rows are shuffled, as nothing says that a table follows the order of the batches. */
  void write(Path file) throws IOException {
    List<Integer> order = new ArrayList<>(IntStream.range(0, means.length).boxed().toList());
    Collections.shuffle(order, new SplittableRandom(recipe.seed()));
    List<String> columns = new ArrayList<>(List.of("#IID"));
    columns.addAll(traits.names());
    columns.addAll(recipe.shape().covariateNames());
    int rows = Math.ceilDiv(CELLS_PER_SLICE, columns.size());
    try (OutputStream out = Files.newOutputStream(file)) {
      out.write((String.join("\t", columns) + "\n").getBytes(US_ASCII));
      Slices.write(
          Math.ceilDiv(order.size(), rows),
          slice -> rows(order.subList(slice * rows, Math.min(order.size(), (slice + 1) * rows))),
          out);
    }
  }

  private ByteBuffer rows(List<Integer> samples) {
    StringBuilder text = new StringBuilder();
    for (int sample : samples) {
      text.append(Batch.sampleName(sample));
      SplittableRandom linear = random(sample, -1);
      for (int i = 0; i < traits.linear(); i++) {
        if (linear.nextDouble() < traits.missing()) {
          text.append("\tNA");
        } else {
          appendCell(text, measured(i, sample, linear.nextGaussian()));
        }
      }
      SplittableRandom cases = random(sample, -2);
      for (int i = 0; i < traits.caseControl(); i++) {
        boolean missing =
            cases.nextDouble() < traits.missing()
                || (traits.isOfOneSex(i) && deviation(sample, People.SEX) < 0);
        text.append(missing ? "\tNA" : cases.nextDouble() < risk(i, sample) ? "\t2" : "\t1");
      }
      for (int i = 1; i <= covariates; i++) {
        appendCell(text, 10.0 * i + deviation(sample, i));
      }
      text.append('\n');
    }
    return ByteBuffer.wrap(text.toString().getBytes(US_ASCII));
  }

  private double measured(int phenotype, int sample, double noise) {
    double mean = means[sample] + signals.ofLinear(phenotype, sample);
    if (people == null) {
      return mean + noise;
    }
    double shift = shifts.get(traits.caseControl() + phenotype).of(sample);
    return MEAN + People.measured(phenotype, mean - MEAN + shift, noise);
  }

  private double risk(int disease, int sample) {
    double risk = risks[disease][sample];
    double logOdds = signals.ofDisease(disease, sample);
    if (people != null) {
      logOdds += shifts.get(disease).of(sample) + people.ofPatient(disease, sample);
    }
    return logOdds == 0 ? risk : risk / (risk + (1 - risk) * StrictMath.exp(-logOdds));
  }

  private double deviation(int sample, int covariate) {
    if (people != null) {
      return people.covariate(sample, covariate);
    }
    double normal = random(sample, covariate).nextGaussian();
    return traits.phenome() && covariate == People.SEX ? Math.signum(normal) : normal;
  }

  private SplittableRandom random(int sample, int stream) {
    long salt = new SplittableRandom(~recipe.seed()).nextLong();
    return new SplittableRandom(salt ^ ((long) sample << 16) + stream).split();
  }

  private static DoubleStream risks(double[] logOdds, double intercept) {
    return Arrays.stream(logOdds).map(x -> 1 / (1 + StrictMath.exp(-intercept - x)));
  }

  /** Scaled so that the hits stand out about equally at any number of samples. */
  private static double[] geneticEffects(Recipe recipe) {
    Genome genome = recipe.genome();
    Night night = recipe.batches();
    double scale = 1 / Math.sqrt(recipe.shape().samples());
    double[] effects = new double[night.samples()];
    for (int k = 1; k <= CAUSAL_VARIANTS && !genome.kind().linked(); k++) {
      int variant = (int) ((long) recipe.variants() * k / (CAUSAL_VARIANTS + 1));
      while (variant < recipe.variants() - 1 && genome.site(variant).frequency() < COMMON) {
        variant++;
      }
      byte[] calls = genome.calls(variant, night);
      for (int i = 0; i < effects.length; i++) {
        effects[i] += calls[i] == Genome.MISSING ? 0 : calls[i] * (12 + 4 * k) * scale;
      }
    }
    return effects;
  }

  /** What makes siblings alike. It is 0 in other cohorts. */
  private static double[] polygenicEffects(Recipe recipe) {
    Genome genome = recipe.genome();
    Night night = recipe.batches();
    double[] effects = new double[night.samples()];
    int count = genome.kind() == Kind.FAMILIES ? Math.min(POLYGENES, recipe.variants()) : 0;
    SplittableRandom sizes = new SplittableRandom(recipe.seed());
    for (int k = 0; k < count; k++) {
      int variant = (int) ((long) recipe.variants() * k / count);
      double frequency = genome.site(variant).frequency();
      double spread = Math.sqrt(POLYGENIC_VARIANCE / count / (2 * frequency * (1 - frequency)));
      double size = sizes.nextBoolean() ? spread : -spread;
      byte[] calls = genome.calls(variant, night);
      for (int i = 0; i < effects.length; i++) {
        effects[i] += calls[i] == Genome.MISSING ? 0 : (calls[i] - 2 * frequency) * size;
      }
    }
    if (genome.kind() == Kind.FAMILIES) {
      new GeneFiles(genome).addEffects(night, effects);
    }
    return effects;
  }

  /** Five decimals of a positive value. A table may have a billion, so no formatter is used. */
  private static void appendCell(StringBuilder text, double value) {
    long units = Math.round(value * DECIMALS);
    int point = text.append('\t').append(units / DECIMALS).length();
    text.append(DECIMALS + units % DECIMALS).setCharAt(point, '.');
  }
}
