package roost.scan.fit;

import static roost.scan.fit.Places.STRIP;
import static roost.scan.fit.Places.TILE;
import static roost.scan.fit.Ridge.FOLDS;
import static roost.scan.fit.Ridge.SHARES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import roost.api.Bytes;
import roost.scan.fit.Places.Chunk;
import roost.scan.fit.Targets.Target;
import roost.scan.stats.Vectors;
import roost.scan.support.Indexes;

/**
 * One block's ridge regressions. The variants' residuals on the covariates are never formed: their
 * products follow from those of the calls, and their scale goes into each one's penalty. Folds and
 * tiles share no sum, so a machine's idle cores take some of them.
 */
final class LevelZero {
  /** So many phenotypes and probes share a pass over the calls, and the factors. */
  static final int GROUP = 256;

  static final int TILES_AT_ONCE = 8;

  /** Floats can't tell less than this share of a variant's squares from nothing. */
  private static final double NOTHING_LEFT = 1e-5;

  /** A variance so large that the variant gets no weight. */
  private static final double UNUSED = 1e100;

  /** Takes the results. The arrays are reused. */
  interface Sink {
    void predictions(int phenotype, int tile, Bytes packed) throws IOException;

    /**
     * For each variant and then each covariate column, a weight for each share. Last, for each
     * share, how much of the {@link Probes} its predictions for this fold explain.
     */
    void weights(int phenotype, int fold, float[] values) throws IOException;

    /** What the block adds to the {@link Kinship} of a tile's places. */
    void kinship(int tile, float[] values) throws IOException;
  }

  /** Takes a tile's predictions. */
  @FunctionalInterface
  private interface Tiles {
    void take(int tile, Predicted predicted) throws IOException;
  }

  /** One tile's predictions. It is reused. */
  private static final class Predicted {
    /** By target: for each strip of the tile, a row for each share. */
    final float[][] values;

    /** The same of the phenotypes, which are the first targets. */
    final Bytes[] packed;

    private final PackedTile packer = new PackedTile();

    Predicted(int targets, int phenotypes) {
      values = new float[targets][SHARES * TILE];
      packed = new Bytes[phenotypes];
    }

    void pack() {
      Arrays.setAll(packed, i -> Bytes.of(packer.pack(values[i]).copy()));
    }
  }

  private final Cohort cohort;
  private final List<Chunk> chunks;
  private final CallBlock block;
  private final int allVariants;
  private final Runnable progress;
  private final int variants;
  private final int covariates;
  private final Triangle[] products = new Triangle[FOLDS];

  LevelZero(Cohort cohort, CallBlock block, int allVariants, Runnable progress) {
    this.cohort = cohort;
    this.block = block;
    this.allVariants = allVariants;
    this.progress = progress;
    chunks = cohort.places().chunks();
    variants = block.size();
    covariates = cohort.columns().size();
    Arrays.parallelSetAll(products, fold -> block.products(fold, progress));
  }

  /** For a strip of the variants' rows, and then of the covariates'. */
  private float[] newStrip() {
    return new float[(variants + covariates + Kernels.FLOAT_ROWS) * STRIP];
  }

  void run(List<Target> phenotypes, Probes probes, Sink sink) throws IOException {
    int step = (GROUP - probes.count()) / (1 + probes.count());
    for (int first = 0; first < phenotypes.size(); first += step) {
      run(
          phenotypes.subList(first, Math.min(phenotypes.size(), first + step)),
          first,
          probes,
          sink);
    }
  }

  /** The targets are the phenotypes, in the first group everyone's probes, and then their own. */
  private void run(List<Target> phenotypes, int first, Probes probes, Sink sink)
      throws IOException {
    List<Target> group = new ArrayList<>(phenotypes);
    group.addAll(first == 0 ? probes.ofEveryone() : List.of());
    int predicted = group.size();
    List<Probes.Masked> masked = phenotypes.parallelStream().map(probes::among).toList();
    masked.forEach(each -> group.addAll(each.targets()));
    Group fits = new Group(group, crossProducts(group));
    Tiles tiles =
        (tile, made) -> {
          for (int i = 0; i < phenotypes.size(); i++) {
            sink.predictions(first + i, tile, made.packed[i]);
          }
          if (predicted > phenotypes.size()) {
            float[] kinship = new float[TILE];
            for (int i = phenotypes.size(); i < predicted; i++) {
              probes.addKinship(i - phenotypes.size(), tile, made.values[i], kinship);
            }
            sink.kinship(tile, kinship);
          }
        };
    List<float[][]> byFold =
        IntStream.range(0, FOLDS).parallel().mapToObj(fits::weightsWithout).toList();
    Predicted[] room = new Predicted[TILES_AT_ONCE];
    Arrays.setAll(room, _ -> new Predicted(predicted, phenotypes.size()));
    for (int fold = 0; fold < FOLDS; fold++) {
      float[][] weights = byFold.get(fold);
      for (int i = 0; i < phenotypes.size(); i++) {
        double[] explained = new double[SHARES];
        for (int probe = 0; probe < probes.count(); probe++) {
          int target = predicted + i * probes.count() + probe;
          fits.addPredictedProducts(target, fold, weights[target], explained);
        }
        sink.weights(first + i, fold, joined(weights[i], explained, masked.get(i).squares()));
      }
      predict(fold, Arrays.copyOf(weights, predicted), room, tiles);
    }
  }

  private static float[] joined(float[] weights, double[] explained, double squares) {
    float[] both = Arrays.copyOf(weights, weights.length + SHARES);
    for (int share = 0; share < SHARES; share++) {
      both[weights.length + share] = (float) (explained[share] / squares);
    }
    return both;
  }

  /** By fold and variant: the products with the covariates' columns, and then with the targets. */
  private double[][][] crossProducts(List<Target> group) {
    double[][][] cross = new double[FOLDS][][];
    Arrays.parallelSetAll(cross, fold -> crossProducts(group, fold));
    return cross;
  }

  private double[][] crossProducts(List<Target> group, int fold) {
    int width = covariates + group.size();
    double[][] cross = new double[variants][width];
    float[] strip = newStrip();
    int panels = Math.ceilDiv(width, STRIP);
    float[][] values = new float[panels][Places.CHUNK * STRIP];
    float[][] sums = new float[panels][Kernels.roundUp(variants, Kernels.FLOAT_ROWS) * STRIP];
    for (int c : chunksOf(fold)) {
      Chunk chunk = chunks.get(c);
      interleave(group, chunk, values);
      for (int offset = 0; offset < chunk.length(); offset += STRIP) {
        block.expand(c, offset, strip);
        for (int panel = 0; panel < panels; panel++) {
          for (int at = 0; at < variants * STRIP; at += Kernels.FLOAT_ROWS * STRIP) {
            Kernels.add(strip, at, STRIP, 1, values[panel], offset * STRIP, STRIP, sums[panel], at);
          }
        }
        if ((offset + STRIP) % TILE == 0) {
          moveSums(sums, cross);
        }
      }
      progress.run();
    }
    return cross;
  }

  private int[] chunksOf(int fold) {
    return Indexes.below(chunks.size(), c -> chunks.get(c).fold() == fold);
  }

  /** Lays a chunk's columns out in panels, place after place. */
  private void interleave(List<Target> group, Chunk chunk, float[][] panels) {
    double[] column = new double[chunk.length()];
    for (int k = 0; k < covariates + group.size(); k++) {
      if (k < covariates) {
        System.arraycopy(cohort.columns().get(k), chunk.from(), column, 0, column.length);
      } else {
        group.get(k - covariates).values().read(chunk.from(), column.length, column);
      }
      float[] panel = panels[k / STRIP];
      for (int i = 0, at = k % STRIP; i < column.length; i++, at += STRIP) {
        panel[at] = (float) column[i];
      }
    }
  }

  private static void moveSums(float[][] panels, double[][] totals) {
    for (int panel = 0; panel < panels.length; panel++) {
      for (int variant = 0; variant < totals.length; variant++) {
        Kernels.move(panels[panel], variant * STRIP, totals[variant], panel * STRIP);
      }
    }
  }

  /** Takes room for some tiles' predictions. */
  private void predict(int fold, float[][] weights, Predicted[] room, Tiles tiles)
      throws IOException {
    for (int c : chunksOf(fold)) {
      Chunk chunk = chunks.get(c);
      for (int from = 0; from < chunk.length(); from += room.length * TILE) {
        int first = from;
        int count = Math.min(room.length, (chunk.length() - from) / TILE);
        IntStream.range(0, count)
            .parallel()
            .forEach(tile -> predictTile(c, first + tile * TILE, weights, room[tile]));
        for (int tile = 0; tile < count; tile++) {
          tiles.take((chunk.from() + first) / TILE + tile, room[tile]);
        }
      }
      progress.run();
    }
  }

  private void predictTile(int chunk, int first, float[][] weights, Predicted made) {
    float[] strip = newStrip();
    float[][] into = made.values;
    for (float[] values : into) {
      Arrays.fill(values, 0);
    }
    for (int offset = 0; offset < TILE; offset += STRIP) {
      block.expand(chunk, first + offset, strip);
      int place = chunks.get(chunk).from() + first + offset;
      Kernels.narrow(cohort.columns(), place, strip, variants * STRIP);
      for (int i = 0; i < weights.length; i++) {
        Kernels.add(
            weights[i], 0, 1, SHARES, strip, 0, variants + covariates, into[i], offset * SHARES);
      }
    }
    made.pack();
  }

  /** The regressions of some phenotypes. */
  private final class Group {
    private final List<Target> targets;
    private final double[][][] cross;

    /** Each variant's regression on the covariates, and the variance that it leaves. */
    private final double[][] slopes = new double[variants][covariates];

    private final double[] variances = new double[variants];

    Group(List<Target> targets, double[][][] cross) {
      this.targets = targets;
      this.cross = cross;
      int samples = cohort.places().samples();
      for (int variant = 0; variant < variants; variant++) {
        double squares = 0;
        for (int fold = 0; fold < FOLDS; fold++) {
          squares += products[fold].values()[Triangle.at(variant, variant)];
          for (int k = 0; k < covariates; k++) {
            slopes[variant][k] += cross[fold][variant][k] / samples;
          }
        }
        double left = squares - samples * Vectors.dot(slopes[variant], slopes[variant]);
        // One that varies at all has half a square or more.
        boolean varies = samples > covariates && left > NOTHING_LEFT * Math.max(1, squares);
        variances[variant] = varies ? left / (samples - covariates) : UNUSED;
      }
    }

    /** By target: for each variant and then each covariate column, a weight for each share. */
    float[][] weightsWithout(int fold) {
      double[][] training = new double[variants][];
      Arrays.setAll(training, variant -> without(fold, other -> cross[other][variant]));
      Triangle residuals = residualProducts(fold, training);
      double[][] sides = sides(fold, training, residuals);
      float[][] weights = new float[targets.size()][(variants + covariates) * SHARES];
      Triangle factor = new Triangle(variants);
      for (int share = 0; share < SHARES; share++) {
        double penalty = Ridge.penalty(allVariants, share);
        System.arraycopy(residuals.values(), 0, factor.values(), 0, factor.values().length);
        factor.factor(variant -> penalty * variances[variant]);
        for (int panel = 0; panel < sides.length; panel++) {
          double[] solved = sides[panel].clone();
          factor.solve(solved);
          int first = panel * Triangle.WIDTH;
          for (int i = first; i < Math.min(weights.length, first + Triangle.WIDTH); i++) {
            copyWeights(solved, i - first, weights[i], share);
          }
        }
        progress.run();
      }
      return weights;
    }

    /** Adds, for each share, the products in a fold of a target and its predictions. */
    void addPredictedProducts(int target, int fold, float[] weights, double[] sums) {
      for (int row = 0; row < variants + covariates; row++) {
        double product =
            row < variants
                ? cross[fold][row][covariates + target]
                : targets.get(target).products()[fold][row - variants];
        for (int share = 0; share < SHARES; share++) {
          sums[share] += weights[row * SHARES + share] * product;
        }
      }
    }

    private Triangle residualProducts(int fold, double[][] training) {
      Triangle residuals = new Triangle(variants, without(fold, other -> products[other].values()));
      double[][] own = new double[covariates][];
      Arrays.setAll(own, k -> without(fold, other -> cohort.products(other)[k]));
      double[][] halves = new double[variants][covariates];
      for (int variant = 0; variant < variants; variant++) {
        for (int k = 0; k < covariates; k++) {
          halves[variant][k] = training[variant][k] - Vectors.dot(own[k], slopes[variant]) / 2;
        }
      }
      residuals.subtractBothWays(slopes, halves);
      return residuals;
    }

    private double[][] sides(int fold, double[][] training, Triangle equations) {
      double[][] sides = new double[Math.ceilDiv(targets.size(), Triangle.WIDTH)][];
      Arrays.setAll(sides, _ -> equations.newSides());
      for (int i = 0; i < targets.size(); i++) {
        double[][] byFold = targets.get(i).products();
        double[] withCovariates = without(fold, other -> byFold[other]);
        for (int variant = 0; variant < variants; variant++) {
          sides[i / Triangle.WIDTH][variant * Triangle.WIDTH + i % Triangle.WIDTH] =
              training[variant][covariates + i] - Vectors.dot(slopes[variant], withCovariates);
        }
      }
      return sides;
    }

    private void copyWeights(double[] solved, int side, float[] weights, int share) {
      double[] terms = new double[covariates];
      for (int variant = 0; variant < variants; variant++) {
        float weight = (float) solved[variant * Triangle.WIDTH + side];
        weights[variant * SHARES + share] = weight;
        Vectors.addScaled(terms, -weight, slopes[variant]);
      }
      for (int k = 0; k < covariates; k++) {
        weights[(variants + k) * SHARES + share] = (float) terms[k];
      }
    }
  }

  /** The sum of the other folds' arrays. */
  private static double[] without(int fold, IntFunction<double[]> ofFold) {
    double[] sum = new double[ofFold.apply(fold).length];
    for (int other = 0; other < FOLDS; other++) {
      if (other != fold) {
        Vectors.addScaled(sum, 1, ofFold.apply(other));
      }
    }
    return sum;
  }
}
