package roost.client.tree;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.wire.proto.Entry;

/**
 * Picks out the local files whose paths are free, and reports those that differ from what is
 * stored. Thread-safe.
 */
final class Unstored {
  static final int PATHS_PER_LOOK_UP = 4096;
  private static final int PATH_CHARS_PER_LOOK_UP = 1 << 20;

  private final Namespace namespace;
  private final Path source;
  private final String path;
  private final Skips skips;
  private final AtomicLong lookUps = new AtomicLong();

  Unstored(Namespace namespace, Path source, String path, Skips skips) {
    this.namespace = namespace;
    this.source = source;
    this.path = path;
    this.skips = skips;
  }

  <T> List<T> among(List<T> all, Function<T, ImportEntry> describe) throws IOException {
    List<T> free = new ArrayList<>();
    for (int from = 0; from < all.size(); ) {
      List<ImportEntry> entries = new ArrayList<>();
      for (int chars = 0;
          chars < PATH_CHARS_PER_LOOK_UP
              && entries.size() < PATHS_PER_LOOK_UP
              && from + entries.size() < all.size();
          chars += entries.getLast().target().length()) {
        entries.add(describe.apply(all.get(from + entries.size())));
      }
      List<T> some = all.subList(from, from + entries.size());
      from += some.size();
      lookUps.incrementAndGet();
      Map<Integer, Entry> stored =
          namespace.occupants(entries.stream().map(ImportEntry::target).toList());
      for (int i = 0; i < some.size(); i++) {
        Entry occupant = stored.get(i);
        String difference = occupant == null ? null : entries.get(i).differenceFrom(occupant);
        if (occupant == null) {
          free.add(some.get(i));
        } else if (difference != null) {
          skips.add(sourceOf(entries.get(i)), difference);
        }
      }
    }
    return free;
  }

  long lookUps() {
    return lookUps.get();
  }

  Path sourceOf(ImportEntry entry) {
    return entry.target().equals(path)
        ? source
        : source.resolve(RoostPaths.below(path, entry.target()));
  }
}
