package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import roost.client.cluster.Namespace;
import roost.wire.Checksums;
import roost.wire.proto.Entry;
import roost.wire.proto.FileData;
import roost.wire.proto.FolderKind;
import roost.wire.proto.StatReply;

/** How files and empty folders appear as objects: a key is a path without its first slash. */
final class Stored {
  private Stored() {}

  /** Whether this is the one way to spell a path. No other key names anything. */
  static boolean isPath(String key) {
    return key.indexOf(0) < 0
        && Arrays.stream(key.split("/", -1))
            .noneMatch(name -> name.isEmpty() || name.equals(".") || name.equals(".."));
  }

  /**
   * The empty object {@code dir/} that stands for an empty or MARKED folder. Clients expect some
   * key below every common prefix.
   */
  static Entry emptyFolder(String key) {
    return Entry.newBuilder().setPath("/" + key).build();
  }

  /** S3's order, which is not {@link String}'s beyond U+FFFF. */
  static int compare(String key, String other) {
    return Arrays.compareUnsigned(key.getBytes(UTF_8), other.getBytes(UTF_8));
  }

  static String withoutSlash(String key) {
    return key.endsWith("/") ? key.substring(0, key.length() - 1) : key;
  }

  /**
   * @param toRead whether its bytes are wanted, which the audit trail then records
   */
  static StatReply find(String key, Namespace namespace, boolean toRead) throws IOException {
    boolean namesFolder = key.endsWith("/");
    if (isPath(withoutSlash(key))) {
      String path = "/" + withoutSlash(key);
      StatReply found = toRead ? namespace.stat(path) : namespace.look(path);
      Entry entry = found.getEntry();
      if (!namesFolder && !entry.getFolder()) {
        return found;
      }
      if (namesFolder
          && entry.getFolder()
          && (entry.getKind() == FolderKind.MARKED || namespace.page("/" + key, "", 1).isEmpty())) {
        return StatReply.newBuilder().setEntry(emptyFolder(key)).build();
      }
    }
    throw new Refusal(Refusal.Code.NoSuchKey, "/" + key + " is not a file");
  }

  /**
   * As in S3, if the writer made the MD5s. Otherwise it comes from the extents, which never change
   * or name other bytes. Its suffix, that of an upload in parts, tells clients that it is no MD5.
   */
  static String etag(Entry file) {
    FileData data = file.getData();
    if (data.getFacts().getPartSizesCount() > 0) {
      return etag(data.getFacts().getPartsMd5(), "-" + data.getFacts().getPartSizesCount());
    }
    if (!data.getMd5().isEmpty()) {
      return etag(data.getMd5(), "");
    }
    if (data.getSize() == 0) {
      return etag(ByteString.copyFrom(Checksums.md5().digest()), "");
    }
    FileData extents = FileData.newBuilder().addAllExtents(data.getExtentsList()).build();
    return '"' + Signer.sha256(extents.toByteArray()).substring(0, 32) + "-1\"";
  }

  static String etag(ByteString md5, String suffix) {
    return '"' + HexFormat.of().formatHex(md5.toByteArray()) + suffix + '"';
  }

  /** When it came to its key. In whole seconds, so that listings agree with HTTP's headers. */
  static Instant modified(Entry file) {
    return Instant.ofEpochSecond(Math.max(file.getSavedMillis(), file.getMovedMillis()) / 1000);
  }
}
