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

  // A record plays with two numbers: its key's prefix, and a tie-break. That has the key's length
  // up to LONG_KEY, the rank of its origin and its input. Only two long keys need to be looked at.
  private static final int INPUT_BITS = 24;
  private static final int LENGTH_SHIFT = 56;
  private static final long LONG_KEY = Long.BYTES + 1;
  private static final long ENDED = LONG_KEY + 1;

  private final RecordCursor[] inputs;
  private final KeyRange range;
  private final List<Origin> origins;

  /** For each input, the place of each of its origins among the wanted ones. */
  private final int[][] ranks;

  /** For each node of the tree, the prefix and then the tie-break of its loser. */
  private final long[] losers;

  // Of the record that is on its way up, and then of the winner.
  private long prefix;
  private long tie;
  private boolean started;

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
    losers = new long[2 * inputs.length];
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
    if (!started) {
      started = true;
      start(1);
    } else if (!ended()) {
      int input = inputOf(tie);
      advance(input);
      play((inputs.length + input) / 2, 0);
    }
    RecordCursor winner = inputs[inputOf(tie)];
    key = winner.key;
    value = winner.value;
    origin = (int) (tie >>> INPUT_BITS);
    return !ended() && !range.endsBefore(key);
  }

  private static int inputOf(long tie) {
    return (int) tie & ((1 << INPUT_BITS) - 1);
  }

  private boolean ended() {
    return tie >>> LENGTH_SHIFT == ENDED;
  }

  /** Finds the winner below a node. Input i is the leaf numbered {@code inputs.length + i}. */
  private void start(int node) throws IOException {
    if (node >= inputs.length) {
      int input = node - inputs.length;
      do {
        advance(input);
      } while (!ended() && range.startsAfter(inputs[input].key));
      return;
    }
    start(2 * node);
    losers[2 * node] = prefix;
    losers[2 * node + 1] = tie;
    start(2 * node + 1);
    play(node, node / 2);
  }

  /** Plays from a node up to below another. Who wins can't be predicted, so that is no branch. */
  private void play(int from, int above) {
    long ownPrefix = prefix;
    long ownTie = tie;
    for (int node = from; node > above; node >>= 1) {
      long heldPrefix = losers[2 * node];
      long heldTie = losers[2 * node + 1];
      long swap;
      if (heldPrefix != ownPrefix) {
        swap = heldPrefix < ownPrefix ? -1 : 0;
      } else if (heldTie >>> LENGTH_SHIFT == LONG_KEY && ownTie >>> LENGTH_SHIFT == LONG_KEY) {
        int order = Keys.compare(inputs[inputOf(heldTie)].key, inputs[inputOf(ownTie)].key);
        swap = (order != 0 ? order : heldTie - ownTie) >> 63;
      } else {
        swap = (heldTie - ownTie) >> 63;
      }
      long prefixes = (heldPrefix ^ ownPrefix) & swap;
      long ties = (heldTie ^ ownTie) & swap;
      losers[2 * node] = heldPrefix ^ prefixes;
      losers[2 * node + 1] = heldTie ^ ties;
      ownPrefix ^= prefixes;
      ownTie ^= ties;
    }
    prefix = ownPrefix;
    tie = ownTie;
  }

  private void advance(int input) throws IOException {
    RecordCursor cursor = inputs[input];
    while (cursor.next()) {
      long rank = ranks[input][cursor.origin];
      if (rank != UNWANTED) {
        prefix = Keys.prefix(cursor.key);
        tie = Math.min(cursor.key.length(), LONG_KEY) << LENGTH_SHIFT | rank << INPUT_BITS | input;
        return;
      }
    }
    prefix = Long.MAX_VALUE;
    tie = ENDED << LENGTH_SHIFT | input;
  }
}
