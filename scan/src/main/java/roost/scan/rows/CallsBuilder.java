package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.Piece;
import roost.scan.sums.Calls;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.sums.Slabs;
import roost.scan.sums.Spans;
import roost.scan.text.ByteReader;

/**
 * Joins a variant's pieces. Mostly each sample list has a range of slots to itself, in the order of
 * its columns, and the pieces' lists are laid end to end. Otherwise they are sorted through bits,
 * or dosages by slot, and a common variant's carriers stay so.
 */
final class CallsBuilder {
  private static final int BOTH_COPIES = 2 * UNITS_PER_COPY;

  private final SampleLists lists;
  private final Slabs missingSlabs = new Slabs(false);
  private final Slabs carrierSlabs = new Slabs(true);
  private final Piece piece = new Piece();
  private final MissingCalls missing;
  private final SlotList carriers;
  private final CarrierPlanes planes;
  private final SlotDosages bySlot;
  private final int leastGapWords;
  private final @Nullable Zygosities zygosities;
  private final Ploidies ploidies;
  private BitSet present = new BitSet();
  private @Nullable Haploids haploids;
  private boolean findsSexes;
  private @Nullable SexesOnX sexes;
  private boolean listTwice;
  private boolean dosages;
  private int covered;

  /** One whose variants have no spans. */
  CallsBuilder(SampleLists lists, @Nullable Zygosities zygosities) {
    this(lists, Integer.MAX_VALUE, zygosities);
  }

  CallsBuilder(Study study, @Nullable Zygosities zygosities) {
    this(study.lists(), Spans.leastGapWords(study.design().layout()), zygosities);
  }

  private CallsBuilder(SampleLists lists, int leastGapWords, @Nullable Zygosities zygosities) {
    this.zygosities = zygosities;
    this.leastGapWords = leastGapWords;
    this.lists = lists;
    ploidies = new Ploidies(lists);
    missing = new MissingCalls(lists);
    carriers = new SlotList(lists, true);
    planes = new CarrierPlanes(lists.slots());
    bySlot = new SlotDosages(lists);
  }

  Ploidies ploidies() {
    return ploidies;
  }

  /**
   * Reads a piece.
   *
   * @param place of its sample list, among those that the study was given
   * @param flipped whether its REF is the variant's ALT
   */
  void add(int place, ByteReader in, boolean flipped) {
    int list = lists.numberOf(place);
    if (zygosities != null) {
      if (present.isEmpty()) {
        zygosities.clear();
      }
      zygosities.add(list, in.copy(), flipped);
    }
    listTwice |= present.get(list);
    present.set(list);
    covered += lists.slotCount(list);
    boolean isRange = !flipped && lists.isRange(list);
    int base = isRange ? lists.leastSlot(list) : 0;
    int samples = lists.slotOfColumn(list).length;
    int uncalled = piece.open(in, samples);
    int called = samples - uncalled;
    dosages |= piece.hasDosages();
    if (piece.lacksMany() && !flipped) {
      missing.addColumns(list, piece.missingBits(in));
      uncalled = 0;
    } else {
      missing.listed.reserve(uncalled);
      piece.listMissing(in, base, missing.listed.slots, missing.listed.size);
    }
    int listed = piece.carriers();
    if (piece.isDense() && !flipped && lists.isRun(list)) {
      long[] carrying = piece.carrierBits(in);
      planes.add(
          carrying, piece.homozygousBits(), lists.slottedColumns(list), lists.leastSlot(list));
      listed = 0;
    } else if (piece.hasDenseDosages() && !flipped) {
      bySlot.add(list, piece, in);
      listed = 0;
    } else {
      carriers.reserve(flipped ? samples : listed);
      piece.listCarriers(in, base, carriers.slots, carriers.units, carriers.size);
      listed = flipped ? flip(samples, uncalled, listed) : listed;
    }
    if (isRange) {
      missing.listed.addSlots(list, uncalled);
      carriers.addSlots(list, listed);
    } else {
      missing.listed.addColumns(list, uncalled);
      carriers.addColumns(list, listed);
    }
    ploidies.add(place, piece, in, called);
  }

  /** Replaces the columns that were just read by the other allele's carriers, and counts those. */
  private int flip(int samples, int uncalled, int carrying) {
    char[] amounts = new char[samples];
    Arrays.fill(amounts, (char) BOTH_COPIES);
    for (int i = 0; i < uncalled; i++) {
      amounts[missing.listed.slots[missing.listed.size + i]] = 0;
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
    int called = covered - missing.size();
    // Under half as many carriers as samples can't have most of the alleles. A tie counts ALT.
    boolean turned =
        2L * (carriers.size + planes.carriers() + bySlot.carriers()) >= called
            && carriers.totalUnits() + planes.units() + bySlot.totalUnits() + (ofRef ? 1 : 0)
                > (long) called * UNITS_PER_COPY;
    boolean inOrder = !listTwice && lists.areInOrder(present);
    Spans spans = missing.findSpans(present, leastGapWords);
    Listed uncalled =
        spans == null
            ? missing.all(inOrder, missingSlabs)
            : missing.within(spans, present, missingSlabs);

    boolean listed =
        inOrder
            && !turned
            && planes.carriers() + bySlot.carriers() == 0
            && !(dosages ? bySlot.suits(carriers.size) : planes.suits(carriers.size));
    Calls calls =
        new Calls(
            present,
            spans,
            called,
            uncalled,
            listed
                ? carriers.join(carrierSlabs)
                : dosages ? throughSlots(turned) : throughPlanes(turned),
            turned != ofRef);
    haploids =
        ploidies.mayHaveHaploids()
            ? ploidies.haploids(missing.calledAmong(present), calls.carriers())
            : null;
    sexes =
        findsSexes && ploidies.zone().isOnX() ? ploidies.sexes(missing.calledAmong(present)) : null;
    if (zygosities != null) {
      zygosities.end(ploidies);
    }
    ploidies.clear();
    present = new BitSet(lists.size());
    listTwice = false;
    dosages = false;
    covered = 0;
    missing.clear();
    carriers.clear();
    return calls;
  }

  /** From now on, each variant gets its {@link #sexes}. */
  void findSexes() {
    findsSexes = true;
  }

  /** Of the variant that was just built, if they were asked for and it lies on X. */
  @Nullable SexesOnX sexes() {
    return sexes;
  }

  /** The haploid calls of the variant that was just built, if it has any. */
  @Nullable Haploids takeHaploids() {
    Haploids taken = haploids;
    haploids = null;
    return taken;
  }

  private Carriers throughPlanes(boolean turned) {
    planes.add(carriers);
    if (turned) {
      planes.turnRound(missing.calledAmong(present));
    }
    return planes.take(carrierSlabs);
  }

  private Carriers throughSlots(boolean turned) {
    bySlot.add(new Listed(carriers.slots, carriers.units, 0, carriers.size));
    planes.moveTo(bySlot);
    if (turned) {
      bySlot.turnRound(missing.calledAmong(present));
    }
    return bySlot.take(carrierSlabs);
  }

  /** Takes back the room of all variants so far, which must not be used again. */
  void release() {
    missingSlabs.clear();
    carrierSlabs.clear();
    planes.release();
    bySlot.release();
  }
}
