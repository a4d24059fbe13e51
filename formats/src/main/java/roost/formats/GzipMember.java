package roost.formats;

import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Inflates one gzip member (RFC 1952) at a time. The JDK's GZIPInputStream would take a damaged or
 * cut header of a later member for the end of the file.
 */
final class GzipMember {
  static final int MAGIC = 0x088B1F;
  static final int HAS_EXTRA = 4;
  private static final int HAS_HEADER_CRC = 2;
  private static final int HAS_NAME = 8;
  private static final int HAS_COMMENT = 16;
  private static final int RAZF = 0x465A4152;
  private static final int RESERVED = 0xE0;

  private final StoredBytes stored;
  private final Inflater inflater;
  private final CRC32 crc = new CRC32();
  private long position;
  private boolean inMember;
  private boolean razip;

  GzipMember(StoredBytes stored, Inflater inflater) {
    this.stored = stored;
    this.inflater = inflater;
  }

  boolean isOpen() {
    return inMember;
  }

  /** Where the member ended, once it is no longer open. */
  long end() {
    return position;
  }

  int read(byte[] into, int offset, int room) throws IOException {
    if (inflater.needsInput()) {
      int index = stored.load(position, 1);
      int length = stored.loadedFrom(position);
      inflater.setInput(stored.array(), index, length);
      position += length;
    }
    int inflated;
    try {
      inflated = inflater.inflate(into, offset, room);
    } catch (DataFormatException e) {
      throw stored.bad("its gzip data is damaged (" + e.getMessage() + ")");
    }
    crc.update(into, offset, inflated);
    if (inflater.finished()) {
      endMember();
    }
    return inflated;
  }

  void open(long start) throws IOException {
    position = start;
    if ((stored.number(position, 4) & (RESERVED << 24 | 0xFFFFFF)) != MAGIC) {
      throw stored.bad("what follows byte " + position + " is damaged, or is not gzip data");
    }
    int flags = stored.number(position + 3, 1);
    position += 10;
    razip = start == 0 && (flags & HAS_EXTRA) != 0 && stored.number(position + 2, 4) == RAZF;
    if ((flags & HAS_EXTRA) != 0) {
      position += 2 + stored.number(position, 2);
    }
    if ((flags & HAS_NAME) != 0) {
      skipString();
    }
    if ((flags & HAS_COMMENT) != 0) {
      skipString();
    }
    if ((flags & HAS_HEADER_CRC) != 0) {
      position += 2;
    }
    inflater.reset();
    crc.reset();
    inMember = true;
  }

  private void skipString() throws IOException {
    while (stored.number(position, 1) != 0) {
      position++;
    }
    position++;
  }

  private void endMember() throws IOException {
    position -= inflater.getRemaining();
    if (stored.number(position, 4) != (int) crc.getValue()
        || stored.number(position + 4, 4) != (int) inflater.getBytesWritten()) {
      throw stored.bad(
          "the gzip member that ends at byte " + position + " is damaged: it fails its CRC check");
    }
    position += 8;
    inMember = false;
    if (razip && isFollowedByItsIndex()) {
      position = stored.size();
    }
  }

  /** razip adds an index, which ends with the place where it starts, high byte first. */
  private boolean isFollowedByItsIndex() throws IOException {
    long last = stored.size() - Long.BYTES;
    return last >= position
        && Integer.reverseBytes(stored.number(last, 4)) == (int) (position >>> Integer.SIZE)
        && Integer.reverseBytes(stored.number(last + 4, 4)) == (int) position;
  }
}
