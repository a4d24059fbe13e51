package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import roost.scan.casecontrol.Terms.Role;
import roost.scan.exact.Odds;
import roost.scan.stats.FewCarriers;
import roost.scan.sums.CarrierLister;

/**
 * The samples at which one try at a row looks: its carriers, or those with the most copies, and a
 * draw that stands for everyone else. Carriers who are too many to list, and too few to show in
 * that draw, may come from a wider one. It is reused.
 */
final class RowDraw {
  /** So many are kept from one row to the next. The largest draw takes about 130 terms. */
  private static final int KEPT_TERMS = 160;

  private static final int KEPT_MEMBERS = 48;

  /** In units. Smaller dosages are not worth a wider draw. */
  private static final int NOTABLE = 1 << 12;

  /** Carriers who are more than one slot in so many show well in any draw. */
  private static final int SPARSE = 8;

  /** A wider draw needs to be so many doublings larger to be worth its search. */
  private static final int LEAST_WIDENING = 2;

  /** With fewer carriers drawn by chance, their terms say too little of those that were not. */
  private static final int LEAST_CARRIERS = 32;

  private static final double MOST_SCALING = 4;

  /** Room for members that no draw holds. */
  private record Spare(Members members, People people) {}

  /** The listed carriers come first. */
  final List<Terms> terms = new ArrayList<>();

  private final Samples samples;
  private final CallBits bits;
  private final RowSums sums;
  private final CarrierLister lister = new CarrierLister();
  private final List<Terms> spareTerms = new ArrayList<>();
  private final List<Spare> spares = new ArrayList<>();
  private final int[] candidates = new int[People.MOST];
  private final float[] units = new float[People.MOST];

  /** Carriers are listed from so many units on. */
  private int cut;

  /** The same for those who are listed, or come from a wider draw. */
  private int widerCut;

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

  /** Whether {@link #take} would look at far more carriers if it were asked to. */
  boolean canSeekCarriers(Row row, int draw) {
    return notable(row) > mostListed(draw) && notable(row) <= samples.slots / SPARSE;
  }

  private static int notable(Row row) {
    return row.genotype().count(NOTABLE);
  }

  private int mostListed(int draw) {
    return Math.max(2 * (Draws.SMALLEST << draw), samples.usualList);
  }

  private static int notableCut(Row row) {
    Genotype genotype = row.genotype();
    return genotype.count(NOTABLE) == genotype.carriers ? 1 : NOTABLE;
  }

  void take(Row row, int draw, boolean seeksCarriers) {
    size = Draws.SMALLEST << draw;
    int wider = seeksCarriers && canSeekCarriers(row, draw) ? widerDraw(row, draw) : -1;
    listCarriers(row, cutFor(row, draw, seeksCarriers && !hasEnoughCarriers(row, wider)));
    if (wider >= 0 && cut > NOTABLE) {
      drawCarriers(row, wider);
    }
    for (int smaller = 0; smaller <= draw; smaller++) {
      for (Members members : row.lane().addedBy(smaller)) {
        addDrawn(row, members);
      }
    }
    if (samples.levels > 1 && !sums.holdsUncalled) {
      matchLevels();
    }
  }

  /**
   * Makes each level's members stand for just its weight. A small level has few of them, and if
   * they stood for more, a fall in its log odds could leave it less than none.
   */
  private void matchLevels() {
    double[] sure = samples.newVector();
    double[] factors = samples.newVector();
    terms.forEach(some -> some.addWeights(sure, factors));
    for (int i = samples.slopes + 1; i < factors.length; i++) {
      double factor = (sums.present.diagonal(i) - sure[i]) / factors[i];
      factors[i] = factors[i] > 0 ? Math.clamp(factor, 1 / MOST_SCALING, MOST_SCALING) : 1;
    }
    terms.forEach(some -> some.scale(factors));
  }

  /** Takes whether it is worth listing far more carriers than usual. */
  private int cutFor(Row row, int draw, boolean atLength) {
    Genotype genotype = row.genotype();
    if (genotype.carriers <= mostListed(draw)) {
      return 1;
    }
    int most = atLength ? Math.max(mostListed(draw), samples.slots / SPARSE) : mostListed(draw);
    int ofLargest = genotype.cutFor((int) size);
    return notable(row) <= most ? Math.min(ofLargest, notableCut(row)) : ofLargest;
  }

  /** One that has nearly as many carriers as this has members, or the largest, or −1. */
  private int widerDraw(Row row, int draw) {
    int doublings = Math.getExponent(0.75 * samples.slots / notable(row));
    int wider = row.model().soundDraws().previousSetBit(draw + doublings);
    return wider >= draw + LEAST_WIDENING ? wider : -1;
  }

  private boolean hasEnoughCarriers(Row row, int wider) {
    return wider >= 0 && 3.0 * notable(row) * (Draws.SMALLEST << wider) >= size * samples.slots;
  }

  /** Leaves nothing to chance. */
  void takeEveryone(Row row) {
    size = Double.POSITIVE_INFINITY;
    listCarriers(row, row.genotype().cutFor(samples.slots / SPARSE));
    float[] odds = row.lane().odds;
    BitSet called = row.genotype().calledSlots();
    for (int slot = called.nextSetBit(0); slot >= 0; ) {
      Spare spare = nextSpare();
      int count = 0;
      for (; slot >= 0 && count < People.MOST; slot = called.nextSetBit(slot + 1)) {
        spare.people().slots[count] = slot;
        count += Odds.varies(odds[slot]) ? 1 : 0;
      }
      spare.members().load(spare.people().gather(samples, count), row.model(), odds);
      addDrawn(row, spare.members());
    }
  }

  /** Must come between one row and the next. */
  void clear() {
    terms.clear();
    cut = 0;
  }

  private void listCarriers(Row row, int suggested) {
    int wanted = sums.copies() <= 2 * FewCarriers.MOST ? 1 : suggested;
    widerCut = wanted;
    if (wanted == cut) {
      terms.removeIf(some -> some.role != Role.LISTED);
      terms.forEach(some -> some.start(some.members, Role.LISTED, 0));
      return;
    }
    terms.clear();
    cut = wanted;
    for (Genotype.Carrying carrying : row.genotype().reaching(cut, lister)) {
      Members members = nextSpare().members();
      members.load(carrying.people(), row.model(), row.lane().odds);
      Terms added = nextTerms(members, Role.LISTED, 0);
      added.markListed(carrying.copies());
      silence(added);
    }
  }

  /** Adds the unlisted carriers of a draw, unless they are too few. */
  private void drawCarriers(Row row, int wider) {
    int listed = terms.size();
    int least = notableCut(row);
    float widerSize = Draws.SMALLEST << wider;
    Lane lane = row.lane();
    int byChance = 0;
    int count = 0;
    Spare spare = nextSpare();
    for (int from = 0, end = row.model().drawEnds()[wider]; from < end; from += People.MOST) {
      int searched = Math.min(People.MOST, end - from);
      lane.copyMembers(from, searched, candidates);
      row.genotype().find(candidates, searched, units);
      for (int i = 0; i < searched; i++) {
        if (units[i] >= least && units[i] < cut) {
          if (count == People.MOST) {
            addCarriers(row, spare, count, widerSize);
            spare = nextSpare();
            count = 0;
          }
          spare.people().slots[count] = candidates[i];
          spare.members().drawChance[count++] = lane.drawChance(from + i);
          byChance += lane.drawChance(from + i) * widerSize < 1 ? 1 : 0;
        }
      }
    }
    addCarriers(row, spare, count, widerSize);
    if (byChance >= LEAST_CARRIERS) {
      widerCut = least;
    } else {
      terms.subList(listed, terms.size()).clear();
    }
  }

  private void addCarriers(Row row, Spare spare, int count, float drawSize) {
    spare.members().load(spare.people().gather(samples, count), row.model(), row.lane().odds);
    mark(row, nextTerms(spare.members(), Role.CARRIER, copiesUnder(cut)), drawSize, cut);
  }

  /** For the next terms. */
  private Spare nextSpare() {
    return next(
        spares,
        KEPT_MEMBERS,
        () -> {
          People people = new People(samples, People.MOST);
          return new Spare(new Members(people), people);
        });
  }

  /** Adds them to the row's, at the null model. */
  private Terms nextTerms(Members members, Role role, float copies) {
    Terms added = next(spareTerms, KEPT_TERMS, () -> new Terms(samples, members));
    added.start(members, role, copies);
    terms.add(added);
    return added;
  }

  private <T> T next(List<T> kept, int most, Supplier<T> maker) {
    if (terms.size() == kept.size() && kept.size() < most) {
      kept.add(maker.get());
    }
    return terms.size() < kept.size() ? kept.get(terms.size()) : maker.get();
  }

  private void addDrawn(Row row, Members members) {
    mark(row, nextTerms(members, Role.OTHER, copiesUnder(widerCut)), (float) size, widerCut);
  }

  /** Leaves out the members who have so many units, since other terms stand for them. */
  private void mark(Row row, Terms added, float drawSize, int leftOut) {
    bits.mark(added.members);
    boolean byBits = leftOut == 1 && CallBits.hasCarriersOf(row.genotype());
    added.mark(row.bit(), drawSize, (float) sums.filler, !sums.holdsUncalled, byBits);
    if (!byBits) {
      People people = added.members.people;
      row.genotype().find(people.slots, people.count, units);
      Arrays.fill(units, people.count, people.length, 0);
      added.addUnits(units, leftOut);
    }
    silence(added);
  }

  private void silence(Terms some) {
    People people = some.members.people;
    for (int run = 0; sums.silentLevels > 0 && run < people.runs; run++) {
      if (isSilent(people, run)) {
        Arrays.fill(some.called, people.runStarts[run], people.runStarts[run + 1], 0);
      }
    }
  }

  private boolean isSilent(People people, int run) {
    return !sums.informative[samples.slopes + 1 + people.levelOfRun(run)];
  }

  /** A silent level counts as uncalled, but the gradient still has its residuals. */
  void removeSilentResiduals(Row row, Terms some) {
    Members members = some.members;
    People people = members.people;
    for (int run = 0; sums.silentLevels > 0 && run < people.runs; run++) {
      int end = isSilent(people, run) ? people.runStarts[run + 1] : 0;
      for (int i = people.runStarts[run]; i < end; i++) {
        if (some.role == Role.LISTED || (members.uncalled[i] & row.bit()) == 0) {
          some.remainder[i] += (float) (some.present[i] * Odds.residual(members.odds[i]));
        }
      }
    }
  }

  /** About how many samples were drawn, or infinity for everyone. */
  double size() {
    return size;
  }

  boolean listsAllCarriers() {
    return cut == 1;
  }

  /** How far from the filler the genotype of a sample may be that is not listed. */
  float unlistedCopies() {
    return copiesUnder(cut);
  }

  private float copiesUnder(int limit) {
    return (float) Math.max(sums.filler, Math.min(2, (limit - 1.0) / UNITS_PER_COPY) - sums.filler);
  }

  /** Whether any listed carrier could have had another outcome. */
  boolean listsInformation() {
    for (Terms some : terms) {
      if (some.role == Role.LISTED && some.sum(some.called) > 0) {
        return true;
      }
    }
    return false;
  }

  /** One usable carrier. */
  @FunctionalInterface
  interface CarrierTerm {
    double of(Terms terms, int i);
  }

  double sumOverListed(CarrierTerm term) {
    double sum = 0;
    for (Terms some : terms) {
      for (int i = 0; some.role == Role.LISTED && i < some.members.people.count; i++) {
        sum += some.present[i] > 0 ? term.of(some, i) : 0;
      }
    }
    return sum;
  }
}
