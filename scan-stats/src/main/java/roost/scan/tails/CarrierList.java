package roost.scan.tails;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import roost.scan.stats.LinearRow;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;

/** A row's carriers who have the phenotype. Reused. */
final class CarrierList implements LinearRow.Counter {
  int size;
  int[] slots = {};
  float[] copies = {};

  private final CarrierLister lister = new CarrierLister();
  private Grades.BySlot grades = new Grades.BySlot(new long[0]);

  void take(LinearRow row, Grades.BySlot own) {
    grades = own;
    size = 0;
    row.addCarriers(this);
  }

  private void reserve(int more) {
    if (slots.length < size + more) {
      slots = Arrays.copyOf(slots, size + size / 2 + more);
      copies = Arrays.copyOf(copies, slots.length);
    }
  }

  @Override
  public void add(int slot, double amount) {
    reserve(1);
    slots[size] = slot;
    copies[size] = (float) amount;
    size += grades.of(slot) == Grades.NONE ? 0 : 1;
  }

  @Override
  public void add(Carriers carriers) {
    Listed list = lister.of(carriers);
    reserve(list.size());
    int count = size;
    for (int i = list.from(); i < list.to(); i++) {
      slots[count] = list.slots()[i];
      copies[count] = list.units()[i] * (1f / UNITS_PER_COPY);
      count += grades.of(list.slots()[i]) == Grades.NONE ? 0 : 1;
    }
    size = count;
  }

  /** Those whose dosage has a say in the score, or only some more than so many of them. */
  int[] leading(int most) {
    double squares = 0;
    double cubes = 0;
    for (int i = 0; i < size; i++) {
      squares += copies[i] * copies[i];
      cubes += copies[i] * copies[i] * copies[i];
    }
    double least = Math.min(1, cubes / squares / 2);
    int[] some = new int[Math.min(size, most + 1)];
    int count = 0;
    for (int i = 0; i < size && count < some.length; i++) {
      some[count] = slots[i];
      count += copies[i] >= least ? 1 : 0;
    }
    return Arrays.copyOf(some, count);
  }
}
