package roost.scan.sums;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A list of slots for each variant of a block, cut at the bounds of tiles. Taken a tile at a time,
 * a slot's rows come from memory once and then from a cache. A tile's slots have one level. It is
 * reused.
 */
final class TiledLists {
  /** The stretches of so many variants are fetched at once. */
  private static final int FETCHED = 32;

  /** Beyond so many slots, the processor fetches a stretch by itself. */
  private static final int MOST_FETCHED = 128;

  /** Takes a stretch of one variant's list, which is not empty. */
  @FunctionalInterface
  interface Visitor {
    void visit(int variant, Listed list, int from, int to);
  }

  private final int[] tileBounds;
  private Listed[] lists = {};

  /** By tile and variant: where its stretch starts. A last row has where the lists end. */
  private int[] starts = {};

  private int total;

  /** Takes the most slots in a tile. */
  TiledLists(Design design, int size) {
    IntStream firsts =
        IntStream.iterate(
            0,
            slot -> slot < design.slots(),
            slot -> Math.min(slot + size, design.endOfLevel(slot)));
    tileBounds = IntStream.concat(firsts, IntStream.of(design.slots())).toArray();
  }

  void take(List<Listed> given) {
    lists = given.toArray(Listed[]::new);
    if (starts.length < tileBounds.length * lists.length) {
      starts = new int[tileBounds.length * lists.length];
    }
    for (int variant = 0; variant < lists.length; variant++) {
      int at = lists[variant].from();
      for (int tile = 0; tile < tileBounds.length; tile++) {
        at = lists[variant].firstAtLeast(at, tileBounds[tile]);
        starts[tile * lists.length + variant] = at;
      }
    }
    total = given.stream().mapToInt(Listed::size).reduce(0, Math::addExact);
  }

  int variants() {
    return lists.length;
  }

  int size(int variant) {
    return lists[variant].size();
  }

  /** Of all lists. */
  int total() {
    return total;
  }

  int tiles() {
    return tileBounds.length - 1;
  }

  int firstSlot(int tile) {
    return tileBounds[tile];
  }

  boolean isEmpty(int tile) {
    int at = tile * lists.length;
    int next = at + lists.length;
    return Arrays.equals(starts, at, next, starts, next, next + lists.length);
  }

  void visit(int tile, Visitor visitor) {
    for (int variant = 0, at = tile * lists.length; variant < lists.length; variant++, at++) {
      if (variant % FETCHED == 0) {
        fetch(at - variant, variant, Math.min(lists.length, variant + FETCHED));
      }
      if (starts[at] < starts[at + lists.length]) {
        visitor.visit(variant, lists[variant], starts[at], starts[at + lists.length]);
      }
    }
  }

  /** Each stretch would otherwise wait for memory by itself. */
  private void fetch(int row, int from, int to) {
    int any = 0;
    for (int line = 0, longest = 1; line < longest; line += Fetch.INTS_IN_LINE) {
      for (int variant = from; variant < to; variant++) {
        int start = starts[row + variant];
        int length = starts[row + lists.length + variant] - start;
        if (length > 0) {
          int at = start + Math.min(line, length - 1);
          char[] units = lists[variant].units();
          any += lists[variant].slots()[at] + (units.length == 0 ? 0 : units[at]);
          longest = Math.min(Math.max(longest, length + Fetch.INTS_IN_LINE - 1), MOST_FETCHED);
        }
      }
    }
    Fetch.keep(any);
  }

  void visitAll(Visitor visitor) {
    for (int tile = 0; tile < tiles(); tile++) {
      visit(tile, visitor);
    }
  }
}
