package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import roost.wire.proto.Extent;
import roost.wire.proto.FileStart;

/** Picks files that each stand for an equal share of the input, to ask workers about. Immutable. */
final class Probes {
  private static final int COUNT = 1024;

  private final double stride;

  Probes(long inputCost) {
    stride = (double) Math.max(1, inputCost) / COUNT;
  }

  /** Those among some pieces, which follow others of this cost. Empty files give none. */
  List<FileStart> among(List<Piece> pieces, long costBefore) throws IOException {
    List<FileStart> starts = new ArrayList<>();
    long passed = costBefore;
    for (Piece piece : pieces) {
      if (hits(passed, piece) > 0) {
        long at = passed;
        for (Piece file : piece.files() == 1 ? List.of(piece) : piece.singles()) {
          if (hits(at, file) > 0 && file.bytes() > 0) {
            Extent first = file.address(false);
            FileStart.Builder start =
                FileStart.newBuilder().setBlock(first.getBlock()).setOffset(first.getOffset());
            starts.addAll(Collections.nCopies(hits(at, file), start.build()));
          }
          at += file.cost();
        }
      }
      passed += piece.cost();
    }
    return starts;
  }

  private int hits(long costBefore, Piece piece) {
    return (int)
        (Math.round((costBefore + piece.cost()) / stride) - Math.round(costBefore / stride));
  }
}
