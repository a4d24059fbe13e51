package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The slots of the input's sample lists, which it numbers by their least slots. Immutable. */
public final class SampleLists {
  /** What is known of a list's slots. */
  private record Span(int count, int least, int greatest, boolean ascending) {
    static Span of(int[] slotOfColumn, int none) {
      int count = 0;
      int least = none;
      int greatest = -1;
      boolean ascending = true;
      for (int slot : slotOfColumn) {
        if (slot != none) {
          count++;
          ascending &= slot > greatest;
          least = Math.min(least, slot);
          greatest = Math.max(greatest, slot);
        }
      }
      return new Span(count, least, greatest, ascending);
    }
  }

  private final int slots;
  private final int[] numbers;
  private final int[][] lists;
  private final Span[] spans;

  /** Takes the slot of each column of each list. A column without one has {@code slots}. */
  public SampleLists(int slots, List<int[]> given) {
    this.slots = slots;
    List<Span> found = given.stream().map(list -> Span.of(list, slots)).toList();
    List<Integer> order =
        IntStream.range(0, given.size())
            .boxed()
            .sorted(Comparator.comparingInt(i -> found.get(i).least()))
            .toList();
    lists = order.stream().map(given::get).toArray(int[][]::new);
    spans = order.stream().map(found::get).toArray(Span[]::new);
    numbers = new int[order.size()];
    for (int number = 0; number < numbers.length; number++) {
      numbers[order.get(number)] = number;
    }
  }

  /** The number of the list that was given at this place. */
  public int numberOf(int place) {
    return numbers[place];
  }

  public int slots() {
    return slots;
  }

  public int size() {
    return lists.length;
  }

  /** Not to be changed. */
  public int[] slotOfColumn(int list) {
    return lists[list];
  }

  public int slotCount(int list) {
    return spans[list].count();
  }

  /** Whether each column of a list has a slot, and that is one past the column before's. */
  public boolean isRange(int list) {
    Span span = spans[list];
    return span.ascending()
        && span.count() == lists[list].length
        && span.count() == span.greatest() - span.least() + 1;
  }

  /** Whether the slots of some lists ascend, taken list by list and column by column. */
  public boolean areInOrder(BitSet chosen) {
    int reached = -1;
    for (int list = chosen.nextSetBit(0); list >= 0; list = chosen.nextSetBit(list + 1)) {
      if (!spans[list].ascending() || spans[list].least() <= reached) {
        return false;
      }
      reached = Math.max(reached, spans[list].greatest());
    }
    return true;
  }

  /** The slots of one list, in order. */
  int[] slotsOf(int list) {
    return Arrays.stream(lists[list]).filter(slot -> slot < slots).sorted().toArray();
  }

  /** The slots of several lists. */
  public BitSet slotsOf(BitSet chosen) {
    long[] words = new long[slots / Long.SIZE + 1];
    for (int list = chosen.nextSetBit(0); list >= 0; list = chosen.nextSetBit(list + 1)) {
      for (int slot : lists[list]) {
        words[slot >>> 6] |= 1L << slot;
      }
    }
    words[slots >>> 6] &= ~(1L << slots);
    return BitSet.valueOf(words);
  }
}
