package roost.simulation.cluster;

import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.simulation.store.Frame;

/** What the namespace should hold: a plain map, which shares no code with the product. */
final class Names {
  /** A folder is the one entry without frames. */
  record Item(boolean folder, List<Frame> frames) {
    static final Item FOLDER = new Item(true, List.of());
  }

  final NavigableMap<String, Item> items = new TreeMap<>();

  /** The path itself, and all below it. */
  SortedMap<String, Item> at(String path) {
    SortedMap<String, Item> found = new TreeMap<>(items.subMap(path + "/", path + "0"));
    found.putAll(items.subMap(path, true, path, true));
    return found;
  }

  boolean isFree(String path) {
    return !items.containsKey(path)
        && parents(path).allMatch(parent -> items.getOrDefault(parent, Item.FOLDER).folder);
  }

  /** This and the next two return whether the change is allowed. If not, nothing changes. */
  boolean create(String path, Item item) {
    boolean free = isFree(path);
    if (free) {
      parents(path).forEach(parent -> items.put(parent, Item.FOLDER));
      items.put(path, item);
    }
    return free;
  }

  boolean remove(String path, boolean recursive) {
    Set<String> gone = at(path).keySet();
    return (recursive || gone.size() == 1) && items.keySet().removeAll(gone);
  }

  boolean move(String from, String to) {
    SortedMap<String, Item> moved = at(from);
    if (moved.isEmpty() || to.startsWith(from + "/") || !create(to, items.get(from))) {
      return false;
    }
    items.keySet().removeAll(moved.keySet());
    moved.forEach((path, item) -> items.put(to + path.substring(from.length()), item));
    return true;
  }

  private static Stream<String> parents(String path) {
    return IntStream.range(1, path.length())
        .filter(i -> path.charAt(i) == '/')
        .mapToObj(i -> path.substring(0, i));
  }
}
