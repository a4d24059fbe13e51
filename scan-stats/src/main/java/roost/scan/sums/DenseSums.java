package roost.scan.sums;

import static roost.scan.sums.DosageStrip.VARIANTS;
import static roost.scan.sums.Packed.ROWS;
import static roost.scan.sums.Packed.STRIP;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.support.DoubleStore;

/**
 * Linear phenotypes' sums over the carriers of a block's common variants, as matrix products in
 * doubles. One product a slot gives Σgr. The sums without r are made once over all slots, and each
 * phenotype corrects them by those of its {@link MinoritySums minority}. Not thread-safe.
 */
public final class DenseSums {
  /** A variant is common if more than one slot in so many carries it. */
  private static final int COMMON = 32;

  /** The residuals of so many panels and slots stay in the second cache. */
  static final int MOST_PANELS = 7;

  private static final int SCORE_TILE = 4 * ROWS;

  /** A minority has few slots, and its sums are fetched once for so many. */
  private static final int LIST_TILE = 4096;

  /** The minorities' sums for so many strips stay in the third cache. */
  private static final int STRIPS_AT_ONCE = 4;

  private static final int[] IN_ORDER = IntStream.range(0, ROWS).toArray();

  /**
   * The phenotypes of a {@link Panel}.
   *
   * @param usable the slots that have each
   */
  public record Source(int width, DoubleStore.Stored residuals, List<long[]> usable) {}

  /** Some slots, and for each strip of variants their Σg², Σgx, and each level's Σg. */
  private final class Subset {
    private final BitSet slots;
    private final double[][] sums;
    private int[] inTile = {};

    Subset(BitSet slots) {
      this.slots = slots;
      sums = new double[DosageStrip.count(variants.size())][rowsOfSubset(layout) * VARIANTS];
    }

    void addTo(double[] usual, double sign, int variant) {
      double[] own = sums[variant / VARIANTS];
      int lane = variant % VARIANTS;
      usual[Layout.SQUARES] += sign * own[lane];
      for (int j = 1; j <= layout.slopes(); j++) {
        usual[layout.carriers(0) + j] += sign * own[j * VARIANTS + lane];
      }
      for (int level = 0; level < layout.levels(); level++) {
        double units = sign * own[rowOfLevel(layout, level) * VARIANTS + lane];
        usual[Layout.COPIES] += units;
        usual[layout.carriers(level)] += units;
      }
    }
  }

  private final Design design;
  private final Layout layout;
  private final Packed genotypes = new Packed(VARIANTS);
  private final Packed covariates;
  private final List<Packed> residuals = new ArrayList<>();
  private final double[] buffer = Layout.allocate(ROWS * Panel.MAX_WIDTH);
  private final double[] unused = new double[2 * VARIANTS];
  private final DosageStrip strip;
  private final int[] chosen;

  private List<Carriers> variants = List.of();

  /** All slots, and then each phenotype's minority. */
  private final List<Subset> subsets = new ArrayList<>();

  private final BitSet minorityLacks = new BitSet();

  /** Where each panel's phenotypes start among those of the minorities. */
  private int[] firsts = {};

  /** By panel and strip: a row of variants for each lane. */
  private double[][][] scores = {};

  public DenseSums(Design design) {
    this.design = design;
    layout = design.layout();
    covariates = new Packed(layout.slopes());
    strip = new DosageStrip(Math.min(LIST_TILE, design.slots()));
    chosen = new int[Math.min(LIST_TILE, design.slots())];
  }

  /** Whether a variant's sums are made here. All others' carriers are lists. */
  static boolean takes(Carriers carriers, Design design) {
    return !(carriers instanceof Listed) || carriers.size() > design.slots() / COMMON;
  }

  private static int rowOfLevel(Layout layout, int level) {
    return 1 + Products.roundUp(layout.slopes(), Products.FEATURES_AT_ONCE) + level;
  }

  private static int rowsOfSubset(Layout layout) {
    return rowOfLevel(layout, layout.levels());
  }

  /** The heap that each phenotype's sums take for so many variants. */
  static long bytesPerPhenotype(Layout layout, int variants) {
    return (rowsOfSubset(layout) + 1L) * Double.BYTES * VARIANTS * DosageStrip.count(variants);
  }

  void sum(List<Carriers> common, List<Source> panels, Runnable progress) {
    variants = common;
    subsets.clear();
    scores = new double[panels.size()][DosageStrip.count(common.size())][];
    if (common.isEmpty()) {
      return;
    }
    start(panels);
    for (int from = 0; from < design.slots(); from += SCORE_TILE) {
      progress.run();
      addScores(panels, from, Math.min(SCORE_TILE, design.slots() - from));
    }
    for (int first = 0; first < DosageStrip.count(common.size()); first += STRIPS_AT_ONCE) {
      for (int from = 0, to; from < design.slots(); from = to) {
        progress.run();
        to = Math.min(design.endOfLevel(from), from + LIST_TILE);
        addSubsets(first, from, to);
      }
    }
  }

  private void start(List<Source> panels) {
    BitSet all = new BitSet();
    all.set(0, design.slots());
    subsets.add(new Subset(all));
    firsts = new int[panels.size()];
    for (int panel = 0; panel < firsts.length; panel++) {
      int rows = Products.roundUp(panels.get(panel).usable().size(), Products.FEATURES_AT_ONCE);
      Arrays.setAll(scores[panel], _ -> new double[rows * VARIANTS]);
      firsts[panel] = subsets.size();
      for (long[] usable : panels.get(panel).usable()) {
        Minority minority = Minority.of(usable, design.slots());
        minorityLacks.set(subsets.size(), minority.lacks());
        subsets.add(new Subset(minority.slots()));
      }
    }
    while (residuals.size() < panels.size() * SCORE_TILE / ROWS) {
      residuals.add(new Packed(Panel.MAX_WIDTH));
    }
  }

  private void addScores(List<Source> panels, int from, int count) {
    for (int panel = 0; panel < panels.size(); panel++) {
      packResiduals(panels.get(panel), panel, from, count);
    }
    for (int number = 0; number < DosageStrip.count(variants.size()); number++) {
      strip.load(variants, number, from, count);
      for (int done = 0; done < count; done += ROWS) {
        int size = Math.min(ROWS, count - done);
        for (int lane = 0; lane < lanesOf(number); lane += STRIP) {
          genotypes.takeAndSum(
              strip.units, VARIANTS, -done, IN_ORDER, 0, size, lane, unused, 0, VARIANTS);
          for (int panel = 0; panel < panels.size(); panel++) {
            double[] sums = scores[panel][number];
            residualsOf(panel, done)
                .multiplyAll(sums.length / VARIANTS, genotypes, lane, size, sums, lane, VARIANTS);
          }
        }
      }
    }
  }

  private int lanesOf(int strip) {
    return Math.min(VARIANTS, variants.size() - strip * VARIANTS);
  }

  private Packed residualsOf(int panel, int place) {
    return residuals.get((panel * SCORE_TILE + place) / ROWS);
  }

  private void packResiduals(Source source, int panel, int from, int count) {
    int width = source.width();
    for (int done = 0; done < count; done += ROWS) {
      int size = Math.min(ROWS, count - done);
      source.residuals().read((from + done) * width, size * width, buffer, 0);
      residualsOf(panel, done).take(buffer, width, 0, IN_ORDER, 0, size);
    }
  }

  private void addSubsets(int firstStrip, int from, int to) {
    for (Subset subset : subsets) {
      int count = 0;
      for (int slot = subset.slots.nextSetBit(from);
          slot >= 0 && slot < to;
          slot = subset.slots.nextSetBit(slot + 1)) {
        chosen[count++] = slot;
      }
      subset.inTile = Arrays.copyOf(chosen, count);
    }
    int levelAt = rowOfLevel(layout, design.level(from)) * VARIANTS;
    int endStrip = Math.min(firstStrip + STRIPS_AT_ONCE, DosageStrip.count(variants.size()));
    for (int number = firstStrip; number < endStrip; number++) {
      strip.load(variants, number, from, to - from);
      for (Subset subset : subsets) {
        for (int done = 0; done < subset.inTile.length; done += ROWS) {
          addSlots(subset, number, done, from, levelAt);
        }
      }
    }
  }

  private void addSlots(Subset subset, int number, int done, int firstSlot, int levelAt) {
    int size = Math.min(ROWS, subset.inTile.length - done);
    double[] sums = subset.sums[number];
    Fetch.stretch(sums, 0, rowOfLevel(layout, 0) * VARIANTS);
    covariates.take(design.rows, layout.columns(), 1, subset.inTile, done, size);
    for (int lane = 0; lane < lanesOf(number); lane += STRIP) {
      genotypes.takeAndSum(
          strip.units, VARIANTS, firstSlot, subset.inTile, done, size, lane, sums, levelAt, 0);
      covariates.multiplyAll(
          layout.slopes(), genotypes, lane, size, sums, VARIANTS + lane, VARIANTS);
    }
  }

  /** Adds the sums over all of one variant's carriers, but for Σgr. */
  void addShared(int variant, double[] into) {
    subsets.getFirst().addTo(into, 1, variant);
  }

  /** Sets one phenotype's sums over the carriers of one of the variants. */
  void pick(int variant, int panel, int lane, double[] into) {
    Arrays.fill(into, 0);
    into[Layout.SCORE] = scores[panel][variant / VARIANTS][lane * VARIANTS + variant % VARIANTS];
    int own = firsts[panel] + lane;
    if (minorityLacks.get(own)) {
      addShared(variant, into);
    }
    subsets.get(own).addTo(into, minorityLacks.get(own) ? -1 : 1, variant);
  }
}
