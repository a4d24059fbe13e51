package roost.scan.tails;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the samples where some of them gather, such as one genotype's carriers, and then each side
 * again. It weighs no residual, so a true hit's carriers never get a small pool for their values.
 */
final class Cells {
  /** With more carriers, their own residuals show their spread, and a search is the last resort. */
  static final int MOST_CARRIERS = 1024;

  /** Bounds the chance of cutting a cell whose carriers are spread evenly. */
  private static final double CHANCE = 0.05;

  /** So many just show a group of a twelfth of the samples. */
  private static final int FEWEST_PEERS = 4;

  private static final int DEEPEST = 4;

  /** A phenotype that so many of the slots have is cut as if all had it. */
  private static final double NEARLY_ALL = 0.9;

  private static final double[] LOG_FACTORIALS = new double[MOST_CARRIERS + 1];

  static {
    for (int count = 2; count <= MOST_CARRIERS; count++) {
      LOG_FACTORIALS[count] = LOG_FACTORIALS[count - 1] + StrictMath.log(count);
    }
  }

  /** The slots inside or outside some bins of a feature. */
  record Side(int feature, int from, int to, boolean inside) {
    Side other() {
      return new Side(feature, from, to, !inside);
    }
  }

  /**
   * @param members not listed for the one that has all who are in no other
   * @param logChance of the carriers' gathering in it
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Cell(List<Side> path, int[] members, int[] carriers, double logChance) {
    boolean isRest() {
      return members.length == 0;
    }
  }

  private record Cut(Side side, double logChance) {}

  private final Features features;
  private final Grades.BySlot grades;
  private final boolean ofEveryone;
  private final List<Cell> found = new ArrayList<>();
  private final double chance;
  private int cuts;

  private Cells(Features features, Grades.BySlot grades, boolean ofEveryone, double chance) {
    this.chance = chance;
    this.features = features;
    this.grades = grades;
    this.ofEveryone = ofEveryone;
  }

  /** Takes the slots of carriers who have the phenotype. The rest comes first, and may be all. */
  static List<Cell> of(int[] carriers, Grades phenotype, Grades.BySlot grades) {
    return of(carriers, phenotype, grades, CHANCE);
  }

  /**
   * For a few carriers and those with like wild values. All such rows of a phenotype would share a
   * needless cut, so it must be the clearer the more there are to show it.
   */
  static List<Cell> ofPeers(int[] slots, Grades phenotype, Grades.BySlot grades) {
    double few = Math.min(1, (double) FEWEST_PEERS / slots.length);
    return of(slots, phenotype, grades, CHANCE * few * few * few);
  }

  private static List<Cell> of(
      int[] carriers, Grades phenotype, Grades.BySlot grades, double chance) {
    Features features = phenotype.features();
    Cells cells =
        new Cells(features, grades, phenotype.samples >= NEARLY_ALL * features.slots, chance);
    cells.split(
        new Cell(List.of(), new int[0], carriers, 0),
        cells.ofEveryone ? features.ofEveryone : phenotype.ownCounts(grades));
    cells.found.sort(Comparator.comparing(cell -> !cell.isRest()));
    return cells.found;
  }

  private void split(Cell cell, int[][] sizes) {
    Cut cut = cuts + 1 < Strata.MOST ? bestCut(cell.carriers, sizes) : null;
    if (cut == null) {
      found.add(cell);
      return;
    }
    cuts++;
    Side side = cut.side;
    int[] before = sizes[side.feature];
    boolean fewerInside = 2 * (before[side.to] - before[side.from]) <= before[before.length - 1];
    Side fewer = fewerInside ? side : side.other();
    int[] members = membersOn(fewer, cell);
    Cell smaller = partOf(cell, fewer, members, cut);
    Cell larger = partOf(cell, fewer.other(), on(fewer.other(), cell.members), cut);
    if (smaller.path.size() == DEEPEST) {
      found.addAll(List.of(smaller, larger));
      return;
    }
    int[][] own = ofEveryone ? features.count(smaller.path, members) : features.count(members);
    int[][] left = new int[own.length][];
    Arrays.setAll(left, feature -> difference(sizes[feature], own[feature]));
    split(fewerInside ? smaller : larger, fewerInside ? own : left);
    split(fewerInside ? larger : smaller, fewerInside ? left : own);
  }

  private static int[] difference(int[] all, int[] part) {
    int[] left = new int[all.length];
    Arrays.setAll(left, i -> all[i] - part[i]);
    return left;
  }

  private Cell partOf(Cell cell, Side side, int[] members, Cut cut) {
    return new Cell(
        Stream.concat(cell.path.stream(), Stream.of(side)).toList(),
        members,
        on(side, cell.carriers),
        cell.logChance + (side.inside ? cut.logChance : 0));
  }

  private int[] membersOn(Side side, Cell cell) {
    if (!cell.isRest()) {
      return on(side, cell.members);
    }
    Feature.Index index = features.all.get(side.feature).index();
    int[] all = index.slots();
    int first = index.starts()[side.from];
    int end = index.starts()[side.to];
    int[] members = side.inside ? Arrays.copyOfRange(all, first, end) : without(all, first, end);
    for (Side earlier : cell.path) {
      members = on(earlier, members);
    }
    return ofEveryone ? members : chosen(members, slot -> grades.of(slot) != Grades.NONE);
  }

  private static int[] without(int[] all, int from, int to) {
    int[] others = Arrays.copyOf(all, all.length - (to - from));
    System.arraycopy(all, to, others, from, all.length - to);
    return others;
  }

  private int[] on(Side side, int[] slots) {
    char[] bins = features.all.get(side.feature).bins;
    return chosen(
        slots, slot -> (char) (bins[slot] - side.from) < side.to - side.from == side.inside);
  }

  private static int[] chosen(int[] slots, IntPredicate test) {
    int[] some = new int[slots.length];
    int size = 0;
    for (int slot : slots) {
      some[size] = slot;
      size += test.test(slot) ? 1 : 0;
    }
    return Arrays.copyOf(some, size);
  }

  /** The group that most exceeds its share of the carriers, if chance hardly explains that. */
  private @Nullable Cut bestCut(int[] carriers, int[][] sizes) {
    Search search = new Search();
    int[][] counts = features.count(carriers);
    for (int feature = 0; carriers.length > 0 && feature < sizes.length; feature++) {
      search.among(feature, counts[feature], sizes[feature]);
    }
    return search.best;
  }

  private final class Search {
    @Nullable Cut best;
    private double least = StrictMath.log(chance);

    void among(int feature, int[] carriers, int[] sizes) {
      Feature own = features.all.get(feature);
      double tries = StrictMath.log((double) own.binCount * features.all.size());
      int all = carriers[own.binCount];
      double samples = sizes[own.binCount];
      own.forGroups(
          (from, to) -> {
            int count = carriers[to] - carriers[from];
            int size = sizes[to] - sizes[from];
            double excess = count * samples - (double) all * size;
            // A group whose χ² is under this can't have so small a chance.
            if (excess * Math.abs(excess) > (tries - least) * all * size * (samples - size)
                && Math.min(size, samples - size) >= Feature.LEAST_SAMPLES) {
              double logChance = tries + logTail(count, all, size / samples);
              if (logChance < least) {
                least = logChance;
                best = new Cut(new Side(feature, from, to, true), logChance);
              }
            }
          });
    }
  }

  /** A close bound on a binomial tail beyond the mean, whose terms fall at least geometrically. */
  private static double logTail(int count, int all, double share) {
    int others = all - count;
    double fall = others * share / ((count + 1) * (1 - share));
    return logFactorial(all)
        - logFactorial(count)
        - logFactorial(others)
        + count * StrictMath.log(share)
        + others * StrictMath.log1p(-share)
        - StrictMath.log1p(-fall);
  }

  /** Beyond the table it is Stirling's. */
  private static double logFactorial(int n) {
    return n < LOG_FACTORIALS.length
        ? LOG_FACTORIALS[n]
        : n * (StrictMath.log(n) - 1) + StrictMath.log(2 * Math.PI * n) / 2;
  }
}
