package roost.scan.fit;

import static roost.scan.fit.Ridge.FOLDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import roost.api.TaskContext;
import roost.scan.stats.Vectors;

/**
 * The principal axes of variants from all over the genome, as far as they part populations and not
 * families. Like kinship, they let one contig predict another, but they take nothing of an effect.
 * A machine's tasks share them. See journal/ancestry-is-no-kinship.md.
 */
final class Ancestry {
  private static final int MOST_AXES = 32;
  private static final int ROUNDS = 12;

  /** No family's axis has this many times a stranger's variance: 16 siblings have 8.5. */
  private static final double NO_FAMILY = 20;

  /** With a smaller share of its squares left, the covariates have an axis already. */
  private static final double NOTHING_LEFT = 1e-6;

  /** By place. They continue the cohort's orthogonal columns. */
  private final List<double[]> axes = new ArrayList<>();

  private Ancestry() {}

  static Ancestry of(Fit fit, TaskContext context) throws IOException {
    return context.shared(
        Ancestry.class,
        () -> {
          Ancestry found = new Ancestry();
          int count = Math.min(Ridge.BLOCK, fit.variants());
          long bytes = (long) count * CallFiles.recordBytes(fit.cohort().places());
          Room.with(bytes, context, () -> found.find(fit, count, context));
          return found;
        });
  }

  List<double[]> axes() {
    return axes;
  }

  private void find(Fit fit, int count, TaskContext context) throws IOException {
    Places places = fit.cohort().places();
    Runnable progress = Room.progressOf(context);
    CallBlock calls = new CallBlock(places, count);
    fit.plan().calls().loadEvenly(count, places, calls, context);
    List<Triangle> byFold =
        IntStream.range(0, FOLDS)
            .parallel()
            .mapToObj(fold -> calls.products(fold, progress))
            .toList();
    double[][] products = new double[count][count];
    for (int j = 0; j < count; j++) {
      for (int i = 0; i <= j; i++) {
        for (Triangle fold : byFold) {
          products[i][j] += fold.values()[Triangle.at(i, j)];
        }
        products[j][i] = products[i][j];
      }
    }
    List<double[]> loadings = loadingsOf(products, places.samples(), progress);
    for (double[] loading : loadings) {
      progress.run();
      List<double[]> before = new ArrayList<>(fit.cohort().columns());
      before.addAll(axes);
      double[][] halves = calls.sums(halvesOf(loading));
      for (double[] half : halves) {
        takeOut(before, half, places.samples());
      }
      double shared = 4 * Vectors.dot(halves[0], halves[1]);
      double[] axis = halves[0];
      Vectors.addScaled(axis, 1, halves[1]);
      // Both halves of the genome show a population. An axis of linkage, or of the noise that the
      // covariates leave, would put one contig's variants into another's probes.
      double excess = Vectors.dot(axis, axis) - 1;
      if (shared > Math.max(excess / 2, NO_FAMILY * count / places.samples())
          && orthogonalise(axis, before, places.samples()) > 0) {
        axes.add(axis);
      }
    }
  }

  private static List<double[]> halvesOf(double[] loading) {
    double[] first = loading.clone();
    double[] second = loading.clone();
    Arrays.fill(first, loading.length / 2, loading.length, 0);
    Arrays.fill(second, 0, loading.length / 2, 0);
    return List.of(first, second);
  }

  private static void takeOut(List<double[]> others, double[] vector, double squares) {
    others.forEach(
        other -> Vectors.addScaled(vector, -Vectors.dot(other, vector) / squares, other));
  }

  /** By orthogonal iteration on the variants' correlations. It takes the products over. */
  private static List<double[]> loadingsOf(double[][] products, int samples, Runnable progress) {
    int count = products.length;
    double[] scales = new double[count];
    Arrays.setAll(scales, i -> products[i][i] > 0.25 ? 1 / Math.sqrt(products[i][i]) : 0);
    for (int i = 0; i < count; i++) {
      for (int j = 0; j < count; j++) {
        products[i][j] *= scales[i] * scales[j];
      }
    }
    Random random = new Random(0);
    List<double[]> vectors = new ArrayList<>();
    while (vectors.size() < Math.min(MOST_AXES, Math.ceilDiv(count, 2))) {
      vectors.add(random.doubles(count, -1, 1).toArray());
    }
    double[] sizes = new double[vectors.size()];
    for (int round = 0; round < ROUNDS; round++) {
      for (int k = 0; k < sizes.length; k++) {
        double[] next = new double[count];
        for (int i = 0; i < count; i++) {
          Vectors.addScaled(next, vectors.get(k)[i], products[i]);
        }
        sizes[k] = orthogonalise(next, vectors.subList(0, k), 1);
        vectors.set(k, next);
      }
      progress.run();
    }
    // Marchenko and Pastur's edge: chance gives no larger axis.
    double edge = 1 + Math.sqrt((double) count / samples);
    double least = edge * edge + NO_FAMILY * count / samples;
    return IntStream.range(0, sizes.length)
        .filter(k -> sizes[k] > least)
        .mapToObj(
            k ->
                IntStream.range(0, count).mapToDouble(i -> vectors.get(k)[i] * scales[i]).toArray())
        .toList();
  }

  /**
   * Takes some orthogonal vectors out of another, and scales it to the squares that they have.
   *
   * @return what it was divided by, or 0 if nothing is left
   */
  private static double orthogonalise(double[] vector, List<double[]> others, double squares) {
    double before = Vectors.dot(vector, vector);
    takeOut(others, vector, squares);
    double after = Vectors.dot(vector, vector);
    double size = after > NOTHING_LEFT * before ? Math.sqrt(after / squares) : 0;
    Arrays.setAll(vector, i -> size > 0 ? vector[i] / size : 0);
    return size;
  }
}
