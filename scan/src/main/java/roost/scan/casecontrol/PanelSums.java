package roost.scan.casecontrol;

import java.util.ArrayList;
import java.util.List;
import roost.scan.sums.CarrierBits;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;

/** The sums of a block of variants against a panel of diseases, made tile by tile. */
final class PanelSums {
  /** A list with fewer than one slot in so many goes through a whole stretch at each visit. */
  private static final int SPARSE = 128;

  /** One variant's. */
  static final class OfVariant {
    /** By residual. */
    final SlotSums uncalled;

    /** By weight and amount. */
    final SlotSums carriers;

    /** By weight, and only for a common variant. */
    final SlotSums uncalledWeights;

    boolean common;
    private int nextUncalled;
    private int nextCarrier;

    private OfVariant(Samples samples, int lanes) {
      uncalled = new SlotSums(samples, lanes);
      carriers = new SlotSums(samples, lanes);
      uncalledWeights = new SlotSums(samples, lanes);
    }
  }

  private final Samples samples;
  private final TileSummer widest;
  private final CarrierLister lister = new CarrierLister();
  private final List<OfVariant> sums = new ArrayList<>();
  private TileSummer tile;

  PanelSums(Samples samples, int width) {
    this.samples = samples;
    widest =
        width <= TileSummer.NARROW
            ? new NarrowSummer(samples, width)
            : new WideSummer(samples, width);
    tile = widest;
  }

  long bytesPerVariant() {
    return 3 * new SlotSums(samples, widest.lanes).bytes();
  }

  OfVariant of(int variant) {
    return sums.get(variant);
  }

  /** Takes each disease's odds. */
  void sum(List<Genotype> block, List<float[]> panel, Runnable progress) {
    tile = panel.size() <= TileSummer.NARROW ? new NarrowSummer(samples, panel.size()) : widest;
    for (int i = 0; i < block.size(); i++) {
      if (i == sums.size()) {
        sums.add(new OfVariant(samples, widest.lanes));
      }
      start(block.get(i), sums.get(i));
    }
    for (int first = 0; first < samples.slots; first += tile.stretch) {
      progress.run();
      int end = Math.min(samples.slots, first + tile.stretch);
      tile.load(panel, first, end);
      for (int from = first; from < end; from += tile.size) {
        add(block, true, from, Math.min(end, from + tile.size));
      }
      add(block, false, first, end);
    }
    for (OfVariant own : sums.subList(0, block.size())) {
      own.uncalled.settle();
      own.carriers.settle();
      own.uncalledWeights.settle();
    }
  }

  private void start(Genotype genotype, OfVariant own) {
    own.common = genotype.common;
    own.uncalled.clear(tile.lanes);
    own.carriers.clear(tile.lanes);
    if (own.common) {
      own.uncalledWeights.clear(tile.lanes);
    }
    own.nextUncalled = genotype.missing.from();
    own.nextCarrier = genotype.calls.carriers() instanceof Listed list ? list.from() : 0;
  }

  /** Adds some slots of the dense lists, or of the others. */
  private void add(List<Genotype> block, boolean dense, int from, int to) {
    for (int i = 0; i < block.size(); i++) {
      Genotype genotype = block.get(i);
      if (isDense(genotype.missing.size()) == dense) {
        addUncalled(genotype.missing, to, sums.get(i));
      }
      if (isDense(genotype.carriers) == dense) {
        addCarriers(genotype.calls.carriers(), from, to, sums.get(i));
      }
    }
  }

  private boolean isDense(int size) {
    return size > samples.slots / SPARSE;
  }

  private void addUncalled(Listed missing, int to, OfVariant own) {
    if (own.common) {
      tile.add(missing, own.nextUncalled, to, false, false, own.uncalledWeights);
    }
    own.nextUncalled = tile.add(missing, own.nextUncalled, to, false, true, own.uncalled);
  }

  private void addCarriers(Carriers carriers, int from, int to, OfVariant own) {
    switch (carriers) {
      case Listed list ->
          own.nextCarrier = tile.add(list, own.nextCarrier, to, true, false, own.carriers);
      case CarrierBits bits ->
          tile.add(lister.of(bits, from, to), 0, to, true, false, own.carriers);
    }
  }
}
