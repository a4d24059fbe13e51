package roost.scan.genes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.scan.sums.SampleLists;

/**
 * Gathers the calls that a set's samples lack although others of their batch have them: where files
 * were merged, batches are tiny, or calls failed. Each stands for the mean of the batch's calls.
 */
final class Gaps {
  /** The largest of a variant's means has so many units, which take two bytes. */
  private static final int UNITS = (1 << 14) - 1;

  private final SampleLists lists;
  private final Batches batches;
  private final SparseStore store;
  private final List<Lack> lacks = new ArrayList<>();

  /** Places among those. A kit's variants all lack the same samples. */
  private final Map<Sparse, Integer> ofColumns = new HashMap<>();

  private final Map<Integer, Integer> ofCells = new HashMap<>();
  private int[] patterns = {};
  private long variants;

  Gaps(SampleLists lists, Batches batches, SparseStore store) {
    this.lists = lists;
    this.batches = batches;
    this.store = store;
  }

  /** Takes a variant that has a column of its own. */
  Lacked addColumn(Member variant) throws IOException {
    int[] slots = lacking(variant);
    if (slots.length == 0) {
      return Lacked.none(variant.copies());
    }
    double[] means = meansOf(variant, slots);
    double largest = Double.MIN_NORMAL;
    for (int slot : slots) {
      largest = Math.max(largest, means[batches.groupOf(slot)]);
    }
    Sparse.Builder builder = new Sparse.Builder();
    for (int slot : slots) {
      builder.add(slot, (int) Math.round(means[batches.groupOf(slot)] / largest * UNITS));
    }
    Sparse shares = builder.build();
    Integer place = ofColumns.get(shares);
    if (place == null) {
      place = lacks.size();
      Sparse kept = store.keep(shares);
      lacks.add(new Lack.Few(kept));
      ofColumns.put(kept, place);
    }
    return Lacked.of(place, largest / UNITS, variant.copies());
  }

  /** Takes a rare variant, which counts only in the sum of those that are in the same rows. */
  void addRare(int cell, Member variant) {
    int[] slots = lacking(variant);
    if (slots.length == 0) {
      return;
    }
    if (ofCells.putIfAbsent(cell, lacks.size()) == null) {
      lacks.add(new Lack.All(new float[lists.slots()]));
    }
    if (lacks.get(ofCells.getOrDefault(cell, 0)) instanceof Lack.All(float[] copies)) {
      double[] means = meansOf(variant, slots);
      for (int slot : slots) {
        copies[slot] += (float) means[batches.groupOf(slot)];
      }
    }
  }

  /** Takes the copies that its rare variants have. */
  Lacked ofCell(int cell, double copies) {
    Integer place = ofCells.get(cell);
    return place == null ? Lacked.none(copies) : Lacked.of(place, 1, copies);
  }

  /** The slots that lack a variant, in order. It becomes a part of their patterns. */
  private int[] lacking(Member variant) {
    int[] slots = variant.missing();
    if (!batches.pooled().isEmpty()) {
      BitSet all = (BitSet) batches.pooled().clone();
      all.andNot(lists.slotsOf(variant.lists()));
      for (int slot : slots) {
        all.set(slot);
      }
      slots = all.stream().toArray();
    }
    patterns = slots.length > 0 && patterns.length == 0 ? new int[lists.slots()] : patterns;
    int mark = (int) CarrierGroups.mixed(++variants);
    for (int slot : slots) {
      patterns[slot] += mark;
    }
    return slots;
  }

  /** By {@link Batches#groupOf group}. One without calls gets the mean of all. */
  private double[] meansOf(Member variant, int[] lacking) {
    int[] called = batches.groupSizes();
    for (int slot : lacking) {
      called[batches.groupOf(slot)]--;
    }
    double[] means = new double[called.length];
    for (Sparse.Cursor entry = variant.carriers().cursor(); entry.next(); ) {
      means[batches.groupOf(entry.place)] += entry.copies();
    }
    double ofAll = variant.copies() / (variant.listed(lists) - variant.missing().length);
    for (int group = 0; group < means.length; group++) {
      means[group] = called[group] > 0 ? means[group] / called[group] : ofAll;
    }
    return means;
  }

  List<Lack> lacks() {
    return lacks;
  }

  /** By slot: a hash of the variants that it lacks. Empty if none lacks any. */
  int[] patterns() {
    return patterns;
  }
}
