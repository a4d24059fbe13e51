package roost.scan.stats;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;

/** A row's own samples: the usable ones that have a call. */
final class Called {
  /** The share of Σg² for ALT that the covariates must leave of a genotype. */
  static final double MONOMORPHIC = 1e-9;

  final int[] slots;

  /** Of the allele that is the rarer among these samples. */
  final double[] copies;

  /** −1 if that is not the allele which the sums count, or else 1. */
  final int sign;

  private final double altSquares;

  Called(Subject subject, SampleLists lists, CarrierLister lister) {
    BitSet listed = lists.slotsOf(subject.calls().lists());
    Listed missing = subject.calls().missing();
    for (int i = missing.from(); i < missing.to(); i++) {
      listed.clear(missing.slots()[i]);
    }
    slots = subject.usable(listed);
    copies = copiesOf(slots, lister.of(subject.calls().carriers()));
    boolean countsRef = subject.calls().countsRef();
    double squares = 0;
    for (double counted : copies) {
      double alt = countsRef ? 2 - counted : counted;
      squares += alt * alt;
    }
    altSquares = squares;
    boolean turned = subject.copies() == slots.length ? countsRef : subject.copies() > slots.length;
    if (turned) {
      Arrays.setAll(copies, i -> 2 - copies[i]);
    }
    sign = turned ? -1 : 1;
  }

  private static double[] copiesOf(int[] called, Listed carriers) {
    double[] copies = new double[called.length];
    int[] slots = carriers.slots();
    for (int i = 0, carrier = carriers.from(); i < called.length; i++) {
      while (carrier < carriers.to() && slots[carrier] < called[i]) {
        carrier++;
      }
      if (carrier < carriers.to() && slots[carrier] == called[i]) {
        copies[i] = (double) carriers.units()[carrier] / UNITS_PER_COPY;
      }
    }
    return copies;
  }

  /** The copies of ALT that some of these samples have. */
  double altCopies(boolean[] chosen, boolean countsRef) {
    boolean areRef = countsRef == (sign > 0);
    long units = 0;
    for (int i = 0; i < copies.length; i++) {
      units += chosen[i] ? Math.round((areRef ? 2 - copies[i] : copies[i]) * UNITS_PER_COPY) : 0;
    }
    return (double) units / UNITS_PER_COPY;
  }

  /** Takes the sum of squares that the covariates leave of the genotype, without weights. */
  boolean isMonomorphic(double left) {
    return !(left > MONOMORPHIC * altSquares);
  }
}
