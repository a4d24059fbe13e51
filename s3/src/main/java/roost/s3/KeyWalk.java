package roost.s3;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FolderKind;

/**
 * One page of a listing, in S3's order, at a cost that does not grow with the pages before it.
 *
 * <p>Roost sorts a folder by its name, and S3 by its name and a slash. So the folder {@code a}
 * waits until {@code a-1} and {@code a.vcf} have passed.
 */
final class KeyWalk {
  private static final int FEWEST_ENTRIES_PER_CALL = 32;

  /** The namespace. */
  interface Folders {
    /** A folder's entries from a name on, in name order. None if the path is no folder. */
    List<Entry> page(String path, String from, int most) throws IOException;
  }

  /** An object, or without a file a common prefix. */
  record Item(String key, @Nullable Entry file) {}

  private final Folders folders;
  private final String prefix;
  private final String delimiter;
  private final String after;
  private final int most;
  private final List<Item> items = new ArrayList<>();

  /** A path may be deeper than a thread's stack. */
  private final Deque<Level> levels = new ArrayDeque<>();

  private KeyWalk(Folders folders, String prefix, String delimiter, String after, int most) {
    this.folders = folders;
    this.prefix = prefix;
    this.delimiter = delimiter;
    this.after = after;
    this.most = most;
  }

  /** The first items that sort above {@code after}. Any of the three texts may be empty. */
  static List<Item> list(Folders folders, String prefix, String delimiter, String after, int most)
      throws IOException {
    KeyWalk walk = new KeyWalk(folders, prefix, delimiter, after, most);
    int slash = prefix.lastIndexOf('/');
    if (slash < 0 || Stored.isPath(prefix.substring(0, slash))) {
      String folder = prefix.substring(0, slash + 1);
      Entry top =
          folder.equals(prefix) && Stored.compare(folder, after) > 0 ? walk.folderAt(folder) : null;
      walk.enter(folder, prefix.substring(slash + 1), top);
      walk.run();
    }
    return walk.items;
  }

  /**
   * Goes on with the names that start with {@code stem}. A folder's key ends with its slash.
   *
   * @param itself the folder's entry, if its own key may be listed
   */
  private void enter(String folder, String stem, @Nullable Entry itself) {
    if (after.startsWith(folder) || Stored.compare(folder, after) >= 0) {
      levels.push(new Level(folder, stem, itself));
    }
  }

  private void run() throws IOException {
    while (!levels.isEmpty() && !isFull()) {
      Entry entry = nextIn(levels.element());
      if (entry == null) {
        levels.pop();
      } else {
        visit(entry);
      }
    }
  }

  /**
   * Passes over a snapshot that she may not read at all. A folder that she has just lost is not
   * seen.
   */
  private @Nullable Entry nextIn(Level level) throws IOException {
    try {
      return level.next();
    } catch (RoostException e) {
      if (e.code() != ErrorCode.DENIED
          || levels.size() == 1
          || items.size() > level.itemsBefore
          || Optional.ofNullable(folderAt(level.folder)).filter(Entry::getRestricted).isEmpty()) {
        throw e;
      }
      return null;
    }
  }

  /** One folder's entries, in S3's order. */
  private final class Level {
    final String folder;
    final int itemsBefore = items.size();
    private final String stem;
    private final Deque<Entry> fetched = new ArrayDeque<>();
    private Deque<Entry> waiting = new ArrayDeque<>();
    private @Nullable Entry itself;
    private @Nullable String from;
    private boolean more = true;

    Level(String folder, String stem, @Nullable Entry itself) {
      this.folder = folder;
      this.stem = stem;
      this.itself = itself;
    }

    @Nullable Entry next() throws IOException {
      while (true) {
        if (fetched.isEmpty() && more) {
          fetch();
        }
        if (fetched.isEmpty()
            || (!waiting.isEmpty()
                && Stored.compare(keyOf(waiting.element()) + "/", keyOf(fetched.element())) < 0)) {
          return waiting.poll();
        }
        Entry entry = fetched.remove();
        if (!entry.getFolder()) {
          return entry;
        }
        waiting.push(entry);
      }
    }

    private void fetch() throws IOException {
      if (from == null) {
        String reached = reachedIn(folder);
        waiting = waitingAt(folder, stem, reached);
        from = Stored.compare(reached, stem) > 0 ? reached : stem;
      }
      int pageSize = Math.max(most, FEWEST_ENTRIES_PER_CALL);
      List<Entry> page = folders.page("/" + folder, from, pageSize);
      if (itself != null
          && from.isEmpty()
          && (page.isEmpty() || itself.getKind() == FolderKind.MARKED)) {
        add(new Item(folder, Stored.emptyFolder(folder)));
      }
      itself = null;
      page.stream()
          .takeWhile(entry -> keyOf(entry).startsWith(stem, folder.length()))
          .forEach(fetched::add);
      more = fetched.size() == pageSize;
      if (more) {
        from = keyOf(fetched.getLast()).substring(folder.length()) + '\1';
      }
    }
  }

  /** The name in this folder that earlier pages got to, with its slash if they went into it. */
  private String reachedIn(String folder) {
    if (!after.startsWith(folder)) {
      return "";
    }
    int slash = after.indexOf('/', folder.length());
    return after.substring(folder.length(), slash < 0 ? after.length() : slash + 1);
  }

  /** The folders whose names come before that one, though their keys don't. */
  private Deque<Entry> waitingAt(String folder, String stem, String reached) throws IOException {
    Deque<Entry> waiting = new ArrayDeque<>();
    for (int end = 1; end < reached.length(); end++) {
      String name = reached.substring(0, end);
      Entry entry =
          reached.charAt(end) <= '/' && name.startsWith(stem)
              ? folderAt(folder + name + "/")
              : null;
      if (entry != null) {
        waiting.push(entry);
      }
    }
    return waiting;
  }

  private @Nullable Entry folderAt(String key) throws IOException {
    if (key.isEmpty()) {
      return null; // The root is the bucket, which has no key.
    }
    int name = key.lastIndexOf('/', key.length() - 2) + 1;
    return folders
        .page("/" + key.substring(0, name), key.substring(name, key.length() - 1), 1)
        .stream()
        .filter(entry -> entry.getFolder() && key.equals(keyOf(entry) + "/"))
        .findAny()
        .orElse(null);
  }

  private void visit(Entry entry) throws IOException {
    String key = keyOf(entry) + (entry.getFolder() ? "/" : "");
    int cut = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
    if (cut >= 0) {
      add(new Item(key.substring(0, cut + delimiter.length()), null));
    } else if (!entry.getFolder()) {
      add(new Item(key, entry));
    } else {
      enter(key, "", entry);
    }
  }

  private void add(Item item) {
    if (!isFull()
        && Stored.compare(item.key(), items.isEmpty() ? after : items.getLast().key()) > 0) {
      items.add(item);
    }
  }

  private boolean isFull() {
    return items.size() == most;
  }

  private static String keyOf(Entry entry) {
    return entry.getPath().substring(1);
  }
}
