package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Dosages;
import roost.scan.sums.Listed;

/**
 * Finds about a variant's plain regression on the covariates, which serves all diseases. Any
 * coefficients would give the right answer. Near ones leave little to each disease's weighted
 * regression, and so make its error figures small. It is reused.
 */
final class Baseline {
  /** Where carriers are many, so many slots for each column stand for all. */
  private static final int SLOTS_PER_COLUMN = 2048;

  private static final int GROUP = 64;

  private final Samples samples;
  private final CarrierLister lister = new CarrierLister();
  private final ListProducts products;
  private final char[] units = new char[GROUP + Carriers.OVERRUN];
  private final int[] slots = new int[GROUP];
  private final float[] amounts = new float[GROUP];

  Baseline(Samples samples) {
    this.samples = samples;
    products = new ListProducts(samples);
  }

  /** The coefficients, each of which a float holds. */
  double[] of(Carriers carriers, BitSet called) {
    double[] coefficients = samples.newVector();
    double count =
        Dosages.areMany(carriers.size(), samples.slots)
            ? fromSomeSlots(carriers, called, coefficients)
            : fromCarriers(lister.of(carriers), called.cardinality(), coefficients);
    // The covariates are orthogonal, and each has a mean square of 1.
    for (int j = 0; j < samples.slopes; j++) {
      coefficients[j] /= Math.max(1, count);
    }
    Arrays.setAll(coefficients, i -> (float) coefficients[i]);
    return coefficients;
  }

  private double fromCarriers(Listed list, double called, double[] into) {
    for (int from = list.from(); from < list.to(); from += GROUP) {
      int count = Math.min(GROUP, list.to() - from);
      for (int i = 0; i < count; i++) {
        amounts[i] = list.units()[from + i] * (1f / UNITS_PER_COPY);
      }
      products.add(list.slots(), from, count, amounts, 0, into);
    }
    for (int level = 0; level < samples.levels; level++) {
      into[samples.slopes + 1 + level] *= samples.slots / called / samples.levelSizes[level];
    }
    return called;
  }

  private double fromSomeSlots(Carriers carriers, BitSet called, double[] into) {
    int stride = GROUP * Math.max(1, samples.slots / (SLOTS_PER_COLUMN * into.length));

    double all = 0;
    for (int first = 0, level = 0; first < samples.slots; level++) {
      int end = samples.design.endOfLevel(first);
      long total = 0;
      int count = 0;
      for (int from = first; from < end; from += stride) {
        int size = take(carriers, called, from, end, 0);
        count += size;
        for (int i = 0; i < size; i++) {
          total += units[slots[i] - from];
        }
      }
      float mean = (float) total / UNITS_PER_COPY / Math.max(1, count);
      for (int from = first; from < end; from += stride) {
        products.add(slots, 0, take(carriers, called, from, end, mean), amounts, 0, into);
      }
      into[samples.slopes + 1 + level] = mean;
      all += count;
      first = end;
    }
    return all;
  }

  /** Lists a group's called slots with their g less a mean, and counts them. */
  private int take(Carriers carriers, BitSet called, int from, int end, float mean) {
    int size = Math.min(GROUP, end - from);
    carriers.copyUnits(from, size, units, 0);
    int count = 0;
    for (int i = 0; i < size; i++) {
      slots[count] = from + i;
      amounts[count] = units[i] * (1f / UNITS_PER_COPY) - mean;
      count += called.get(from + i) ? 1 : 0;
    }
    return count;
  }

  /** What some coefficients predict at each slot of a list. */
  float[] predict(double[] coefficients, Listed list) {
    float[] predicted = new float[list.size()];
    float[] slopes = new float[Floats.roundUp(samples.slopes, Floats.STRIP)];
    for (int j = 0; j < samples.slopes; j++) {
      slopes[j] = (float) coefficients[j];
    }
    for (int i = 0; i < predicted.length; i++) {
      int slot = list.slots()[list.from() + i];
      float intercept = (float) coefficients[samples.slopes + 1 + samples.design.level(slot)];
      predicted[i] = intercept + products.dot(slot, slopes);
    }
    return predicted;
  }
}
