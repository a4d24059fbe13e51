package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import roost.scan.stats.FewCarriers;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;

/**
 * The samples at which one try at a row looks: its carriers, or those with the most copies, and a
 * draw that stands for everyone else. It is reused.
 */
final class RowDraw {
  /** So many {@link Terms} and {@link Members} are kept from one row to the next. */
  private static final int KEPT = 48;

  /** The listed carriers come first. */
  final List<Terms> terms = new ArrayList<>();

  private final Samples samples;
  private final CallBits bits;
  private final RowSums sums;
  private final CarrierLister lister = new CarrierLister();
  private final List<Terms> spareTerms = new ArrayList<>();
  private final List<Members> spareMembers = new ArrayList<>();

  /** Carriers are listed from so many units on. */
  private int cut;

  private double size;

  RowDraw(Samples samples, CallBits bits, RowSums sums) {
    this.samples = samples;
    this.bits = bits;
    this.sums = sums;
  }

  /** The heap that {@link #takeEveryone} needs. */
  long bytesOfEveryone() {
    return samples.slots * (Members.bytesEach(samples) + Float.BYTES * Terms.ARRAYS);
  }

  void take(Row row, int draw) {
    size = Draws.SMALLEST << draw;
    // Up to here, listing the carriers costs less than a draw that has enough of them.
    int most = (int) Math.max(2 * size, Math.sqrt(32.0 * samples.slots));
    listCarriers(row, row.genotype().carriers <= most ? most : (int) size);
    for (int smaller = 0; smaller <= draw; smaller++) {
      for (Members members : row.lane().addedBy(smaller)) {
        addDrawn(row, members);
      }
    }
  }

  /** Leaves nothing to chance. */
  void takeEveryone(Row row) {
    size = Double.POSITIVE_INFINITY;
    listCarriers(row, samples.slots / 8);
    float[] odds = row.lane().odds;
    BitSet present = samples.lists.slotsOf(row.genotype().calls.lists());
    for (int slot = present.nextSetBit(0); slot >= 0; ) {
      Members members = nextMembers();
      int count = 0;
      for (; slot >= 0 && count < Members.MOST; slot = present.nextSetBit(slot + 1)) {
        if (Odds.varies(odds[slot])) {
          members.slots[count++] = slot;
        }
      }
      members.load(samples, row.model(), odds, count);
      addDrawn(row, members);
    }
  }

  /** Must come between one row and the next. */
  void clear() {
    terms.clear();
    cut = 0;
  }

  private void listCarriers(Row row, int most) {
    int wanted = sums.copies() <= 2 * FewCarriers.MOST ? 1 : row.genotype().cutFor(most, lister);
    if (wanted == cut) {
      terms.removeIf(some -> !some.listed);
      terms.forEach(some -> some.start(some.members, true));
      return;
    }
    terms.clear();
    cut = wanted;
    Listed list = row.genotype().reaching(cut, lister);
    for (int at = list.from(); at < list.to(); ) {
      Members members = nextMembers();
      Terms added = nextTerms(members);
      int count = 0;
      for (; at < list.to() && count < Members.MOST; at++) {
        if (list.units()[at] >= cut) {
          members.slots[count] = list.slots()[at];
          added.genotype[count++] = list.units()[at] / (float) UNITS_PER_COPY;
        }
      }
      members.load(samples, row.model(), row.lane().odds, count);
      added.start(members, true);
      for (int i = 0; i < added.length; i++) {
        added.present[i] = i < count && members.odds[i] != 0 ? 1 : 0;
        added.called[i] = isSilent(members, i) || members.weight[i] == 0 ? 0 : 1;
      }
      Arrays.fill(members.uncalled, 0, added.length, 0);
      Arrays.fill(added.chancy, 0, added.length, 0);
      Arrays.fill(added.isChancy, 0, added.length, 0);
    }
  }

  private Members nextMembers() {
    int place = terms.size();
    Members next =
        place < spareMembers.size() ? spareMembers.get(place) : new Members(samples, Members.MOST);
    keep(spareMembers, place, next);
    return next;
  }

  private Terms nextTerms(Members members) {
    int place = terms.size();
    Terms next = place < spareTerms.size() ? spareTerms.get(place) : new Terms(samples, members);
    keep(spareTerms, place, next);
    terms.add(next);
    return next;
  }

  private static <T> void keep(List<T> spare, int place, T made) {
    if (place == spare.size() && place < KEPT) {
      spare.add(made);
    }
  }

  private void addDrawn(Row row, Members members) {
    bits.mark(members);
    Terms added = nextTerms(members);
    added.start(members, false);
    added.mark(row.bit(), (float) size, (float) sums.filler);
    float[] units = added.first;
    Arrays.fill(units, 0, members.count, 0);
    if (row.genotype().find(members.slots, members.count, units)) {
      for (int i = 0; i < members.count; i++) {
        if (units[i] >= cut) {
          added.present[i] = 0;
          added.called[i] = 0;
        } else {
          added.genotype[i] += units[i] / UNITS_PER_COPY;
        }
      }
    }
    for (int i = 0; sums.silentLevels > 0 && i < members.count; i++) {
      added.called[i] = isSilent(members, i) ? 0 : added.called[i];
    }
  }

  private boolean isSilent(Members members, int i) {
    return !sums.informative[samples.slopes + 1 + members.levels[i]];
  }

  /** A silent level counts as uncalled, but the gradient still has its residuals. */
  void removeSilentResiduals(Row row, Terms some, float known) {
    Members members = some.members;
    for (int i = 0; sums.silentLevels > 0 && i < members.count; i++) {
      if (isSilent(members, i) && (members.uncalled[i] & row.bit()) == 0) {
        some.remainder[i] +=
            (float)
                (some.present[i] * (Odds.residual(members.odds[i]) - known * members.weight[i]));
      }
    }
  }

  /** About how many samples were drawn, or infinity for everyone. */
  double size() {
    return size;
  }

  boolean isByChance() {
    return Double.isFinite(size);
  }

  boolean listsAllCarriers() {
    return cut == 1;
  }

  /** How far from the filler the genotype of a sample may be that is not listed. */
  float unlistedCopies() {
    return (float) Math.max(sums.filler, Math.min(2, (cut - 1.0) / UNITS_PER_COPY) - sums.filler);
  }

  /** One usable carrier. */
  @FunctionalInterface
  interface CarrierTerm {
    double of(Terms terms, int i);
  }

  double sumOverListed(CarrierTerm term) {
    double sum = 0;
    for (Terms some : terms) {
      for (int i = 0; some.listed && i < some.members.count; i++) {
        sum += some.present[i] > 0 ? term.of(some, i) : 0;
      }
    }
    return sum;
  }
}
