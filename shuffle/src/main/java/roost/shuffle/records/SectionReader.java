package roost.shuffle.records;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * Reads what a {@link SectionWriter} wrote. The bytes of a record that was {@link
 * SectionWriter#stream streamed} stay intact through one further call of {@link #next}.
 */
public final class SectionReader extends RecordCursor {
  private static final int LONGEST_BLOCK = Slice.MOST_RECORD_BYTES + SectionWriter.BLOCK_BYTES;

  private final long identity;
  private final Consumer<IOException> onDamage;
  private final List<Origin> origins = new ArrayList<>();
  private final ByteBuffer header = ByteBuffer.allocate(SectionWriter.HEADER_BYTES);
  private InputStream in;
  private long position;
  private long limit = Long.MAX_VALUE;
  private byte[] block = {};
  private byte[] lastBlock = {};

  private int length;
  private int at;
  private boolean failed;
  private boolean keepsLastBlock = true;

  /**
   * Reads the table of origins, which starts at this position.
   *
   * @param onDamage hears of damage before it is thrown, since a job's code may swallow that
   */
  public SectionReader(InputStream in, long identity, long position, Consumer<IOException> onDamage)
      throws IOException {
    this.onDamage = onDamage;
    this.in = in;
    this.identity = identity;
    this.position = position;
    while (readBlock()) {
      for (ByteBuffer table = ByteBuffer.wrap(block, 0, length); table.hasRemaining(); ) {
        origins.add(Origin.read(table.getLong(), table));
      }
    }
  }

  /**
   * Reads only the blocks between two indexed positions, from a stream that starts at the first.
   * From now on it holds only one block at a time.
   */
  public void restrict(InputStream blocks, long from, long to) {
    in = blocks;
    position = from;
    limit = to;
    keepsLastBlock = false;
    lastBlock = block;
  }

  @Override
  public List<Origin> origins() {
    return origins;
  }

  @Override
  public boolean next() throws IOException {
    if (at == length && (position >= limit || !readBlock())) {
      limit = position;
      return false;
    }
    origin = readVarint();
    int code = readVarint();
    int rest = readVarint();
    int shared = 0;
    if ((code & 1) != 0) {
      key.set(block, at, code >> 1);
      at += code >> 1;
    } else if (code != 0) {
      // The start goes back in front of the rest, over the last value, which had at least as much.
      shared = code >> 1;
      System.arraycopy(block, value.offset(), block, at - shared, shared);
    }
    value.set(block, at - shared, shared + rest);
    at += rest;
    return true;
  }

  /** One or two bytes take no branch, as which it is can't be predicted. A block has one spare. */
  private int readVarint() {
    int first = block[at];
    int more = first >> 7;
    int second = block[at + 1] & more;
    if (second < 0) {
      int number = Varints.read(block, at);
      at += Varints.length(number);
      return number;
    }
    at += 1 - more;
    return (first & 0x7f) | second << 7;
  }

  /** Returns false for an empty one. */
  private boolean readBlock() throws IOException {
    if (failed) {
      throw damaged("could not be read");
    }
    // Stays set if it throws, so that a caller who swallows that gets no damaged record.
    failed = true;
    readFully(header.array(), header.capacity());
    int bytes = header.getInt(0);
    if (bytes < 0 || bytes > LONGEST_BLOCK) {
      throw damaged("has an impossible length");
    }
    makeRoomFor(bytes);
    readFully(block, bytes);
    if (BoundChecksums.of(identity, position, ByteBuffer.wrap(block, 0, bytes))
        != header.getInt(Integer.BYTES)) {
      throw damaged("fails its checksum");
    }
    position += header.capacity() + bytes;
    failed = false;
    at = 0;
    length = bytes;
    return bytes > 0;
  }

  private void makeRoomFor(int bytes) {
    if (keepsLastBlock) {
      byte[] free = lastBlock;
      lastBlock = block;
      block = free;
    }
    if (block.length <= bytes) {
      if (!keepsLastBlock) {
        // So that the old array can go before a longer one is made.
        block = lastBlock;
        key.set(block, 0, 0);
        value.set(block, 0, 0);
      }
      block = new byte[Math.max(bytes, SectionWriter.BLOCK_BYTES) + 1];
    }
  }

  private void readFully(byte[] into, int bytes) throws IOException {
    if (in.readNBytes(into, 0, bytes) < bytes) {
      throw damaged("is cut short");
    }
  }

  private RoostException damaged(String how) {
    RoostException damage =
        new RoostException(
            ErrorCode.CORRUPT,
            "The block at %d of sorted run %x %s".formatted(position, identity, how));
    onDamage.accept(damage);
    return damage;
  }
}
