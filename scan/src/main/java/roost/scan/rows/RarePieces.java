package roost.scan.rows;

import java.util.ArrayList;
import java.util.List;
import roost.scan.genotype.Piece;
import roost.scan.sums.SampleLists;
import roost.scan.text.ByteReader;

/**
 * Holds a variant's pieces back while their counts show too few copies of ALT for --min-mac. Most
 * variants of sequenced genomes end so, and are never decoded.
 */
final class RarePieces {
  private record Held(int place, ByteReader piece) {}

  private final SampleLists lists;
  private final CallsBuilder calls;
  private final Piece counter = new Piece();
  private final List<Held> held = new ArrayList<>();
  private double needed;
  private double copies;

  RarePieces(SampleLists lists, CallsBuilder calls) {
    this.lists = lists;
    this.calls = calls;
  }

  /** From the next variant on. Until then, none is too rare. */
  void demand(double copies) {
    needed = copies;
  }

  /** As {@link CallsBuilder#add}. The bytes must stay until the variant ends. */
  void add(int place, ByteReader piece, boolean flipped) {
    if (copies < needed && !flipped) {
      held.add(new Held(place, piece.copy()));
      copies += counter.mostCopies(piece, lists.slotOfColumn(lists.numberOf(place)).length);
    } else {
      copies = Double.POSITIVE_INFINITY;
      calls.add(place, piece, flipped);
    }
  }

  /** Returns whether the variant is too rare. If not, the builder now has all its pieces. */
  boolean endVariant() {
    boolean rare = copies < needed;
    if (!rare) {
      held.forEach(each -> calls.add(each.place(), each.piece(), false));
    }
    held.clear();
    copies = 0;
    return rare;
  }
}
