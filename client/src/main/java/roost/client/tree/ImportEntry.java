package roost.client.tree;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Entry;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * A file or an empty folder of an import's source, as it was found.
 *
 * @param target its path in Roost
 * @param version an object's ETag, a local file's ctime in nanoseconds, or empty
 */
public record ImportEntry(
    String target, boolean folder, long size, Instant modified, String version) {
  public ImportEntry(String target, boolean folder, long size, Instant modified) {
    this(target, folder, size, modified, "");
  }

  static ImportEntry of(LocalFile file) {
    Source.OnDisk found = (Source.OnDisk) file.source();
    Instant modified = found.modified().toInstant();
    String ctime = found.ctime() == 0 ? "" : Long.toString(found.ctime());
    return new ImportEntry(file.target(), file.folder(), file.size(), modified, ctime);
  }

  static ImportEntry of(NamedFile file) {
    FileData data = file.getData();
    Instant sameStamp = Instant.ofEpochSecond(0, data.getSourceModifiedNanos());
    return new ImportEntry(file.getPath(), false, data.getSize(), sameStamp);
  }

  static ImportEntry ofFolder(String target) {
    return new ImportEntry(target, true, 0, Instant.EPOCH);
  }

  static NamedFile stamped(NamedFile file, Instant modified) {
    return file.toBuilder()
        .setData(file.getData().toBuilder().setSourceModifiedNanos(stampOf(modified)))
        .build();
  }

  /** Nanoseconds since 1970. They wrap around in 2262, which a test for equality doesn't mind. */
  static long stampOf(Instant time) {
    return time.getEpochSecond() * 1_000_000_000L + time.getNano();
  }

  long stamp() {
    return stampOf(modified);
  }

  /** How it differs from what holds its path. Null if kind, size and stored time all agree. */
  @Nullable String differenceFrom(Entry stored, long shownTime) {
    if (!stored.getPath().equals(target) || stored.getFolder() != folder) {
      String kind = stored.getFolder() ? "folder" : "file";
      return "the " + kind + " " + stored.getPath() + " is in its way";
    }
    FileData data = stored.getData();
    boolean otherTime =
        data.hasSourceModifiedNanos()
            && data.getSourceModifiedNanos() != stamp()
            && data.getSourceModifiedNanos() != shownTime;
    return !folder && (data.getSize() != size || otherTime) ? changed() : null;
  }

  FileData sizeAndTime() {
    return FileData.newBuilder().setSize(size).setSourceModifiedNanos(stampOf(modified)).build();
  }

  String changed() {
    return "it has changed since it was stored. Remove " + target + " to copy it again";
  }
}
