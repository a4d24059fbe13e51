package roost.cohort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** Writes a cohort's table: a trait made of noise, the covariates and three variants. */
final class Phenotypes {
  private static final int CAUSAL_VARIANTS = 3;
  private static final double COMMON = 0.1;
  private static final double MISSING = 0.02;
  // Far from -9, which a table may use for "missing".
  private static final double MEAN = 170;

  private Phenotypes() {}

  /** The rows are shuffled, as nothing says that a table follows the order of the batches. */
  static void write(Recipe recipe, List<Batch> batches, Path file) throws IOException {
    Shape shape = recipe.shape();
    double[] effects = geneticEffects(recipe, batches);
    Random random = new Random(recipe.seed());
    List<String> rows = new ArrayList<>();
    for (int sample = 0; sample < shape.samples(); sample++) {
      double trait = MEAN + effects[sample] + random.nextGaussian();
      StringBuilder covariates = new StringBuilder();
      for (int i = 1; i <= shape.covariates(); i++) {
        double deviation = random.nextGaussian();
        trait += deviation / i;
        covariates.append('\t').append(cell(10.0 * i + deviation));
      }
      String traitCell = random.nextDouble() < MISSING ? "NA" : cell(trait);
      rows.add(Batch.sampleName(sample) + "\t" + traitCell + covariates);
    }
    Collections.shuffle(rows, random);
    List<String> columns = new ArrayList<>(List.of("#IID", Shape.PHENOTYPE));
    columns.addAll(shape.covariateNames());
    rows.addFirst(String.join("\t", columns));
    Files.write(file, rows);
  }

  /** Scaled so that the hits stand out about equally at any number of samples. */
  private static double[] geneticEffects(Recipe recipe, List<Batch> batches) {
    Genome genome = recipe.genome();
    int samples = recipe.shape().samples();
    double[] effects = new double[samples];
    byte[] calls = new byte[samples];
    for (int k = 1; k <= CAUSAL_VARIANTS; k++) {
      int variant = (int) ((long) recipe.variants() * k / (CAUSAL_VARIANTS + 1));
      while (variant < recipe.variants() - 1 && genome.site(variant).frequency() < COMMON) {
        variant++;
      }
      for (Batch batch : batches) {
        genome.calls(variant, genome.site(variant), batch, calls);
      }
      for (int i = 0; i < samples; i++) {
        effects[i] += calls[i] == Genome.MISSING ? 0 : calls[i] * (12 + 4 * k) / Math.sqrt(samples);
      }
    }
    return effects;
  }

  private static String cell(double value) {
    return String.format(Locale.ROOT, "%.5f", value);
  }
}
