package roost.client.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import roost.client.Progress;
import roost.client.cluster.Namespace;
import roost.client.write.Batch;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Occupants;
import roost.wire.proto.Paths;

/**
 * Picks out the files whose paths are free, or that may replace what is there, and reports those
 * that differ from what is stored. Thread-safe.
 */
final class Unstored {
  static final int PATHS_PER_LOOK_UP = 4096;
  private static final int PATH_CHARS_PER_LOOK_UP = 1 << 20;
  private static final int COMPARING_THREADS = 8;

  /**
   * What a look-up leaves to do.
   *
   * @param changed since the same source stored them, in an update
   * @param undated stored with the same size but without the source's time, so that only the bytes
   *     can tell. Such files came from a stream, or by an earlier release's put
   */
  record Open<T>(List<T> free, List<T> changed, List<T> undated) {}

  private final Namespace namespace;
  private final StoredBytes storedBytes;
  private final Progress progress;
  private final Origin origin;
  private final String path;
  private final Skips skips;
  private final AtomicLong lookUps = new AtomicLong();
  private final AtomicLong replaced = new AtomicLong();
  private volatile boolean withPurged;
  private volatile boolean updates;

  /** The paths whose stored files are to be replaced, from their look-up to their commit. */
  private final Set<String> outdated = ConcurrentHashMap.newKeySet();

  /** The paths that were dealt as changed, until this attempt or another has replaced them. */
  private final Set<String> uncounted = ConcurrentHashMap.newKeySet();

  Unstored(
      Namespace namespace,
      StoredBytes storedBytes,
      Origin origin,
      String path,
      Skips skips,
      Progress progress) {
    this.namespace = namespace;
    this.storedBytes = storedBytes;
    this.progress = progress;
    this.origin = origin;
    this.path = path;
    this.skips = skips;
  }

  <T> List<T> among(List<T> all, Function<T, ImportEntry> describe) throws IOException {
    Open<T> open = lookUp(all, describe);
    try (BoundedWork work = new BoundedWork("compare", COMPARING_THREADS)) {
      for (T file : open.undated()) {
        work.start(() -> compare(describe.apply(file)));
      }
      work.finish();
    }
    open.changed().forEach(file -> outdated.add(describe.apply(file).target()));
    return Stream.concat(open.free().stream(), open.changed().stream()).toList();
  }

  private void compare(ImportEntry entry) throws IOException {
    String local = origin.nameOf(entry.target());
    try (InputStream source = origin.open(entry)) {
      if (!storedBytes.match(entry.target(), source, progress)) {
        skips.add(local, entry.changed());
      }
    } catch (IOException e) {
      String reason = Loader.Unreadable.from(e).reason;
      skips.add(local, "it could not be compared with " + entry.target() + ": " + reason);
    }
  }

  /** Reads no file. */
  <T> Open<T> lookUp(List<T> all, Function<T, ImportEntry> describe) throws IOException {
    List<T> free = new ArrayList<>();
    List<T> changed = new ArrayList<>();
    List<T> undated = new ArrayList<>();
    for (int from = 0; from < all.size(); ) {
      List<ImportEntry> entries = new ArrayList<>();
      for (int chars = 0;
          chars < PATH_CHARS_PER_LOOK_UP
              && entries.size() < PATHS_PER_LOOK_UP
              && from + entries.size() < all.size();
          chars += entries.get(entries.size() - 1).target().length()) {
        entries.add(describe.apply(all.get(from + entries.size())));
      }
      List<T> some = all.subList(from, from + entries.size());
      from += some.size();
      lookUps.incrementAndGet();
      Paths.Builder paths = Paths.newBuilder().setPurgedBelow(withPurged ? "" : path);
      entries.forEach(entry -> paths.addPaths(entry.target()).addSources(entry.sizeAndTime()));
      Occupants found = namespace.occupants(paths.build());
      Map<Integer, Entry> stored = found.getEntriesMap();
      Set<Integer> purged = new HashSet<>(found.getPurgedList());
      for (int i = 0; i < some.size(); i++) {
        Entry occupant = stored.get(i);
        String difference = occupant == null ? null : entries.get(i).differenceFrom(occupant);
        if (purged.contains(i)) {
          skips.add(
              origin.nameOf(entries.get(i).target()),
              "it was purged, and only --with-purged stores it again");
        } else if (occupant == null) {
          free.add(some.get(i));
        } else if (difference != null && updates && mayReplace(entries.get(i), occupant)) {
          changed.add(some.get(i));
        } else if (difference != null) {
          skips.add(origin.nameOf(entries.get(i).target()), difference);
        } else if (!occupant.getFolder() && !occupant.getData().hasSourceModifiedNanos()) {
          undated.add(some.get(i));
        } else {
          countIfChanged(entries.get(i).target());
        }
      }
    }
    return new Open<>(free, changed, undated);
  }

  /** Whether a path that was purged counts as free. */
  void withPurged(boolean wanted) {
    withPurged = wanted;
  }

  /** Whether a changed file replaces the one that the same source stored. */
  void updates(boolean wanted) {
    updates = wanted;
  }

  private boolean mayReplace(ImportEntry entry, Entry occupant) {
    return !entry.folder() && occupant.getPath().equals(entry.target()) && isOwn(occupant);
  }

  /** Whether an import stored it at this path, from this origin. */
  boolean isOwn(Entry stored) {
    return stored.getData().getImportSource() == tagOf(stored.getPath());
  }

  /** Never 0. */
  long tagOf(String target) {
    UUID digest = UUID.nameUUIDFromBytes(origin.identityOf(target).getBytes(UTF_8));
    return (digest.getMostSignificantBits() ^ digest.getLeastSignificantBits()) | 1;
  }

  /** Names files that a look-up has let through. A purge since then counts too. */
  void name(Batch batch, List<NamedFile> files, List<String> folders, long job) throws IOException {
    CreateFiles.Builder create = CreateFiles.newBuilder().setJob(job);
    create.setPurgedBelow(path).setWithPurged(withPurged);
    List<NamedFile> fresh = new ArrayList<>();
    for (NamedFile file : files) {
      if (outdated.remove(file.getPath())) {
        replace(batch, file, create);
      } else {
        fresh.add(file);
      }
    }
    if (!fresh.isEmpty() || !folders.isEmpty()) {
      commit(batch, fresh, create.addAllFolders(folders));
    }
  }

  /** One command can put only one file in the trash. */
  private void replace(Batch batch, NamedFile file, CreateFiles.Builder create) throws IOException {
    try {
      commit(batch, List.of(file), create.clone().setUpdatesImport(true));
      countIfChanged(file.getPath());
    } catch (RoostException e) {
      if (e.code() != ErrorCode.DENIED) {
        throw e;
      }
      skips.add(origin.nameOf(file.getPath()), "" + e.getMessage());
    }
  }

  private static void commit(Batch batch, List<NamedFile> files, CreateFiles.Builder create)
      throws IOException {
    batch.commit(
        files, named -> Command.newBuilder().setCreateFiles(create.clone().addAllFiles(named)));
  }

  void expectChanged(String target) {
    uncounted.add(target);
  }

  private void countIfChanged(String target) {
    if (uncounted.remove(target)) {
      replaced.incrementAndGet();
    }
  }

  long replaced() {
    return replaced.get();
  }

  long lookUps() {
    return lookUps.get();
  }
}
