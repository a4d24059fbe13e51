package roost.shuffle.home;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.MergeCursor;
import roost.shuffle.records.Origin;
import roost.throttle.PlatformThreads;
import roost.wire.RoostException;
import roost.wire.proto.Bookmark;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Traffic;

/** Merges a lot's runs into fewer, and takes the records of withdrawn files out of them. */
public final class Compaction {
  private static final Logger LOG = LoggerFactory.getLogger(Compaction.class);

  /** With less memory than this for each run, another pass costs less than the merge's seeks. */
  private static final int LEAST_REQUEST_BYTES = 64 << 10;

  private static final int LARGE_BLOCK_BYTES = 1 << 20;
  private static final int FEWEST_WAYS = 8;

  /** Each later night adds a run, which is small if it has under half the bytes of the largest. */
  private static final int MOST_SMALL_RUNS = 3;

  private Compaction() {}

  /** On a thread of its own: while a home writes no runs, every source waits for it. */
  static void limitRunsSoon(Lot lot) {
    if (lot.compacting.isLocked() || lot.runs().size() <= most(lot, 1)) {
      return;
    }
    PlatformThreads.start(
        () -> {
          try {
            limitRuns(lot, 1);
          } catch (IOException e) {
            LOG.warn("Cannot merge sorted runs: {}", e.toString());
          }
        });
  }

  /** Merges the smallest neighbours while there are over so many times what suits one merge. */
  static void limitRuns(Lot lot, int times) throws IOException {
    while (lot.runs().size() > most(lot, times)) {
      lot.compacting.lock();
      try {
        List<Run> runs = lot.runs();
        if (runs.size() > most(lot, times)) {
          int width = (int) Math.clamp(most(lot, 1) / 2, 2, runs.size());
          List<Run> smallest =
              IntStream.rangeClosed(0, runs.size() - width)
                  .mapToObj(from -> runs.subList(from, from + width))
                  .min(Comparator.comparingLong(Compaction::bytes))
                  .orElseThrow();
          lot.replace(
              smallest,
              List.of(merge(lot, smallest, _ -> true, Traffic.FOREGROUND)),
              Map.of(),
              Map.of(),
              false);
        }
      } finally {
        lot.compacting.unlock();
      }
    }
  }

  private static long most(Lot lot, int times) {
    long longest = lot.runs().stream().mapToInt(Run::longestBlock).max().orElse(0);
    long ways =
        Math.max(
            longest > LARGE_BLOCK_BYTES ? 2 : FEWEST_WAYS,
            lot.memory.mergeShare() / Math.max(LEAST_REQUEST_BYTES, 2 * longest));
    return Math.clamp(lot.memory.largeBufferCapacity() / Math.max(1, longest), 2, times * ways);
  }

  /**
   * Merges the small runs that later nights have added, and returns whether it did. Only neighbours
   * can be merged, as the order of runs is that of a key's values.
   */
  public static boolean tidy(Lot lot) throws IOException {
    lot.compacting.lock();
    try {
      List<Run> runs = lot.runs();
      long largest = runs.stream().mapToLong(run -> run.file().length()).max().orElse(0);
      Predicate<Run> isSmall = run -> run.file().length() < largest / 2;
      if (runs.stream().filter(isSmall).count() <= MOST_SMALL_RUNS) {
        return false;
      }
      boolean merged = false;
      for (int from = 0, to = 0; from < runs.size(); from = Math.max(to, from + 1)) {
        to = from;
        while (to < runs.size() && to - from < most(lot, 2) && isSmall.test(runs.get(to))) {
          to++;
        }
        if (to - from > 1) {
          List<Run> small = runs.subList(from, to);
          lot.replace(
              small,
              List.of(merge(lot, small, _ -> true, Traffic.REPAIR)),
              Map.of(),
              Map.of(),
              true);
          merged = true;
        }
      }
      return merged;
    } finally {
      lot.compacting.unlock();
    }
  }

  /**
   * Removes whole outputs, and cells of others, from the runs that have any. Returns whether there
   * was anything to remove.
   *
   * @param asked the bookmarks when the sources were asked
   * @param purged for each output that is still live, the cells that its source has removed
   */
  public static boolean purge(Lot lot, Map<Long, Bookmark> asked, Map<Long, ByteString> purged)
      throws IOException {
    Map<Long, Bookmark> after = new HashMap<>();
    Map<Long, BitSet> cells = new HashMap<>();
    asked.forEach(
        (output, bookmark) -> {
          ByteString dead = purged.get(output);
          if (dead == null) {
            after.put(output, Bookmark.getDefaultInstance());
          } else if (!BitSets.union(bookmark.getCleared(), dead).equals(bookmark.getCleared())) {
            cells.put(output, BitSets.of(dead));
            after.put(
                output,
                bookmark.toBuilder()
                    .setCleared(BitSets.union(bookmark.getCleared(), dead))
                    .setPurged(BitSets.union(bookmark.getPurged(), dead))
                    .build());
          }
        });
    if (after.keySet().stream()
        .noneMatch(output -> Objects.requireNonNull(asked.get(output)).getHasRecords())) {
      lot.replace(List.of(), List.of(), asked, after, true);
      return !after.isEmpty();
    }
    Predicate<Origin> stays =
        origin -> {
          BitSet dead = cells.get(origin.output());
          return dead == null
              ? !after.containsKey(origin.output())
              : origin.cell() == Origin.NO_CELL || !dead.get(origin.cell());
        };
    List<Run> rewritten = new ArrayList<>();
    lot.compacting.lock();
    try {
      lot.flush();
      List<Run> runs = lot.runs();
      List<Run> clean = new ArrayList<>();
      for (Run run : runs) {
        if (run.hasOnly(stays)) {
          clean.add(run);
        } else {
          Run rest = merge(lot, List.of(run), stays, Traffic.REPAIR);
          rewritten.add(rest);
          if (rest.file().length() > 0) {
            clean.add(rest);
          } else {
            rest.file().delete();
          }
        }
      }
      lot.replace(runs, clean, asked, after, true);
      return true;
    } catch (IOException e) {
      rewritten.forEach(run -> run.file().delete());
      throw e;
    } finally {
      lot.compacting.unlock();
    }
  }

  private static long bytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.file().length()).sum();
  }

  private static Run merge(Lot lot, List<Run> runs, Predicate<Origin> stays, Traffic traffic)
      throws IOException {
    long share = Math.min(lot.memory.mergeShare(), bytes(runs));
    HomeMemory.Lease blocks = lot.memory.leaseLargeBuffers(Run.blockMemory(runs));
    lot.memory.beginMerge(share);
    try (blocks) {
      return Run.write(
          lot.folder,
          lot.partitions(),
          partition ->
              new MergeCursor(
                  Run.open(Run.spans(runs, partition, KeyRange.ALL), share, traffic),
                  stays,
                  KeyRange.ALL),
          lot.memory.writeRequestBytes(),
          traffic);
    } catch (RoostException e) {
      if (e.code() == ErrorCode.CORRUPT) {
        lot.discard();
      }
      throw e;
    } finally {
      lot.memory.endMerge(share);
    }
  }
}
