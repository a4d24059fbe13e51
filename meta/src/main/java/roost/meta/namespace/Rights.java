package roost.meta.namespace;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.consensus.View;
import roost.meta.access.Members;
import roost.meta.access.Withdrawals;
import roost.meta.stored.FolderRecord;
import roost.meta.stored.Link;
import roost.meta.stored.Removal;
import roost.meta.stored.SnapshotRecord;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.ReadRight;
import roost.wire.proto.Shares;

/**
 * Works out one person's rights, which only grow on the way down from the root. So the right to a
 * tree is that to its top, and no check walks one. The view must not change meanwhile.
 */
public final class Rights {
  /** The first stored format whose entries are checked. */
  public static final int SINCE_FORMAT = 5;

  /** Earlier formats knew only the owners of single entries. */
  private static final Clearance BEFORE_RIGHTS = new Clearance(true, true, false, false);

  /**
   * An entry, with the clearance for it and for the folder that it is in. Anywhere inside a
   * snapshot, that is the snapshot's own.
   */
  public record Step(Link link, Clearance clearance, long folder, Clearance inFolder) {
    /** What reading it rests on, if she may. */
    public ReadRight.Builder readRight() {
      return link.hasFolder() && link.getSeenIn() == 0
          ? ReadRight.newBuilder().setFolder(link.getFolder())
          : ReadRight.newBuilder().setFolder(folder).setOwn(!inFolder.read());
    }
  }

  /**
   * How far a path leads: to its entry if it is {@code whole}, or else to the last one on its way.
   */
  public record Reach(Step last, boolean whole) {
    /** Of the last folder on the way. */
    Clearance ofFolder() {
      return last.link.hasFolder() ? last.clearance : last.inFolder;
    }
  }

  private record Known(Link link, Clearance clearance) {}

  private final View view;
  private final Tree tree;
  private final String who;
  private final @Nullable Clearance everywhere;
  private final Map<String, Boolean> covering = new HashMap<>();
  private final Map<Long, Known> byFolder = new HashMap<>();

  /** The last path's way. Its neighbours share most of it. */
  private final List<Step> steps = new ArrayList<>();

  private List<String> stepNames = List.of();

  private Rights(View view, Tree tree, String who, @Nullable Clearance everywhere) {
    this.view = view;
    this.tree = tree;
    this.who = who;
    this.everywhere = everywhere;
  }

  /** Fails with DENIED if this owner has been withdrawn. */
  public static Rights of(View view, String who) throws RoostException {
    return in(view, Tree.current(view), who);
  }

  /** Today's shares, with the names of another tree. */
  public static Rights in(View view, Tree tree, String who) throws RoostException {
    if (who.equals(Credential.ADMIN)) {
      return new Rights(view, tree, who, Clearance.FULL);
    }
    if (Withdrawals.has(view, who)) {
      throw Security.withdrawal(who);
    }
    return new Rights(view, tree, who, null);
  }

  public static Rights of(View view, Actor actor) throws RoostException {
    return actor.admin() || actor.format() < SINCE_FORMAT
        ? new Rights(
            view, Tree.current(view), actor.owner(), actor.admin() ? Clearance.FULL : BEFORE_RIGHTS)
        : of(view, actor.owner());
  }

  public boolean readsEverything() {
    return atRoot().read();
  }

  /** Fails with DENIED unless she may read all that is at the path, if anything is. */
  public void requireReadable(FilePath path) throws RoostException {
    Reach reach = reach(path);
    if (!reach.last.clearance.read() && (reach.whole || !reach.ofFolder().mayAdd())) {
      throw Snapshots.idOf(reach.last.link) != 0 && reach.last.clearance.owns()
          ? deniedAtSource(path.toString())
          : denied("read", path);
    }
  }

  /** Fails with DENIED unless she may make an entry at the path, or in the folder that is there. */
  public void requireWritable(FilePath path) throws RoostException {
    if (everywhere == null || new Snapshots(view).anyEver()) {
      requireOutsideSnapshots(path);
    }
    if (everywhere == null && !reach(path).ofFolder().mayAdd()) {
      throw denied("write to", path);
    }
  }

  /** It says so only to those who can see the snapshot. */
  public void requireOutsideSnapshots(FilePath path) throws RoostException {
    var _ = reach(path);
    for (int depth = 1; depth < Math.min(steps.size(), path.names().size()); depth++) {
      if (steps.get(depth).link.getSnapshot() != 0 && steps.get(depth).clearance.maySee()) {
        throw Snapshots.readOnly(path.prefix(depth));
      }
    }
  }

  /**
   * An entry in the root is its owner's alone, so moving another's there gives away all it holds.
   */
  void requireNotGivenAway(String owner, FilePath to) throws RoostException {
    if (to.names().size() == 1 && !owner.equals(who) && !(atRoot().read() && atRoot().write())) {
      throw new RoostException(
          ErrorCode.DENIED,
          "Cannot put it at %s: it is not your own, and at the top only its owner would have rights to it. Nothing was changed. Put it inside a folder of yours, such as a new one"
              .formatted(to));
    }
  }

  /** As {@link #requireWritable}, but a folder that she can read is there already. */
  void requireMakeable(FilePath folder) throws RoostException {
    if (everywhere == null) {
      Reach reach = reach(folder);
      if (!reach.whole || !reach.last.clearance.read()) {
        requireWritable(folder);
      }
    }
  }

  /**
   * Whether she owns the entry, rather than only writing beside it. Fails with DENIED if she does
   * neither.
   */
  boolean owns(Reach reach, String deed, FilePath shown) throws RoostException {
    Step last = reach.last;
    boolean allowed =
        reach.whole
            ? last.clearance.owns() || (last.inFolder.write() && last.clearance.read())
            : reach.ofFolder().mayAdd();
    if (!allowed) {
      throw denied(deed, shown);
    }
    return last.clearance.owns();
  }

  public Reach reach(FilePath path) {
    if (steps.isEmpty()) {
      Clearance root = atRoot();
      steps.add(new Step(Link.newBuilder().setFolder(Tree.ROOT).build(), root, Tree.ROOT, root));
    }
    List<String> names = path.names();
    int shared = 0;
    while (shared < Math.min(steps.size() - 1, names.size())
        && names.get(shared).equals(stepNames.get(shared))) {
      shared++;
    }
    steps.subList(shared + 1, steps.size()).clear();
    stepNames = names;
    return follow(steps, names.subList(shared, names.size()));
  }

  /** The log index since which a path has lain in a folder of hers. Above all if it doesn't. */
  public long ownedSince(FilePath path) {
    return way(path).stream()
        .filter(step -> step.clearance.owns())
        .mapToLong(step -> step.link.getBorn())
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** The entries on the way to a path, the root first. */
  List<Step> way(FilePath path) {
    var _ = reach(path);
    return List.copyOf(steps);
  }

  /**
   * For a place in the trash, where an entry has the rights of the folder that it was removed from.
   */
  Reach reachRemoved(Link top, List<String> below) {
    Removal removal = top.getRemoval();
    Clearance from =
        removal.hasFolder() ? ofFolder(removal.getFolder(), removal.getPath()) : atRoot();
    return follow(
        new ArrayList<>(List.of(new Step(top, into(from, top), Trash.FOLDER, from))), below);
  }

  private Reach follow(List<Step> way, List<String> names) {
    for (String name : names) {
      Step last = way.getLast();
      Link link = last.link.hasFile() ? null : tree.child(last.link, name);
      if (link == null) {
        return new Reach(last, false);
      }
      long folder = last.link.getSeenIn() == 0 ? last.link.getFolder() : last.folder;
      way.add(new Step(link, into(last.clearance, link), folder, last.clearance));
    }
    return new Reach(way.getLast(), true);
  }

  /**
   * For a folder wherever it is now, in the trash too.
   *
   * @param hint a path that may have the names of the folders above it, or empty
   */
  public Clearance ofFolder(long folder, String hint) {
    Link root = Link.newBuilder().setFolder(Tree.ROOT).build();
    Deque<Long> unknown = new ArrayDeque<>();
    Long next = folder;
    while (everywhere == null && next != null && next != Tree.ROOT && !byFolder.containsKey(next)) {
      unknown.push(next);
      byFolder.put(next, new Known(root, Clearance.NONE));
      next = Lineage.above(view, next);
    }
    // A purged folder gives no right, whether or not it has been reaped.
    while (next == null
        && !unknown.isEmpty()
        && !Trash.isTop(FolderTotals.read(view, unknown.element()))) {
      byFolder.remove(unknown.pop());
    }
    // What has lost its place has only the rights of the root.
    Known known =
        next == null
            ? new Known(root, plus(atRoot(), Shares.getDefaultInstance()))
            : byFolder.getOrDefault(next, new Known(root, atRoot()));
    List<String> names = List.of(hint.split("/"));
    for (long id : unknown) {
      FolderRecord record = FolderTotals.read(view, id);
      Clearance above = known.clearance;
      boolean ownerMatters =
          !above.owns() && (above.mayAdd() || isNamed(FolderShares.of(view, id).getWritersList()));
      Link stored =
          ownerMatters || !record.getName().isEmpty()
              ? linkTo(view, id, record, names)
              : Link.newBuilder().setFolder(id).build();
      Link link = below(known.link, stored);
      known = new Known(link, into(above, link));
      byFolder.put(id, known);
    }
    return known.clearance;
  }

  /**
   * The folders from the top down to this one, through removals too. Empty if one of them has been
   * purged.
   */
  static List<Link> wayTo(View view, long folder, String hint) {
    List<Long> ids = new ArrayList<>(FolderShares.above(view, folder)).reversed();
    List<Link> way = new ArrayList<>();
    if (ids.contains(Tree.ROOT)) {
      for (long id : Stream.concat(ids.stream().skip(1), Stream.of(folder)).toList()) {
        Link stored = linkTo(view, id, FolderTotals.read(view, id), List.of(hint.split("/")));
        way.add(way.isEmpty() ? stored : below(way.getLast(), stored));
      }
    }
    return way;
  }

  /** A change of owner doesn't reach what was removed before it. */
  private static Link below(Link folder, Link stored) {
    return stored.hasRemoval() ? stored : Grants.inherit(folder, stored);
  }

  /** Reading a snapshot takes this, beside the right to read where it lies. */
  public boolean mayReadSourceOf(long snapshot) {
    SnapshotRecord record = new Snapshots(view).find(snapshot);
    return record != null && (record.getEmptied() || ofFolder(record.getSource(), "").read());
  }

  /** A folder that only earlier formats have changed doesn't know its name. */
  private static Link linkTo(View view, long id, FolderRecord folder, List<String> likelyNames) {
    String own = Trash.isTop(folder) ? Trash.nameOf(folder) : folder.getName();
    Tree now = Tree.current(view);
    for (String name : own.isEmpty() ? likelyNames : List.of(own)) {
      Link link = now.storedChild(folder.getParent(), name);
      if (link != null && link.getFolder() == id) {
        return link;
      }
    }
    try (Children siblings = now.children(folder.getParent(), Tree.FIRST_NAME)) {
      for (Children.Child next = siblings.next(); next != null; next = siblings.next()) {
        if (next.link.isFolder && next.link.parse().getFolder() == id) {
          return next.link.parse();
        }
      }
    }
    return Link.newBuilder().setFolder(id).build();
  }

  private Clearance atRoot() {
    if (everywhere != null) {
      return everywhere;
    }
    Clearance shared = plus(Clearance.NONE, FolderShares.of(view, Tree.ROOT));
    return new Clearance(shared.read(), shared.write(), false, true);
  }

  Clearance into(Clearance folder, Link entry) {
    Clearance here = entry.getSeenIn() == 0 ? grown(folder, entry) : folder;
    return entry.getSnapshot() == 0 || (here.read() && mayReadSourceOf(entry.getSnapshot()))
        ? here
        : new Clearance(false, false, here.owns(), false);
  }

  /** What she made in another's folder is hers only for as long as she may write there. */
  private Clearance grown(Clearance folder, Link entry) {
    if (everywhere != null || folder.owns()) {
      return folder;
    }
    boolean mayGrow = entry.hasFolder() && !(folder.read() && folder.write());
    Clearance shared =
        plus(
            folder,
            mayGrow ? FolderShares.of(view, entry.getFolder()) : Shares.getDefaultInstance());
    boolean hers = !who.isEmpty() && entry.getOwner().equals(who);
    return hers && (folder.isRoot() || shared.write()) ? Clearance.FULL : shared;
  }

  private Clearance plus(Clearance above, Shares shares) {
    return new Clearance(
        above.read() || isNamed(shares.getReadersList()),
        above.write() || isNamed(shares.getWritersList()),
        false,
        false);
  }

  boolean isNamed(List<String> names) {
    for (String name : names) {
      if (covering.computeIfAbsent(name, _ -> Members.covers(view, name, who))) {
        return true;
      }
    }
    return false;
  }

  public RoostException deniedAtSource(String path) {
    return new RoostException(
        ErrorCode.DENIED,
        "Cannot read %s: you are %s, and lack the right to read the source of a snapshot there. That folder's owner or an admin can give it with `roost share`"
            .formatted(path, who));
  }

  /** The same whether or not anything is at the path. */
  RoostException denied(String deed, FilePath path) {
    return new RoostException(
        ErrorCode.DENIED,
        "Cannot %s %s: you are %s, and lack that right. Nothing was changed. The folder's owner or an admin can give it with `roost share`"
            .formatted(deed, path, who));
  }
}
