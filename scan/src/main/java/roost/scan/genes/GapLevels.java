package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import roost.scan.levels.Levels;
import roost.scan.sums.Design;

/**
 * The levels and further covariates of a set's own fit, by the slots of its frame.
 *
 * <p>Samples of one batch and level that lack the same calls are a level, so that no gap has a say
 * there. Those whom nobody matches are one more for each batch and level, and those who are still
 * alone one for each level. Among all these, covariates stand for what they lack.
 */
final class GapLevels {
  final Levels levels;

  /** The slots whose level holds more than one pattern of gaps. */
  final BitSet unmatched = new BitSet();

  final List<float[]> covariates = new ArrayList<>();

  private final Frame frame;
  private final List<Lack> lacks;
  private final BitSet used;

  /**
   * @param batchOf by the study's slots: the batches that the frame doesn't tell apart
   * @param gaps with the residuals of the shared model
   */
  GapLevels(Subject subject, IntUnaryOperator batchOf, GapSums gaps) {
    frame = subject.model().frame;
    lacks = subject.gene().kits().lacks();
    used = subject.model().bitsOf(subject.gene());
    Design design = frame.covariates.design();
    int[] slots = used.stream().toArray();
    long[] keys = Arrays.stream(slots).mapToLong(design::level).toArray();
    if (!lacks.isEmpty()) {
      int[] patterns = subject.gene().kits().patterns();
      IntUnaryOperator batch = slot -> batchOf.applyAsInt(frame.studySlotOf(slot));
      long[] ofBatch = refined(keys, slots, batch);
      long[] ofPattern = refined(ofBatch, slots, slot -> patterns[frame.studySlotOf(slot)]);
      int[] left = match(IntStream.range(0, slots.length).toArray(), ofPattern, keys);
      Arrays.stream(left).forEach(i -> unmatched.set(slots[i]));
      var _ = match(left, ofBatch, keys);
    }
    levels = Levels.of(slots, keys);
    if (!unmatched.isEmpty()) {
      addCovariates(subject.gene(), gaps);
    }
  }

  private static long[] refined(long[] keys, int[] slots, IntUnaryOperator label) {
    long[] finer = new long[keys.length];
    Arrays.setAll(
        finer,
        i -> CarrierGroups.mixed(CarrierGroups.mixed(keys[i] + 1) + label.applyAsInt(slots[i])));
    return finer;
  }

  /** Gives the samples that share a finer key that key, and returns the others. */
  private static int[] match(int[] samples, long[] finer, long[] keys) {
    Levels found = Levels.of(samples, Arrays.stream(samples).mapToLong(i -> finer[i]).toArray());
    IntStream.Builder alone = IntStream.builder();
    for (int i = 0; i < found.samples(); i++) {
      int sample = found.slotOf(i);
      if (found.size(found.levelOf(i)) > 1) {
        keys[sample] = finer[sample];
      } else {
        alone.add(sample);
      }
    }
    return alone.build().toArray();
  }

  /**
   * Stray gaps give each member of a kit a pattern of her own. So one covariate is what her gaps
   * predict of the phenotype, which sets the kits apart. With its square, three get a mean each.
   */
  private void addCovariates(Gene gene, GapSums gaps) {
    int slots = frame.covariates.design().slots();
    float[] predicted = new float[slots];
    for (int place = 0; place < lacks.size(); place++) {
      double squares = centredSquares(lacks.get(place));
      add(lacks.get(place), squares > 0 ? gaps.ofLack(place) / squares : 0, predicted);
    }
    float[] squared = standardised(predicted).clone();
    unmatched.stream().forEach(slot -> squared[slot] *= squared[slot]);
    float[] copies = new float[slots];
    Lacked all = Lacked.sum(gene.rows().stream().map(row -> lackedOf(gene, row)).toList());
    for (int i = 0; i < all.places().length; i++) {
      add(lacks.get(all.places()[i]), all.times()[i], copies);
    }
    covariates.addAll(List.of(standardised(copies), predicted, squared));
  }

  private static Lacked lackedOf(Gene gene, Gene.Row row) {
    return gene.columns().get(row.burden()).lacked();
  }

  private double centredSquares(Lack lack) {
    double[] sums = new double[2];
    lack.addTo(
        1,
        (slot, amount) -> {
          if (used.get(frame.slotOf(slot))) {
            sums[0] += amount;
            sums[1] += amount * amount;
          }
        });
    double centred = sums[1] - sums[0] * sums[0] / levels.samples();
    return centred > 1e-9 * sums[1] ? centred : 0;
  }

  private void add(Lack lack, double times, float[] into) {
    lack.addTo(
        times,
        (slot, amount) -> {
          if (unmatched.get(frame.slotOf(slot))) {
            into[frame.slotOf(slot)] += (float) amount;
          }
        });
  }

  private float[] standardised(float[] values) {
    double mean = unmatched.stream().mapToDouble(slot -> values[slot]).average().orElse(0);
    double squares =
        unmatched.stream()
            .mapToDouble(slot -> (values[slot] - mean) * (values[slot] - mean))
            .average()
            .orElse(0);
    double scale = squares > 0 ? 1 / Math.sqrt(squares) : 0;
    unmatched.stream().forEach(slot -> values[slot] = (float) ((values[slot] - mean) * scale));
    return values;
  }
}
