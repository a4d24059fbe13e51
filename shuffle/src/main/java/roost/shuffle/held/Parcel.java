package roost.shuffle.held;

import java.util.BitSet;
import java.util.List;

/**
 * All that one map output has for some partitions. A covered partition with no pieces is known to
 * be empty. Never changed once made.
 *
 * @param pieces in partition order
 */
public record Parcel(OutputId output, BitSet covered, List<HeldPiece> pieces) {

  List<HeldPiece> slice(int partition) {
    int first = firstFrom(partition);
    int end = first;
    while (end < pieces.size() && pieces.get(end).partition() == partition) {
      end++;
    }
    return pieces.subList(first, end);
  }

  private int firstFrom(int partition) {
    int low = 0;
    int high = pieces.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pieces.get(middle).partition() < partition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
