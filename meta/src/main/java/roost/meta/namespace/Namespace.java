package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.meta.stored.Departure;
import roost.meta.stored.Link;
import roost.meta.stored.Orphan;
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
  private static final int MOST_KNOWN_FOLDERS = 100_000;
  private static final int FIRST_DEPARTURE_WINS_SINCE_FORMAT = 6;

  private record Name(long folder, String name) {}

  /** A link, with its true owner, and the folder that it is in. */
  private record Place(long folder, String name, Link link) {
    byte[] key() {
      return Namespace.key(folder, name);
    }
  }

  private final Transaction store;
  private final long index;
  private final long root;
  private final Actor actor;
  private final Tree tree;
  private final FolderTotals totals;
  private final ChangeFeed feed;
  private final PurgeMarks marks;

  /** Null until the cluster has had a snapshot. */
  private final @Nullable FrozenLinks frozen;

  private final Map<Name, Link> knownFolders = new HashMap<>();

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
    this.feed = feed;
    this.marks = new PurgeMarks(store);
    this.frozen = new Snapshots(store).anyEver() ? new FrozenLinks(store, index) : null;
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
      makeFolder(parseNew(folder), FolderKind.PLAIN);
    }
    boolean packs = root == Tree.ROOT && actor.format() >= PackedNames.SINCE_FORMAT;
    for (int i = 0; i < files.size(); i++) {
      NamedFile file = files.get(i);
      FolderKind parents = file.getImpliesFolders() ? FolderKind.IMPLIED : FolderKind.PLAIN;
      byte[] key = link(paths.get(i), actor.newLink().setFile(file.getData()), parents);
      if (packs) {
        totals.pack(key, file.getData());
      }
    }
    totals.save();
  }

  /** Makes a folder that S3 clients see as an object. A PLAIN one that exists stays as it is. */
  public void markFolder(FilePath path) throws RoostException {
    makeFolder(path, FolderKind.IMPLIED);
    Place place = find(path);
    if (place.link.getKind() == FolderKind.IMPLIED) {
      store.put(
          place.key(), place.link.toBuilder().setKind(FolderKind.MARKED).build().toByteArray());
    }
  }

  /** Changes what is stored with an entry, but not its target's bytes, its owner or its age. */
  public void amend(FilePath path, UnaryOperator<Link.Builder> change) throws RoostException {
    requireOwn(path, "change", path);
    Place place = find(path);
    store.put(place.key(), change.apply(place.link.toBuilder()).build().toByteArray());
  }

  /** Fails with ALREADY_EXISTS unless an entry could be made at this path. Changes nothing. */
  public void requireFree(FilePath path) throws RoostException {
    long folder = root;
    for (int depth = 1; depth <= path.names().size(); depth++) {
      Link link = tree.storedChild(folder, path.names().get(depth - 1));
      if (link == null) {
        return;
      }
      if (link.hasFile() && depth < path.names().size()) {
        throw fileInTheWay(path.prefix(depth));
      }
      if (link.getSnapshot() != 0 && depth < path.names().size()) {
        throw Snapshots.readOnly(path.prefix(depth));
      }
      folder = link.getFolder();
    }
    throw exists(path);
  }

  /** Fails unless the actor may remove this entry. Messages call it {@code shown}. */
  public void requireRemovable(FilePath path, FilePath shown, boolean recursive)
      throws RoostException {
    if (path.isRoot()) {
      throw new RoostException(
          ErrorCode.INVALID, "Cannot remove the root folder. Remove its entries one by one");
    }
    var _ = owns(path, "remove", shown);
    Link link = find(path).link;
    if (!recursive
        && link.hasFolder()
        && (link.getSnapshot() != 0 || !tree.isEmpty(link.getFolder()))) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Cannot remove " + shown + ": the folder is not empty. Use -r to remove its content too");
    }
    requireOwn(path, "remove", shown);
  }

  /** As {@link #requireRemovable}, for a removal that can't be undone. */
  public void requirePurgeable(FilePath path, FilePath shown, boolean recursive)
      throws RoostException {
    if (root == Tree.ROOT && frozen != null) {
      Originals.requireOriginal(store, Rights.of(store, actor), path);
    }
    requireRemovable(path, shown, recursive);
    Link link = find(path).link;
    if (!recursive && link.hasFolder() && frozen != null && frozen.showsContent(link.getFolder())) {
      throw new RoostException(
          ErrorCode.INVALID,
          "A snapshot shows what was below " + shown + ". Give -r to purge that too");
    }
    if (actor.admin() || actor.legacy()) {
      return;
    }
    if (link.getOwner().isEmpty()
        || (link.hasFolder() && FolderTotals.unowned(store, link.getFolder()) > 0)) {
      throw denied("purge " + shown, "only an admin purges what has no owner");
    }
    if (actor.format() >= Rights.GUESTS_SINCE_FORMAT
        && link.hasFolder()
        && frozen != null
        && !reach(Rights.of(store, actor), path).last().clearance().standing().owns()
        && link.getSnapshot() == 0
        && !FrozenLinks.keepOnly(store, actor.owner()::equals, link)) {
      throw denied("purge " + shown, "a snapshot may show others' files in it");
    }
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
    Place place = detach(path);
    if (!readers.isEmpty()) {
      keepInHistory(place, false);
    }
    Erasures.add(store, binFor(place), place.name, readers);
  }

  public boolean mattersToSnapshots(FilePath path) throws RoostException {
    return frozen != null && Trails.matter(store, find(path).link);
  }

  void markTrail(FilePath path) throws RoostException {
    for (Place place : placesDownTo(path)) {
      Trails.mark(store, place.folder, place.name);
      if (place.link.hasRemoval()) {
        Trails.mark(store, place.link.getRemoval().getFolder(), Trails.ofRemoval(place.name));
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
    Place place = detach(path);
    if (readers.isEmpty()) {
      // The reaper must meet a snapshot's link.
      discard(
          place.link.hasFolder() && place.link.getSnapshot() == 0
              ? place.link.getFolder()
              : binFor(place));
    } else {
      keepInHistory(place, false);
      Held.add(store, binFor(place), readers);
    }
  }

  /** As earlier formats purged: the entry is freed once every older job has ended. */
  public void purgeThroughHistory(FilePath path) throws RoostException {
    keepInHistory(detach(path), true);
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
    for (Place place : placesDownTo(file).reversed()) {
      if (place.link.hasFolder() && !tree.isEmpty(place.link.getFolder())) {
        break;
      }
      unlink(place);
      keepInHistory(place, freesBytes || place.link.hasFolder());
    }
    totals.save();
  }

  public void move(FilePath from, FilePath to) throws RoostException {
    var _ = from.isRoot() || owns(from, "move", from);
    Rights.of(store, actor).requireWritable(to);
    if (from.isRoot() || (tree.get(from).hasFolder() && to.isBelow(from))) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Cannot move " + from + " into itself, at " + to + ". Choose a place outside it");
    }
    requireFree(to);
    requireOwn(from, "move", from);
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
    Place place = find(path);
    Link granted =
        place.link.toBuilder()
            .setOwner(owner)
            .setGranted(index)
            .setWeighed(actor.format() >= Rights.SINCE_FORMAT)
            .build();
    if (actor.format() >= Rights.SINCE_FORMAT && granted.hasFolder() && path.names().size() > 1) {
      FolderShares.changeOwner(store, granted.getFolder(), place.link.getOwner(), owner);
    }
    totals.went(place.key(), place.link);
    storeGranted(place.key(), granted);
    totals.came(place.key(), granted);
    knownFolders.clear();
    totals.save();
  }

  /** A new, empty folder that no name leads to. */
  public long newHiddenFolder() {
    byte[] last = store.get(Table.FOLDER_IDS.key());
    long id = 1 + (last == null ? Tree.ROOT : ByteBuffer.wrap(last).getLong());
    if (!actor.legacy()) {
      OldFolders.endAt(store, id - 1);
    }
    store.put(Table.FOLDER_IDS.key(), ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    return id;
  }

  /** Gives a hidden folder a name, so that all its content appears at once. */
  public void publish(long hiddenFolder, FilePath path) throws RoostException {
    put(path, actor.newLink().setFolder(hiddenFolder));
  }

  public void discard(long hiddenFolder) {
    Reaper.ORPHANS.add(store, Orphan.newBuilder().setFolder(hiddenFolder).build());
  }

  /** Fails with DENIED if the actor may change nothing at the path, whether or not it exists. */
  public boolean owns(FilePath path, String verb, FilePath shown) throws RoostException {
    Rights rights = Rights.of(store, actor);
    return rights.owns(reach(rights, path), verb, shown);
  }

  private Rights.Reach reach(Rights rights, FilePath path) throws RoostException {
    return root == Tree.ROOT
        ? rights.reach(path)
        : rights.reachRemoved(
            tree.get(path.prefix(1)), path.names().subList(1, path.names().size()));
  }

  /**
   * Fails with DENIED unless the entry is in the actor's folder, or holds nothing of anybody
   * else's.
   */
  void requireOwn(FilePath path, String verb, FilePath shown) throws RoostException {
    boolean hers = owns(path, verb, shown);
    Link link = find(path).link;
    if (!hers) {
      requireNothingOfOthers(link, verb + " " + shown);
    }
  }

  /**
   * Climbs from an entry for as long as the folder above it is {@code wanted}, and the actor may
   * remove that with all it holds. Returns where that ends, which is never a top folder.
   */
  public FilePath highestRemovable(FilePath path, Predicate<Link> wanted) throws RoostException {
    Rights rights = Rights.of(store, actor);
    List<Rights.Step> way = rights.way(path);
    int depth = path.names().size();
    for (; depth > 2 && wanted.test(way.get(depth - 1).link()); depth--) {
      Rights.Step folder = way.get(depth - 1);
      try {
        if (!rights.owns(new Rights.Reach(folder, true), "remove", path)) {
          requireNothingOfOthers(folder.link(), "remove it");
        }
      } catch (RoostException othersFolder) {
        break;
      }
    }
    return path.prefix(depth);
  }

  private void requireNothingOfOthers(Link link, String deed) throws RoostException {
    if (!actor.mayChangeWhatIsOwnedBy(link.getOwner())) {
      throw denied(deed, "it belongs to " + link.getOwner());
    }
    if (link.hasFolder() && !actor.admin()) {
      String others =
          FolderTotals.owners(store, link.getFolder()).entrySet().stream()
              .filter(owned -> !actor.mayChangeWhatIsOwnedBy(owned.getKey()))
              .map(owned -> owned.getKey() + " (" + owned.getValue() + ")")
              .collect(joining(", "));
      if (!others.isEmpty()) {
        throw denied(deed, "it holds files or folders of " + others);
      }
    }
  }

  /** Takes an entry's name away, so that it can be given another. */
  Link.Builder take(FilePath path) throws RoostException {
    Place place = detach(path);
    keepInHistory(place, false);
    return place.link.toBuilder();
  }

  /** Gives a moved or restored entry its new name. */
  void arrive(FilePath path, Link.Builder link) throws RoostException {
    put(path, link);
    Rights.of(store, actor).requireNotGivenAway(link.getOwner(), path);
  }

  /** Names a new folder above an entry that {@link #arrive} will name, which saves the totals. */
  void putParent(FilePath path, Link.Builder folder) throws RoostException {
    var _ = link(path, folder, FolderKind.PLAIN);
  }

  void put(FilePath path, Link.Builder link) throws RoostException {
    if (actor.format() >= 6) {
      link.setMovedMillis(actor.millis());
    }
    byte[] key = link(path, link, FolderKind.PLAIN);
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

  private Place find(FilePath path) throws RoostException {
    return path.isRoot() ? new Place(root, "", rootLink()) : placesDownTo(path).getLast();
  }

  private List<Place> placesDownTo(FilePath path) throws RoostException {
    var _ = tree.get(path);
    List<Place> places = new ArrayList<>();
    Link link = rootLink();
    for (String name : path.names()) {
      if (link.getSnapshot() != 0) {
        throw Snapshots.readOnly(path.prefix(places.size()));
      }
      places.add(new Place(link.getFolder(), name, requireNonNull(descend(link, name))));
      link = places.getLast().link;
    }
    totals.save();
    return places;
  }

  private Link rootLink() {
    return Link.newBuilder().setFolder(root).build();
  }

  /** A hidden folder with only this entry. */
  private long binFor(Place place) {
    long bin = newHiddenFolder();
    store.put(key(bin, place.name), place.link.toByteArray());
    return bin;
  }

  /**
   * Copies the link for snapshots, and stores a grant, so that the totals are true wherever
   * something changes.
   */
  private @Nullable Link descend(Link folder, String name) {
    Link stored = tree.storedChild(folder.getFolder(), name);
    if (stored == null) {
      return null;
    }
    if (frozen != null) {
      stored = frozen.preserve(folder.getFolder(), name, stored, this::newHiddenFolder);
    }
    Link link = Grants.inherit(folder, stored);
    if (link.getGranted() != stored.getGranted()) {
      storeGranted(key(folder.getFolder(), name), link);
    }
    noteName(key(folder.getFolder(), name), link, name);
    return link;
  }

  private void noteName(byte[] key, Link link, String name) {
    if (link.hasFolder() && actor.format() >= Rights.SINCE_FORMAT) {
      totals.noteName(key, link.getFolder(), name);
    }
  }

  private void storeGranted(byte[] key, Link link) {
    store.put(key, link.toByteArray());
    if (link.hasFolder()) {
      totals.grant(link);
    }
  }

  /** Returns the ids of the folders from the root down to it. */
  private List<Long> makeFolder(FilePath path, FolderKind kind) throws RoostException {
    totals.saveIfMuch();
    if (knownFolders.size() > MOST_KNOWN_FOLDERS) {
      knownFolders.clear();
    }
    Link folder = rootLink();
    List<Long> way = new ArrayList<>(List.of(root));
    for (int depth = 0; depth < path.names().size(); depth++) {
      Link parent = folder;
      folder =
          knownFolders.computeIfAbsent(
              new Name(parent.getFolder(), path.names().get(depth)),
              next -> descendOrMake(parent, next.name, kind));
      if (folder.hasFile()) {
        throw fileInTheWay(path.prefix(depth + 1));
      }
      if (folder.getSnapshot() != 0) {
        throw Snapshots.readOnly(path.prefix(depth + 1));
      }
      way.add(folder.getFolder());
    }
    return way;
  }

  private Link descendOrMake(Link parent, String name, FolderKind kind) {
    Link link = descend(parent, name);
    return link != null
        ? link
        : add(
            key(parent.getFolder(), name),
            name,
            actor.newLink().setFolder(newHiddenFolder()).setKind(kind));
  }

  /** Returns the link's key. */
  private byte[] link(FilePath path, Link.Builder target, FolderKind parents)
      throws RoostException {
    if (path.isRoot()) {
      throw exists(path);
    }
    List<Long> way = makeFolder(path.parent(), parents);
    byte[] key = key(way.getLast(), path.name());
    if (store.get(key) != null) {
      throw exists(path);
    }
    add(key, path.name(), target);
    if (root == Tree.ROOT) {
      feed.came(path);
      if (target.hasFile()) {
        marks.keysOf(way, path).forEach(store::delete);
      }
    }
    return key;
  }

  private Link add(byte[] key, String name, Link.Builder target) {
    Link link = target.setBorn(index).build();
    store.put(key, link.toByteArray());
    totals.came(key, link);
    noteName(key, link, name);
    return link;
  }

  private Place detach(FilePath path) throws RoostException {
    Place place = find(path);
    unlink(place);
    if (root == Tree.ROOT) {
      feed.went(path, place.link);
    }
    totals.save();
    return place;
  }

  private void unlink(Place place) {
    store.delete(place.key());
    if (frozen != null) {
      Trails.unmark(store, place.folder, place.name);
      if (place.link.hasRemoval()) {
        Trails.unmark(store, place.link.getRemoval().getFolder(), Trails.ofRemoval(place.name));
      }
    }
    totals.went(place.key(), place.link);
    knownFolders.clear();
  }

  private void keepInHistory(Place place, boolean removed) {
    byte[] historyKey =
        Children.pastKey(Table.HISTORY, place.folder, place.name.getBytes(UTF_8), index);
    // Leaders of format 5 repeated a key only in the real root, and for links that free nothing.
    boolean firstWins = actor.format() >= FIRST_DEPARTURE_WINS_SINCE_FORMAT || root != Tree.ROOT;
    if (firstWins && place.link.getBorn() == index && store.get(historyKey) != null) {
      // No job has seen this link, and the row is that of the one which it replaced.
      if (removed) {
        discard(binFor(place));
      }
      return;
    }
    store.put(historyKey, place.link.toByteArray());
    Reaper.DEPARTURES.add(
        store,
        Departure.newBuilder()
            .setGone(index)
            .setHistoryKey(ByteString.copyFrom(historyKey))
            .setRemoved(removed)
            .build());
  }

  private RoostException denied(String deed, String reason) {
    return new RoostException(
        ErrorCode.DENIED,
        "Cannot %s: %s, and you are %s. Nothing was changed. Ask the owner or an admin"
            .formatted(deed, reason, actor.owner()));
  }

  static byte[] key(long folder, String name) {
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
