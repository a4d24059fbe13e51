package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import roost.consensus.Transaction;
import roost.meta.stored.Departure;
import roost.meta.stored.Link;
import roost.meta.stored.Orphan;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;

/**
 * One log entry's changes to the names below a root, which is the real one or a hidden folder. A
 * link that goes is moved to history, where pinned readers find it until the {@link Reaper} comes.
 * After a refusal, the caller rolls the transaction back.
 */
public final class Namespace {
  private final Transaction store;
  private final long index;
  private final long root;
  private final Tree tree;
  private final Map<FilePath, Long> knownFolders = new HashMap<>();

  public Namespace(Transaction store, long index, long root) {
    this.store = store;
    this.index = index;
    this.root = root;
    this.tree = Tree.current(store, root);
  }

  public Link get(FilePath path) throws RoostException {
    return tree.get(path);
  }

  public void createFile(FilePath path, FileData data) throws RoostException {
    link(path, Link.newBuilder().setFile(data));
  }

  /** Makes the folder and its parents where they are missing, and returns its id. */
  public long makeFolder(FilePath path) throws RoostException {
    Long known = knownFolders.get(path);
    if (known != null) {
      return known;
    }
    long folder = root;
    for (int depth = 0; depth < path.names().size(); depth++) {
      String name = path.names().get(depth);
      Link link = tree.child(folder, name);
      if (link == null) {
        link = Link.newBuilder().setBorn(index).setFolder(newHiddenFolder()).build();
        store.put(key(folder, name), link.toByteArray());
      } else if (link.hasFile()) {
        throw fileInTheWay(path.prefix(depth + 1));
      }
      folder = link.getFolder();
    }
    knownFolders.put(path, folder);
    return folder;
  }

  /** Fails with ALREADY_EXISTS unless an entry could be made at this path. Changes nothing. */
  public void requireFree(FilePath path) throws RoostException {
    long folder = root;
    for (int depth = 1; depth <= path.names().size(); depth++) {
      Link link = tree.child(folder, path.names().get(depth - 1));
      if (link == null) {
        return;
      }
      if (link.hasFile() && depth < path.names().size()) {
        throw fileInTheWay(path.prefix(depth));
      }
      folder = link.getFolder();
    }
    throw exists(path);
  }

  public void remove(FilePath path, boolean recursive) throws RoostException {
    unlink(path, removable(path, recursive), true);
  }

  /** Removes an entry that no running job can see. It needs no history, and waits for no job. */
  public void removeUnpinned(FilePath path, boolean recursive) throws RoostException {
    Link link = removable(path, recursive);
    store.delete(key(tree.get(path.parent()).getFolder(), path.name()));
    knownFolders.clear();
    if (link.hasFolder()) {
      discard(link.getFolder());
    } else {
      long bin = newHiddenFolder();
      store.put(key(bin, path.name()), link.toByteArray());
      discard(bin);
    }
  }

  private Link removable(FilePath path, boolean recursive) throws RoostException {
    if (path.isRoot()) {
      throw new RoostException(
          ErrorCode.INVALID, "Cannot remove the root folder. Remove its entries one by one");
    }
    Link link = tree.get(path);
    if (!recursive && link.hasFolder() && !tree.isEmpty(link.getFolder())) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Cannot remove " + path + ": the folder is not empty. Use -r to remove its content too");
    }
    return link;
  }

  /** Removes a file, and the folders that held nothing else. */
  public void removeAndPrune(FilePath file) throws RoostException {
    remove(file, false);
    for (FilePath folder = file.parent();
        !folder.isRoot() && tree.isEmpty(tree.get(folder).getFolder());
        folder = folder.parent()) {
      remove(folder, false);
    }
  }

  public void move(FilePath from, FilePath to) throws RoostException {
    Link link = tree.get(from);
    if (from.isRoot() || (link.hasFolder() && to.isBelow(from))) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Cannot move " + from + " into itself, at " + to + ". Choose a place outside it");
    }
    link(to, link.toBuilder());
    unlink(from, link, false);
  }

  /** A new, empty folder that no name leads to. */
  public long newHiddenFolder() {
    byte[] last = store.get(Table.FOLDER_IDS.key());
    long id = 1 + (last == null ? Tree.ROOT : ByteBuffer.wrap(last).getLong());
    store.put(Table.FOLDER_IDS.key(), ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    return id;
  }

  /** Gives a hidden folder a name, so that all its content appears at once. */
  public void publish(long hiddenFolder, FilePath path) throws RoostException {
    link(path, Link.newBuilder().setFolder(hiddenFolder));
  }

  public void discard(long hiddenFolder) {
    Reaper.ORPHANS.add(store, Orphan.newBuilder().setFolder(hiddenFolder).build());
  }

  private void link(FilePath path, Link.Builder target) throws RoostException {
    if (path.isRoot()) {
      throw exists(path);
    }
    byte[] key = key(makeFolder(path.parent()), path.name());
    if (store.get(key) != null) {
      throw exists(path);
    }
    store.put(key, target.setBorn(index).build().toByteArray());
  }

  private void unlink(FilePath path, Link link, boolean removed) throws RoostException {
    long parent = tree.get(path.parent()).getFolder();
    byte[] historyKey = Children.historyKey(parent, path.name().getBytes(UTF_8), index);
    store.delete(key(parent, path.name()));
    store.put(historyKey, link.toByteArray());
    Reaper.DEPARTURES.add(
        store,
        Departure.newBuilder()
            .setGone(index)
            .setHistoryKey(ByteString.copyFrom(historyKey))
            .setRemoved(removed)
            .build());
    knownFolders.clear();
  }

  private static byte[] key(long folder, String name) {
    return Table.LINKS.key(folder, name.getBytes(UTF_8));
  }

  private static RoostException exists(FilePath path) {
    return new RoostException(
        ErrorCode.ALREADY_EXISTS, path + " already exists. Remove it, or choose another path");
  }

  private static RoostException fileInTheWay(FilePath file) {
    return new RoostException(
        ErrorCode.ALREADY_EXISTS,
        file + " already exists and is a file, not a folder. Remove it, or choose another path");
  }
}
