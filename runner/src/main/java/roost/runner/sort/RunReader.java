package roost.runner.sort;

import java.io.IOException;
import roost.wire.Checksums;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** Verifies chunks and decodes their records. */
public final class RunReader extends RecordCursor {
  private static final int USUAL_BUFFER_BYTES = 2 * Chunk.MOST_BYTES;

  private final Chunk.Source source;
  private final String name;
  private final boolean hasOrigins;
  private final Head lastKey = new Head();
  private final Head lastValue = new Head();

  /** Records that share bytes are put together in its two halves by turns. */
  private final byte[] restored = new byte[2 * RunWriter.LONGEST_SHARING];

  private int half;
  private byte[] buffer = {};
  private byte[] spare = {};
  private int position;
  private int limit;
  private int parsed;
  private int origin;
  private boolean bufferHoldsLastRecord;

  /** The name says in errors what was being read. */
  public RunReader(Chunk.Source source, String name) {
    this(source, name, false);
  }

  private RunReader(Chunk.Source source, String name, boolean hasOrigins) {
    this.source = source;
    this.name = name;
    this.hasOrigins = hasOrigins;
  }

  /** Reads what {@link RunWriter#withOrigins} wrote. */
  static RunReader withOrigins(Chunk.Source source, String name) {
    return new RunReader(source, name, true);
  }

  @Override
  int origin() {
    return origin;
  }

  @Override
  public boolean next() throws IOException {
    while (true) {
      parsed = position;
      origin = hasOrigins ? parseLength() : 0;
      int keyAndFlag = parseLength();
      int valueLength = parseLength();
      int keyLength = keyAndFlag >> 1;
      int counts = 2 * (keyAndFlag & 1);
      int recordBytes = valueLength < 0 ? 0 : counts + keyLength + valueLength;
      if (valueLength >= 0 && recordBytes <= limit - parsed) {
        key.set(buffer, parsed + counts, keyLength);
        value.set(buffer, parsed + counts + keyLength, valueLength);
        if (counts > 0) {
          restore(buffer[parsed] & 0xff, buffer[parsed + 1] & 0xff);
        }
        lastKey.remember(key);
        lastValue.remember(value);
        position = parsed + recordBytes;
        bufferHoldsLastRecord = true;
        return true;
      }
      if (!readChunk(recordBytes)) {
        return false;
      }
    }
  }

  private void restore(int ofKey, int ofValue) throws RoostException {
    if (ofKey > lastKey.length()
        || ofValue > lastValue.length()
        || ofKey + key.length() + ofValue + value.length() > RunWriter.LONGEST_SHARING) {
      throw corrupt("a record shares bytes that the one before it lacks");
    }
    half = RunWriter.LONGEST_SHARING - half;
    lastKey.restore(ofKey, key, restored, half);
    lastValue.restore(ofValue, value, restored, half + key.length());
  }

  /** Returns -1 if the buffer ends first. */
  private int parseLength() throws RoostException {
    int length = 0;
    for (int shift = 0; parsed < limit; shift += 7) {
      byte next = buffer[parsed++];
      length |= (next & 0x7f) << shift;
      if (length < 0 || length > 2 * SortLimits.RECORD_BYTES) {
        throw corrupt("a record has an impossible length");
      }
      if (next >= 0) {
        return length;
      }
    }
    return -1;
  }

  private boolean readChunk(int recordBytes) throws IOException {
    Chunk chunk = source.next();
    if (position < limit && (chunk == null || chunk.partition() != partition)) {
      throw corrupt("it ends inside a record");
    }
    if (chunk == null) {
      return false;
    }
    if (chunk.length() <= 0 || chunk.length() > Chunk.MOST_BYTES) {
      throw corrupt("a chunk has an impossible length");
    }
    if (bufferHoldsLastRecord || chunk.length() > buffer.length - limit) {
      moveRest(RunWriter.MOST_HEADER_BYTES + recordBytes + chunk.length());
    }
    source.read(buffer, limit, chunk.length());
    if (Checksums.of(buffer, limit, chunk.length()) != chunk.checksum()) {
      throw corrupt("a checksum does not match");
    }
    limit += chunk.length();
    partition = chunk.partition();
    return true;
  }

  /** Starts another buffer with the unparsed bytes, and leaves the last record where it is. */
  private void moveRest(int capacity) {
    boolean reuse = bufferHoldsLastRecord && spare.length >= capacity;
    byte[] target = reuse ? spare : new byte[capacity + Math.min(capacity, Chunk.MOST_BYTES / 2)];
    System.arraycopy(buffer, position, target, 0, limit - position);
    if (bufferHoldsLastRecord) {
      spare = buffer.length <= USUAL_BUFFER_BYTES ? buffer : new byte[0];
    }
    buffer = target;
    limit -= position;
    position = 0;
    bufferHoldsLastRecord = false;
  }

  private RoostException corrupt(String why) {
    return new RoostException(ErrorCode.CORRUPT, name + " is damaged: " + why);
  }
}
