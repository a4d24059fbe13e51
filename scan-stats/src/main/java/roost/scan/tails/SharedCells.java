package roost.scan.tails;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.scan.sums.Carriers;

/**
 * The {@link Cells} of a block's variants, cut for all of their carriers, so that the phenotypes
 * which nearly everyone has can share them. What is kept changes no result. Not thread-safe.
 */
final class SharedCells {
  /** A phenotype that fewer of the carriers have may need cuts that the others hide. */
  private static final double MOST_OF_THEM = 0.8;

  /** About what a variant takes of the heap, beside its lists and cuts. */
  private static final int VARIANT_BYTES = 300;

  /** One variant's. It has no cells if its carriers are too many. */
  static final class Variant {
    private final int[] leading;
    private final @Nullable Cells cells;
    private long bytes;

    private Variant(int[] leading, @Nullable Cells cells) {
      this.leading = leading;
      this.cells = cells;
    }

    /** Those of its leading carriers who have a phenotype. */
    int[] leadingWith(Grades.BySlot grades) {
      int[] own = new int[leading.length];
      int count = 0;
      for (int slot : leading) {
        own[count] = slot;
        count += Math.min(grades.of(slot), 1);
      }
      return Arrays.copyOf(own, count);
    }

    /** Null unless they suit a phenotype that those have. */
    @Nullable Cells cellsFor(int[] own) {
      return cells != null
              && own.length >= MOST_OF_THEM * leading.length
              && (own.length == leading.length || cells.areShownBy(own))
          ? cells
          : null;
    }
  }

  @SuppressWarnings(
      "IdentityHashMapUsage") // Arrays are used again, but each variant has its record.
  private final Map<Carriers, Variant> kept = new IdentityHashMap<>();

  private final CarrierList carriers = new CarrierList();
  private final CarrierPowers powers = new CarrierPowers();
  private boolean isReady;
  private long room;
  private long spare;

  /** Goes to a block, of whose cells it may keep so many bytes. */
  void startBlock(long bytes) {
    kept.clear();
    room = bytes;
    spare = bytes / 4;
  }

  /** Takes the same features each time. Hand it back with {@link #keep}. */
  Variant take(Carriers genotypes, Features features) {
    Variant known = kept.remove(genotypes);
    if (known != null) {
      room += known.bytes;
      return known;
    }
    if (!isReady) {
      Grades.BySlot everyone = Grades.BySlot.ofEveryone(features.slots);
      carriers.take(everyone, features.slots);
      powers.take(new double[Grades.COUNT], everyone, features.slots);
      isReady = true;
    }
    Powers sums = powers.of(counter -> counter.add(genotypes));
    int[] leading = carriers.leading(counter -> counter.add(genotypes), sums, Cells.MOST_CARRIERS);
    return leading.length > Cells.MOST_CARRIERS
        ? new Variant(new int[0], null)
        : new Variant(leading, Cells.shared(leading, features));
  }

  void keep(Carriers genotypes, Variant variant) {
    // Members take most, so some room is left for the cuts of later variants.
    variant.bytes =
        VARIANT_BYTES
            + (long) Integer.BYTES * variant.leading.length
            + (variant.cells == null ? 0 : variant.cells.shrinkTo(room - spare));
    if (variant.bytes <= room) {
      room -= variant.bytes;
      kept.put(genotypes, variant);
    }
  }
}
