package roost.client.tree;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.jspecify.annotations.Nullable;
import roost.wire.proto.Entry;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * A file or an empty folder of an import's source, as it was found.
 *
 * @param target its path in Roost
 */
public record ImportEntry(String target, boolean folder, long size, long modifiedNanos) {
  static ImportEntry of(LocalFile file) {
    long modified = ((Source.OnDisk) file.source()).modified().to(NANOSECONDS);
    return new ImportEntry(file.target(), file.folder(), file.size(), modified);
  }

  static ImportEntry of(NamedFile file) {
    FileData data = file.getData();
    return new ImportEntry(file.getPath(), false, data.getSize(), data.getSourceModifiedNanos());
  }

  static ImportEntry ofFolder(String target) {
    return new ImportEntry(target, true, 0, 0);
  }

  /** How it differs from what holds its path. Null if that is this entry, stored earlier. */
  @Nullable String differenceFrom(Entry stored) {
    if (!stored.getPath().equals(target) || stored.getFolder() != folder) {
      String kind = stored.getFolder() ? "folder" : "file";
      return "the " + kind + " " + stored.getPath() + " is in its way";
    }
    FileData data = stored.getData();
    boolean sameTime =
        !data.hasSourceModifiedNanos() || data.getSourceModifiedNanos() == modifiedNanos;
    return folder || (sameTime && data.getSize() == size) ? null : changed();
  }

  /** As {@link #differenceFrom}, for a put: it keeps no time of the source, but has its own. */
  @Nullable String differenceFromPut(Entry stored) {
    String difference = differenceFrom(stored);
    long saved = stored.getSavedMillis();
    boolean modifiedSince = !folder && saved != 0 && NANOSECONDS.toMillis(modifiedNanos) > saved;
    return difference == null && modifiedSince ? changed() : difference;
  }

  private String changed() {
    return "it has changed since it was stored. Remove " + target + " to copy it again";
  }
}
