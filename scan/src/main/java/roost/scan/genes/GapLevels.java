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
 * <p>The gaps' means keep a score's centre right, so these only have to give each kit its own
 * variance, and must not take much information. A level takes about that of one sample. So samples
 * who lack the same calls, or else share a tiny batch, are a level if together they lack as many
 * calls as one sample has. Covariates stand for what all samples lack.
 */
final class GapLevels {
  final Levels levels;

  final List<float[]> covariates = new ArrayList<>();

  private final Frame frame;
  private final List<Lack> lacks;
  private final BitSet used;
  private final int[] slots;
  private final Kits.Patterns patterns;

  /**
   * @param batchOf by the study's slots: the batches that the frame doesn't tell apart
   * @param residuals by the study's slots: those of the shared model
   */
  GapLevels(Subject subject, IntUnaryOperator batchOf, float[] residuals) {
    frame = subject.model().frame;
    lacks = subject.gene().kits().lacks();
    used = subject.model().bitsOf(subject.gene());
    Design design = frame.covariates.design();
    patterns = subject.gene().kits().patterns();
    slots = used.stream().toArray();
    long[] keys = Arrays.stream(slots).mapToLong(design::level).toArray();
    if (!lacks.isEmpty()) {
      long[] ofBatch = refined(keys, batchOf);
      long[] ofPattern = refined(ofBatch, slot -> patterns.hashes()[slot]);
      int[] left = match(IntStream.range(0, slots.length).toArray(), ofPattern, keys);
      var _ = match(left, ofBatch, keys);
      addCovariates(subject, residuals);
    }
    levels = Levels.of(slots, keys);
  }

  /** Takes labels by the study's slots. */
  private long[] refined(long[] keys, IntUnaryOperator label) {
    long[] finer = new long[keys.length];
    Arrays.setAll(
        finer,
        i ->
            CarrierGroups.mixed(
                CarrierGroups.mixed(keys[i] + 1) + label.applyAsInt(frame.studySlotOf(slots[i]))));
    return finer;
  }

  /** Gives a finer key to the samples for whom it is worth a level, and returns the others. */
  private int[] match(int[] samples, long[] finer, long[] keys) {
    Levels found = Levels.of(samples, Arrays.stream(samples).mapToLong(i -> finer[i]).toArray());
    long[] lacked = new long[found.count()];
    for (int i = 0; i < found.samples(); i++) {
      lacked[found.levelOf(i)] += patterns.counts()[frame.studySlotOf(slots[found.slotOf(i)])];
    }
    IntStream.Builder others = IntStream.builder();
    for (int i = 0; i < found.samples(); i++) {
      int sample = found.slotOf(i);
      int level = found.levelOf(i);
      if (found.size(level) > 1 && lacked[level] >= patterns.variants()) {
        keys[sample] = finer[sample];
      } else {
        others.add(sample);
      }
    }
    return others.build().toArray();
  }

  /**
   * Stray gaps give each member of a kit a pattern of her own. So one covariate is what her gaps
   * predict of the phenotype, which sets the kits apart. With its square, three get a mean each.
   */
  private void addCovariates(Subject subject, float[] residuals) {
    int all = frame.covariates.design().slots();
    float[] copies = new float[all];
    Gene gene = subject.gene();
    Lacked ofRows = Lacked.sum(gene.rows().stream().map(row -> lackedOf(gene, row)).toList());
    for (int i = 0; i < ofRows.places().length; i++) {
      add(lacks.get(ofRows.places()[i]), ofRows.times()[i], copies);
    }
    covariates.add(standardised(copies));

    float[] predicted = new float[all];
    boolean predicts = false;
    for (Lack lack : lacks) {
      double slope = slopeOn(lack, subject, residuals);
      if (slope != 0) {
        add(lack, slope, predicted);
        predicts = true;
      }
    }
    if (predicts) {
      float[] squared = standardised(predicted).clone();
      Arrays.stream(slots).forEach(slot -> squared[slot] *= squared[slot]);
      covariates.addAll(List.of(predicted, squared));
    }
  }

  private static Lacked lackedOf(Gene gene, Gene.Row row) {
    return gene.columns().get(row.burden()).lacked();
  }

  private static final class Moments {
    double sum;
    double squares;
    double products;

    /** Two estimates of the products' variance. The first holds for a few cases or wild values. */
    double observed;

    double expected;
  }

  /**
   * That of the residuals, less what chance gives the luckiest of the set's lacks. Otherwise random
   * gaps would together pick out a rare disease's cases, and take their information.
   */
  private double slopeOn(Lack lack, Subject subject, float[] residuals) {
    boolean linear = subject.model().linear;
    double variance = subject.variance();
    Moments own = new Moments();
    lack.addTo(
        1,
        (slot, amount) -> {
          if (used.get(frame.slotOf(slot))) {
            double product = amount * residuals[slot];
            double size = Math.abs(residuals[slot]);
            own.sum += amount;
            own.squares += amount * amount;
            own.products += product;
            own.observed += product * product;
            own.expected += amount * amount * (linear ? variance : size * (1 - size));
          }
        });
    double centred = own.squares - own.sum * own.sum / slots.length;
    if (!(centred > 1e-9 * own.squares)) {
      return 0;
    }
    double noise = Math.max(own.observed, own.expected) * centred / own.squares;
    double byChance = 2 * StrictMath.log(lacks.size()) * noise;
    double found = own.products * own.products;
    return found > byChance ? (1 - byChance / found) * own.products / centred : 0;
  }

  private void add(Lack lack, double times, float[] into) {
    lack.addTo(times, (slot, amount) -> into[frame.slotOf(slot)] += (float) amount);
  }

  private float[] standardised(float[] values) {
    double mean = Arrays.stream(slots).mapToDouble(slot -> values[slot]).average().orElse(0);
    double squares =
        Arrays.stream(slots)
            .mapToDouble(slot -> (values[slot] - mean) * (values[slot] - mean))
            .average()
            .orElse(0);
    double scale = squares > 0 ? 1 / Math.sqrt(squares) : 0;
    Arrays.stream(slots).forEach(slot -> values[slot] = (float) ((values[slot] - mean) * scale));
    return values;
  }
}
