package roost.shuffle.records;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Sets of cells, as messages hold them. */
public final class BitSets {
  private BitSets() {}

  public static BitSet of(ByteString bits) {
    return BitSet.valueOf(bits.asReadOnlyByteBuffer());
  }

  public static ByteString bytes(BitSet set) {
    return ByteString.copyFrom(set.toByteArray());
  }

  public static ByteString union(ByteString some, ByteString others) {
    BitSet all = of(some);
    all.or(of(others));
    return bytes(all);
  }

  /** From a list of start, end, start, end. */
  public static BitSet ofRanges(List<Integer> ranges) {
    BitSet set = new BitSet();
    for (int i = 0; i < ranges.size(); i += 2) {
      set.set(ranges.get(i), ranges.get(i + 1));
    }
    return set;
  }

  public static List<Integer> ranges(BitSet set) {
    List<Integer> ranges = new ArrayList<>();
    for (int start = set.nextSetBit(0); start >= 0; start = set.nextSetBit(ranges.getLast())) {
      ranges.add(start);
      ranges.add(set.nextClearBit(start));
    }
    return ranges;
  }
}
