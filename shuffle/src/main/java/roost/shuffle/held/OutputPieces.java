package roost.shuffle.held;

import java.util.Comparator;
import java.util.List;

/** Whole slices of one output, to be read without a break. */
public record OutputPieces(OutputId output, List<HeldPiece> pieces) {
  /** The order in which they lie on a shelf, or will once they are spilled. */
  public static final Comparator<OutputPieces> AS_SPILLED =
      Comparator.comparingInt(each -> each.pieces.isEmpty() ? 0 : each.pieces.getFirst().arrival);
}
