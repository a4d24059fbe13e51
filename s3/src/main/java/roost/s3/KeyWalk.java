package roost.s3;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
      walk.walk(folder, prefix.substring(slash + 1), top);
    }
    return walk.items;
  }

  /**
   * Visits the names that start with {@code stem}. A folder's key ends with its slash.
   *
   * @param itself the folder's entry, if its own key may be listed
   */
  private void walk(String folder, String stem, @Nullable Entry itself) throws IOException {
    if (!after.startsWith(folder) && Stored.compare(folder, after) < 0) {
      return;
    }
    String reached = reachedIn(folder);
    Deque<Entry> waiting = waitingAt(folder, stem, reached);
    String from = Stored.compare(reached, stem) > 0 ? reached : stem;
    int pageSize = Math.max(most, FEWEST_ENTRIES_PER_CALL);
    for (boolean more = true; more && !isFull(); ) {
      List<Entry> page = folders.page("/" + folder, from, pageSize);
      more = page.size() == pageSize;
      if (itself != null
          && from.isEmpty()
          && (page.isEmpty() || itself.getKind() == FolderKind.MARKED)) {
        add(new Item(folder, Stored.emptyFolder(folder)));
      }
      for (Entry entry : page) {
        String key = keyOf(entry);
        if (!key.startsWith(stem, folder.length())) {
          more = false;
          break;
        }
        while (!waiting.isEmpty() && Stored.compare(keyOf(waiting.element()) + "/", key) < 0) {
          visit(waiting.pop());
        }
        if (entry.getFolder()) {
          waiting.push(entry);
        } else {
          visit(entry);
        }
        from = key.substring(folder.length()) + '\1';
      }
    }
    while (!waiting.isEmpty()) {
      visit(waiting.pop());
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
    } else if (!isFull()) {
      enter(key, entry);
    }
  }

  /** Passes over a snapshot that she may not read. A folder that she has just lost is not seen. */
  private void enter(String key, Entry folder) throws IOException {
    int before = items.size();
    try {
      walk(key, "", folder);
    } catch (RoostException e) {
      if (e.code() != ErrorCode.DENIED || items.size() > before || folderAt(key) == null) {
        throw e;
      }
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
