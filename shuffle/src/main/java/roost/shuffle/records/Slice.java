package roost.shuffle.records;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;

/** Gathers what a map emits for one partition. Its array grows, and serves batch after batch. */
public final class Slice {
  /** The most that a key and its value may hold together. */
  public static final int MOST_RECORD_BYTES = 64 << 20;

  private byte[] bytes = {};
  private int used;
  private int records;
  private @Nullable Origin origin;
  private int stretchStart;
  private int stretchRecords;

  /** Returns the record's size, or refuses it. */
  public static int checkSize(Bytes key, Bytes value) throws BadInputException {
    long size = (long) key.length() + value.length();
    if (size > MOST_RECORD_BYTES) {
      throw new BadInputException(
          "A key and its value hold %,d bytes, and the shuffle takes %d MiB at most. Emit smaller records."
              .formatted(size, MOST_RECORD_BYTES >> 20));
    }
    return (int) size;
  }

  /** Returns how much longer the slice has become. */
  @SuppressWarnings("ReferenceEquality") // An equal origin only starts another stretch.
  public int add(Origin from, Bytes key, Bytes value) {
    int before = used;
    int most = used + Stretch.HEADER_BYTES + 2 * Varints.MOST_BYTES + key.length() + value.length();
    if (most > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(most, 2 * bytes.length));
    }
    if (from != origin) {
      endStretch();
      origin = from;
      stretchStart = used;
      used += Stretch.HEADER_BYTES;
    }
    int at = Varints.write(bytes, Varints.write(bytes, used, key.length()), value.length());
    System.arraycopy(key.array(), key.offset(), bytes, at, key.length());
    System.arraycopy(value.array(), value.offset(), bytes, at + key.length(), value.length());
    used = at + key.length() + value.length();
    stretchRecords++;
    records++;
    return used - before;
  }

  private void endStretch() {
    if (origin != null) {
      ByteBuffer header = ByteBuffer.wrap(bytes, stretchStart, Stretch.HEADER_BYTES);
      Stretch.writeHeader(
          header, origin, stretchRecords, used - stretchStart - Stretch.HEADER_BYTES);
    }
    origin = null;
    stretchRecords = 0;
  }

  public int records() {
    return records;
  }

  /** A view that holds until the slice is cleared. */
  public ByteBuffer bytes() {
    endStretch();
    return ByteBuffer.wrap(bytes, 0, used);
  }

  public List<Stretch> stretches(long output) {
    List<Stretch> stretches = new ArrayList<>();
    Stretch.addAll(output, bytes(), stretches);
    return stretches;
  }

  /** Lets go of an array that was mostly unused, or sorted input would leave one in each slice. */
  public void clear() {
    if (used < bytes.length / 4) {
      bytes = new byte[0];
    }
    origin = null;
    stretchRecords = 0;
    used = 0;
    records = 0;
  }
}
