package roost.scan.casecontrol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.casecontrol.Sides.Side;
import roost.scan.support.DoubleStore;

/**
 * One disease in a reducer's hands: its arrays, and the members of the draws that it has needed.
 */
final class Lane {
  final NullModel model;
  final float[] odds;

  private final Samples samples;
  private final ListRoutes routes;
  private final ListRoutes.Totals totals;

  /** The same without the side that was last absent. */
  private ListRoutes.Totals withoutSide;

  private @Nullable Side side;
  private final float[] listSums;
  private final float[] members;
  private final List<List<Members>> added = new ArrayList<>();
  private final Deque<Members> spare;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  /**
   * Takes three buffers, which are its own while it is in use.
   *
   * @param spare full-sized members that no lane has. New ones would live just long enough for the
   *     collector to copy them
   */
  Lane(
      Samples samples,
      NullModel model,
      ListRoutes routes,
      List<DoubleStore.Buffer> buffers,
      Deque<Members> spare) {
    this.spare = spare;
    this.routes = routes;
    this.samples = samples;
    this.model = model;
    odds = model.stored().odds().fetch(buffers.get(0));
    listSums = model.stored().listSums().fetch(buffers.get(1));
    totals = routes.of(new ListTotals.Source(listSums, odds, model.overall().grid));
    withoutSide = totals;
    members = model.stored().members().fetch(buffers.get(2));
  }

  /** Brings the sums of some lists near. */
  void expect(BitSet lists) {
    touched += ListTotals.touch(samples, lists, listSums);
  }

  /** Over the samples that a variant of the block has. */
  void setTotals(int variant, @Nullable Side absent, ListTotals into) {
    if (absent == null) {
      totals.set(variant, into);
      return;
    }
    if (!absent.equals(side)) {
      side = absent;
      float[] left = new float[samples.slots];
      for (int slot = 0; slot < left.length; slot++) {
        left[slot] = odds[slot] * (1 - absent.has(slot));
      }
      withoutSide = routes.of(new ListTotals(samples).sumEachList(left, model.overall().grid));
    }
    withoutSide.set(variant, into);
  }

  boolean has(int slot) {
    return odds[slot] != 0;
  }

  float typicalChance() {
    return (float) model.overall().typicalChance;
  }

  /** The members that a draw has beyond those of the one before. */
  List<Members> addedBy(int draw) {
    while (added.size() <= draw) {
      int[] ends = model.drawEnds();
      added.add(gather(added.isEmpty() ? 0 : ends[added.size() - 1], ends[added.size()]));
    }
    return added.get(draw);
  }

  private List<Members> gather(int start, int end) {
    List<Members> all = new ArrayList<>();
    for (int from = start, count; from < end; from += count) {
      count = Math.min(People.MOST, end - from);
      Members some =
          count == People.MOST && !spare.isEmpty()
              ? spare.pop()
              : new Members(new People(samples, count));
      People people = some.people;
      copyMembers(from, count, people.slots);
      for (int i = 0; i < count; i++) {
        some.drawChance[i] = drawChance(from + i);
      }
      some.load(people.gather(samples, count), model, odds);
      all.add(some);
    }
    return all;
  }

  /** Gives the slots of some members. A draw has those of all smaller ones first. */
  void copyMembers(int from, int count, int[] slots) {
    for (int i = 0; i < count; i++) {
      slots[i] = Float.floatToRawIntBits(members[2 * (from + i)]);
    }
  }

  /** In a draw of size 1. */
  float drawChance(int member) {
    return members[2 * member + 1];
  }

  /** Forgets the draws that take more heap than this. */
  void trim(long bytes) {
    while (!added.isEmpty()
        && model.drawEnds()[added.size() - 1] * Members.bytesEach(samples) > bytes) {
      added.removeLast().stream()
          .filter(some -> some.people.count == People.MOST)
          .forEach(spare::push);
    }
  }
}
