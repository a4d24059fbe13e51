package roost.scan.rows;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.Piece;
import roost.scan.sums.Calls;
import roost.scan.sums.SampleLists;
import roost.scan.text.ByteReader;

/**
 * Holds a variant's pieces back while their counts show too few copies for --min-mac. Most variants
 * of sequenced genomes end so, and are never decoded. It also holds them while all are flipped,
 * since then none need be turned round.
 */
final class HeldPieces {
  private record Held(int place, ByteReader piece, boolean flipped) {}

  private final SampleLists lists;
  private final CallsBuilder calls;
  private final Piece counter = new Piece();
  private final List<Held> held = new ArrayList<>();
  private double needed;
  private double copies;
  private boolean anyFlipped;
  private boolean anyStraight;

  HeldPieces(SampleLists lists, CallsBuilder calls) {
    this.lists = lists;
    this.calls = calls;
  }

  /** From the next variant on. Until then, none is too rare. */
  void demand(double copies) {
    needed = copies;
  }

  /** As {@link CallsBuilder#add}. The bytes must stay until the variant ends. */
  void add(int place, ByteReader piece, boolean flipped) {
    anyFlipped |= flipped;
    anyStraight |= !flipped;
    if (anyStraight && !isRare()) {
      calls.add(place, piece, flipped);
      return;
    }
    held.add(new Held(place, piece.copy(), flipped));
    if (isRare()) {
      copies += counter.mostCopies(piece, lists.slotOfColumn(lists.numberOf(place)).length);
    }
  }

  private boolean isRare() {
    return copies < needed && !(anyFlipped && anyStraight);
  }

  /** Returns the variant of the pieces so far, or null if it is too rare, and starts afresh. */
  @Nullable Calls endVariant() {
    Calls built = null;
    if (!isRare()) {
      boolean ofRef = anyFlipped && !anyStraight;
      held.forEach(each -> calls.add(each.place(), each.piece(), each.flipped() && !ofRef));
      built = calls.build(ofRef);
    }
    held.clear();
    copies = 0;
    anyFlipped = false;
    anyStraight = false;
    return built;
  }
}
