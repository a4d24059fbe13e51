package roost.runner.sort;

import java.io.IOException;
import java.util.Arrays;
import roost.api.Bytes;

/** Encodes sorted records as chunks. The same records always give the same chunks. */
public final class RunWriter implements RecordSink {
  static final int MOST_HEADER_BYTES = 10;

  private final Chunk.Sink sink;
  private byte[] buffer = new byte[Chunk.MOST_BYTES / 16];
  private int used;
  private int partition;
  private int largestRecord;

  public RunWriter(Chunk.Sink sink) {
    this.sink = sink;
  }

  @Override
  public void accept(int partition, Bytes key, Bytes value) throws IOException {
    if (partition != this.partition) {
      flush();
      this.partition = partition;
    }
    if (buffer.length - used < MOST_HEADER_BYTES) {
      makeRoom();
    }
    putLength(key.length());
    putLength(value.length());
    put(key);
    put(value);
    largestRecord = Math.max(largestRecord, key.length() + value.length());
  }

  /** Call after the last record. */
  public void flush() throws IOException {
    if (used > 0) {
      sink.write(new Chunk(partition, used, Chunk.checksum(buffer, 0, used)), buffer);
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

  private void put(Bytes bytes) throws IOException {
    int offset = bytes.offset();
    int left = bytes.length();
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
