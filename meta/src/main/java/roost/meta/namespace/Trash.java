package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.meta.stored.Link;
import roost.meta.stored.Removal;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RemovedPart;

/**
 * One log entry's changes to what has been removed and can still be brought back. The trash is a
 * hidden folder whose names are the log indexes of the removals. Its files' bytes stay live.
 */
public final class Trash {
  /** Above every id that is given out, and low enough for a scan to have an end. */
  public static final long FOLDER = Long.MAX_VALUE - 1;

  private final Transaction store;
  private final long index;
  private final Actor actor;
  private final Namespace names;
  private final Namespace removed;

  public Trash(Transaction store, long index, Actor actor) {
    this.store = store;
    this.index = index;
    this.actor = actor;
    names = new Namespace(store, index, Tree.ROOT, actor);
    removed = new Namespace(store, index, FOLDER, actor);
  }

  static String name(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  static long id(byte[] name) {
    return HexFormat.fromHexDigitsToLong(new String(name, UTF_8));
  }

  /** Where something lies in the trash that had this path, at or below that of the removal. */
  static FilePath place(long id, FilePath removal, FilePath path) {
    List<String> place = new ArrayList<>(List.of(name(id)));
    place.addAll(path.names().subList(removal.names().size(), path.names().size()));
    return new FilePath(place);
  }

  public void add(FilePath path, boolean unlistedIfNoFiles) throws RoostException {
    Removal.Builder removal =
        Removal.newBuilder()
            .setPath(path.toString())
            .setBy(actor.owner())
            .setUnlistedIfNoFiles(unlistedIfNoFiles)
            .setMillis(actor.millis());
    if (!actor.legacy()) {
      removal
          .setFolder(names.get(path.parent()).getFolder())
          .setClockMillis(TrashClock.millis(store));
    }
    removal.addAllChargedTo(FolderQuotas.onTheWayTo(store, path.parent()).keySet());
    FolderQuotas.charge(store, removal, index, names.get(path), 1);
    removed.put(place(index, path, path), names.take(path).setRemoval(removal));
  }

  public void restore(RemovedPart part, FilePath to) throws RoostException {
    FilePath place = find(part);
    if (place == null) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          part.getPath() + " is no longer in the trash. `roost trash` lists what is");
    }
    removed.requireOwn(place, "restore", FilePath.parse(part.getPath()));
    Rights.of(store, actor).requireWritable(to);
    discharge(part, place);
    names.arrive(to, removed.take(place).clearRemoval());
  }

  public void requirePurgeable(RemovedPart part, boolean recursive) throws RoostException {
    FilePath place = find(part);
    if (place != null) {
      removed.requirePurgeable(place, FilePath.parse(part.getPath()), recursive);
    }
  }

  /** Does nothing if it has gone. {@code readers} are as for {@link Namespace#purge}. */
  public void purge(RemovedPart part, List<Long> readers) throws RoostException {
    FilePath place = find(part);
    if (place != null) {
      discharge(part, place);
      removed.purge(place, readers);
    }
  }

  private void discharge(RemovedPart part, FilePath place) throws RoostException {
    FolderQuotas.charge(
        store, removed.get(place.prefix(1)).getRemoval(), part.getId(), removed.get(place), -1);
  }

  private @Nullable FilePath find(RemovedPart part) throws RoostException {
    Tree tree = Tree.current(store, FOLDER);
    Link top = tree.storedChild(FOLDER, name(part.getId()));
    if (top == null) {
      return null;
    }
    FilePath removal = FilePath.parse(top.getRemoval().getPath());
    FilePath path = FilePath.parse(part.getPath());
    if (!path.isAtOrBelow(removal)) {
      return null;
    }
    FilePath place = place(part.getId(), removal, path);
    if (!Rights.of(store, actor)
        .reachRemoved(top, place.names().subList(1, place.names().size()))
        .last()
        .clearance()
        .read()) {
      throw notHers(actor.owner());
    }
    return tree.find(place) == null ? null : place;
  }

  /** It names no path, since she may not know it. */
  static RoostException notHers(String who) {
    return new RoostException(
        ErrorCode.DENIED,
        "The trash holds something from there that is not shared with "
            + who
            + ". Nothing was changed. Ask its owner or an admin");
  }
}
