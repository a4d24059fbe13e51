package roost.runner.task;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import roost.api.Bytes;
import roost.api.FileId;

/** A notice is shuffled as a key, with the file for which it was posted as its value. */
final class Notices {
  static final int VALUE_BYTES = 2 * Long.BYTES;
  static final BinaryOperator<FileId> LEAST = BinaryOperator.minBy(Comparator.naturalOrder());

  private Notices() {}

  static Bytes encode(FileId file) {
    return Bytes.of(
        ByteBuffer.allocate(VALUE_BYTES).putLong(file.block()).putLong(file.offset()).array());
  }

  static FileId decode(Bytes value) {
    ByteBuffer in = ByteBuffer.wrap(value.array(), value.offset(), value.length());
    return new FileId(in.getLong(), in.getLong());
  }
}
