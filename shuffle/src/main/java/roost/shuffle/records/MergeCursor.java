package roost.shuffle.records;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Merges cursors with a tree of losers, and leaves out the origins and keys that are not wanted.
 * Equal keys of one origin go by the order of the cursors, which must be that of their arrival.
 */
public final class MergeCursor extends RecordCursor {
  private static final int UNWANTED = -1;

  /** Also the prefix of keys that start with eight bytes of 255, so {@link #ended} decides. */
  private static final long LAST = Long.MAX_VALUE;

  private final RecordCursor[] inputs;
  private final KeyRange range;
  private final List<Origin> origins;

  /** For each input, the place of each of its origins among the wanted ones. */
  private final int[][] ranks;

  private final long[] prefixes;
  private final int[] currentRanks;
  private final boolean[] ended;
  private final int[] losers;
  private int winner = -1;

  public MergeCursor(List<RecordCursor> cursors, Predicate<Origin> wanted, KeyRange range) {
    this.range = range;
    inputs =
        cursors.stream()
            .filter(cursor -> cursor.origins().stream().anyMatch(wanted))
            .toArray(RecordCursor[]::new);
    origins =
        Stream.of(inputs)
            .flatMap(input -> input.origins().stream())
            .filter(wanted)
            .sorted()
            .distinct()
            .toList();
    ranks = new int[inputs.length][];
    Arrays.setAll(ranks, i -> inputs[i].origins().stream().mapToInt(this::rankOf).toArray());
    prefixes = new long[inputs.length];
    currentRanks = new int[inputs.length];
    ended = new boolean[inputs.length];
    losers = new int[inputs.length];
  }

  public static RecordCursor ofAll(List<RecordCursor> cursors) {
    return cursors.size() == 1
        ? cursors.getFirst()
        : new MergeCursor(cursors, _ -> true, KeyRange.ALL);
  }

  private int rankOf(Origin of) {
    return Math.max(UNWANTED, Collections.binarySearch(origins, of));
  }

  @Override
  public List<Origin> origins() {
    return origins;
  }

  @Override
  public boolean next() throws IOException {
    if (inputs.length == 0) {
      return false;
    }
    winner = winner < 0 ? start(1) : replay(winner);
    key = inputs[winner].key;
    value = inputs[winner].value;
    origin = currentRanks[winner];
    return !ended[winner] && !range.endsBefore(key);
  }

  /** Returns the winner below a node. Input i is the leaf numbered {@code inputs.length + i}. */
  private int start(int node) throws IOException {
    if (node >= inputs.length) {
      int input = node - inputs.length;
      do {
        advance(input);
      } while (!ended[input] && range.startsAfter(inputs[input].key));
      return input;
    }
    losers[node] = start(2 * node);
    return play(node, start(2 * node + 1));
  }

  private int replay(int input) throws IOException {
    advance(input);
    for (int node = (inputs.length + input) / 2; node > 0; node /= 2) {
      input = play(node, input);
    }
    return input;
  }

  private int play(int node, int challenger) {
    int holder = losers[node];
    if (precedes(challenger, holder)) {
      return challenger;
    }
    losers[node] = challenger;
    return holder;
  }

  private void advance(int input) throws IOException {
    RecordCursor cursor = inputs[input];
    while (!ended[input] && cursor.next()) {
      int rank = ranks[input][cursor.origin];
      if (rank != UNWANTED) {
        currentRanks[input] = rank;
        prefixes[input] = Keys.prefix(cursor.key);
        return;
      }
    }
    ended[input] = true;
    prefixes[input] = LAST;
  }

  private boolean precedes(int a, int b) {
    if (prefixes[a] != prefixes[b]) {
      return prefixes[a] < prefixes[b];
    }
    if (ended[a] || ended[b]) {
      return ended[b];
    }
    int order = Keys.compareAfterEqualPrefixes(inputs[a].key, inputs[b].key);
    if (order == 0) {
      order = Integer.compare(currentRanks[a], currentRanks[b]);
    }
    return order != 0 ? order < 0 : a < b;
  }
}
