package roost.scan.joined;

import java.util.Arrays;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.TaskContext;
import roost.scan.joined.Namesakes.Group;
import roost.scan.ploidy.Ploidy;
import roost.scan.rows.QualityFilters;
import roost.scan.rows.WholeCalls;
import roost.scan.sums.SampleLists;
import roost.scan.text.ByteReader;

/**
 * Asks the calls whether {@link Namesakes} are other people. Where either of two strangers has the
 * rarer allele, they differ at least twice as often as they agree. Two runs of one person seldom
 * differ, but at a rare variant their errors may outnumber its carriers. So only common variants
 * count. Immutable.
 */
final class Likeness {
  /** By so many calls, a group must differ more often than it agrees. */
  private static final int MARGIN = 4;

  /** A reducer stops comparing a group that is this far from doubt, either way. */
  private static final int PLENTY = 1000;

  /** In copies. Dosages that are less apart agree. */
  private static final double APART = 0.75;

  /** A variant is common if one sample in so many has the rarer allele. */
  private static final int COMMON = 10;

  /** More than a pair, so that its own errors can't make a variant common. */
  private static final int LEAST_CARRIERS = 3;

  /** So many samples of each list show which variants are common, where the pairs are few. */
  private static final int WITNESSES = 64;

  private final People people;
  private final List<Group> groups;

  /** The compared samples and the witnesses, whether they are written or not. */
  private final SampleLists lists;

  private final int[] slotOfRow;
  private final List<BitSet> slotsOfList;

  Likeness(People people, BitSet chosen, BitSet removed) {
    this.people = people;
    groups = people.partedBy(chosen, removed);
    BitSet compared = new BitSet();
    groups.stream()
        .flatMap(group -> group.pairs().stream())
        .forEach(pair -> IntStream.of(pair.row(), pair.other()).forEach(compared::set));
    if (!groups.isEmpty()) {
      addWitnesses(people, compared);
    }
    int[] rows = compared.stream().toArray();
    slotOfRow = new int[people.count()];
    Arrays.fill(slotOfRow, rows.length);
    IntStream.range(0, rows.length).forEach(slot -> slotOfRow[rows[slot]] = slot);
    List<int[]> slots =
        IntStream.range(0, groups.isEmpty() ? 0 : people.lists())
            .mapToObj(list -> Arrays.stream(people.rowsOf(list)).map(row -> slotOfRow[row]))
            .map(IntStream::toArray)
            .toList();
    lists = new SampleLists(rows.length, slots);
    slotsOfList =
        slots.stream()
            .map(own -> Arrays.stream(own).filter(slot -> slot < rows.length))
            .map(own -> own.collect(BitSet::new, BitSet::set, BitSet::or))
            .toList();
  }

  /** Passes over a control that many lists have, since {@link Tally#add} would take only one. */
  private static void addWitnesses(People people, BitSet rows) {
    int[] uses = new int[people.count()];
    for (int list = 0; list < people.lists(); list++) {
      Arrays.stream(people.rowsOf(list)).forEach(row -> uses[row]++);
    }
    for (int list = 0; list < people.lists(); list++) {
      int[] own = people.rowsOf(list);
      int median =
          Arrays.stream(own)
              .map(row -> uses[row])
              .sorted()
              .skip(own.length / 2)
              .findFirst()
              .orElse(0);
      Arrays.stream(own).filter(row -> uses[row] <= median).limit(WITNESSES).forEach(rows::set);
    }
  }

  boolean isNeeded() {
    return !groups.isEmpty();
  }

  /** Takes each group's calls that differ, less those that agree. */
  void refuseUnlessOthers(long[] leads) throws BadInputException {
    for (int group = 0; group < groups.size(); group++) {
      People.Doubt parted = groups.get(group).parted();
      if (leads[group] <= -MARGIN) {
        throw people.parted(
            parted,
            "The calls of such namesakes agree there, as those of a second run do. To write only one run, leave the other out of --input.");
      }
      if (leads[group] < MARGIN) {
        throw people.parted(
            parted,
            "If not, choose more variants that both have and that are common, so that their calls can show it, or give them unlike IIDs.");
      }
      if (groups.get(group).withdrawsOneOfFew()) {
        throw people.parted(parted, "If not, list all who stay in --keep instead.");
      }
    }
  }

  private static boolean isCommon(IntStream slots, double[] copies, double usual, int least) {
    IntSummaryStatistics carriers =
        slots
            .filter(slot -> Double.isFinite(copies[slot]))
            .map(slot -> Math.abs(copies[slot] - usual) >= APART ? 1 : 0)
            .summaryStatistics();
    return carriers.getSum() >= Math.max(least, carriers.getCount() / COMMON);
  }

  /** Compares one reducer's variants. Not thread-safe. */
  final class Tally {
    final long[] leads = new long[groups.size()];

    private final WholeCalls calls;
    private final BitSet added = new BitSet();

    Tally(TaskContext context) {
      calls = new WholeCalls(lists, QualityFilters.NONE, context);
    }

    void setPloidy(Ploidy ploidy) {
      calls.setPloidy(ploidy);
    }

    /** A sample that is left out may have a variant in two files. */
    void add(int list, ByteReader piece, boolean flipped) {
      if (!added.intersects(slotsOfList.get(list))) {
        added.or(slotsOfList.get(list));
        calls.add(list, piece.copy(), flipped);
      }
    }

    void endVariant() {
      added.clear();
      double[] copies = calls.endAsDosages(false);
      double mean = Arrays.stream(copies).filter(Double::isFinite).average().orElse(0);
      double usual = mean > 1 ? 2 : 0;
      if (!isCommon(IntStream.range(0, copies.length), copies, usual, LEAST_CARRIERS)) {
        return;
      }
      // A probe that failed in one run has many carriers there, and none in the other.
      BitSet commonIn = new BitSet();
      for (int list = 0; list < slotsOfList.size(); list++) {
        commonIn.set(list, isCommon(slotsOfList.get(list).stream(), copies, usual, 0));
      }
      for (int group = 0; group < leads.length; group++) {
        People.Doubt parted = groups.get(group).parted();
        if (Math.abs(leads[group]) >= PLENTY
            || !commonIn.get(people.firstListOf(parted.row()))
            || !commonIn.get(people.firstListOf(parted.other()))) {
          continue;
        }
        for (People.Doubt pair : groups.get(group).pairs()) {
          double one = copies[slotOfRow[pair.row()]];
          double apart = Math.abs(one - copies[slotOfRow[pair.other()]]);
          if (apart >= APART) {
            leads[group]++;
          } else if (apart < APART && Math.abs(one - usual) >= APART) {
            leads[group]--;
          }
        }
      }
    }
  }
}
