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
 * were merged, batches are tiny, or calls failed. Each stands for its {@link CalledMeans mean}.
 */
final class Gaps {
  private final SampleLists lists;
  private final Batches batches;
  private final CalledMeans calledMeans;
  private final SparseStore store;
  private final CallsAroundCarriers aroundCarriers;
  private final List<Lack> lacks = new ArrayList<>();

  /** Places among those. A kit's variants all lack the same samples. */
  private final Map<Sparse, Integer> ofColumns = new HashMap<>();

  private final Map<Integer, Integer> ofCells = new HashMap<>();
  private int[] hashes = {};
  private int[] counts = {};
  private int variants;

  Gaps(GeneStudy study, SparseStore store) {
    lists = study.lists();
    batches = study.batches();
    calledMeans = study.calledMeans();
    this.store = store;
    aroundCarriers = new CallsAroundCarriers(lists);
  }

  /** Takes a variant that has a column of its own. */
  Lacked addColumn(Member variant) throws IOException {
    int[] slots = lacking(variant);
    if (slots.length == 0) {
      return Lacked.none(variant.copies());
    }
    double[] means = calledMeans.of(variant, slots);
    double unit = Lack.Few.unitFor(means);
    Sparse shares = Lack.Few.pack(slots, means, unit);
    Integer place = ofColumns.get(shares);
    if (place == null) {
      place = lacks.size();
      Sparse kept = store.keep(shares);
      lacks.add(new Lack.Few(kept));
      ofColumns.put(kept, place);
    }
    return Lacked.of(place, unit, variant.copies());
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
      double[] means = calledMeans.of(variant, slots);
      for (int i = 0; i < slots.length; i++) {
        copies[slots[i]] += (float) means[i];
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
    aroundCarriers.add(variant);
    if (!batches.pooled().isEmpty()) {
      BitSet all = (BitSet) batches.pooled().clone();
      all.andNot(lists.slotsOf(variant.lists()));
      for (int slot : slots) {
        all.set(slot);
      }
      slots = all.stream().toArray();
    }
    if (slots.length > 0 && hashes.length == 0) {
      hashes = new int[lists.slots()];
      counts = new int[lists.slots()];
    }
    int mark = (int) CarrierGroups.mixed(++variants);
    for (int slot : slots) {
      hashes[slot] += mark;
      counts[slot]++;
    }
    return slots;
  }

  /**
   * Whether the file looks merged from small batches that list only what they carry. Who has a call
   * then depends on the genotypes, so a gap's mean is far too large, and the more so in the
   * smallest batches.
   */
  boolean mayFollowCarriers() {
    return aroundCarriers.areLikely();
  }

  List<Lack> lacks() {
    return lacks;
  }

  Kits.Patterns patterns() {
    return new Kits.Patterns(hashes, counts, variants);
  }
}
