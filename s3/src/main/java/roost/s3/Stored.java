package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Arrays;
import roost.wire.proto.Entry;
import roost.wire.proto.FileData;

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
   * The empty object {@code dir/} that stands for an empty folder. Clients expect some key below
   * every common prefix.
   */
  static Entry emptyFolder(String key) {
    return Entry.newBuilder().setPath("/" + key).build();
  }

  /** S3's order, which is not {@link String}'s beyond U+FFFF. */
  static int compare(String key, String other) {
    return Arrays.compareUnsigned(key.getBytes(UTF_8), other.getBytes(UTF_8));
  }

  /**
   * A file's extents never change or name other bytes. The suffix, that of an upload in parts,
   * tells clients that this is no MD5 of the content.
   */
  static String etag(Entry file) {
    FileData extents = FileData.newBuilder().addAllExtents(file.getData().getExtentsList()).build();
    return '"' + Signature.sha256(extents.toByteArray()).substring(0, 32) + "-1\"";
  }

  /** In whole seconds, so that listings agree with HTTP's headers. */
  static Instant modified(Entry file) {
    return Instant.ofEpochSecond(file.getSavedMillis() / 1000);
  }
}
