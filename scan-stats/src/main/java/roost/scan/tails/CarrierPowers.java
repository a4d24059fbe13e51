package roost.scan.tails;

import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.S2I;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;
import static roost.scan.genotype.Units.FLOATS;

import java.util.Arrays;
import java.util.function.Consumer;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.genotype.Units;
import roost.scan.stats.LinearRow;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;

/** The {@link Powers} of a row's genotypes and graded residuals, in one pass. Reused. */
final class CarrierPowers implements LinearRow.Counter {
  /** From one carrier in so many slots on, it is quicker to take every slot. */
  private static final int MANY = 12;

  /** So many slots are summed in floats, in {@link #LANES} sums whatever the processor. */
  private static final int CHUNK = 2048;

  private static final int LANES = 16;
  private static final int SUMS = 9;
  private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);

  private final Powers powers = new Powers();
  private final CarrierLister lister = new CarrierLister();
  private final char[] units = new char[CHUNK + Carriers.OVERRUN];
  private final float[] lanes = new float[SUMS * LANES];

  private double[] values = {};
  private Grades.BySlot grades = new Grades.BySlot(new long[0]);
  private int slots;

  /** By slot, and 0 only for one that lacks the phenotype. They are made when first needed. */
  private float[] residuals = {};

  private boolean hasResiduals;

  /** Goes to a phenotype. Takes the residual of each grade. */
  void take(double[] values, Grades.BySlot bySlot, int slots) {
    this.values = values;
    grades = bySlot;
    this.slots = slots;
    hasResiduals = false;
  }

  /** Takes what adds a row's carriers. The result is valid until the next. */
  Powers of(Consumer<LinearRow.Counter> carriers) {
    powers.clear();
    carriers.accept(this);
    return powers;
  }

  @Override
  public void add(int slot, double copies) {
    int grade = grades.of(slot);
    powers.add(Math.min(grade, 1) * copies, values[grade]);
  }

  @Override
  public void add(Carriers carriers) {
    if (carriers.size() <= slots / MANY) {
      addEach(lister.of(carriers));
      return;
    }
    if (!hasResiduals) {
      setResiduals();
    }
    for (int first = 0; first < slots; first += CHUNK) {
      carriers.copyUnits(first, Math.min(CHUNK, slots - first), units, 0);
      for (int lane = 0; lane < LANES; lane += FLOATS.length()) {
        sumLanes(first, lane);
      }
      addLanes();
    }
  }

  private void addEach(Listed list) {
    for (int i = list.from(); i < list.to(); i++) {
      add(list.slots()[i], list.units()[i] * (1.0 / UNITS_PER_COPY));
    }
  }

  private void setResiduals() {
    float[] byGrade = new float[Grades.COUNT];
    for (int grade = Grades.NONE + 1; grade < byGrade.length; grade++) {
      byGrade[grade] = Math.abs(values[grade]) < 0x1p-20 ? 0x1p-20f : (float) values[grade];
    }
    int length = Math.ceilDiv(slots, CHUNK) * CHUNK;
    residuals = residuals.length < length ? new float[length] : residuals;
    for (int slot = 0; slot < slots; slot++) {
      residuals[slot] = byGrade[grades.of(slot)];
    }
    Arrays.fill(residuals, slots, length, 0);
    hasResiduals = true;
  }

  private void sumLanes(int first, int lane) {
    FloatVector g = FloatVector.zero(FLOATS);
    FloatVector g2 = g;
    FloatVector g3 = g;
    FloatVector g4 = g;
    FloatVector gr = g;
    FloatVector g2r = g;
    FloatVector g3r = g;
    FloatVector gr2 = g;
    FloatVector g2r2 = g;
    for (int i = lane; i < CHUNK; i += LANES) {
      FloatVector residual = FloatVector.fromArray(FLOATS, residuals, first + i);
      IntVector own =
          (IntVector) ShortVector.fromCharArray(Units.NARROW, units, i).convertShape(S2I, INTS, 0);
      FloatVector copies =
          ((FloatVector) own.and(Character.MAX_VALUE).convert(I2F, 0))
              .mul(1f / UNITS_PER_COPY)
              .blend(0, residual.eq(0));
      FloatVector square = copies.mul(copies);
      FloatVector product = copies.mul(residual);
      g = g.add(copies);
      g2 = g2.add(square);
      g3 = square.fma(copies, g3);
      g4 = square.fma(square, g4);
      gr = gr.add(product);
      g2r = product.fma(copies, g2r);
      g3r = product.fma(square, g3r);
      gr2 = product.fma(residual, gr2);
      g2r2 = product.fma(product, g2r2);
    }
    keep(g, lane);
    keep(g2, lane + LANES);
    keep(g3, lane + 2 * LANES);
    keep(g4, lane + 3 * LANES);
    keep(gr, lane + 4 * LANES);
    keep(g2r, lane + 5 * LANES);
    keep(g3r, lane + 6 * LANES);
    keep(gr2, lane + 7 * LANES);
    keep(g2r2, lane + 8 * LANES);
  }

  /** Stored directly, a loop's sum may be of a class that the compiler can't see, and be boxed. */
  private void keep(FloatVector sum, int at) {
    FloatVector.zero(FLOATS).add(sum).intoArray(lanes, at);
  }

  private void addLanes() {
    for (int lane = 0; lane < LANES; lane++) {
      powers.g += lanes[lane];
      powers.g2 += lanes[lane + LANES];
      powers.g3 += lanes[lane + 2 * LANES];
      powers.g4 += lanes[lane + 3 * LANES];
      powers.gr += lanes[lane + 4 * LANES];
      powers.g2r += lanes[lane + 5 * LANES];
      powers.g3r += lanes[lane + 6 * LANES];
      powers.gr2 += lanes[lane + 7 * LANES];
      powers.g2r2 += lanes[lane + 8 * LANES];
    }
  }
}
