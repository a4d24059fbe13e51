package roost.runner.sort;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import roost.api.Bytes;

/** Records laid end to end in one array, each after its two lengths, and numbered as they came. */
final class RecordArena {
  static final int HEADER_BYTES = 8;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  // Few, long steps: what is outgrown has been copied and paged in for nothing.
  private static final int GROWTH = 4;

  private final int mostBytes;
  private byte[] data = new byte[32 << 10];
  private int[] starts = new int[512];
  private int[] spareStarts = {};
  private int used;
  private int count;

  RecordArena(int mostBytes) {
    this.mostBytes = mostBytes;
  }

  boolean hasRoomFor(int recordBytes) {
    return (long) used + HEADER_BYTES + recordBytes <= mostBytes;
  }

  /** Returns the record's number. */
  int add(Bytes key, Bytes value) {
    int keyStart = used + HEADER_BYTES;
    int end = keyStart + key.length() + value.length();
    if (end > data.length) {
      data =
          Arrays.copyOf(
              data, Math.max(end, (int) Math.min(mostBytes, (long) data.length * GROWTH)));
    }
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, count * 4);
    }
    INTS.set(data, used, key.length());
    INTS.set(data, used + 4, value.length());
    System.arraycopy(key.array(), key.offset(), data, keyStart, key.length());
    System.arraycopy(value.array(), value.offset(), data, keyStart + key.length(), value.length());
    starts[count] = used;
    used = end;
    return count++;
  }

  /** Numbers the records anew, in the order of these stretches, which must cover them all. */
  void renumber(List<Origins.Stretch> order) {
    int[] next = spareStarts.length == starts.length ? spareStarts : new int[starts.length];
    int number = 0;
    for (Origins.Stretch stretch : order) {
      System.arraycopy(starts, stretch.from(), next, number, stretch.to() - stretch.from());
      number += stretch.to() - stretch.from();
    }
    spareStarts = starts;
    starts = next;
  }

  int count() {
    return count;
  }

  byte[] data() {
    return data;
  }

  int keyStart(int record) {
    return starts[record] + HEADER_BYTES;
  }

  int keyLength(int keyStart) {
    return (int) INTS.get(data, keyStart - HEADER_BYTES);
  }

  int valueLength(int keyStart) {
    return (int) INTS.get(data, keyStart - 4);
  }

  void clear() {
    used = 0;
    count = 0;
  }
}
