package roost.client.tree;

import static java.time.temporal.ChronoUnit.MILLIS;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Entry;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * A file or an empty folder of an import's source, as it was found.
 *
 * @param target its path in Roost
 */
public record ImportEntry(String target, boolean folder, long size, Instant modified) {
  static ImportEntry of(LocalFile file) {
    Instant modified = ((Source.OnDisk) file.source()).modified().toInstant();
    return new ImportEntry(file.target(), file.folder(), file.size(), modified);
  }

  static ImportEntry of(NamedFile file) {
    FileData data = file.getData();
    Instant sameStamp = Instant.ofEpochSecond(0, data.getSourceModifiedNanos());
    return new ImportEntry(file.getPath(), false, data.getSize(), sameStamp);
  }

  static ImportEntry ofFolder(String target) {
    return new ImportEntry(target, true, 0, Instant.EPOCH);
  }

  /** Nanoseconds since 1970. They wrap around in 2262, which a test for equality doesn't mind. */
  static long stampOf(Instant time) {
    return time.getEpochSecond() * 1_000_000_000L + time.getNano();
  }

  /** How it differs from what holds its path. Null if that is this entry, stored earlier. */
  @Nullable String differenceFrom(Entry stored) {
    if (!stored.getPath().equals(target) || stored.getFolder() != folder) {
      String kind = stored.getFolder() ? "folder" : "file";
      return "the " + kind + " " + stored.getPath() + " is in its way";
    }
    return folder || (stored.getData().getSize() == size && !modifiedSince(stored))
        ? null
        : "it has changed since it was stored. Remove " + target + " to copy it again";
  }

  /**
   * An import keeps the source's time, and a put the time at which it found the source. A stream
   * has only that of its commit, and what the earliest releases stored has none.
   */
  private boolean modifiedSince(Entry stored) {
    FileData data = stored.getData();
    if (data.hasSourceModifiedNanos()) {
      return data.getSourceModifiedNanos() != stampOf(modified);
    }
    long taken =
        data.hasSourceFoundMillis() ? data.getSourceFoundMillis() : stored.getSavedMillis();
    return taken != 0 && modified.truncatedTo(MILLIS).isAfter(Instant.ofEpochMilli(taken));
  }
}
