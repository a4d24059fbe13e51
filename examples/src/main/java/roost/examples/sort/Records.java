package roost.examples.sort;

import java.io.IOException;
import java.util.zip.CRC32;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.InputFormat;
import roost.api.Split;
import roost.api.TaskContext;

/** Files of 100-byte records, whose first 10 bytes are the key. */
final class Records implements InputFormat<Bytes> {
  static final int BYTES = 100;
  static final int KEY_BYTES = 10;

  private static final int BATCH_BYTES = 2500 * BYTES;

  @Override
  public void read(Split split, Sink<Bytes> records) throws IOException {
    if (split.fileSize() % BYTES != 0) {
      throw new BadInputException(
          "%s has %d bytes, so it is not a file of %d-byte records"
              .formatted(split.path(), split.fileSize(), BYTES));
    }
    long position = Math.ceilDiv(split.start(), BYTES) * BYTES;
    long end = Math.min(Math.ceilDiv(split.end(), BYTES) * BYTES, split.fileSize());
    byte[] batch = new byte[Math.clamp(end - position, 0, BATCH_BYTES)];
    Bytes record = new Bytes();
    while (position < end) {
      int length = split.read(position, batch, 0, (int) Math.min(batch.length, end - position));
      for (int offset = 0; offset < length; offset += BYTES) {
        records.accept(record.set(batch, offset, BYTES));
      }
      position += length;
    }
  }

  /** Counts records and sums their checksums. The totals don't depend on the records' order. */
  static final class Tally {
    private final CRC32 crc = new CRC32();
    private long records;
    private long checksum;

    void add(Bytes record) {
      crc.reset();
      crc.update(record.array(), record.offset(), record.length());
      checksum += crc.getValue();
      records++;
    }

    void report(TaskContext context) {
      context.count("records", records);
      context.count("checksum", checksum);
    }
  }
}
