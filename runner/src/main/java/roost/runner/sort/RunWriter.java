package roost.runner.sort;

import java.io.IOException;
import java.util.Arrays;
import roost.api.Bytes;
import roost.wire.Checksums;

/** Encodes sorted records as chunks. The same records always give the same chunks. */
public final class RunWriter implements RecordSink {
  static final int MOST_HEADER_BYTES = 16;

  /**
   * A record that shares bytes must be copied to be read, so it has to be short and gain enough.
   */
  static final int LONGEST_SHARING = 1 << 10;

  private static final int LEAST_SHARED = 10;

  private final Chunk.Sink sink;
  private final boolean hasOrigins;
  private final Head lastKey = new Head();
  private final Head lastValue = new Head();
  private byte[] buffer = new byte[Chunk.MOST_BYTES / 16];
  private int used;
  private int partition;
  private int origin;
  private int largestRecord;

  public RunWriter(Chunk.Sink sink) {
    this(sink, false);
  }

  private RunWriter(Chunk.Sink sink, boolean hasOrigins) {
    this.sink = sink;
    this.hasOrigins = hasOrigins;
  }

  /** For a spill, in which each record starts with its origin. */
  static RunWriter withOrigins(Chunk.Sink sink) {
    return new RunWriter(sink, true);
  }

  void copy(RecordCursor run) throws IOException {
    while (run.next()) {
      origin = run.origin();
      accept(run.partition, run.key, run.value);
    }
  }

  @Override
  public void accept(int partition, Bytes key, Bytes value) throws IOException {
    if (partition != this.partition) {
      flush();
      this.partition = partition;
      lastKey.clear();
      lastValue.clear();
    }
    if (buffer.length - used < MOST_HEADER_BYTES) {
      makeRoom();
    }
    if (hasOrigins) {
      putLength(origin);
    }
    int ofKey = lastKey.sharedWith(key);
    int ofValue = lastValue.sharedWith(value);
    if (ofKey + ofValue >= LEAST_SHARED && key.length() + value.length() <= LONGEST_SHARING) {
      putLength((key.length() - ofKey) << 1 | 1);
      putLength(value.length() - ofValue);
      buffer[used++] = (byte) ofKey;
      buffer[used++] = (byte) ofValue;
      put(key, ofKey);
      put(value, ofValue);
    } else {
      putLength(key.length() << 1);
      putLength(value.length());
      put(key, 0);
      put(value, 0);
    }
    lastKey.remember(key);
    lastValue.remember(value);
    largestRecord = Math.max(largestRecord, key.length() + value.length());
  }

  /** Call after the last record. */
  public void flush() throws IOException {
    if (used > 0) {
      sink.write(new Chunk(partition, used, Checksums.of(buffer, 0, used)), buffer);
      used = 0;
    }
  }

  int largestRecord() {
    return largestRecord;
  }

  private void putLength(int length) {
    for (; length >= 0x80; length >>>= 7) {
      buffer[used++] = (byte) (length | 0x80);
    }
    buffer[used++] = (byte) length;
  }

  private void put(Bytes bytes, int from) throws IOException {
    int offset = bytes.offset() + from;
    int left = bytes.length() - from;
    while (left > buffer.length - used) {
      int part = buffer.length - used;
      System.arraycopy(bytes.array(), offset, buffer, used, part);
      used += part;
      offset += part;
      left -= part;
      makeRoom();
    }
    System.arraycopy(bytes.array(), offset, buffer, used, left);
    used += left;
  }

  private void makeRoom() throws IOException {
    if (buffer.length < Chunk.MOST_BYTES) {
      buffer = Arrays.copyOf(buffer, Chunk.MOST_BYTES);
    } else {
      flush();
    }
  }
}
