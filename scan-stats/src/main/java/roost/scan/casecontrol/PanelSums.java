package roost.scan.casecontrol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import roost.scan.casecontrol.ListWalk.Role;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;

/** The sums of a block of variants against a panel of diseases, made tile by tile. */
final class PanelSums {
  /**
   * A list with fewer than one slot in so many takes a whole tile at each visit, and others a part.
   */
  private static final int SPARSE = 24;

  /** So many lists are fetched together, or each visit would wait for memory several times. */
  private static final int FETCHED_AT_ONCE = 16;

  private static final int TILES_PER_REPORT = 8;

  /** One variant's. */
  static final class OfVariant {
    /** By residual. */
    final SlotSums uncalled;

    /** By weight and amount. */
    final SlotSums carriers;

    /** By weight, and only for a common variant. */
    SlotSums uncalledWeights;

    /** By weight and baseline, and only for a variant that has one. */
    SlotSums uncalledBaseline;

    boolean common;

    private OfVariant(Samples samples, int lanes, SlotSums none) {
      uncalled = new SlotSums(samples, lanes);
      carriers = new SlotSums(samples, lanes);
      uncalledWeights = none;
      uncalledBaseline = none;
    }
  }

  private final Samples samples;
  private final int width;
  private final List<OfVariant> sums = new ArrayList<>();
  private final SlotSums none;

  /** For the sums that rare variants lack, and how many of them the block has taken. */
  private final List<SlotSums> lent = new ArrayList<>();

  private int taken;
  private final List<ListWalk> thick = new ArrayList<>();
  private final List<ListWalk> thin = new ArrayList<>();
  private final PanelOdds odds;
  private final UncalledSums uncalled;
  private final PanelTile tile;
  private final ListWalk.Shared shared;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  PanelSums(Samples samples, PanelOdds odds, int width) {
    this.odds = odds;
    uncalled = new UncalledSums(samples, odds, width);
    this.samples = samples;
    this.width = width;
    none = new SlotSums(samples, width);
    tile = new PanelTile(samples, odds, width);
    shared = new ListWalk.Shared(samples, tile, width);
  }

  long bytesPerVariant() {
    return 2 * none.bytes() + uncalled.bytesPerVariant();
  }

  long bytesUnlessRare() {
    return 2 * none.bytes() + 3 * shared.bytesPerWalk();
  }

  OfVariant of(int variant) {
    return sums.get(variant);
  }

  /**
   * Leaves rare variants' carriers to {@link StripCarriers}, and sums those of dense ones only if
   * some disease has no {@link DenseScores}.
   */
  void sum(List<Genotype> block, List<Lane> panel, Runnable progress) {
    boolean listsDense = panel.stream().anyMatch(lane -> !lane.model.takesOneStep());
    taken = 0;
    for (int i = 0; i < block.size(); i++) {
      if (i == sums.size()) {
        sums.add(new OfVariant(samples, width, none));
      }
      start(block.get(i), sums.get(i), listsDense);
    }
    odds.load(panel);
    uncalled.add(block, sums, panel, progress);
    walk(panel, progress);
  }

  private void walk(List<Lane> panel, Runnable progress) {
    // Those that need the same rows of a tile come together.
    thin.sort(Comparator.comparing(walk -> walk.role));
    List<ListWalk> all = new ArrayList<>(thin);
    all.addAll(thick);
    shared.reserve(all.size());
    for (int place = 0; place < all.size(); place++) {
      all.get(place).start(place);
    }
    for (int first = 0; first < samples.slots && !all.isEmpty(); first += tile.size) {
      if (first / tile.size % TILES_PER_REPORT == 0) {
        progress.run();
      }
      int end = Math.min(samples.slots, first + tile.size);
      tile.load(panel, first, end);
      visit(thin, first, end);
      for (int from = first; from < end; from += tile.part) {
        visit(thick, from, Math.min(end, from + tile.part));
      }
    }
    all.forEach(ListWalk::settle);
    thick.clear();
    thin.clear();
  }

  private void start(Genotype genotype, OfVariant own, boolean listsDense) {
    Listed missing = genotype.missing;
    own.common = genotype.common;
    own.uncalled.clear();
    own.uncalledWeights = own.common ? lend() : none;
    own.uncalledBaseline = genotype.baseline != null ? lend() : none;
    if (own.common) {
      start(genotype, missing, missing.size(), Role.WEIGHTS, own.uncalledWeights);
    }
    if (genotype.baseline != null) {
      start(genotype, missing, missing.size(), Role.BASELINE, own.uncalledBaseline);
    }
    int size = genotype.rare || (genotype.dense && !listsDense) ? 0 : genotype.carriers;
    start(genotype, genotype.calls.carriers(), size, Role.CARRIERS, own.carriers);
  }

  private SlotSums lend() {
    if (taken == lent.size()) {
      lent.add(new SlotSums(samples, width));
    }
    return lent.get(taken++);
  }

  private void start(Genotype genotype, Carriers list, int size, Role role, SlotSums into) {
    into.clear();
    if (size > 0) {
      ListWalk walk = new ListWalk(shared, list, role, genotype.baselineOfMissing, into);
      (size > samples.slots / SPARSE ? thick : thin).add(walk);
    }
  }

  private void visit(List<ListWalk> walks, int from, int to) {
    for (int first = 0; first < walks.size(); first += FETCHED_AT_ONCE) {
      int end = Math.min(walks.size(), first + FETCHED_AT_ONCE);
      for (int i = first; i < end; i++) {
        touched += walks.get(i).nextSlot < to ? walks.get(i).touch() : 0;
      }
      for (int i = first; i < end; i++) {
        if (walks.get(i).nextSlot < to) {
          walks.get(i).visit(from, to);
        }
      }
    }
  }
}
