package roost.scan.genes;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.rows.SampleClasses;
import roost.scan.sums.SampleLists;

/**
 * Which samples were called together. Sample lists that overlap, as a file of men's Y does with its
 * autosomes, are one batch until a set shows that they cover it separately. Immutable.
 */
final class Batches {
  /** A smaller batch would lose over an eighth of its information to an intercept of its own. */
  private static final int LEAST_ALONE = 8;

  /** Fewer samples are not cut off from their batch for being in other lists. */
  private static final int LEAST_PIECE = 20;

  /** A design numbers its levels in 16 bits, and lists that overlap may cut the strata. */
  private static final int MOST_STRATA = 1 << 14;

  private final SampleLists lists;
  private final SampleClasses classes;
  private final int[] sizeOfClass;
  private final int[] sizeOfBatch;

  /** Its least class stands for a batch. */
  private final int[] batchOfClass;

  private final int count;
  private final int leastAlone;
  private final int[] groupOfSlot;
  private final int[] groupSizes;
  private final BitSet pooled = new BitSet();
  private final Strata strata;

  Batches(SampleLists lists) {
    this.lists = lists;
    BitSet all = new BitSet();
    all.set(0, lists.slots());
    classes =
        new SampleClasses(
            IntStream.range(0, lists.size()).mapToObj(lists::slotOfColumn).toList(), all);
    batchOfClass = joinOverlapping();
    count = (int) Arrays.stream(batchOfClass).distinct().count();
    sizeOfClass = new int[classes.count()];
    sizeOfBatch = new int[classes.count()];
    for (int slot = 0; slot < lists.slots(); slot++) {
      sizeOfClass[classes.classOf(slot)]++;
      sizeOfBatch[batchOf(slot)]++;
    }
    leastAlone = Math.max(LEAST_ALONE, lists.slots() / MOST_STRATA);
    int[] widths = widths();
    // A batch that lists only what it carries has each variant the more often the smaller it is.
    strata =
        new Strata(
            lists.slots(), slot -> tinyBatchOf(slot) > 0 ? -widths[batchOf(slot)] : batchOf(slot));
    all.stream().filter(this::mayLackAnIntercept).forEach(pooled::set);
    Strata groups =
        new Strata(
            lists.slots(), slot -> pooled.get(slot) ? ~strata.of(slot) : classes.classOf(slot));
    groupOfSlot = all.stream().map(groups::of).toArray();
    groupSizes = new int[groups.count()];
    Arrays.stream(groupOfSlot).forEach(group -> groupSizes[group]++);
  }

  /** By batch: the samples of its longest list, be they in the study or not. */
  private int[] widths() {
    int[] widths = new int[classes.count()];
    for (int list = 0; list < lists.size(); list++) {
      for (int own : classes.of(list)) {
        int batch = batchOfClass[own];
        widths[batch] = Math.max(widths[batch], lists.slotOfColumn(list).length);
      }
    }
    return widths;
  }

  private boolean mayLackAnIntercept(int slot) {
    int size = sizeOfClass[classes.classOf(slot)];
    return tinyBatchOf(slot) > 0 || (size < LEAST_PIECE && size < sizeOfBatch[batchOf(slot)]);
  }

  private int[] joinOverlapping() {
    int[] leaders = IntStream.range(0, classes.count()).toArray();
    for (int list = 0; list < lists.size(); list++) {
      for (int own : classes.of(list)) {
        int one = leaderOf(own, leaders);
        int other = leaderOf(classes.of(list)[0], leaders);
        leaders[Math.max(one, other)] = Math.min(one, other);
      }
    }
    Arrays.setAll(leaders, own -> leaders[leaders[own]]);
    return leaders;
  }

  private static int leaderOf(int own, int[] leaders) {
    int leader = own;
    while (leaders[leader] != leader) {
      leader = leaders[leader];
    }
    return leader;
  }

  private int batchOf(int slot) {
    return batchOfClass[classes.classOf(slot)];
  }

  int count() {
    return count;
  }

  /** A number above 0 for each of the batches that share a stratum, and otherwise 0. */
  int tinyBatchOf(int slot) {
    return sizeOfBatch[batchOf(slot)] < leastAlone ? batchOf(slot) + 1 : 0;
  }

  /** Slots in the same lists are a group, but each stratum's {@link #pooled} ones are one. */
  int groupOf(int slot) {
    return groupOfSlot[slot];
  }

  /** A new array. */
  int[] groupSizes() {
    return groupSizes.clone();
  }

  /** One for each batch, and one for the tiny ones of each size. */
  Strata strata() {
    return strata;
  }

  /** The slots whose stratum may have other lists than they. Not to be changed. */
  BitSet pooled() {
    return pooled;
  }

  private IntStream classesOf(BitSet chosen) {
    return chosen.stream().flatMap(list -> Arrays.stream(classes.of(list)));
  }

  /** Whether every batch has one of some lists. */
  boolean allHave(BitSet chosen) {
    BitSet found = new BitSet();
    classesOf(chosen).forEach(own -> found.set(batchOfClass[own]));
    return found.cardinality() == count;
  }

  /** The samples in some lists. */
  int sizeOf(BitSet chosen) {
    return classesOf(chosen).distinct().map(own -> sizeOfClass[own]).sum();
  }

  /**
   * The pieces into which the lists that cover a set cut the batches. Each batch's tiny pieces are
   * pooled. Null if that cuts none.
   *
   * @return for each class, a number for its piece, which is 0 for its batch's largest piece
   */
  int @Nullable [] piecesOf(BitSet covering) {
    if (count == classes.count()) {
      return null;
    }
    long[] signatures = new long[classes.count()];
    for (int list = covering.nextSetBit(0); list >= 0; list = covering.nextSetBit(list + 1)) {
      for (int own : classes.of(list)) {
        signatures[own] += CarrierGroups.mixed(list + 1);
      }
    }
    int[] covered = classesOf(covering).distinct().sorted().toArray();
    Map<Long, Integer> firsts = new HashMap<>();
    int[] pieces = new int[classes.count()];
    int[] sizes = new int[classes.count()];
    for (int own : covered) {
      pieces[own] = firsts.computeIfAbsent(signatures[own], _ -> own);
      sizes[pieces[own]] += sizeOfClass[own];
    }
    Map<Integer, Integer> pools = new HashMap<>();
    int[] pooledSizes = new int[classes.count()];
    for (int own : covered) {
      if (sizes[pieces[own]] < LEAST_PIECE) {
        pieces[own] = pools.computeIfAbsent(batchOfClass[own], _ -> own);
      }
      pooledSizes[pieces[own]] += sizeOfClass[own];
    }
    Map<Integer, Integer> largest = new HashMap<>();
    for (int own : covered) {
      largest.merge(
          batchOfClass[own], pieces[own], (a, b) -> pooledSizes[b] > pooledSizes[a] ? b : a);
    }
    for (int own : covered) {
      int piece = pieces[own];
      boolean stays =
          piece == largest.getOrDefault(batchOfClass[own], piece)
              || pooledSizes[piece] < LEAST_PIECE;
      pieces[own] = stays ? 0 : piece + 1;
    }
    return Arrays.stream(pieces).anyMatch(piece -> piece > 0) ? pieces : null;
  }

  /** Takes what {@link #piecesOf} gave. */
  Strata strataOf(int[] pieces) {
    return new Strata(
        lists.slots(),
        slot -> {
          int piece = pieces[classes.classOf(slot)];
          return piece > 0 ? -piece : strata.of(slot);
        });
  }
}
