package roost.shuffle.kept;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.wire.Checksums;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.SavedShuffle;
import roost.wire.proto.Traffic;

/** The file that says what a kept shuffle's other files hold. It is replaced whole. */
public final class StateFile {
  static final String NAME = "state";
  private static final int VERSION = 6;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private StateFile() {}

  static void write(SavedShuffle state, ShuffleFolder folder) throws IOException {
    ShuffleFile next = folder.create(0);
    try {
      byte[] bytes = encode(state);
      next.append(bytes, 0, bytes.length, Traffic.FOREGROUND);
      next.sync(Traffic.FOREGROUND);
      folder.rename(next, NAME);
    } finally {
      next.delete();
    }
  }

  static SavedShuffle read(ShuffleFolder folder) throws IOException {
    return decode(Files.readAllBytes(folder.paths().getFirst().resolve(NAME)));
  }

  public static byte[] encode(SavedShuffle state) {
    byte[] body = state.toByteArray();
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(VERSION)
        .putInt(Checksums.of(body, 0, body.length))
        .put(body)
        .array();
  }

  public static SavedShuffle decode(byte[] bytes) throws IOException {
    ByteBuffer file = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || file.getInt() != VERSION
        || file.getInt() != Checksums.of(file)) {
      throw new RoostException(ErrorCode.CORRUPT, "Its state is damaged, or of another version");
    }
    return SavedShuffle.parseFrom(file);
  }
}
