package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.GoneGroups;
import roost.meta.stored.Link;
import roost.meta.stored.Series;
import roost.meta.stored.SeriesIndex;
import roost.meta.stored.SpentChanges;
import roost.meta.tables.Fifo;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.scheduler.plan.Base;
import roost.wire.Frames;
import roost.wire.RoostException;

/**
 * Records the paths at which something has come or gone, below the inputs of each series of jobs.
 * The input at one of its jobs is that at an earlier one, less all at or below the paths that have
 * gone between them, plus all that now lies at or below those that have come.
 *
 * <p>A folder is one change whatever it holds, and so is all that is put into a new one. An
 * instance serves one log entry.
 */
public final class ChangeFeed {
  private static final Fifo<SpentChanges> SPENT =
      new Fifo<>(Table.SPENT_CHANGES, SpentChanges.parser());
  private static final byte CAME = 'c';
  private static final byte GONE = 'g';
  private static final int PATH_AT = Table.SUFFIX_AT + Long.BYTES + 1;

  /** What has changed between two jobs. Each path that has come ends in a slash. */
  public record Changes(List<Base.Gone> gone, SortedSet<String> came) {}

  private static final class Watch {
    final Series series;
    final List<FilePath> inputs = new ArrayList<>();
    final Set<FilePath> sideFolders = new HashSet<>();
    @Nullable FilePath lastCame;
    boolean marked;

    Watch(Series series) throws RoostException {
      this.series = series;
      marked = series.getChangedIn() == series.getEpoch();
      for (String input : series.getInputsList()) {
        inputs.add(FilePath.parse(input));
      }
      for (String folder : series.getSideFoldersList()) {
        sideFolders.add(FilePath.parse(folder));
      }
    }

    boolean covers(FilePath path) {
      return inputs.stream().anyMatch(input -> path.isAtOrBelow(input) || input.isBelow(path));
    }
  }

  private final Transaction store;
  private @Nullable List<Watch> watches;

  ChangeFeed(Transaction store) {
    this.store = store;
  }

  public static SeriesIndex index(View view) {
    return Values.orEmpty(view, Table.SERIES.key(), SeriesIndex.parser());
  }

  /** Call it once the link is stored. */
  void came(FilePath path) throws RoostException {
    for (Watch watch : watching(path)) {
      if (watch.lastCame == null || !path.isAtOrBelow(watch.lastCame)) {
        boolean inOldFolder =
            watch.lastCame != null && watch.lastCame.parent().equals(path.parent());
        FilePath top = inOldFolder ? path : highestNew(path, watch.series.getEpoch());
        watch.lastCame = top;
        store.put(key(watch, CAME, top), new byte[0]);
      }
    }
  }

  void went(FilePath path, Link link) throws RoostException {
    for (Watch watch : watching(path)) {
      // No job has seen a newer link, and an older one leaves its path only once.
      if (link.getBorn() <= watch.series.getEpoch()) {
        GoneGroups.Builder gone = GoneGroups.newBuilder();
        link.getFile().getExtentsList().stream()
            .map(extent -> Frames.group(extent.getBlock()))
            .distinct()
            .forEach(gone::addGroups);
        store.put(key(watch, GONE, path), gone.build().toByteArray());
      }
    }
  }

  private FilePath highestNew(FilePath path, long epoch) {
    Tree tree = Tree.current(store);
    long folder = Tree.ROOT;
    for (int depth = 1; depth < path.names().size(); depth++) {
      Link link = requireNonNull(tree.storedChild(folder, path.names().get(depth - 1)));
      if (link.getBorn() > epoch) {
        return path.prefix(depth);
      }
      folder = link.getFolder();
    }
    return path;
  }

  /** The series whose input has this path. It marks them as changed. */
  private List<Watch> watching(FilePath path) throws RoostException {
    if (watches == null) {
      watches = new ArrayList<>();
      for (Series series : index(store).getSeriesList()) {
        watches.add(new Watch(series));
      }
    }
    List<Watch> covering = new ArrayList<>();
    for (Watch watch : watches) {
      if (watch.covers(path)) {
        covering.add(watch);
        mark(watch);
      } else if (watch.sideFolders.contains(path.parent())) {
        mark(watch);
      }
    }
    return covering;
  }

  private void mark(Watch watch) {
    if (!watch.marked) {
      watch.marked = true;
      SeriesIndex.Builder index = index(store).toBuilder();
      index.getSeriesBuilderList().stream()
          .filter(series -> series.getKey() == watch.series.getKey())
          .forEach(series -> series.setChangedIn(series.getEpoch()));
      store.put(Table.SERIES.key(), index.build().toByteArray());
    }
  }

  /** Between two jobs of a series. Empty if there are more than {@code most}. */
  public static Optional<Changes> between(
      View view, long series, long earlier, long later, int most) {
    Changes changes = new Changes(new ArrayList<>(), new TreeSet<>());
    try (View.Cursor rows = view.scan(key(series, earlier), key(series, later))) {
      for (int read = 0; rows.next(); read++) {
        if (read == most) {
          return Optional.empty();
        }
        byte[] key = rows.key();
        String path = new String(key, PATH_AT, key.length - PATH_AT, UTF_8);
        if (key[PATH_AT - 1] == CAME) {
          changes.came.add(path + "/");
        } else {
          changes.gone.add(
              new Base.Gone(path, Values.parse(GoneGroups.parser(), rows.value()).getGroupsList()));
        }
      }
    }
    return Optional.of(changes);
  }

  /** Lets {@link #sweep} delete a series' changes before this epoch. */
  public static void spend(Transaction store, long series, long beforeEpoch) {
    SPENT.add(
        store, SpentChanges.newBuilder().setSeries(series).setBeforeEpoch(beforeEpoch).build());
  }

  public static boolean hasSpent(View view) {
    return SPENT.first(view) != null;
  }

  /** Deletes up to {@code budget} changes. */
  public static void sweep(Transaction store, int budget) {
    for (SpentChanges spent = SPENT.first(store);
        spent != null && budget > 0;
        spent = SPENT.first(store)) {
      byte[] from =
          spent.getResume().isEmpty() ? key(spent.getSeries(), 0) : spent.getResume().toByteArray();
      List<byte[]> keys = new ArrayList<>();
      try (View.Cursor rows = store.scan(from, key(spent.getSeries(), spent.getBeforeEpoch()))) {
        while (keys.size() < budget && rows.next()) {
          keys.add(rows.key());
        }
      }
      keys.forEach(store::delete);
      if (keys.size() < budget) {
        SPENT.removeFirst(store);
      } else {
        SPENT.replaceFirst(
            store, spent.toBuilder().setResume(ByteString.copyFrom(keys.getLast())).build());
      }
      budget -= keys.size() + 1;
    }
  }

  private static byte[] key(long series, long epoch) {
    return Table.CHANGES.key(series, ByteBuffer.allocate(Long.BYTES).putLong(epoch).array());
  }

  private static byte[] key(Watch watch, byte kind, FilePath path) {
    byte[] text = path.toString().getBytes(UTF_8);
    return ByteBuffer.allocate(PATH_AT + text.length)
        .put(key(watch.series.getKey(), watch.series.getEpoch()))
        .put(kind)
        .put(text)
        .array();
  }
}
