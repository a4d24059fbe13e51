package roost.s3;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Entry;

/**
 * Serves one listing. It fetches all that lies below a deep folder at once, since a call for each
 * level would walk from the root each time.
 */
final class DeepFolders implements KeyWalk.Folders {
  private static final int LEVELS_BETWEEN_TRIES = 64;
  private static final int MOST_ENTRIES = 20_000;

  interface Trees {
    /** Shows the entries below a folder, parents first. False if it stopped before their end. */
    boolean walk(String path, Predicate<Entry> visitor) throws IOException;
  }

  /** The entry lacks its path, which would take most of the memory. */
  private record Node(Entry entry, NavigableMap<String, Node> children) {
    Node(Entry entry) {
      this(entry.toBuilder().clearPath().build(), new TreeMap<>(Stored::compare));
    }

    @Nullable Node folder(String path, int from) {
      Node node = this;
      for (int end; node != null && (end = path.indexOf('/', from)) >= 0; from = end + 1) {
        node = node.children.get(path.substring(from, end));
      }
      return node;
    }
  }

  private final KeyWalk.Folders folders;
  private final Trees trees;
  private String top = "";
  private @Nullable Node fetched;
  private int room;

  DeepFolders(KeyWalk.Folders folders, Trees trees) {
    this.folders = folders;
    this.trees = trees;
  }

  @Override
  public List<Entry> page(String path, String from, int most) throws IOException {
    Node folder =
        fetched != null && path.startsWith(top) ? fetched.folder(path, top.length()) : null;
    // One that looks empty may be closed to the caller.
    if (folder != null && !folder.children.isEmpty()) {
      return folder.children.tailMap(from).entrySet().stream()
          .limit(most)
          .map(child -> child.getValue().entry.toBuilder().setPath(path + child.getKey()).build())
          .toList();
    }
    List<Entry> page = folders.page(path, from, most);
    if (page.stream().anyMatch(Entry::getFolder)
        && path.chars().filter(letter -> letter == '/').count() % LEVELS_BETWEEN_TRIES == 0) {
      fetch(path);
    }
    return page;
  }

  private void fetch(String path) throws IOException {
    Node root = new Node(Entry.getDefaultInstance());
    top = path;
    fetched = null;
    room = MOST_ENTRIES;
    if (trees.walk(path, entry -> add(root, entry))) {
      fetched = root;
    }
  }

  private boolean add(Node root, Entry entry) {
    String path = entry.getPath();
    Node parent = root.folder(path, top.length());
    // A file that has just taken the folder's place lists itself.
    if (parent == null || !path.startsWith(top) || --room < 0) {
      return false;
    }
    parent.children.put(path.substring(path.lastIndexOf('/') + 1), new Node(entry));
    return true;
  }
}
