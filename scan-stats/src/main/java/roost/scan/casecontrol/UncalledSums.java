package roost.scan.casecontrol;

import static roost.scan.casecontrol.UncalledTile.KINDS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.sums.Listed;

/**
 * Sums r over the uncalled samples of a block's variants, for a panel of diseases and one {@link
 * UncalledTile} after another. It is reused.
 */
final class UncalledSums {
  /** Runs are shorter than {@link SlotSums} allows, so that more can wait in floats. */
  private static final int RUN = 112;

  private static final int RUNS = SlotSums.RUN + SlotSums.RUNS - RUN;

  /** So many lists are fetched together, or each visit would wait for memory several times. */
  private static final int FETCHED_AT_ONCE = 16;

  private static final int INTS_IN_LINE = 16;
  private static final int TILES_PER_REPORT = 8;

  /** One variant's list on its way through the tiles. */
  private static final class Walk {
    final int[] slots;
    final int end;
    final SlotSums into;
    int next;

    /** How many runs wait in floats. */
    int runs;

    Walk(Listed list, SlotSums into) {
      slots = list.slots();
      next = list.from();
      end = list.to();
      this.into = into;
    }
  }

  private final Samples samples;
  private final int room;
  private final UncalledTile tile;

  /** The walks' floats in the order of their visits, so that the processor fetches ahead. */
  private float[] recent = {};

  private int level;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  UncalledSums(Samples samples, PanelOdds odds, int mostLanes) {
    this.samples = samples;
    tile = new UncalledTile(samples, odds, mostLanes);
    room = tile.rows * tile.stride;
  }

  long bytesPerVariant() {
    return (long) Float.BYTES * room;
  }

  /** Adds to each variant's sums. */
  void add(
      List<Genotype> block, List<PanelSums.OfVariant> sums, List<Lane> panel, Runnable progress) {
    Walk[] walks =
        IntStream.range(0, block.size())
            .filter(i -> block.get(i).missing.size() > 0)
            .mapToObj(i -> new Walk(block.get(i).missing, sums.get(i).uncalled))
            .toArray(Walk[]::new);
    tile.start(panel);
    int floats = walks.length * room;
    recent = recent.length < floats ? new float[floats] : recent;
    Arrays.fill(recent, 0, floats, 0);
    for (int from = 0, to, tiles = 0; from < samples.slots && walks.length > 0; from = to) {
      if (tiles++ % TILES_PER_REPORT == 0) {
        progress.run();
      }
      int endOfLevel = samples.design.endOfLevel(from);
      to = Math.min(endOfLevel, from + tile.size);
      level = samples.design.level(from);
      tile.load(from, to);
      visit(walks, to);
      for (int i = 0; to == endOfLevel && i < walks.length; i++) {
        settle(walks[i], i, to == samples.slots ? tile.rows : UncalledTile.OF_LEVEL);
      }
    }
  }

  private void visit(Walk[] walks, int to) {
    for (int first = 0; first < walks.length; first += FETCHED_AT_ONCE) {
      int end = Math.min(walks.length, first + FETCHED_AT_ONCE);
      for (int i = first; i < end; i++) {
        touched += touch(walks[i]);
      }
      for (int i = first; i < end; i++) {
        visit(walks[i], i, to);
      }
    }
  }

  /** Reads a little from each cache line that a visit is likely to need. */
  private static int touch(Walk walk) {
    int sum = 0;
    for (int i = 0; i <= RUN; i += INTS_IN_LINE) {
      sum += walk.slots[Math.min(walk.next + i, walk.end - 1)];
    }
    return sum;
  }

  private void visit(Walk walk, int place, int to) {
    while (walk.next < walk.end && walk.slots[walk.next] < to) {
      int count =
          ListWalk.countBefore(to, walk.slots, walk.next, Math.min(RUN, walk.end - walk.next));
      tile.add(walk.slots, walk.next, count, recent, place * room);
      walk.next += count;
      if (++walk.runs == RUNS) {
        settle(walk, place, tile.rows);
        walk.runs = 0;
      }
    }
  }

  /** Moves the first rows of a walk's floats to its doubles. */
  private void settle(Walk walk, int place, int rows) {
    int at = place * room;
    for (int i = 0; i < rows; i++) {
      int kind = i < KINDS.length ? KINDS[i] : SlotSums.KINDS + i - KINDS.length;
      walk.into.add(kind, level, recent, at + i * tile.stride);
    }
    Arrays.fill(recent, at, at + rows * tile.stride, 0);
  }
}
