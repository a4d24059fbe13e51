package roost.shuffle.records;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import roost.api.Bytes;
import roost.wire.proto.SectionIndex;

/**
 * Writes one partition's sorted records as a section, to a run or to a reducer.
 *
 * <p>A section is a list of blocks, each after its length and a checksum that is bound to its
 * place. First come those with the table of origins, then those with records, and each kind ends
 * with an empty block. A record is three varints (its origin's number, a code, and the length of
 * its value's rest), the key and that rest. An odd code is twice the key's length and one. An even
 * one repeats the block's last key, and is twice the bytes that the value starts with of the last
 * value.
 */
public final class SectionWriter {
  public static final int BLOCK_BYTES = 32 << 10;
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** A reader of a key range wastes half of this in each run, and the index has 4,096 per GiB. */
  private static final int INDEX_EVERY_BYTES = 256 << 10;

  private static final int MOST_SHARED_BYTES = 32;
  private static final int LONGEST_INDEXED_KEY = 256;

  private final OutputStream out;
  private final long identity;
  private final boolean shares;
  private final SectionIndex.Builder index = SectionIndex.newBuilder();
  private final Bytes lastKey = new Bytes();
  private final byte[] lastHead = new byte[MOST_SHARED_BYTES];
  private int lastHeadLength;
  private final byte[] block = new byte[HEADER_BYTES + BLOCK_BYTES];
  private int used = HEADER_BYTES;
  private long position;
  private long indexed;

  private SectionWriter(OutputStream out, long identity, long position, boolean shares) {
    this.shares = shares;
    this.out = out;
    this.identity = identity;
    this.position = position;
  }

  /** Writes all the records, from this position of the file with this identity. */
  public static SectionIndex.Builder write(
      RecordCursor records, OutputStream out, long identity, long position) throws IOException {
    return new SectionWriter(out, identity, position, true).writeAll(records);
  }

  /** The same for a reducer. Values are left whole, so that it can look ahead without copying. */
  public static void stream(RecordCursor records, OutputStream out, long identity)
      throws IOException {
    new SectionWriter(out, identity, 0, false).writeAll(records);
  }

  private SectionIndex.Builder writeAll(RecordCursor records) throws IOException {
    index.setStart(position);
    writeOrigins(records.origins());
    index.setRecordsStart(position);
    indexed = position;
    while (records.next()) {
      add(records.origin, records.key, records.value);
    }
    endBlocks();
    return index.setEnd(position);
  }

  private void writeOrigins(List<Origin> origins) throws IOException {
    for (Origin origin : origins) {
      makeRoom(Long.BYTES + Origin.BYTES);
      origin.write(ByteBuffer.wrap(block).position(used).putLong(origin.output()));
      used += Long.BYTES + Origin.BYTES;
    }
    endBlocks();
  }

  private void add(int origin, Bytes key, Bytes value) throws IOException {
    int most = 3 * Varints.MOST_BYTES + key.length() + value.length();
    makeRoom(most);
    boolean first = used == HEADER_BYTES;
    if (first && position - indexed >= INDEX_EVERY_BYTES && key.length() <= LONGEST_INDEXED_KEY) {
      index.addKeys(ByteString.copyFrom(key.array(), key.offset(), key.length()));
      index.addPositions(position);
      indexed = position;
    }
    if (most > BLOCK_BYTES) {
      writeAlone(origin, key, value);
      return;
    }
    boolean repeats = !first && Keys.equal(key, lastKey);
    int shared = shares ? share(value, repeats) : 0;
    int rest = value.length() - shared;
    int at = Varints.write(block, used, origin);
    at = Varints.write(block, at, repeats ? 2 * shared : 2 * key.length() + 1);
    at = Varints.write(block, at, rest);
    if (!repeats) {
      System.arraycopy(key.array(), key.offset(), block, at, key.length());
      lastKey.set(block, at, key.length());
      at += key.length();
    }
    System.arraycopy(value.array(), value.offset() + shared, block, at, rest);
    used = at + rest;
  }

  /**
   * Returns how much of its start the value can take from the last one, and remembers that start.
   */
  private int share(Bytes value, boolean mayShare) {
    int head = Math.min(value.length(), MOST_SHARED_BYTES);
    int most = mayShare ? Math.min(head, lastHeadLength) : 0;
    int differs =
        Arrays.mismatch(lastHead, 0, most, value.array(), value.offset(), value.offset() + most);
    System.arraycopy(value.array(), value.offset(), lastHead, 0, head);
    lastHeadLength = head;
    return differs < 0 ? most : differs;
  }

  private void makeRoom(int bytes) throws IOException {
    if (used > HEADER_BYTES && used - HEADER_BYTES + bytes > BLOCK_BYTES) {
      writeBlock();
    }
  }

  /** A long record is a block of its own, and is not copied. */
  private void writeAlone(int origin, Bytes key, Bytes value) throws IOException {
    used = Varints.write(block, used, origin);
    used = Varints.write(block, used, 2 * key.length() + 1);
    used = Varints.write(block, used, value.length());
    writeBlock(key, value);
  }

  private void endBlocks() throws IOException {
    if (used > HEADER_BYTES) {
      writeBlock();
    }
    writeBlock();
  }

  private void writeBlock(Bytes... tails) throws IOException {
    CRC32C crc = BoundChecksums.begin(identity, position);
    int length = used - HEADER_BYTES;
    crc.update(block, HEADER_BYTES, length);
    for (Bytes tail : tails) {
      crc.update(tail.array(), tail.offset(), tail.length());
      length += tail.length();
    }
    ByteBuffer.wrap(block).putInt(length).putInt((int) crc.getValue());
    out.write(block, 0, used);
    for (Bytes tail : tails) {
      out.write(tail.array(), tail.offset(), tail.length());
    }
    index.setLongestBlock(Math.max(length, index.getLongestBlock()));
    position += HEADER_BYTES + length;
    used = HEADER_BYTES;
  }
}
