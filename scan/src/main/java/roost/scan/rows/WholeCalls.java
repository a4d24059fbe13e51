package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.genotype.Units;
import roost.scan.ploidy.Ploidy;
import roost.scan.ploidy.Zone;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.text.ByteReader;

/** Joins a variant's pieces into its genotypes of ALT. Not thread-safe. */
public final class WholeCalls {
  /** In place of a slot's units. */
  public static final char NO_CALL = Character.MAX_VALUE;

  /**
   * One variant. Slots are in order.
   *
   * @param lists the sample lists that have it
   * @param missing their slots that have no call
   * @param carriers the slots whose g is above 0
   * @param units each one's g. A haploid call is doubled
   * @param alleles the copies of ALT, in which a haploid call counts once
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Joined(BitSet lists, int[] missing, int[] carriers, char[] units, double alleles) {}

  private final SampleLists lists;
  private final CallsBuilder builder;
  private final QualityCheck quality;
  private final CarrierLister lister = new CarrierLister();

  public WholeCalls(SampleLists lists, QualityFilters filters, TaskContext context) {
    this.lists = lists;
    quality = new QualityCheck(filters, false, lists, context);
    builder = new CallsBuilder(lists, quality.zygosities());
  }

  public void setPloidy(Ploidy ploidy) {
    builder.ploidies().set(ploidy);
  }

  /** That of the pieces so far, whose contig's name may say more than their position. */
  public Zone zone() {
    return builder.ploidies().zone();
  }

  /** As {@link VariantSink#add}. */
  public void add(int list, ByteReader piece, boolean flipped) {
    builder.add(list, piece, flipped);
  }

  /** Returns the variant of the pieces so far, or null if a filter leaves it out. */
  public @Nullable Joined endVariant(boolean halved) {
    Calls calls = builder.build(false);
    Haploids haploids = builder.takeHaploids();
    boolean sound = quality.judge(calls, haploids, halved, 0) == QualityCheck.Verdict.SOUND;
    Joined joined = sound ? joined(calls, haploids, halved) : null;
    builder.release();
    return joined;
  }

  /** The same with no filter. */
  public Joined endUnfiltered(boolean halved) {
    Joined joined = joined(builder.build(false), builder.takeHaploids(), halved);
    builder.release();
    return joined;
  }

  /** Ends the variant, and compares its copies of ALT with those of all other alleles. */
  public int endByComparingAlleles() {
    Calls calls = builder.build(false);
    var _ = builder.takeHaploids();
    Listed counted = lister.of(calls.carriers());
    long excess = -(long) UNITS_PER_COPY * calls.calledSlots(lists).cardinality();
    for (int i = counted.from(); i < counted.to(); i++) {
      excess += counted.units()[i];
    }
    builder.release();
    return Long.signum(calls.countsRef() ? -excess : excess);
  }

  /** Ends the variant with no filter and no rounding: each slot's g, or NaN. */
  public double[] endAsDosages(boolean halved) {
    Calls calls = builder.build(false);
    var _ = builder.takeHaploids();
    double[] copies = new double[lists.slots()];
    Arrays.fill(copies, Double.NaN);
    calls.calledSlots(lists).stream().forEach(slot -> copies[slot] = 0);
    Listed alt = ofAlt(calls);
    for (int i = alt.from(); i < alt.to(); i++) {
      copies[alt.slots()[i]] = alt.units()[i] / ((halved ? 2.0 : 1.0) * UNITS_PER_COPY);
    }
    builder.release();
    return copies;
  }

  /**
   * Ends the variant, and returns whether it passes the filters, judged on all slots.
   *
   * @param units takes each slot's g, in which a haploid call is doubled, or {@link #NO_CALL}. It
   *     needs {@link Carriers#OVERRUN} to spare
   * @param haploid takes the slots with one copy
   */
  public boolean endBySlot(boolean halved, RowFilters filters, char[] units, BitSet haploid) {
    Calls calls = builder.build(false);
    Haploids haploids = builder.takeHaploids();
    boolean sound = quality.judge(calls, haploids, halved, 0) == QualityCheck.Verdict.SOUND;
    BitSet called = calls.calledSlots(lists);
    int slots = lists.slots();
    calls.carriers().copyUnits(0, slots, units, 0);
    long counted = Units.total(units, slots);
    for (int slot = 0; calls.countsRef() && slot < slots; slot++) {
      units[slot] = (char) (Units.BOTH_COPIES - units[slot]);
    }
    for (int slot = called.nextClearBit(0); slot < slots; slot = called.nextClearBit(slot + 1)) {
      units[slot] = NO_CALL;
    }
    haploid.clear();
    if (halved) {
      haploid.set(0, slots);
    } else if (haploids != null) {
      haploid.or(haploids.toBits());
    }
    long inHaploids = halved || haploids == null ? 0 : haploids.units(calls.carriers());
    builder.release();
    long[] lacking = builder.ploidies().lacking();
    int expected =
        slots - (lacking == null ? 0 : BitSet.valueOf(lacking).get(0, slots).cardinality());
    Alleles alleles =
        new Alleles(expected, called.cardinality(), counted, calls.countsRef(), halved);
    return sound
        && Part.filter(
                filters, halved ? alleles : alleles.withHaploids(haploid.cardinality(), inHaploids))
            == null;
  }

  private Joined joined(Calls calls, @Nullable Haploids haploids, boolean halved) {
    Listed alt = ofAlt(calls);
    int[] carriers = new int[alt.size()];
    char[] units = new char[alt.size()];
    int count = 0;
    long doubled = 0;
    for (int i = alt.from(); i < alt.to(); i++) {
      int slot = alt.slots()[i];
      char own = alt.units()[i];
      if (own > 0) {
        carriers[count] = slot;
        units[count++] = own;
        doubled += halved || (haploids != null && haploids.has(slot)) ? own : 2 * own;
      }
    }
    return new Joined(
        calls.lists(),
        calls.missing().toArray(),
        Arrays.copyOf(carriers, count),
        Arrays.copyOf(units, count),
        (double) doubled / (2 * UNITS_PER_COPY));
  }

  private Listed ofAlt(Calls calls) {
    Listed counted = lister.of(calls.carriers());
    if (!calls.countsRef()) {
      return counted;
    }
    int[] slots = calls.calledSlots(lists).stream().toArray();
    char[] units = new char[slots.length];
    for (int i = 0, next = counted.from(); i < slots.length; i++) {
      while (next < counted.to() && counted.slots()[next] < slots[i]) {
        next++;
      }
      boolean hasRef = next < counted.to() && counted.slots()[next] == slots[i];
      units[i] = (char) (2 * UNITS_PER_COPY - (hasRef ? counted.units()[next] : 0));
    }
    return new Listed(slots, units, 0, slots.length);
  }
}
