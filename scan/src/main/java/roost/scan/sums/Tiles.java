package roost.scan.sums;

import java.util.List;

/**
 * Takes some variants through the slots together, a tile at a time, so that a slot's rows come from
 * memory once and then from a cache. Each variant still meets its slots in order. A tile's slots
 * have one level. The sizes are from journal/many-phenotypes.md. Not thread-safe.
 */
final class Tiles {
  /** Well within a core's second cache. */
  private static final int CARRIER_BYTES = 256 << 10;

  /** Few samples are uncalled, and their sums are many. Smaller tiles would only move those. */
  private static final int UNCALLED_BYTES = 2048 << 10;

  /** Takes a stretch of one variant's list. */
  @FunctionalInterface
  interface Visitor {
    void visit(int variant, Listed list, int from, int to);
  }

  /** Takes one variant's slots from {@code from} up to {@code to}. */
  @FunctionalInterface
  interface BitsVisitor {
    void visit(int variant, CarrierBits bits, int from, int to);
  }

  private final Design design;
  private final CarrierLister lister = new CarrierLister();

  Tiles(Design design) {
    this.design = design;
  }

  /** For a visitor that reads so many doubles of each slot, as the others are. */
  void visitUncalled(int doubles, List<Listed> lists, Visitor visitor) {
    visit(UNCALLED_BYTES / doubles, lists, visitor, listing(visitor));
  }

  void visitCarriers(int doubles, List<Carriers> carriers, Visitor visitor) {
    visitCarriers(doubles, carriers, visitor, listing(visitor));
  }

  void visitCarriers(int doubles, List<Carriers> carriers, Visitor lists, BitsVisitor bits) {
    visit(CARRIER_BYTES / doubles, carriers, lists, bits);
  }

  private BitsVisitor listing(Visitor visitor) {
    return (variant, bits, from, to) -> {
      Listed list = lister.of(bits, from, to);
      if (list.size() > 0) {
        visitor.visit(variant, list, 0, list.size());
      }
    };
  }

  private void visit(
      int bytesPerColumn, List<? extends Carriers> variants, Visitor lists, BitsVisitor bits) {
    int tile = Products.roundUp(Math.max(1, bytesPerColumn / Double.BYTES), Long.SIZE);
    Carriers[] sets = variants.toArray(Carriers[]::new);
    int[] done = new int[sets.length];
    // No variant has a slot left before its own here, so a rare one is passed at a glance.
    int[] next = new int[sets.length];
    for (int start = 0, end; start < design.slots(); start = end) {
      end = Math.min(start / tile * tile + tile, design.endOfLevel(start));
      visitTile(start, end, sets, done, next, lists, bits);
    }
  }

  private static void visitTile(
      int start,
      int end,
      Carriers[] sets,
      int[] done,
      int[] next,
      Visitor lists,
      BitsVisitor bits) {
    for (int i = 0; i < sets.length; i++) {
      if (next[i] >= end) {
        continue;
      }
      if (sets[i] instanceof Listed list) {
        int from = list.from() + done[i];
        int to = firstFrom(list.slots(), from, list.to(), end);
        if (to > from) {
          lists.visit(i, list, from, to);
        }
        done[i] = to - list.from();
        next[i] = to < list.to() ? list.slots()[to] : Integer.MAX_VALUE;
      } else {
        bits.visit(i, (CarrierBits) sets[i], start, end);
      }
    }
  }

  /** A cache line at a time, which also fetches the stretch that is about to be read. */
  private static int firstFrom(int[] slots, int from, int to, int least) {
    int at = from;
    while (at + 16 < to && slots[at + 16] < least) {
      at += 16;
    }
    while (at < to && slots[at] < least) {
      at++;
    }
    return at;
  }
}
