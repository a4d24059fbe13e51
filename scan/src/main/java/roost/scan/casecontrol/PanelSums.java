package roost.scan.casecontrol;

import java.util.ArrayList;
import java.util.List;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierBits;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;

/** The sums of a block of variants against a panel of diseases, made tile by tile. */
final class PanelSums {
  /** A variant is common if one slot in so many carries it. That decides only the speed. */
  private static final int COMMON = 32;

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

    private OfVariant(Samples samples, int width) {
      uncalled = new SlotSums(samples, width);
      carriers = new SlotSums(samples, width);
      uncalledWeights = new SlotSums(samples, width);
    }
  }

  private final Samples samples;
  private final int width;
  private final TileSummer tile;
  private final CarrierLister lister = new CarrierLister();
  private final List<OfVariant> sums = new ArrayList<>();

  PanelSums(Samples samples, int width) {
    this.samples = samples;
    this.width = width;
    tile = new TileSummer(samples);
  }

  long bytesPerVariant() {
    return 3 * new SlotSums(samples, width).bytes();
  }

  OfVariant of(int variant) {
    return sums.get(variant);
  }

  /** Takes each disease's odds. */
  void sum(List<Genotype> block, List<float[]> panel, Runnable progress) {
    for (int i = 0; i < block.size(); i++) {
      if (i == sums.size()) {
        sums.add(new OfVariant(samples, width));
      }
      start(block.get(i), sums.get(i));
    }
    for (int from = 0; from < samples.slots; from += tile.size) {
      progress.run();
      int to = Math.min(samples.slots, from + tile.size);
      tile.load(panel, from, to);
      for (int i = 0; i < block.size(); i++) {
        add(block.get(i).calls, from, to, sums.get(i));
      }
    }
  }

  private void start(Genotype genotype, OfVariant own) {
    own.uncalled.clear();
    own.carriers.clear();
    if (own.common) {
      own.uncalledWeights.clear();
    }
    own.common = genotype.carriers > samples.slots / COMMON;
    own.nextUncalled = genotype.calls.missing().from();
    own.nextCarrier = genotype.calls.carriers() instanceof Listed list ? list.from() : 0;
  }

  private void add(Calls calls, int from, int to, OfVariant own) {
    if (own.common) {
      tile.add(calls.missing(), own.nextUncalled, false, false, own.uncalledWeights);
    }
    own.nextUncalled = tile.add(calls.missing(), own.nextUncalled, false, true, own.uncalled);
    switch (calls.carriers()) {
      case Listed list ->
          own.nextCarrier = tile.add(list, own.nextCarrier, true, false, own.carriers);
      case CarrierBits bits -> tile.add(lister.of(bits, from, to), 0, true, false, own.carriers);
    }
  }
}
