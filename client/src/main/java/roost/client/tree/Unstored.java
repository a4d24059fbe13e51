package roost.client.tree;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import roost.client.Progress;
import roost.client.cluster.Namespace;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FoundEqual;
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
  private static final int COMPARISONS_PER_COMMIT = 256;
  static final int CTIMES_SINCE_FORMAT = 8;

  /**
   * The cluster's answers about a stored file. Its other failures may pass, so they end the try.
   */
  private static final Set<ErrorCode> OF_ONE_FILE =
      Set.of(ErrorCode.NOT_FOUND, ErrorCode.DENIED, ErrorCode.INVALID);

  /**
   * What a look-up leaves to do.
   *
   * @param recent files that were stored since the import began, and whether each replaced another
   */
  record Open(List<Opening> openings, List<Doubt> doubts, Map<ImportEntry, Boolean> recent) {
    List<ImportEntry> entries(boolean replacing) {
      return openings.stream()
          .filter(each -> each.replaces == replacing)
          .map(Opening::entry)
          .toList();
    }
  }

  /**
   * A stored file that only the bytes can tell from its source. Either it has no time, having come
   * from a stream or an earlier release, or the source's inode has changed since.
   *
   * @param ifChanged null unless the source may replace it
   */
  record Doubt(ImportEntry entry, long savedMillis, long ctime, @Nullable Opening ifChanged) {}

  /**
   * A path that was free at a log index, or had a file that this one may replace.
   *
   * @param tag and the two times are to be stored with the file
   */
  record Opening(
      ImportEntry entry,
      boolean replaces,
      long logIndex,
      int format,
      long tag,
      long time,
      long ctime) {
    NamedFile label(NamedFile file) {
      return file.toBuilder()
          .setData(
              file.getData().toBuilder()
                  .setImportSource(tag)
                  .setSourceModifiedNanos(time)
                  .setSourceCtimeNanos(ctime))
          .build();
    }
  }

  private final Namespace namespace;
  private final StoredBytes storedBytes;
  private final Progress progress;
  private final Origin origin;
  private final ImportTags tags;
  private final String path;
  private final Skips skips;
  private final AtomicLong lookUps = new AtomicLong();
  private final AtomicLong replaced = new AtomicLong();
  private final BlockingQueue<FoundEqual> foundEqual = new LinkedBlockingQueue<>();
  private volatile long since;
  private volatile boolean withPurged;
  private volatile boolean tagged;
  private volatile boolean updates;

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
    tags = new ImportTags(origin);
  }

  <T> List<T> among(List<T> all, Function<T, ImportEntry> describe) throws IOException {
    IdentityHashMap<ImportEntry, T> described = new IdentityHashMap<>();
    List<ImportEntry> entries = all.stream().map(describe).toList();
    for (int i = 0; i < all.size(); i++) {
      described.put(entries.get(i), all.get(i));
    }
    return openingsFor(entries).stream()
        .map(opening -> Objects.requireNonNull(described.get(opening.entry)))
        .toList();
  }

  List<Opening> openingsFor(List<ImportEntry> all) throws IOException {
    Open open = lookUp(all);
    List<Opening> openings = Collections.synchronizedList(open.openings());
    try (BoundedWork work = new BoundedWork("compare", COMPARING_THREADS)) {
      for (Doubt doubt : open.doubts()) {
        work.start(() -> compare(doubt).ifPresent(openings::add));
      }
      work.finish();
    }
    return openings;
  }

  private Optional<Opening> compare(Doubt doubt) throws IOException {
    ImportEntry entry = doubt.entry;
    String local = origin.nameOf(entry.target());
    try (InputStream source = origin.open(entry)) {
      if (storedBytes.match(entry.target(), source, progress)) {
        noteEqual(entry, doubt.savedMillis, doubt.ctime);
      } else if (doubt.ifChanged != null) {
        expectChanged(entry.target());
        return Optional.of(doubt.ifChanged);
      } else {
        skips.add(local, entry.changed());
      }
    } catch (IOException e) {
      if (e instanceof RoostException fault && !OF_ONE_FILE.contains(fault.code())) {
        throw new RoostException(
            fault.code(),
            "Cannot compare %s with %s: %s".formatted(local, entry.target(), fault.getMessage()),
            fault);
      }
      String reason = Loader.Unreadable.from(e).reason;
      skips.add(local, "it could not be compared with " + entry.target() + ": " + reason);
    }
    return Optional.empty();
  }

  private void noteEqual(ImportEntry entry, long savedMillis, long ctime) {
    if (tagged && ctime != 0) {
      foundEqual.add(
          FoundEqual.newBuilder()
              .setPath(entry.target())
              .setSavedMillis(savedMillis)
              .setSourceCtimeNanos(ctime)
              .build());
    }
  }

  /**
   * Stores what the comparisons so far have found, so that the next import need not repeat them.
   */
  void saveComparisons(long job) throws IOException {
    while (!foundEqual.isEmpty()) {
      List<FoundEqual> some = new ArrayList<>();
      foundEqual.drainTo(some, COMPARISONS_PER_COMMIT);
      CreateFiles.Builder note = CreateFiles.newBuilder().setJob(job).addAllFoundEqual(some);
      namespace.meta().mutate(Command.newBuilder().setCreateFiles(note));
    }
  }

  /** Reads no file. */
  Open lookUp(List<ImportEntry> all) throws IOException {
    Open open = new Open(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    for (int from = 0, to = 0; from < all.size(); from = to) {
      for (int chars = 0;
          chars < PATH_CHARS_PER_LOOK_UP && to - from < PATHS_PER_LOOK_UP && to < all.size();
          to++) {
        chars += all.get(to).target().length();
      }
      lookUpAtOnce(all.subList(from, to), open);
    }
    return open;
  }

  private void lookUpAtOnce(List<ImportEntry> entries, Open open) throws IOException {
    lookUps.incrementAndGet();
    Paths.Builder paths = Paths.newBuilder().setSince(since).setPurgedBelow(withPurged ? "" : path);
    entries.forEach(entry -> paths.addPaths(entry.target()).addSources(entry.sizeAndTime()));
    Occupants found = namespace.occupants(paths.build());
    Map<Integer, Entry> stored = found.getEntriesMap();
    Set<Integer> purged = new HashSet<>(found.getPurgedList());
    for (int i = 0; i < entries.size(); i++) {
      ImportEntry entry = entries.get(i);
      Entry occupant = stored.get(i);
      String difference =
          occupant == null ? null : entry.differenceFrom(occupant, origin.shownTimeOf(entry));
      if (purged.contains(i)) {
        skips.add(
            origin.nameOf(entry.target()), "it was purged, and only --with-purged stores it again");
      } else if (occupant == null || (difference != null && mayReplace(entry, occupant))) {
        open.openings.add(openingFor(entry, occupant, found));
      } else if (difference != null) {
        skips.add(origin.nameOf(entry.target()), difference);
      } else if (!occupant.getFolder() && isInDoubt(occupant, ctimeOf(entry, found))) {
        Opening update = mayReplace(entry, occupant) ? openingFor(entry, occupant, found) : null;
        long ctime = occupant.getData().hasSourceModifiedNanos() ? ctimeOf(entry, found) : 0;
        open.doubts.add(new Doubt(entry, occupant.getSavedMillis(), ctime, update));
      } else {
        countIfChanged(entry.target());
        // Without its ctime, any older file could take its source's place unnoticed.
        if (!entry.folder() && occupant.getData().getSourceCtimeNanos() == 0) {
          noteEqual(entry, occupant.getSavedMillis(), ctimeOf(entry, found));
        }
        if (!entry.folder() && found.containsCameSince(i)) {
          open.recent.put(entry, found.getCameSinceOrThrow(i));
        }
      }
    }
  }

  /** Before it can be stored, one chmod would have every import compare all files. */
  private long ctimeOf(ImportEntry entry, Occupants found) {
    return found.getFormat() >= CTIMES_SINCE_FORMAT ? origin.ctimeOf(entry) : 0;
  }

  private static boolean isInDoubt(Entry stored, long ctime) {
    long known = stored.getData().getSourceCtimeNanos();
    return !stored.getData().hasSourceModifiedNanos()
        || (ctime != 0
            && (known != 0
                ? ctime != known
                : NANOSECONDS.toMillis(ctime) > stored.getSavedMillis()));
  }

  /** The log lets only a file with the same tag replace another. */
  private Opening openingFor(ImportEntry entry, @Nullable Entry outdated, Occupants found) {
    int format = found.getFormat();
    long tag =
        outdated != null
            ? outdated.getData().getImportSource()
            : tagged ? tags.of(entry.target(), format) : 0;
    long time =
        format >= ImportTags.PLACED_SINCE_FORMAT ? origin.shownTimeOf(entry) : entry.stamp();
    return new Opening(
        entry, outdated != null, found.getLogIndex(), format, tag, time, ctimeOf(entry, found));
  }

  /** As {@link TreeImport#countSince}. */
  void countSince(long logIndex) {
    since = logIndex;
  }

  /** Whether a path that was purged counts as free. */
  void withPurged(boolean wanted) {
    withPurged = wanted;
  }

  /** As {@link TreeImport#tagFiles}. */
  void tagFiles(boolean updates) {
    tagged = true;
    this.updates = updates;
  }

  private boolean mayReplace(ImportEntry entry, Entry occupant) {
    return updates
        && !entry.folder()
        && occupant.getPath().equals(entry.target())
        && tags.isOwn(occupant);
  }

  /** What each commit says, so that a purge since the look-up counts too. */
  CreateFiles.Builder guardedByPurges() {
    return CreateFiles.newBuilder().setPurgedBelow(path).setWithPurged(withPurged);
  }

  void expectChanged(String target) {
    uncounted.add(target);
  }

  void countIfChanged(String target) {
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
