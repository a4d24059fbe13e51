package roost.runner.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Instant;
import roost.api.Bytes;
import roost.api.Codec;
import roost.client.tree.ImportEntry;

/** What the map tells a copying task. */
sealed interface Finding {
  Codec<Finding> CODEC = Codec.of(Finding::encode, Finding::decode);

  byte FILE = 0;
  byte FOLDER = 1;
  byte PROBLEM = 2;
  byte STORED = 3;
  byte PRESENT = 4;
  byte CHANGED = 5;
  int HEADER_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

  record Missing(ImportEntry entry) implements Finding {}

  /** A file that is to replace the stored one. */
  record Changed(ImportEntry entry) implements Finding {}

  /** A line for the report. */
  record Problem(String text) implements Finding {}

  /** Under a file's key: it is stored here, with this tag, or with 0 if that leaves doubt. */
  record Stored(String path, long tag) implements Finding {}

  /** Under a file's key: the source still has it. */
  record Present() implements Finding {}

  private static Bytes encode(Finding finding) {
    return switch (finding) {
      case Missing(ImportEntry entry) -> encode(entry.folder() ? FOLDER : FILE, entry);
      case Changed(ImportEntry entry) -> encode(CHANGED, entry);
      case Problem(String text) -> encode(PROBLEM, 0, Instant.EPOCH, text);
      case Stored(String path, long tag) -> encode(STORED, tag, Instant.EPOCH, path);
      case Present() -> Bytes.of(new byte[] {PRESENT});
    };
  }

  private static Bytes encode(byte kind, ImportEntry entry) {
    return encode(kind, entry.size(), entry.modified(), entry.target() + "\0" + entry.version());
  }

  private static Bytes encode(byte kind, long size, Instant modified, String text) {
    byte[] tail = text.getBytes(UTF_8);
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + tail.length);
    bytes.put(kind).putLong(size).putLong(modified.getEpochSecond()).putInt(modified.getNano());
    return Bytes.of(bytes.put(tail).array());
  }

  private static Finding decode(Bytes encoded) {
    ByteBuffer bytes = ByteBuffer.wrap(encoded.array(), encoded.offset(), encoded.length());
    byte kind = bytes.get();
    if (kind == PRESENT) {
      return new Present();
    }
    long size = bytes.getLong();
    Instant modified = Instant.ofEpochSecond(bytes.getLong(), bytes.getInt());
    String text = new String(encoded.array(), bytes.position(), bytes.remaining(), UTF_8);
    return switch (kind) {
      case PROBLEM -> new Problem(text);
      case STORED -> new Stored(text, size);
      default -> {
        String[] names = text.split("\0", 2);
        ImportEntry entry = new ImportEntry(names[0], kind == FOLDER, size, modified, names[1]);
        yield kind == CHANGED ? new Changed(entry) : new Missing(entry);
      }
    };
  }
}
