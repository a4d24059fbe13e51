package roost.scan.tails;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.function.Consumer;
import roost.scan.stats.LinearRow;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;

/** A row's carriers who have the phenotype. Reused. */
final class CarrierList implements LinearRow.Counter {
  /** The carriers among so many slots are listed at once. */
  private static final int LISTED = 4096;

  int size;
  int[] slots = {};
  float[] copies = {};

  private final CarrierLister lister = new CarrierLister();
  private Grades.BySlot grades = new Grades.BySlot(new long[0]);
  private int allSlots;
  private double least;
  private int most;

  /** Goes to a phenotype. */
  void take(Grades.BySlot own, int allSlots) {
    grades = own;
    this.allSlots = allSlots;
  }

  void listAll(Consumer<LinearRow.Counter> source) {
    list(source, 0, Integer.MAX_VALUE);
  }

  /** Those whose dosage has a say in the score, or only some more than so many of them. */
  int[] leading(Consumer<LinearRow.Counter> source, Powers powers, int enough) {
    list(source, Math.min(1, powers.g3 / powers.g2 / 2), enough);
    return Arrays.copyOf(slots, size);
  }

  private void list(Consumer<LinearRow.Counter> source, double least, int most) {
    this.least = least;
    this.most = most;
    size = 0;
    source.accept(this);
  }

  @Override
  public void add(int slot, double amount) {
    if (amount >= least) {
      if (size == slots.length) {
        slots = Arrays.copyOf(slots, size + size / 2 + 64);
        copies = Arrays.copyOf(copies, slots.length);
      }
      slots[size] = slot;
      copies[size] = (float) amount;
      size += Math.min(grades.of(slot), 1);
    }
  }

  @Override
  public void add(Carriers carriers) {
    if (carriers instanceof Listed whole) {
      addEach(whole);
      return;
    }
    for (int first = 0; first < allSlots && size <= most; first += LISTED) {
      addEach(lister.of(carriers, first, Math.min(allSlots, first + LISTED)));
    }
  }

  private void addEach(Listed list) {
    char[] units = list.units();
    int leastUnits = (int) Math.ceil(least * UNITS_PER_COPY);
    for (int i = list.from(); i < list.to() && size <= most; i++) {
      if (units[i] >= leastUnits) {
        add(list.slots()[i], units[i] * (1.0 / UNITS_PER_COPY));
      }
    }
  }
}
