package roost.scan.genes;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import roost.api.Bytes;

/** Makes one gene's rows. Equal columns are made once, and so are tested once. */
final class ColumnMaker {
  /** A variant with a column of its own. Its genotypes are by slot at first, and then by group. */
  record Common(Sparse genotypes, Lacked lacked) {}

  private final CarrierGroups groups;
  private final int samples;
  private final boolean sums;

  /** The least units of a carrier. */
  private final int half;

  private final List<Gene.Column> columns = new ArrayList<>();
  private final Map<Sparse, Integer> places = new HashMap<>();

  /**
   * @param halved whether g counts half, as on Y and MT
   */
  ColumnMaker(CarrierGroups groups, int samples, boolean sums, boolean halved) {
    this.groups = groups;
    this.samples = samples;
    this.sums = sums;
    half = halved ? UNITS_PER_COPY : UNITS_PER_COPY / 2;
  }

  List<Gene.Column> columns() {
    return columns;
  }

  /**
   * Its parts are the common variants, and then the rare ones merged.
   *
   * @param ofRare what those lack
   */
  Gene.Row row(Bytes label, List<Merged> rare, Lacked ofRare, List<Common> common, long[] calls) {
    int[] merged = new int[groups.ends.length];
    int[] sum = new int[merged.length];
    for (Merged some : rare) {
      groups.byGroup(some.largest()).raise(merged);
      groups.byGroup(some.sum()).addTo(sum);
    }
    int[] largest = merged.clone();
    List<Lacked> lacked = new ArrayList<>(List.of(ofRare));
    IntStream.Builder parts = IntStream.builder();
    for (Common variant : common) {
      variant.genotypes().raise(largest);
      variant.genotypes().addTo(sum);
      lacked.add(variant.lacked());
      parts.add(placeOf(variant.genotypes(), variant.lacked()));
    }
    int rareVariants = rare.stream().mapToInt(Merged::variants).sum();
    if (rareVariants > 0) {
      parts.add(placeOf(Sparse.of(merged), ofRare));
    }
    return new Gene.Row(
        label,
        rareVariants + common.size(),
        IntStream.range(0, largest.length).filter(group -> largest[group] >= half).toArray(),
        placeOf(Sparse.of(sums ? sum : largest), Lacked.sum(lacked)),
        parts.build().toArray(),
        calls);
  }

  private int placeOf(Sparse byGroup, Lacked ofVariants) {
    return places.computeIfAbsent(
        byGroup,
        _ -> {
          long units = 0;
          double squares = 0;
          for (Sparse.Cursor entry = byGroup.cursor(); entry.next(); ) {
            units += (long) entry.units * groups.size(entry.place);
            squares += entry.copies() * entry.units * groups.size(entry.place);
          }
          double frequency = (double) units / (2.0 * UNITS_PER_COPY * samples);
          Lacked lacked = ofVariants.keeping((double) units / UNITS_PER_COPY);
          double minor = Math.min(frequency, 1 - frequency);
          columns.add(new Gene.Column(byGroup, minor, squares / (double) units, lacked));
          return columns.size() - 1;
        });
  }
}
