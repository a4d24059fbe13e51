package roost.client;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import roost.wire.Checksums;
import roost.wire.proto.FileData;

/**
 * Checksums of all a file's bytes, in lower-case hex. Each is null if it is not known.
 *
 * @param crc32c made by the writer. Files of earlier releases have none
 * @param md5 made by a writer that saw the bytes in order, or later by a reader
 */
public record FileChecksums(@Nullable String crc32c, @Nullable String md5) {
  public static final FileChecksums NONE = new FileChecksums(null, null);

  public static FileChecksums of(FileData file) {
    HexFormat hex = HexFormat.of();
    ByteString md5 = Checksums.knownMd5(file);
    return new FileChecksums(
        file.hasCrc32C() ? hex.toHexDigits(file.getCrc32C()) : null,
        md5.isEmpty() ? null : hex.formatHex(md5.toByteArray()));
  }
}
