package roost.mount.fuse;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import roost.mount.fuse.Tree.Node;

/** Reads a folder's entries by their places, and holds one page of them however many there are. */
final class OpenFolder {
  /** An older page is fetched again, so that the kernel can keep its entries for a while. */
  static final long MOST_AGE_NANOS = Duration.ofMillis(500).toNanos();

  private static final int BYTES_OF_A_USUAL_NAME = 128;

  /** Consecutive entries, as they were at some time after {@code askedNanos}. */
  record Page(List<Node> entries, long askedNanos) {}

  final Node folder;
  private final Tree tree;
  private final String stamp;
  private final PageRoom room;
  private long heldBytes;
  private Page page = new Page(List.of(), 0);
  private long firstPlace;
  private String nameBefore = "";

  OpenFolder(Tree tree, Node folder, PageRoom room) throws IOException {
    this.room = room;
    this.tree = tree;
    this.folder = folder;
    stamp = tree.stampOf(folder.path());
  }

  /** The next few entries from a place on, or none at the end. */
  synchronized Page from(long place) throws IOException {
    if (place < firstPlace || place == 0) {
      firstPlace = 0;
      nameBefore = "";
      fetch(PageRoom.MOST_ENTRIES);
    }
    while (!page.entries.isEmpty()
        && (place >= firstPlace + page.entries.size() || (isOld() && place > firstPlace))) {
      int passed = (int) Math.min(place - firstPlace, page.entries.size());
      nameBefore = page.entries.get(passed - 1).name();
      firstPlace += passed;
      // A slow reader, as in a crowd, would see little of a full page before it is old.
      fetch(2 * passed);
    }
    int start = (int) Math.min(place - firstPlace, page.entries.size());
    return new Page(page.entries.subList(start, page.entries.size()), page.askedNanos);
  }

  private boolean isOld() {
    return System.nanoTime() - page.askedNanos > MOST_AGE_NANOS;
  }

  /** If it fails, the next call starts over. */
  private void fetch(int wanted) throws IOException {
    long place = firstPlace;
    firstPlace = Long.MAX_VALUE;
    long asked = System.nanoTime();
    close();
    long bytesOfAnEntry = Inodes.bytesOf(folder) + BYTES_OF_A_USUAL_NAME;
    int entries = room.take(wanted, bytesOfAnEntry);
    heldBytes = entries * bytesOfAnEntry;
    page = new Page(tree.list(folder.path(), nameBefore, entries), asked);
    holdOnly(page.entries.stream().mapToLong(Inodes::bytesOf).sum());
    // Pages are asked for by path, so this one may be another folder's.
    if (!tree.stampOf(folder.path()).equals(stamp)) {
      throw new Stale();
    }
    firstPlace = place;
  }

  /** Drops the page. */
  synchronized void close() {
    page = new Page(List.of(), 0);
    holdOnly(0);
  }

  private void holdOnly(long bytes) {
    room.giveBack(heldBytes - bytes);
    heldBytes = bytes;
  }
}
