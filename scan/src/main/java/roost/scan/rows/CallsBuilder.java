package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.IndexList;
import roost.scan.genotype.Piece;
import roost.scan.sums.Calls;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.sums.Slabs;
import roost.scan.text.ByteReader;

/**
 * Joins a variant's pieces. Mostly each sample list has a range of slots to itself, in the order of
 * its columns, and the pieces' lists are laid end to end. Otherwise they are sorted through bits,
 * and a common variant's carriers stay so.
 */
final class CallsBuilder {
  private static final int BOTH_COPIES = 2 * UNITS_PER_COPY;

  private final SampleLists lists;
  private final Slabs missingSlabs = new Slabs(false);
  private final Slabs carrierSlabs = new Slabs(true);
  private final Piece piece = new Piece();
  private final SlotList missing;
  private final SlotList carriers;
  private final CarrierPlanes planes;
  private final IndexList sorted = new IndexList();
  private final long[] bitmap;
  private BitSet present = new BitSet();
  private @Nullable Haploids haploids;
  private boolean listTwice;
  private boolean dosages;
  private int covered;

  CallsBuilder(SampleLists lists) {
    this.lists = lists;
    missing = new SlotList(lists, false);
    carriers = new SlotList(lists, true);
    planes = new CarrierPlanes(lists.slots());
    bitmap = new long[Genotypes.wordsFor(lists.slots())];
  }

  /**
   * Reads a piece.
   *
   * @param place of its sample list, among those that the study was given
   * @param flipped whether its REF is the variant's ALT
   */
  void add(int place, ByteReader in, boolean flipped) {
    int list = lists.numberOf(place);
    listTwice |= present.get(list);
    present.set(list);
    covered += lists.slotCount(list);
    boolean isRange = !flipped && lists.isRange(list);
    int base = isRange ? lists.leastSlot(list) : 0;
    int samples = lists.slotOfColumn(list).length;
    int uncalled = piece.open(in, samples);
    dosages |= piece.hasDosages();
    missing.reserve(uncalled);
    int listed = piece.listMissing(in, base, missing.slots, missing.size);
    if (piece.isDense() && !flipped && lists.isRun(list)) {
      long[] carrying = piece.carrierBits(in);
      planes.add(
          carrying, piece.homozygousBits(), lists.slottedColumns(list), lists.leastSlot(list));
      listed = 0;
    } else {
      carriers.reserve(flipped ? samples : listed);
      piece.listCarriers(in, base, carriers.slots, carriers.units, carriers.size);
      listed = flipped ? flip(samples, uncalled, listed) : listed;
    }
    if (isRange) {
      missing.addSlots(list, uncalled);
      carriers.addSlots(list, listed);
    } else {
      missing.addColumns(list, uncalled);
      carriers.addColumns(list, listed);
    }
    if (piece.hasHaploids()) {
      haploids = haploids == null ? new Haploids(lists.slots()) : haploids;
      haploids.add(piece.haploidBits(in), lists, list);
    }
  }

  /** Replaces the columns that were just read by the other allele's carriers, and counts those. */
  private int flip(int samples, int uncalled, int carrying) {
    char[] amounts = new char[samples];
    Arrays.fill(amounts, (char) BOTH_COPIES);
    for (int i = missing.size; i < missing.size + uncalled; i++) {
      amounts[missing.slots[i]] = 0;
    }
    for (int i = carriers.size; i < carriers.size + carrying; i++) {
      amounts[carriers.slots[i]] = (char) (BOTH_COPIES - carriers.units[i]);
    }
    int end = carriers.size;
    for (int column = 0; column < samples; column++) {
      if (amounts[column] > 0) {
        carriers.units[end] = amounts[column];
        carriers.slots[end++] = column;
      }
    }
    return end - carriers.size;
  }

  /**
   * Returns the variant of the pieces so far, and starts afresh.
   *
   * @param ofRef whether the allele that they were taken to count is REF
   */
  Calls build(boolean ofRef) {
    long called = (long) covered - missing.size;
    // Under half as many carriers as samples can't have most of the alleles. A tie counts ALT.
    boolean turned =
        2L * (carriers.size + planes.carriers()) >= called
            && carriers.totalUnits() + planes.units() + (ofRef ? 1 : 0) > called * UNITS_PER_COPY;
    boolean inOrder = !listTwice && lists.areInOrder(present);
    Listed uncalled = inOrder ? missing.join(missingSlabs) : sortMissing();
    boolean listed =
        inOrder && !turned && planes.carriers() == 0 && (dosages || !planes.suits(carriers.size));
    Calls calls =
        new Calls(
            present,
            uncalled,
            listed ? carriers.join(carrierSlabs) : throughPlanes(turned, uncalled),
            turned != ofRef);
    present = new BitSet(lists.size());
    listTwice = false;
    dosages = false;
    covered = 0;
    missing.clear();
    carriers.clear();
    return calls;
  }

  /** The haploid calls of the variant that was just built, if it has any. */
  @Nullable Haploids takeHaploids(Calls built) {
    Haploids taken = haploids;
    haploids = null;
    if (taken != null) {
      taken.remove(built.missing());
    }
    return taken;
  }

  private Listed sortMissing() {
    for (int i = 0; i < missing.size; i++) {
      bitmap[missing.slots[i] >>> 6] |= 1L << missing.slots[i];
    }
    sorted.setTo(bitmap, bitmap.length);
    Arrays.fill(bitmap, 0);
    Listed kept = missingSlabs.take(sorted.size());
    System.arraycopy(sorted.indexes(), 0, kept.slots(), kept.from(), sorted.size());
    return kept;
  }

  private Carriers throughPlanes(boolean turned, Listed uncalled) {
    planes.add(carriers, dosages);
    if (turned) {
      BitSet called = lists.slotsOf(present);
      for (int i = uncalled.from(); i < uncalled.to(); i++) {
        called.clear(uncalled.slots()[i]);
      }
      planes.turnRound(called);
    }
    return planes.take(carrierSlabs);
  }

  /** Takes back the room of all variants so far, which must not be used again. */
  void release() {
    missingSlabs.clear();
    carrierSlabs.clear();
    planes.release();
  }
}
