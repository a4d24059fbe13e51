package roost.shuffle.records;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import roost.api.Bytes;

/**
 * Records of one origin that lie end to end, each as two varint lengths, a key and a value. A slice
 * is a list of stretches, each after a header with its length, its count and its origin.
 */
public record Stretch(Origin origin, int records, ByteBuffer bytes) {
  static final int HEADER_BYTES = 2 * Integer.BYTES + Origin.BYTES;

  /** The stretches of a slice, as views of it. */
  static void addAll(long output, ByteBuffer slice, List<Stretch> into) {
    while (slice.hasRemaining()) {
      int length = slice.getInt();
      int records = slice.getInt();
      Origin origin = Origin.read(output, slice);
      into.add(new Stretch(origin, records, slice.slice(slice.position(), length)));
      slice.position(slice.position() + length);
    }
  }

  static void writeHeader(ByteBuffer out, Origin origin, int records, int length) {
    origin.write(out.putInt(length).putInt(records));
  }

  /** Views of its records' values. */
  public List<Bytes> values() {
    List<Bytes> values = new ArrayList<>();
    for (int at = bytes.arrayOffset(); values.size() < records; ) {
      values.add(new Bytes());
      at = readRecord(bytes.array(), at, new Bytes(), values.getLast());
    }
    return values;
  }

  /** Writes those of its records that have such keys as a stretch, if any, and counts them. */
  int copyTo(ByteBuffer out, Predicate<Bytes> wanted) {
    Bytes key = new Bytes();
    Bytes value = new Bytes();
    int header = out.position();
    int kept = 0;
    for (int at = bytes.arrayOffset(), left = records; left > 0; left--) {
      int next = readRecord(bytes.array(), at, key, value);
      if (wanted.test(key)) {
        out.position(out.position() + (kept++ == 0 ? HEADER_BYTES : 0));
        out.put(bytes.array(), at, next - at);
      }
      at = next;
    }
    if (kept > 0) {
      writeHeader(
          out.slice(header, HEADER_BYTES), origin, kept, out.position() - header - HEADER_BYTES);
    }
    return kept;
  }

  /** Whether its records fill it exactly. */
  boolean isSound() {
    Bytes key = new Bytes();
    Bytes value = new Bytes();
    int at = bytes.arrayOffset();
    int end = at + bytes.limit();
    int left = records;
    for (; left > 0 && at < end; left--) {
      at = readRecord(bytes.array(), at, key, value);
      if ((key.length() | value.length()) < 0
          || (long) key.length() + value.length() > Slice.MOST_RECORD_BYTES) {
        return false;
      }
    }
    return left == 0 && at == end && origin.cell() >= Origin.NO_CELL;
  }

  /** Points the views at the record that starts here, and returns where the next one does. */
  static int readRecord(byte[] array, int position, Bytes key, Bytes value) {
    int keyLength = Varints.read(array, position);
    position += Varints.length(keyLength);
    int valueLength = Varints.read(array, position);
    position += Varints.length(valueLength);
    key.set(array, position, keyLength);
    value.set(array, position + keyLength, valueLength);
    return position + keyLength + valueLength;
  }
}
