package roost.api;

import java.util.Comparator;

/**
 * Names a stored file by the address of its first byte. It stays the same when the file is moved,
 * and no other file has it, unless the metadata has lost changes, this file among them. An empty
 * file has no address, so its id holds for one job only.
 */
public record FileId(long block, long offset) implements Comparable<FileId> {
  private static final Comparator<FileId> ORDER =
      Comparator.comparingLong(FileId::block).thenComparingLong(FileId::offset);

  @Override
  public int compareTo(FileId other) {
    return ORDER.compare(this, other);
  }
}
