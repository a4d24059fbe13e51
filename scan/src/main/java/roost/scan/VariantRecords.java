package roost.scan;

import java.util.Arrays;
import roost.api.Bytes;
import roost.scan.shuffle.VariantValue;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** The {@link VariantValue}s of one variant, one from each file, in the order of the files. */
final class VariantRecords {
  /** A file's index goes above these bits, and its value's place in arrival order within them. */
  private static final int ARRIVAL_BITS = 27;

  private static final Bytes NO_ID = Bytes.of(".");

  private final ByteWriter stored = new ByteWriter();
  private final ByteWriter smallestId = new ByteWriter();
  private final ByteReader in = new ByteReader();
  private final Bytes id = new Bytes();
  private long[] order = new long[16];
  private int[] offsets = new int[16];
  private int count;
  private boolean repeated;

  void collect(Iterable<Bytes> values) {
    stored.clear();
    smallestId.clear();
    count = 0;
    repeated = false;
    for (Bytes value : values) {
      long set = in.open(value).getLong();
      long file = in.getVarint();
      offerId(in.getSized(id));
      // Dropping most repeats here keeps the memory in step with the number of files.
      if (count > 0 && file == file(count - 1)) {
        repeated = true;
      } else {
        store(set, file, value);
      }
    }
    Arrays.sort(order, 0, count);
    int kept = 1;
    for (int i = 1; i < count; i++) {
      if (file(i) != file(kept - 1)) {
        order[kept++] = order[i];
      }
    }
    repeated |= kept < count;
    count = kept;
  }

  private void store(long set, long file, Bytes value) {
    if (count == order.length) {
      order = Arrays.copyOf(order, 2 * count);
      offsets = Arrays.copyOf(offsets, 2 * count);
    }
    order[count] = file << ARRIVAL_BITS | count;
    offsets[count++] = stored.length();
    stored
        .putLong(set)
        .put(value.array(), in.position(), value.offset() + value.length() - in.position());
  }

  private void offerId(Bytes offered) {
    byte[] text = offered.array();
    int from = offered.offset();
    int length = offered.length();
    if (length == 0 || (length == 1 && text[from] == '.')) {
      return;
    }
    Bytes best = smallestId.view();
    if (best.length() == 0
        || Arrays.compareUnsigned(text, from, from + length, best.array(), 0, best.length()) < 0) {
      smallestId.clear().put(offered);
    }
  }

  int count() {
    return count;
  }

  long file(int record) {
    return order[record] >>> ARRIVAL_BITS;
  }

  /** A value without its file's index and its ID. The reader is valid until the next call. */
  ByteReader open(int record) {
    int arrival = (int) order[record] & ((1 << ARRIVAL_BITS) - 1);
    return in.open(stored.view().array(), offsets[arrival]);
  }

  /** Whether some file has the variant more than once. */
  boolean repeated() {
    return repeated;
  }

  Bytes id() {
    return smallestId.length() == 0 ? NO_ID : smallestId.view();
  }
}
