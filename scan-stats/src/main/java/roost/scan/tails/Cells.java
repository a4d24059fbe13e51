package roost.scan.tails;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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

  /** About what a cut takes of the heap, beside its lists. */
  private static final int CUT_BYTES = 400;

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

    /** 1 if a bin is on it, and otherwise 0. A branch would often be guessed wrong. */
    int has(int bin) {
      return ((bin - from) | (to - 1 - bin)) >>> 31 ^ (inside ? 1 : 0);
    }
  }

  /** The slots that are on each side of a path. */
  final class Cell {
    private final List<Side> path;
    private final @Nullable Cell parent;

    /** The other part of that, unless this is the smaller one. */
    private final @Nullable Cell smaller;

    private final boolean isRest;
    private final int[] carriers;
    private final double logChance;
    private int @Nullable [] members;

    private Cell(int[] carriers) {
      path = List.of();
      parent = null;
      smaller = null;
      isRest = true;
      this.carriers = carriers;
      logChance = 0;
    }

    private Cell(Cell parent, Side side, @Nullable Cell smaller, Cut cut) {
      path = Stream.concat(parent.path.stream(), Stream.of(side)).toList();
      this.parent = parent;
      isRest = parent.isRest && smaller != null;
      this.smaller = smaller;
      carriers = on(side, parent.carriers);
      logChance = parent.logChance + (side.inside ? cut.logChance : 0);
    }

    List<Side> path() {
      return path;
    }

    /** Whether it has all who are in no other. */
    boolean isRest() {
      return isRest;
    }

    int[] carriers() {
      return carriers;
    }

    /** Of the carriers' gathering in it. */
    double logChance() {
      return logChance;
    }

    /** They are listed on first use, and never for the rest. */
    int[] members() {
      if (members == null) {
        members = membersOn(path);
      }
      return members;
    }

    /**
     * Counts something of the members of any but the rest. The larger part of a cell is counted as
     * that less the smaller one.
     */
    int[] count(Function<Cell, int[]> directly) {
      return parent == null || smaller == null
          ? directly.apply(this)
          : difference(parent.count(directly), smaller.count(directly));
    }

    /** Those of some slots that it has. */
    int[] among(int[] slots) {
      int[] some = slots;
      for (Side side : path) {
        some = on(side, some);
      }
      return some;
    }
  }

  /**
   * @param shownBy that side, or the bin of it whose carriers are the evidence
   * @param share of the cell's samples that are there
   * @param tries the logarithm of how many groups were tried
   */
  private record Cut(Side side, Side shownBy, double share, double tries, double logChance) {}

  private final Features features;

  /** Null if the phenotype is cut as if all had it. */
  private final Grades.@Nullable BySlot grades;

  private final List<Cell> found = new ArrayList<>();
  private final double chance;

  /** Each by its smaller part. */
  private final Map<Cell, Cut> cuts = new LinkedHashMap<>();

  private Cells(Features features, Grades.@Nullable BySlot grades, double chance) {
    this.chance = chance;
    this.features = features;
    this.grades = grades;
  }

  /** Takes the slots of carriers who have the phenotype. The rest comes first, and may be all. */
  static List<Cell> of(int[] carriers, Grades phenotype, Grades.BySlot grades) {
    return of(carriers, phenotype, grades, CHANCE);
  }

  /**
   * For a few carriers and those with like wild values. All such rows of a phenotype would share a
   * needless cut, so it must be the clearer the more there are to show it. That is not so for a cut
   * that has all of several carriers, which few rows have by chance.
   */
  static List<Cell> ofPeers(int[] carriers, int[] slots, Grades phenotype, Grades.BySlot grades) {
    double few = Math.min(1, (double) FEWEST_PEERS / slots.length);
    if (carriers.length > 1) {
      List<Cell> cells = of(slots, phenotype, grades);
      if (cells.size() == 1 || cells.getFirst().among(carriers).length == 0) {
        return cells;
      }
    }
    return of(slots, phenotype, grades, CHANCE * few * few * few);
  }

  private static List<Cell> of(
      int[] carriers, Grades phenotype, Grades.BySlot grades, double chance) {
    Features features = phenotype.features();
    return isOfEveryone(phenotype)
        ? new Cells(features, null, chance).cut(carriers, features.ofEveryone).found
        : new Cells(features, grades, chance).cut(carriers, phenotype.ownCounts(grades)).found;
  }

  static boolean isOfEveryone(Grades phenotype) {
    return phenotype.samples >= NEARLY_ALL * phenotype.features().slots;
  }

  /** Of all of a variant's carriers, for any phenotype that {@link #isOfEveryone}. */
  static Cells shared(int[] carriers, Features features) {
    return new Cells(features, null, CHANCE).cut(carriers, features.ofEveryone);
  }

  private Cells cut(int[] carriers, int[][] sizes) {
    split(new Cell(carriers), sizes);
    found.sort(Comparator.comparing(cell -> !cell.isRest()));
    return this;
  }

  /** The rest comes first, and may be all. */
  List<Cell> found() {
    return found;
  }

  /** Whether some of the carriers would show each cut by themselves. */
  boolean areShownBy(int[] carriers) {
    for (Map.Entry<Cell, Cut> each : cuts.entrySet()) {
      Cut cut = each.getValue();
      int[] all = requireNonNull(each.getKey().parent).among(carriers);
      int count = on(cut.shownBy, all).length;
      if (!(count > cut.share * all.length
          && cut.tries + logTail(count, all.length, cut.share) < StrictMath.log(chance))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Lets go of listed members, but for those of inner cells as far as so many bytes go. Returns
   * about what it then takes.
   */
  long shrinkTo(long room) {
    long bytes = 0;
    for (Cell cell : cuts.keySet()) {
      long listed = cell.members == null ? 0 : (long) Integer.BYTES * cell.members.length;
      boolean keeps = cell.path.size() > 1 && bytes + listed <= room;
      cell.members = keeps ? cell.members : null;
      bytes += keeps ? listed : 0;
      bytes += CUT_BYTES + (long) Integer.BYTES * requireNonNull(cell.parent).carriers.length;
    }
    return bytes;
  }

  private void split(Cell cell, int[][] sizes) {
    Cut cut = cuts.size() + 1 < Strata.MOST ? bestCut(cell.carriers, sizes) : null;
    if (cut == null) {
      found.add(cell);
      return;
    }
    Side side = cut.side;
    int[] before = sizes[side.feature];
    boolean fewerInside = 2 * (before[side.to] - before[side.from]) <= before[before.length - 1];
    Side fewer = fewerInside ? side : side.other();
    Cell smaller = new Cell(cell, fewer, null, cut);
    Cell larger = new Cell(cell, fewer.other(), smaller, cut);
    cuts.put(smaller, cut);
    if (smaller.path.size() == DEEPEST) {
      found.addAll(List.of(smaller, larger));
      return;
    }
    int[][] own =
        grades == null
            ? features.count(smaller.path, smaller::members)
            : features.count(smaller.members());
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

  /** It starts from the side that has fewest. */
  private int[] membersOn(List<Side> path) {
    Side narrowest = Collections.min(path, Comparator.comparingInt(this::sizeOf));
    Feature.Index index = features.all.get(narrowest.feature).index();
    int[] all = index.slots();
    int first = index.starts()[narrowest.from];
    int end = index.starts()[narrowest.to];
    int[] members =
        narrowest.inside ? Arrays.copyOfRange(all, first, end) : without(all, first, end);
    for (Side side : path) {
      members = side.equals(narrowest) ? members : on(side, members);
    }
    Grades.BySlot own = grades;
    return own == null
        ? members
        : Arrays.stream(members).filter(slot -> own.of(slot) != Grades.NONE).toArray();
  }

  private int sizeOf(Side side) {
    int[] before = features.ofEveryone[side.feature];
    int inside = before[side.to] - before[side.from];
    return side.inside ? inside : features.slots - inside;
  }

  private static int[] without(int[] all, int from, int to) {
    int[] others = Arrays.copyOf(all, all.length - (to - from));
    System.arraycopy(all, to, others, from, all.length - to);
    return others;
  }

  private int[] on(Side side, int[] slots) {
    char[] bins = features.all.get(side.feature).bins;
    int[] some = new int[slots.length];
    int size = 0;
    for (int slot : slots) {
      some[size] = slot;
      size += side.has(bins[slot]);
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
      int[] groups = own.groups;
      Cut densest = null;
      for (int i = 0; i < groups.length; i += 2) {
        int from = groups[i];
        int to = groups[i + 1];
        int count = carriers[to] - carriers[from];
        int size = sizes[to] - sizes[from];
        double excess = count * samples - (double) all * size;
        // A group whose χ² is under this can't have so small a chance.
        if (excess * Math.abs(excess) > (tries - least) * all * size * (samples - size)
            && Math.min(size, samples - size) >= Feature.LEAST_SAMPLES) {
          Side side = new Side(feature, from, to, true);
          double logChance = tries + logTail(count, all, size / samples);
          Cut cut = new Cut(side, side, size / samples, tries, logChance);
          if (cut.logChance < least) {
            take(cut);
          }
          if (to - from == 1
              && count > 1
              && (densest == null || cut.logChance < densest.logChance)) {
            densest = cut;
          }
        }
      }
      if (own.ordered && densest != null) {
        // There are so many more ranges than bins.
        double more = StrictMath.log(own.binCount / 2.0);
        Side range = widened(densest.side, carriers, sizes);
        double logChance = tries + more + logTail(range, carriers, sizes);
        double share = (sizes[range.to] - sizes[range.from]) / samples;
        Cut cut =
            logChance < densest.logChance
                ? new Cut(range, range, share, tries + more, logChance)
                : new Cut(range, densest.side, densest.share, tries, densest.logChance);
        if (cut.logChance <= least) {
          take(cut);
        }
      }
    }

    private void take(Cut cut) {
      best = cut;
      least = cut.logChance;
    }
  }

  /**
   * Adds the next bins with carriers while that makes the gathering clearer. A cluster amid others
   * spans several, and a lone carrier at its edge would be left among everyone else.
   */
  private static Side widened(Side start, int[] carriers, int[] sizes) {
    Side range = start;
    while (true) {
      int from = range.from;
      while (from > 0 && carriers[from] == carriers[range.from]) {
        from--;
      }
      int to = range.to;
      while (to < carriers.length - 1 && carriers[to] == carriers[range.to]) {
        to++;
      }
      Side lower = new Side(range.feature, from, range.to, true);
      Side higher = new Side(range.feature, range.from, to, true);
      double ofLower = logTail(lower, carriers, sizes);
      double ofHigher = logTail(higher, carriers, sizes);
      if (!(Math.min(ofLower, ofHigher) < logTail(range, carriers, sizes))) {
        return range;
      }
      range = ofLower < ofHigher ? lower : higher;
    }
  }

  /** 0 unless it has more than its share of the carriers, and leaves a group outside. */
  private static double logTail(Side range, int[] carriers, int[] sizes) {
    int all = carriers[carriers.length - 1];
    double samples = sizes[sizes.length - 1];
    int count = carriers[range.to] - carriers[range.from];
    int size = sizes[range.to] - sizes[range.from];
    return count * samples > (double) all * size && samples - size >= Feature.LEAST_SAMPLES
        ? logTail(count, all, size / samples)
        : 0;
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
