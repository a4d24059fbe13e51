package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.meta.namespace.Links.Place;
import roost.meta.stored.Link;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FolderKind;
import roost.wire.proto.NamedFile;

/**
 * One log entry's changes to the names below a root, which is the real one or a hidden folder. A
 * link that goes is moved to history, where pinned readers find it until the {@link Reaper} comes.
 * After a refusal, the caller rolls the transaction back.
 */
public final class Namespace {
  private static final int MOVES_ARE_DATED_SINCE_FORMAT = 6;

  private final Transaction store;
  private final long index;
  private final long root;
  private final Actor actor;
  private final Tree tree;
  private final FolderTotals totals;
  private final Links links;
  private final RemovalChecks checks;

  /** Null until the cluster has had a snapshot. */
  private final @Nullable FrozenLinks frozen;

  public Namespace(Transaction store, long index, long root, Actor actor) {
    this(store, index, root, actor, new ChangeFeed(store));
  }

  public Namespace(Transaction store, long index, long root, Actor actor, ChangeFeed feed) {
    this.store = store;
    this.index = index;
    this.root = root;
    this.actor = actor;
    this.tree = Tree.current(store, root);
    this.totals = new FolderTotals(store, index);
    this.frozen = new Snapshots(store).anyEver() ? new FrozenLinks(store, index) : null;
    this.links = new Links(store, index, root, actor, totals, feed, frozen);
    this.checks = new RemovalChecks(store, root, actor, links, frozen);
  }

  public RemovalChecks checks() {
    return checks;
  }

  /** Fails with ALREADY_EXISTS unless an entry could be made at this path. Changes nothing. */
  public void requireFree(FilePath path) throws RoostException {
    links.requireFree(path);
  }

  /** A new, empty folder that no name leads to. */
  public long newHiddenFolder() {
    return links.newHiddenFolder();
  }

  public void discard(long hiddenFolder) {
    links.discard(hiddenFolder);
  }

  public Link get(FilePath path) throws RoostException {
    return tree.get(path);
  }

  /** Makes missing parents, and accepts folders that exist. Paths start at this one's root. */
  public void create(List<String> folders, List<NamedFile> files) throws RoostException {
    List<FilePath> paths = new ArrayList<>(files.size());
    for (NamedFile file : files) {
      paths.add(parseNew(file.getPath()));
    }
    if (root == Tree.ROOT && !actor.admin() && actor.format() >= Rights.SINCE_FORMAT) {
      Rights rights = Rights.of(store, actor);
      for (String folder : folders) {
        rights.requireMakeable(parseNew(folder));
      }
      for (FilePath path : paths) {
        rights.requireWritable(path);
      }
    }
    for (String folder : folders) {
      links.makeFolder(parseNew(folder), FolderKind.PLAIN);
    }
    boolean packs = root == Tree.ROOT && actor.format() >= PackedNames.SINCE_FORMAT;
    for (int i = 0; i < files.size(); i++) {
      NamedFile file = files.get(i);
      FolderKind parents = file.getImpliesFolders() ? FolderKind.IMPLIED : FolderKind.PLAIN;
      byte[] key = links.link(paths.get(i), actor.newLink().setFile(file.getData()), parents);
      if (packs) {
        totals.pack(key, file.getData());
      }
    }
    totals.save();
  }

  /**
   * Makes a folder that S3 clients see as an object. One that exists is marked if it is {@code
   * keyless}.
   */
  public void markFolder(FilePath path, Predicate<Link> keyless) throws RoostException {
    links.makeFolder(path, FolderKind.IMPLIED);
    Place place = links.find(path);
    if (keyless.test(place.link())) {
      store.put(
          place.key(), place.link().toBuilder().setKind(FolderKind.MARKED).build().toByteArray());
    }
  }

  /** Changes what is stored with an entry, but not its target's bytes, its owner or its age. */
  public void amend(FilePath path, UnaryOperator<Link.Builder> change) throws RoostException {
    checks.requireOwn(path, "change", path);
    Place place = links.find(path);
    store.put(place.key(), change.apply(place.link().toBuilder()).build().toByteArray());
  }

  /**
   * As {@link #purge}, but it is also taken out of all snapshots, once the {@link Erasures} have
   * run.
   */
  public void erase(FilePath path, List<Long> readers) throws RoostException {
    if (!mattersToSnapshots(path)) {
      purge(path, readers);
      return;
    }
    Place place = links.detach(path);
    if (!readers.isEmpty()) {
      links.keepInHistory(place, false);
    }
    Erasures.add(store, links.binFor(place), place.name(), readers);
  }

  public boolean mattersToSnapshots(FilePath path) throws RoostException {
    return frozen != null && Trails.matter(store, links.find(path).link());
  }

  void markTrail(FilePath path) throws RoostException {
    for (Place place : links.placesDownTo(path)) {
      Trails.mark(store, place.folder(), place.name());
      if (place.link().hasRemoval()) {
        Trails.mark(store, place.link().getRemoval().getFolder(), Trails.ofRemoval(place.name()));
      }
    }
  }

  /**
   * Frees an entry for good, whoever owns it. No snapshot may show any of its bytes.
   *
   * @param readers the running jobs that may see it. Without any, it needs no history
   */
  public void purge(FilePath path, List<Long> readers) throws RoostException {
    if (actor.legacy() && !readers.isEmpty()) {
      purgeThroughHistory(path);
      return;
    }
    Place place = links.detach(path);
    if (readers.isEmpty()) {
      // The reaper must meet a snapshot's link.
      links.discard(
          place.link().hasFolder() && place.link().getSnapshot() == 0
              ? place.link().getFolder()
              : links.binFor(place));
    } else {
      links.keepInHistory(place, false);
      Held.add(store, links.binFor(place), readers);
    }
  }

  /** As earlier formats purged: the entry is freed once every older job has ended. */
  public void purgeThroughHistory(FilePath path) throws RoostException {
    links.keepInHistory(links.detach(path), true);
  }

  /** Purges a file, and the folders that held nothing else. */
  public void purgeAndPrune(FilePath file) throws RoostException {
    unlinkAndPrune(file, true);
  }

  /** The same, but its bytes stay live. The caller must give them to another file. */
  public void takeAndPrune(FilePath file) throws RoostException {
    unlinkAndPrune(file, false);
  }

  private void unlinkAndPrune(FilePath file, boolean freesBytes) throws RoostException {
    for (Place place : links.placesDownTo(file).reversed()) {
      if (place.link().hasFolder() && !tree.isEmpty(place.link().getFolder())) {
        break;
      }
      links.unlink(place);
      links.keepInHistory(place, freesBytes || place.link().hasFolder());
    }
    totals.save();
  }

  public void move(FilePath from, FilePath to) throws RoostException {
    var _ = from.isRoot() || checks.owns(from, "move", from);
    Rights.of(store, actor).requireWritable(to);
    if (from.isRoot() || (tree.get(from).hasFolder() && to.isBelow(from))) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Cannot move " + from + " into itself, at " + to + ". Choose a place outside it");
    }
    links.requireFree(to);
    checks.requireOwn(from, "move", from);
    arrive(to, take(from));
  }

  /** Gives an entry, and all that lies below it now, to an owner. */
  public void chown(FilePath path, String owner) throws RoostException {
    if (path.isRoot()) {
      throw new RoostException(
          ErrorCode.INVALID, "The root folder has no owner. Name its entries one by one");
    }
    if (!Credential.isOwnerName(owner)) {
      throw new RoostException(
          ErrorCode.INVALID,
          "'" + owner + "' cannot be an owner. Give an analyst's name, or admin");
    }
    FolderTotals.requireComplete(store);
    Place place = links.find(path);
    Link granted =
        place.link().toBuilder()
            .setOwner(owner)
            .setGranted(index)
            .setWeighed(actor.format() >= Rights.SINCE_FORMAT)
            .build();
    if (actor.format() >= Rights.SINCE_FORMAT && granted.hasFolder() && path.names().size() > 1) {
      FolderShares.changeOwner(store, granted.getFolder(), place.link().getOwner(), owner);
    }
    links.regrant(place, granted);
  }

  /** Gives a hidden folder a name, so that all its content appears at once. */
  public void publish(long hiddenFolder, FilePath path) throws RoostException {
    put(path, actor.newLink().setFolder(hiddenFolder));
  }

  /** Takes an entry's name away, so that it can be given another. */
  Link.Builder take(FilePath path) throws RoostException {
    List<Link> way = tree.way(path);
    Place place = links.detach(path);
    links.keepInHistory(place, false);
    Link.Builder link = place.link().toBuilder();
    if (actor.format() >= PurgeMarks.SINCE_FORMAT) {
      link.clearPastPaths()
          .addAllPastPaths(
              root == Tree.ROOT
                  ? PastPaths.onLeaving(way, path, index, actor.millis())
                  : PastPaths.of(way, path));
    }
    return link;
  }

  /** Gives a moved or restored entry its new name. */
  void arrive(FilePath path, Link.Builder link) throws RoostException {
    put(path, link);
    Rights.of(store, actor).requireNotGivenAway(link.getOwner(), path);
  }

  /** Names a new folder above an entry that {@link #arrive} will name, which saves the totals. */
  void putParent(FilePath path, Link.Builder folder) throws RoostException {
    var _ = links.link(path, folder, FolderKind.PLAIN);
  }

  void put(FilePath path, Link.Builder link) throws RoostException {
    if (actor.format() >= MOVES_ARE_DATED_SINCE_FORMAT) {
      link.setMovedMillis(actor.millis());
    }
    byte[] key = links.link(path, link, FolderKind.PLAIN);
    if (link.hasFolder() && link.getRemoval().hasFolder()) {
      totals.noteRemoval(link.getFolder(), index);
    }
    totals.save();
    if (frozen != null && Trails.matter(store, link)) {
      markTrail(path);
      if (link.hasFile()) {
        FrozenLinks.noteMove(store, link, key);
      }
    }
  }

  private FilePath parseNew(String path) throws RoostException {
    return root == Tree.ROOT ? FilePath.parseNew(path) : FilePath.parseRelative(path);
  }

  static byte[] key(long folder, String name) {
    return Table.LINKS.key(folder, name.getBytes(UTF_8));
  }
}
