package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;

/**
 * A block's sums of the covariates over one phenotype's minority: the slots that lack it, or those
 * that have it if they are fewer. It takes tiles of those slots alone. Not thread-safe.
 */
final class MinoritySums {
  /** What so many slots need is fetched together, and stays in the first cache. */
  private static final int FETCHED = 64;

  /** Its tiles are so many times smaller, since the variants' sums pass through the same cache. */
  private static final int SMALLER = 3;

  /** Over the minority's uncalled samples, and over its carriers. */
  final FloatMoments moments;

  final CarrierSums carriers;

  private final Design design;
  private final TiledLists uncalledLists;
  private final TiledLists carrierLists;
  private final BySlot uncalled;
  private final BySlot carrying;
  private final FloatRows rows;
  private boolean isTurned;

  /** Those of the tile in hand. */
  private final int[] slots;

  /** By variant: the places in the tile of its uncalled samples, and where they end. */
  private int[] places = {};

  private int[] ends = {};

  MinoritySums(Design design, FloatRows rows, TiledLists uncalledLists, TiledLists carrierLists) {
    this.design = design;
    this.uncalledLists = uncalledLists;
    this.carrierLists = carrierLists;
    uncalled = new BySlot(design.slots(), false);
    carrying = new BySlot(design.slots(), true);
    moments = new FloatMoments(design.layout());
    carriers = new CarrierSums(design);
    this.rows = rows;
    slots = new int[Math.ceilDiv(FloatRows.tileSlots(design), SMALLER)];
  }

  /** The lists have taken another block. */
  void startBlock() {
    isTurned = false;
    ends = new int[uncalledLists.variants()];
  }

  void sum(BitSet minority) {
    moments.clear(ends.length);
    carriers.clear(ends.length);
    if (!isTurned && !minority.isEmpty()) {
      uncalled.take(uncalledLists);
      carrying.take(carrierLists);
      isTurned = true;
    }
    if (uncalled.isEmpty() && carrying.isEmpty()) {
      return;
    }
    for (int slot = minority.nextSetBit(0); slot >= 0; ) {
      int end = design.endOfLevel(slot);
      int size = 0;
      for (; size < slots.length && slot >= 0 && slot < end; size++) {
        slots[size] = slot;
        slot = minority.nextSetBit(slot + 1);
      }
      addTile(size);
    }
  }

  private void addTile(int size) {
    Arrays.fill(ends, 0);
    for (int from = 0; from < size; from += FETCHED) {
      int to = Math.min(size, from + FETCHED);
      Fetch.rows(design.rows, design.layout().columns(), slots, from, to);
      if (!carrying.isEmpty()) {
        carrying.fetch(slots, from, to);
        carriers.addSlots(carrying, slots, from, to);
      }
      if (!uncalled.isEmpty()) {
        uncalled.fetch(slots, from, to);
        countUncalled(from, to);
      }
    }
    if (!uncalled.isEmpty()) {
      listUncalled(size);
      int level = design.level(slots[0]);
      for (int variant = 0, from = 0; variant < ends.length; from = ends[variant++]) {
        moments.add(variant, level, rows, 0, places, from, ends[variant]);
      }
    }
  }

  private void countUncalled(int from, int to) {
    int[] bounds = uncalled.bounds;
    char[] variants = uncalled.variants;
    int[] ends = this.ends;
    for (int place = from; place < to; place++) {
      rows.setCovariates(place, design, slots[place]);
      for (int i = bounds[slots[place]], end = bounds[slots[place] + 1]; i < end; i++) {
        ends[variants[i]]++;
      }
    }
  }

  private void listUncalled(int size) {
    int[] bounds = uncalled.bounds;
    char[] variants = uncalled.variants;
    int[] ends = this.ends;
    int total = 0;
    for (int variant = 0; variant < ends.length; variant++) {
      total += ends[variant];
      ends[variant] = total - ends[variant];
    }
    if (places.length < total) {
      places = new int[total + total / 8];
    }
    int[] places = this.places;
    for (int place = 0; place < size; place++) {
      if (place % FETCHED == 0) {
        uncalled.fetch(slots, place, Math.min(size, place + FETCHED));
      }
      for (int i = bounds[slots[place]], end = bounds[slots[place] + 1]; i < end; i++) {
        places[ends[variants[i]]++] = place;
      }
    }
  }
}
