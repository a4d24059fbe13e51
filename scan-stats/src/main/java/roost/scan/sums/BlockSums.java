package roost.scan.sums;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Makes the sums of a block of variants for one panel after another, and in each for one phenotype
 * after another. Sums of the covariates alone are made once, over all slots, and each phenotype
 * corrects them by those of its {@link MinoritySums minority}. Not thread-safe.
 */
public final class BlockSums {
  private static final int LISTED_TILE_BYTES = 1 << 20;

  private final Design design;
  private final Layout layout;

  private final TiledLists uncalled;

  /** By variant: its carriers, or none if it is common. */
  private final TiledLists listed;

  private final FloatRows rows;
  private final FloatMoments moments;
  private final DenseSums dense;
  private final CarrierSums carriers;
  private final PanelScores scores = new PanelScores();
  private final MinoritySums minority;
  private final ResidualSums residuals;

  /** The common variants, and by variant its place among them, or −1. */
  private final List<Carriers> common = new ArrayList<>();

  private int[] places = {};

  /** By variant: its called slots, and its {@link FloatError#runFor run} in floats. */
  private int[] called = {};

  private int[] runs = {};

  /** The panel in hand, as a place among those whose common variants were summed. */
  private int panelNumber;

  private int width;
  private boolean hasShared;
  private boolean minorityLacks;

  public BlockSums(Design design) {
    this.design = design;

    layout = design.layout();
    int tileSlots = FloatRows.tileSlots(design);
    uncalled = new TiledLists(design, tileSlots);
    int doubles = Math.max(layout.columns() + 1, Panel.MAX_WIDTH);
    listed = new TiledLists(design, Math.max(1, LISTED_TILE_BYTES / Double.BYTES / doubles));
    rows = new FloatRows(FloatMoments.strideOf(layout), tileSlots);
    moments = new FloatMoments(layout);
    dense = new DenseSums(design);
    carriers = new CarrierSums(design);
    minority = new MinoritySums(design, rows, uncalled, listed);
    residuals = new ResidualSums(layout, rows, tileSlots);
  }

  /** About the most heap that it takes for each variant, beside copies of its lists. */
  public static long bytesPerVariant(Layout layout, int width) {
    return ResidualSums.bytesPerVariant(layout, width)
        + 2 * (FloatMoments.bytesPerVariant(layout) + CarrierSums.bytesPerSet(layout))
        + (long) Double.BYTES * width;
  }

  /** What those copies take. */
  public static long copiedBytes(Calls calls) {
    int listed = calls.carriers() instanceof Listed list ? list.size() : 0;
    return Character.BYTES * (calls.missing().size() + 2L * listed);
  }

  /** Goes to a block of at most 65,536 variants. */
  public void take(List<Calls> block) {
    common.clear();
    List<Listed> lists = new ArrayList<>();
    places = new int[block.size()];
    for (int i = 0; i < places.length; i++) {
      Carriers own = block.get(i).carriers();
      boolean isCommon = DenseSums.takes(own, design);
      places[i] = isCommon ? common.size() : -1;
      lists.add(isCommon ? Listed.NONE : (Listed) own);
      if (isCommon) {
        common.add(own);
      }
    }
    called = block.stream().mapToInt(Calls::called).toArray();
    listed.take(lists);
    uncalled.take(block.stream().map(Calls::missing).toList());
    minority.startBlock();
    dense.sum(List.of(), List.of(), () -> {});
    hasShared = false;
  }

  /** How many panels of some width {@link #sumCommon} can take in so much heap. */
  public int panelsFitting(int width, long bytes) {
    long each = 1 + width * DenseSums.bytesPerPhenotype(layout, common.size());
    return Math.clamp(bytes / each, 1, DenseSums.MOST_PANELS);
  }

  /** Sums the carriers of the common variants, for the panels that will be started next. */
  public void sumCommon(List<DenseSums.Source> panels, Runnable progress) {
    dense.sum(common, panels, progress);
    panelNumber = -1;
  }

  /** Goes to the next panel, which has so many phenotypes. The first also makes what all share. */
  public void start(Panel panel, int phenotypes) {
    width = panel.width();
    panelNumber++;
    if (width == 1 || !hasShared) {
      double[] lone = width == 1 ? panel.residuals() : null;
      carriers.clear(listed.variants());
      listed.visitAll((variant, list, from, to) -> carriers.add(variant, list, from, to, lone));
    }
    if (width > 1) {
      scores.start(panel, listed.variants());
      listed.visitAll(scores::add);
    }
    if (uncalled.total() > 0) {
      sumUncalled(panel, phenotypes);
    }
    hasShared = true;
  }

  private void sumUncalled(Panel panel, int phenotypes) {
    if (!hasShared) {
      moments.clear(uncalled.variants());
      chooseRuns();
    }
    residuals.clear(width, phenotypes, uncalled.variants());
    for (int tile = 0; tile < uncalled.tiles(); tile++) {
      if (!uncalled.isEmpty(tile)) {
        addUncalled(panel, tile);
      }
    }
  }

  private void chooseRuns() {
    runs = new int[places.length];
    double[] sums = Layout.allocate(layout.carrierSums());
    for (int variant = 0; variant < runs.length; variant++) {
      Arrays.fill(sums, 0);
      addSharedCarriers(variant, sums);
      runs[variant] = FloatError.runFor(layout, sums, uncalled.size(variant), called[variant]);
    }
  }

  private void addSharedCarriers(int variant, double[] into) {
    if (places[variant] >= 0) {
      dense.addShared(places[variant], into);
    } else {
      carriers.addTo(into, 1, variant);
    }
  }

  private void addUncalled(Panel panel, int tile) {
    int first = uncalled.firstSlot(tile);
    int end = uncalled.firstSlot(tile + 1);
    for (int slot = first; slot < end; slot++) {
      rows.setCovariates(slot - first, design, slot);
    }
    residuals.takeTile(panel, first, end);
    uncalled.visit(
        tile,
        (variant, list, from, to) -> {
          residuals.add(variant, list.slots(), from, to, runs[variant]);
          if (!hasShared) {
            moments.add(variant, design.level(first), rows, first, list.slots(), from, to);
          }
        });
  }

  /** Goes to one of the panel's phenotypes, which these slots have. */
  public void startPhenotype(long[] usable) {
    Minority fewer = Minority.of(usable, design.slots());
    minorityLacks = fewer.lacks();
    minority.sum(fewer.slots());
  }

  /** Sets that phenotype's sums over a variant's carriers. */
  public void pickCarriers(int variant, int lane, double[] into) {
    if (places[variant] >= 0) {
      dense.pick(places[variant], panelNumber, lane, into);
      return;
    }
    Arrays.fill(into, 0);
    into[Layout.SCORE] = width == 1 ? carriers.score(variant) : scores.of(variant, lane);
    if (minorityLacks) {
      carriers.addTo(into, 1, variant);
    }
    minority.carriers.addTo(into, minorityLacks ? -1 : 1, variant);
  }

  /** Takes a variant's uncalled samples out of that phenotype's sums, and says how well. */
  public void subtractUncalled(int variant, int lane, double[] samples, FloatError error) {
    error.clear();
    if (uncalled.size(variant) == 0) {
      return;
    }
    if (minorityLacks) {
      moments.addTo(samples, -1, variant, error);
    }
    minority.moments.addTo(samples, minorityLacks ? 1 : -1, variant, error);
    error.run = Math.min(runs[variant], uncalled.size(variant));
    error.outcome = residuals.subtractFrom(samples, variant, lane);
  }
}
