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

    boolean isRun() {
      return ascending && count == greatest - least + 1;
    }
  }

  private final int slots;
  private final int[] numbers;
  private final int[][] lists;
  private final Span[] spans;
  private final long[][] slotted;
  private final boolean allInOrder;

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
    slotted = Arrays.stream(lists).map(list -> slotted(list, slots)).toArray(long[][]::new);
    BitSet all = new BitSet();
    all.set(0, lists.length);
    allInOrder = ascend(all);
  }

  private static long[] slotted(int[] slotOfColumn, int none) {
    long[] words = new long[Math.ceilDiv(slotOfColumn.length, Long.SIZE)];
    for (int column = 0; column < slotOfColumn.length; column++) {
      words[column >>> 6] |= (slotOfColumn[column] == none ? 0L : 1L) << column;
    }
    return words;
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

  public int leastSlot(int list) {
    return spans[list].least();
  }

  /** The columns that have a slot, as bits. Not to be changed. */
  public long[] slottedColumns(int list) {
    return slotted[list];
  }

  /** Whether each of a list's slots is one past the one before. Some columns may have none. */
  public boolean isRun(int list) {
    return spans[list].isRun();
  }

  /** Whether it is a run in which every column has a slot. */
  public boolean isRange(int list) {
    return isRun(list) && slotCount(list) == lists[list].length;
  }

  /** Whether the slots of some lists ascend, taken list by list and column by column. */
  public boolean areInOrder(BitSet chosen) {
    return allInOrder || ascend(chosen);
  }

  /** Whether no slot is in two of some lists. */
  boolean areDisjoint(BitSet chosen) {
    return areInOrder(chosen)
        || slotsOf(chosen).cardinality() == chosen.stream().mapToLong(this::slotCount).sum();
  }

  private boolean ascend(BitSet chosen) {
    int reached = -1;
    for (int list = chosen.nextSetBit(0); list >= 0; list = chosen.nextSetBit(list + 1)) {
      if (!spans[list].ascending() || spans[list].least() <= reached) {
        return false;
      }
      reached = Math.max(reached, spans[list].greatest());
    }
    return true;
  }

  /** Sets the bits of some columns' slots, and counts those. There must be a word to spare. */
  public int markSlots(int list, long[] columns, long[] bits) {
    long[] own = slotted[list];
    int[] slotOfColumn = lists[list];
    boolean isRun = isRun(list);
    int count = 0;
    for (int word = 0, next = leastSlot(list); word < own.length; word++) {
      long chosen = columns[word] & own[word];
      count += Long.bitCount(chosen);
      if (isRun) {
        long packed = Long.compress(chosen, own[word]);
        bits[next >>> 6] |= packed << next;
        bits[(next >>> 6) + 1] |= packed >>> 1 >>> ~next;
        next += Long.bitCount(own[word]);
        continue;
      }
      for (; chosen != 0; chosen &= chosen - 1) {
        int slot = slotOfColumn[word << 6 | Long.numberOfTrailingZeros(chosen)];
        bits[slot >>> 6] |= 1L << slot;
      }
    }
    return count;
  }

  /** The slots of one list, in order. */
  public int[] slotsOf(int list) {
    int[] found = new int[slotCount(list)];
    int count = 0;
    for (int slot : lists[list]) {
      if (slot < slots) {
        found[count++] = slot;
      }
    }
    Arrays.sort(found);
    return found;
  }

  /** The slots of several lists. */
  public BitSet slotsOf(BitSet chosen) {
    BitSet found = new BitSet(slots + 1);
    for (int list = chosen.nextSetBit(0); list >= 0; list = chosen.nextSetBit(list + 1)) {
      if (isRun(list)) {
        found.set(leastSlot(list), leastSlot(list) + slotCount(list));
      } else {
        for (int slot : lists[list]) {
          found.set(slot);
        }
      }
    }
    found.clear(slots);
    return found;
  }
}
