package roost.scan.fit;

import static roost.scan.fit.Places.STRIP;
import static roost.scan.fit.Places.TILE;
import static roost.scan.fit.Ridge.FOLDS;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.api.TaskContext;
import roost.scan.fit.Places.Chunk;
import roost.scan.fit.Targets.Target;
import roost.scan.stats.Vectors;

/**
 * Stand-ins for a tested variant, which one block regresses as if they were phenotypes. Each adds
 * up some variants of another contig with random signs, less their {@link Ancestry}, so only
 * kinship lets the block predict it. See journal/shrunk-effects.md.
 */
final class Probes {
  /** Chance adds about 0.5 / √(samples × probes) to the measured share. */
  private static final int ENOUGH_VALUES = 1 << 15;

  private static final int MIDDLE_SHARE = Ridge.SHARES / 2;
  private static final int MOST = 8;
  private static final int VARIANTS_EACH = 32;

  /** With a smaller mean square, the covariates have left only rounding. */
  private static final double NOTHING_LEFT = 1e-6;

  /**
   * One phenotype's probes, which are 0 where it is missing.
   *
   * @param squares of them all, or infinite if they don't vary
   */
  record Masked(List<Target> targets, double squares) {}

  private final Cohort cohort;

  /** Each by place, less its regression on the covariates and the axes of ancestry. */
  private final double[][] values;

  private final double[] ownSquares;
  private final double meanSquare;
  private final List<Target> everyone;

  static int countFor(Places places) {
    return Math.clamp(Math.ceilDiv(ENOUGH_VALUES, places.samples()), 1, MOST);
  }

  static long bytesFor(Places places) {
    long each = (long) VARIANTS_EACH * CallFiles.recordBytes(places);
    return countFor(places) * (each + 3L * Double.BYTES * places.size());
  }

  /** Those of one of the fit's blocks. */
  Probes(Fit fit, int block, Ancestry ancestry, TaskContext context) throws IOException {
    cohort = fit.cohort();
    Places places = cohort.places();
    Random random = new Random(block);
    CallFiles.Block source =
        sourceOf(fit, fit.blocks().get(block).contig(), countFor(places), random);
    CallBlock calls = new CallBlock(places, source.size());
    var _ = fit.plan().calls().load(source, places, calls, context);
    values =
        calls.sums(
            Stream.generate(
                    () -> random.ints(calls.size(), 0, 2).mapToDouble(bit -> 2 * bit - 1).toArray())
                .limit(countFor(places))
                .toList());
    List<double[]> columns =
        Stream.concat(cohort.columns().stream(), ancestry.axes().stream()).toList();
    for (double[] probe : values) {
      for (double[] column : columns) {
        Vectors.addScaled(probe, -Vectors.dot(column, probe) / places.samples(), column);
      }
    }
    ownSquares = Arrays.stream(values).mapToDouble(probe -> Vectors.dot(probe, probe)).toArray();
    meanSquare = Arrays.stream(ownSquares).sum() / places.samples();
    everyone =
        Arrays.stream(values)
            .map(
                probe ->
                    new Target(
                        (from, count, into) -> System.arraycopy(probe, from, into, 0, count),
                        cohort.productsWith(probe)))
            .toList();
  }

  /** Some adjoining variants, around one that is drawn from the other contigs. */
  private CallFiles.Block sourceOf(Fit fit, int ownContig, int probes, Random random) {
    List<CallFiles.Block> others =
        fit.blocks().stream().filter(other -> other.contig() != ownContig).toList();
    int at = random.nextInt(others.stream().mapToInt(CallFiles.Block::size).sum());
    int index = 0;
    for (; at >= others.get(index).size(); index++) {
      at -= others.get(index).size();
    }
    CallFiles.Block drawn = others.get(index);
    int size = Math.min(drawn.size(), VARIANTS_EACH * probes);
    return new CallFiles.Block(
        drawn.contig(), drawn.first() + Math.min(at, drawn.size() - size), size);
  }

  int count() {
    return values.length;
  }

  /** The probes as they are. */
  List<Target> ofEveryone() {
    return everyone;
  }

  /**
   * Adds to each place of a tile the product of a probe and its prediction, over the probes' mean
   * square.
   *
   * @param predicted for each strip of the tile, a row for each share
   */
  void addKinship(int probe, int tile, float[] predicted, float[] into) {
    for (int i = 0; meanSquare > NOTHING_LEFT && i < TILE; i++) {
      float prediction = predicted[(i / STRIP * Ridge.SHARES + MIDDLE_SHARE) * STRIP + i % STRIP];
      into[i] += (float) (values[probe][tile * TILE + i] * prediction / meanSquare);
    }
  }

  /** The sums are everyone's less those of the few who lack the phenotype. */
  Masked among(Target phenotype) {
    int[] lacking = lacking(phenotype);
    int samples = cohort.places().samples() - lacking.length;
    double[] ones = new double[lacking.length];
    Arrays.fill(ones, 1);
    double[][] onesLacking = cohort.productsAt(lacking, ones);
    Target[] targets = new Target[values.length];
    double squares = 0;
    for (int i = 0; i < values.length; i++) {
      double[] probe = values[i];
      double[] left = Cohort.at(lacking, probe);
      double[][] products = cohort.productsAt(lacking, left);
      double sum = 0;
      for (int fold = 0; fold < FOLDS; fold++) {
        sum += everyone.get(i).products()[fold][0] - products[fold][0];
      }
      double mean = samples > 0 ? sum / samples : 0;
      for (int fold = 0; fold < FOLDS; fold++) {
        for (int k = 0; k < products[fold].length; k++) {
          double ofOnes = cohort.products(fold)[0][k] - onesLacking[fold][k];
          products[fold][k] =
              everyone.get(i).products()[fold][k] - products[fold][k] - mean * ofOnes;
        }
      }
      squares += ownSquares[i] - Vectors.dot(left, left) - mean * sum;
      // A scaled phenotype is 0 only where it is missing.
      Targets.Values own =
          (from, count, into) -> {
            phenotype.values().read(from, count, into);
            for (int at = 0; at < count; at++) {
              into[at] = into[at] == 0 ? 0 : probe[from + at] - mean;
            }
          };
      targets[i] = new Target(own, products);
    }
    boolean vary = squares > NOTHING_LEFT * cohort.places().samples();
    return new Masked(List.of(targets), vary ? squares : Double.POSITIVE_INFINITY);
  }

  private int[] lacking(Target phenotype) {
    Places places = cohort.places();
    IntStream.Builder lacking = IntStream.builder();
    double[] some = new double[Places.CHUNK];
    for (Chunk chunk : places.chunks()) {
      int end = places.foldStart(chunk.fold()) + places.foldSize(chunk.fold()) - chunk.from();
      phenotype.values().read(chunk.from(), chunk.length(), some);
      for (int at = 0; at < Math.min(end, chunk.length()); at++) {
        if (some[at] == 0) {
          lacking.add(chunk.from() + at);
        }
      }
    }
    return lacking.build().toArray();
  }
}
