package roost.scan.casecontrol;

import static roost.scan.casecontrol.SlotSums.RUN;

import java.util.Arrays;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Design;
import roost.scan.sums.Listed;

/** One list of a variant's slots on its way through the tiles. Its latest sums wait in floats. */
final class ListWalk {
  /** A slot's factor is w times an amount. That is 1, its units, or its {@link Baseline}. */
  enum Role {
    WEIGHTS,
    CARRIERS,
    BASELINE
  }

  /** What all walks of a panel share. */
  static final class Shared {
    private final Design design;
    private final RunSummer summer;
    private final CarrierLister lister = new CarrierLister();
    private final int kinds;
    private final int room;

    /** The walks' floats in the order of their visits, so that the processor fetches ahead. */
    private float[] recent = {};

    Shared(Samples samples, PanelTile tile, int mostLanes) {
      design = samples.design;
      summer = new RunSummer(samples, tile, mostLanes);
      kinds = SlotSums.KINDS + samples.slopes;
      room = kinds * summer.stride;
    }

    long bytesPerWalk() {
      return (long) Float.BYTES * room;
    }

    /** Makes room for so many walks. */
    void reserve(int walks) {
      recent = recent.length < walks * room ? new float[walks * room] : recent;
    }
  }

  /** A float holds the sum of so many slots' units exactly. */
  private static final int EXACT_UNITS = 256;

  private static final int INTS_IN_LINE = 16;

  final Role role;

  /** No slot is left before this one, so a short list is passed at a glance. */
  int nextSlot;

  private final Shared shared;
  private final Carriers list;
  private final float[] baseline;
  private final SlotSums into;

  /** Empty unless they are listed. */
  private final int[] slots;

  private int next;
  private int at;

  /** What waits in floats: so many runs, so many slots' amounts, and the sums of which level. */
  private int runs;

  private int amounts;
  private int level;

  /** Takes a baseline for that role, by the place in the list. */
  ListWalk(Shared shared, Carriers list, Role role, float[] baseline, SlotSums into) {
    this.shared = shared;
    this.list = list;
    this.role = role;
    this.baseline = baseline;
    this.into = into;
    slots = list instanceof Listed listed ? listed.slots() : new int[0];
    next = list instanceof Listed listed ? listed.from() : 0;
  }

  /** Takes its place among the walks. */
  void start(int place) {
    at = place * shared.room;
  }

  /** Reads a little from each cache line with which a visit starts. The result means nothing. */
  int touch() {
    int sum = 0;
    if (list instanceof Listed listed && role == Role.CARRIERS) {
      sum =
          listed.units()[next] + listed.units()[Math.min(next + 2 * INTS_IN_LINE, listed.to() - 1)];
    }
    for (int i = 0; slots.length > 0 && i <= RUN; i += INTS_IN_LINE) {
      sum += slots[Math.min(next + i, slots.length - 1)];
    }
    return sum;
  }

  /** Adds its slots of a range, which the tile must have. */
  void visit(int from, int to) {
    if (list instanceof Listed listed) {
      next = add(listed, next, to);
      nextSlot = next < listed.to() ? slots[next] : Integer.MAX_VALUE;
    } else {
      add(shared.lister.of(list, from, to), 0, to);
    }
  }

  /** Adds the slots from a place on that come before an end, and returns the place after them. */
  private int add(Listed listed, int from, int end) {
    int[] own = listed.slots();
    int place = from;
    while (place < listed.to() && own[place] < end) {
      int stop = Math.min(end, shared.design.endOfLevel(own[place]));
      int count = countBefore(stop, own, place, Math.min(RUN, listed.to() - place));
      makeRoom(shared.design.level(own[place]), count);
      addRun(listed, place, count);
      place += count;
    }
    return place;
  }

  /** How many slots from a place on come before an end, up to the most. */
  static int countBefore(int end, int[] slots, int from, int most) {
    int count = 0;
    while (count + INTS_IN_LINE <= most && slots[from + count + INTS_IN_LINE - 1] < end) {
      count += INTS_IN_LINE;
    }
    for (int i = count, last = Math.min(most, count + INTS_IN_LINE); i < last; i++) {
      count += (slots[from + i] - end) >>> 31;
    }
    return count;
  }

  private void makeRoom(int newLevel, int count) {
    if (runs == SlotSums.RUNS) {
      settle();
    }
    if (newLevel != level) {
      move(SlotSums.COUNT, SlotSums.KINDS);
      level = newLevel;
    }
    if (role == Role.CARRIERS && amounts + count > EXACT_UNITS) {
      move(SlotSums.AMOUNT, SlotSums.SCORE);
      amounts = 0;
    }
    runs++;
    amounts += count;
  }

  private void addRun(Listed listed, int from, int count) {
    RunSummer summer = shared.summer;
    switch (role) {
      case WEIGHTS -> Arrays.fill(summer.amounts, 0, count, 1);
      case CARRIERS -> Floats.convert(listed.units(), from, count, summer.amounts);
      case BASELINE -> System.arraycopy(baseline, from - listed.from(), summer.amounts, 0, count);
    }
    summer.add(listed.slots(), from, count, shared.recent, at);
  }

  /** Must follow the last visit. */
  void settle() {
    move(0, shared.kinds);
    runs = 0;
    amounts = 0;
  }

  private void move(int firstKind, int endKind) {
    int stride = shared.summer.stride;
    for (int kind = firstKind; kind < endKind; kind++) {
      into.add(kind, level, shared.recent, at + kind * stride);
    }
    Arrays.fill(shared.recent, at + firstKind * stride, at + endKind * stride, 0);
  }
}
