package roost.runner.sort;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Merges sorted runs with a tree of losers. Equal keys go by origin, and then by run. */
final class MergeCursor extends RecordCursor {
  private static final int ENDED = Integer.MAX_VALUE;

  private final RecordCursor[] runs;
  private final Consumer<IOException> onFailure;
  private final int[] partitions;
  private final long[] prefixes;
  private final int[] losers;
  private int winner = -1;

  MergeCursor(List<RecordCursor> runs, Consumer<IOException> onFailure) {
    this.runs = runs.toArray(RecordCursor[]::new);
    this.onFailure = onFailure;
    partitions = new int[runs.size()];
    prefixes = new long[runs.size()];
    losers = new int[runs.size()];
  }

  @Override
  public boolean next() throws IOException {
    winner = winner < 0 ? start(1) : replay(winner);
    partition = partitions[winner];
    key = runs[winner].key;
    value = runs[winner].value;
    return partition != ENDED;
  }

  @Override
  int origin() {
    return runs[winner].origin();
  }

  /** Returns the winner below a node. Run r is the leaf numbered {@code runs.length + r}. */
  private int start(int node) throws IOException {
    if (node >= runs.length) {
      advance(node - runs.length);
      return node - runs.length;
    }
    losers[node] = start(2 * node);
    return play(node, start(2 * node + 1));
  }

  private int replay(int run) throws IOException {
    advance(run);
    for (int node = (runs.length + run) / 2; node > 0; node /= 2) {
      run = play(node, run);
    }
    return run;
  }

  private int play(int node, int challenger) {
    int holder = losers[node];
    if (precedes(challenger, holder)) {
      return challenger;
    }
    losers[node] = challenger;
    return holder;
  }

  private void advance(int run) throws IOException {
    try {
      boolean more = runs[run].next();
      partitions[run] = more ? runs[run].partition : ENDED;
      prefixes[run] = more ? Keys.prefix(runs[run].key) : run;
    } catch (IOException e) {
      onFailure.accept(e);
      throw e;
    }
  }

  private boolean precedes(int a, int b) {
    if (partitions[a] != partitions[b]) {
      return partitions[a] < partitions[b];
    }
    if (prefixes[a] != prefixes[b]) {
      return prefixes[a] < prefixes[b];
    }
    int order = Keys.compare(runs[a].key, runs[b].key);
    if (order == 0) {
      order = Integer.compare(runs[a].origin(), runs[b].origin());
    }
    return order != 0 ? order < 0 : a < b;
  }
}
