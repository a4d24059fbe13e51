package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.Link;
import roost.meta.stored.PastPath;
import roost.meta.stored.PurgeMark;
import roost.meta.stored.Removal;
import roost.meta.tables.Digests;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.RemovedPart;

/**
 * Remembers purged paths, so that an import doesn't bring them back unasked. Each folder above gets
 * a mark, which is a digest of the path from there. So one is left on the way, whichever of them
 * moves or goes. A mark holds a file's size, or else the time of the purge.
 */
public final class PurgeMarks {
  public static final int SINCE_FORMAT = 6;

  /** Bounds a look-up. A folder that lies further above gets no mark. */
  static final int MOST_NAMES = 16;

  /** Any others stay, and do no harm, since no folder gets that id again. */
  private static final int MOST_DROPPED = 10_000;

  private static final int QUESTIONS_BEFORE_SEARCHING = MOST_NAMES;

  /** Lets one file pass the mark of a folder. It holds that mark, so a later purge ends it. */
  private record Pass(ByteString key, PurgeMark mark, boolean needed) {}

  private final View view;
  private final Map<Long, Boolean> markedFolders = new HashMap<>();
  private long questions;
  private @Nullable FilePath lastParent;
  private List<Long> lastWay = List.of();

  /** No mark may be added while it is in use. */
  public PurgeMarks(View view) {
    this.view = view;
  }

  public static void add(Transaction store, Actor actor, FilePath path, Link purged) {
    List<Long> way = new PurgeMarks(store).foldersAbove(path);
    depths(way, path).forEach(depth -> put(store, actor, key(way, depth, path), purged));
  }

  /**
   * For a part that is about to be purged. It marks the path that the purge names, the one that the
   * part had, and the folders that it was in, wherever those are now.
   */
  public static void add(Transaction store, Actor actor, FilePath named, RemovedPart part)
      throws RoostException {
    FilePath was = FilePath.parse(part.getPath());
    if (!was.name().equals(named.name())) {
      // It lay below the path, which may be loaded afresh as a whole.
      add(store, actor, named, Link.getDefaultInstance());
      return;
    }
    List<Link> links =
        Tree.current(store, Trash.folderOf(part.getId())).way(Trash.placeOf(store, part));
    Removal removal = links.getFirst().getRemoval();
    add(store, actor, named, links.getLast());
    if (Tree.current(store).find(was) == null) {
      add(store, actor, was, links.getLast());
    }
    if (!removal.hasFolder()) {
      return;
    }
    Long folder = links.size() == 1 ? removal.getFolder() : links.get(links.size() - 2).getFolder();
    List<String> below = new ArrayList<>(List.of(was.name()));
    for (; folder != null && below.size() <= MOST_NAMES; folder = Lineage.above(store, folder)) {
      put(store, actor, key(folder, below), links.getLast());
      below.addFirst(Lineage.nameOf(store, folder));
    }
  }

  /** Neither the size nor the age is known, so it covers any source. Returns whether it is new. */
  static boolean addAbsent(Transaction store, FilePath path) {
    List<Long> way = new PurgeMarks(store).foldersAbove(path);
    byte[] mark = PurgeMark.newBuilder().setUntilNanos(Long.MAX_VALUE).build().toByteArray();
    List<byte[]> keys = depths(way, path).mapToObj(depth -> key(way, depth, path)).toList();
    boolean isNew = keys.stream().anyMatch(key -> store.get(key) == null);
    keys.forEach(key -> store.put(key, mark));
    return isNew;
  }

  /** For a path that an entry had before a move. */
  static void addPast(Transaction store, PastPath past, Link purged) {
    PurgeMark mark =
        markOf(purged, past.getLeftMillis())
            .setLeftNanos(TimeUnit.MILLISECONDS.toNanos(past.getLeftMillis()))
            .build();
    for (int depth = 0; depth < past.getNamesCount(); depth++) {
      long folder = past.getFolders(depth);
      List<String> below = past.getNamesList().subList(depth, past.getNamesCount());
      boolean exists = folder == Tree.ROOT || FolderTotals.read(store, folder).hasParent();
      Link successor = Tree.current(store, folder).find(new FilePath(below));
      if (exists && (successor == null || !successor.hasFile())) {
        merge(store, key(folder, below), mark);
      }
    }
  }

  private static void put(Transaction store, Actor actor, byte[] key, Link purged) {
    PurgeMark mark = markOf(purged, actor.millis()).build();
    if (purged.hasFile()) {
      merge(store, key, mark);
    } else {
      store.put(key, mark.toByteArray());
    }
  }

  private static PurgeMark.Builder markOf(Link purged, long millis) {
    return purged.hasFile()
        ? PurgeMark.newBuilder().setSize(purged.getFile().getSize())
        : PurgeMark.newBuilder().setUntilNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private static void merge(Transaction store, byte[] key, PurgeMark mark) {
    PurgeMark other = Values.find(store, key, PurgeMark.parser());
    if (other == null) {
      store.put(key, mark.toByteArray());
    } else {
      PurgeMark both = endOf(other) <= endOf(mark) ? union(other, mark) : union(mark, other);
      store.put(key, both.toByteArray());
    }
  }

  /** A mark has room for one size, so an earlier file of another goes by time. */
  private static PurgeMark union(PurgeMark earlier, PurgeMark later) {
    boolean otherSize =
        earlier.hasSize() && !(later.hasSize() && later.getSize() == earlier.getSize());
    if (!otherSize && !earlier.hasUntilNanos()) {
      return later;
    }
    long until = otherSize ? endOf(earlier) : earlier.getUntilNanos();
    return later.toBuilder().setUntilNanos(Math.max(until, later.getUntilNanos())).build();
  }

  private static long endOf(PurgeMark mark) {
    return mark.getLeftNanos() == 0 ? Long.MAX_VALUE : mark.getLeftNanos();
  }

  /** Holds a commit to what its look-up would say now, or notes that its files may pass. */
  public static void admit(Transaction store, Actor actor, CreateFiles save) throws RoostException {
    if (save.getPurgedBelow().isEmpty()) {
      return;
    }
    FilePath top = FilePath.parse(save.getPurgedBelow());
    PurgeMarks marks = new PurgeMarks(store);
    for (NamedFile file : save.getFilesList()) {
      FilePath path = FilePath.parseNew(file.getPath());
      List<Pass> covering = marks.covering(path, file.getData(), top);
      if (!covering.isEmpty() && !save.getWithPurged()) {
        Rights.of(store, actor).requireWritable(path);
        throw new RoostException(ErrorCode.ALREADY_EXISTS, path + " was purged meanwhile");
      }
      // A file's own marks end when it takes its name.
      covering.stream()
          .filter(Pass::needed)
          .forEach(pass -> store.put(pass.key.toByteArray(), pass.mark.toByteArray()));
    }
  }

  /** For a folder that is being freed. */
  static void forget(Transaction store, long folder) {
    try (View.Cursor marks = Table.PURGE_MARKS.scan(store, folder, new byte[0])) {
      for (int i = 0; i < MOST_DROPPED && marks.next(); i++) {
        store.delete(marks.key());
      }
    }
  }

  /** Whether a source file was purged from a path, by itself or with a folder below {@code top}. */
  public boolean cover(FilePath path, FileData source, FilePath top) {
    return !covering(path, source, top).isEmpty();
  }

  /** The passes that a file lacks. */
  private List<Pass> covering(FilePath path, FileData source, FilePath top) {
    List<Long> way = foldersAbove(path);
    List<Pass> covering = new ArrayList<>();
    int last = Math.min(path.names().size(), way.size() + MOST_NAMES);
    for (int depth = top.names().size() + 1; depth <= last; depth++) {
      for (byte[] key : keysOf(way, path.prefix(depth))) {
        PurgeMark mark = Values.orEmpty(view, key, PurgeMark.parser());
        // Nothing may fill the very gap that the purge left. Elsewhere, new files pass.
        boolean inTheGap =
            mark.getLeftNanos() == 0 && depth == way.size() && Table.number(key) == way.getLast();
        boolean oldEnough =
            mark.hasUntilNanos() && source.getSourceModifiedNanos() <= mark.getUntilNanos();
        boolean sameSize =
            mark.hasSize() && source.getSize() == mark.getSize() && depth == path.names().size();
        if (inTheGap || oldEnough || sameSize) {
          String below = String.join("/", path.names().subList(depth, path.names().size()));
          ByteString pass =
              ByteString.copyFrom(key)
                  .concat(ByteString.copyFrom(Digests.of(below.getBytes(UTF_8))));
          if (!mark.equals(Values.find(view, pass.toByteArray(), PurgeMark.parser()))) {
            covering.add(new Pass(pass, mark, !below.isEmpty()));
          }
        }
      }
    }
    return covering;
  }

  /** The marks of exactly this path. The way has the ids of the folders above, the root first. */
  List<byte[]> keysOf(List<Long> way, FilePath path) {
    return depths(way, path)
        .filter(depth -> mayHaveMarks(way.get(depth)))
        .mapToObj(depth -> key(way, depth, path))
        .filter(key -> view.get(key) != null)
        .toList();
  }

  private static IntStream depths(List<Long> way, FilePath path) {
    int names = path.names().size();
    return IntStream.range(Math.max(0, names - MOST_NAMES), Math.min(names, way.size()));
  }

  /** Finding that a folder has none costs as much as looking for several. */
  private boolean mayHaveMarks(long folder) {
    return ++questions <= QUESTIONS_BEFORE_SEARCHING
        || markedFolders.computeIfAbsent(folder, this::hasMarks);
  }

  private boolean hasMarks(long folder) {
    try (View.Cursor marks = Table.PURGE_MARKS.scan(view, folder, new byte[0])) {
      return marks.next();
    }
  }

  /** The ids of those that exist, the root first. */
  private List<Long> foldersAbove(FilePath path) {
    if (!path.parent().equals(lastParent)) {
      lastParent = path.parent();
      Stream<Long> below =
          Tree.current(view).way(lastParent).stream().filter(Link::hasFolder).map(Link::getFolder);
      lastWay = Stream.concat(Stream.of(Tree.ROOT), below).toList();
    }
    return lastWay;
  }

  private static byte[] key(List<Long> way, int depth, FilePath path) {
    return key(way.get(depth), path.names().subList(depth, path.names().size()));
  }

  private static byte[] key(long folder, List<String> below) {
    return Table.PURGE_MARKS.key(folder, Digests.of(String.join("/", below).getBytes(UTF_8)));
  }
}
