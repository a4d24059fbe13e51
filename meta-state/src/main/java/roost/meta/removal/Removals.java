package roost.meta.removal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.Pins;
import roost.meta.namespace.Actor;
import roost.meta.namespace.ChangeFeed;
import roost.meta.namespace.Erasures;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.PastMarks;
import roost.meta.namespace.PurgeMarks;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Touches;
import roost.meta.namespace.Trash;
import roost.meta.namespace.TrashSearch;
import roost.meta.namespace.Tree;
import roost.meta.stored.JobIndex;
import roost.meta.stored.Link;
import roost.meta.tables.Digests;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Purge;
import roost.wire.proto.Purged;
import roost.wire.proto.Remove;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.Replaces;

/** Removes and purges entries, less what running jobs {@link Pins pin}. */
public final class Removals {
  /**
   * A purge's own entry does this much of its erasure, which covers some hundreds of moved files.
   */
  private static final int ERASED_AT_ONCE = 8000;

  /** As a purge's next id: the trash is done, and only snapshots and marks are left. */
  public static final long PAST_THE_TRASH = Long.MAX_VALUE;

  /** The first format in which a purge reaches uploads, the feed and replaced empty files. */
  public static final int THOROUGH_SINCE_FORMAT = 6;

  private final Transaction store;
  private final long index;
  private final Actor actor;
  private final Namespace names;
  private final Trash trash;
  private final JobIndex jobs;

  public Removals(Transaction store, long index, Actor actor) {
    this(store, index, actor, new Namespace(store, index, Tree.ROOT, actor));
  }

  private Removals(Transaction store, long index, Actor actor, Namespace names) {
    this.store = store;
    this.index = index;
    this.actor = actor;
    this.names = names;
    this.trash = new Trash(store, index, actor);
    this.jobs = new JobRecords(store).index();
  }

  public void remove(Remove request) throws RoostException {
    FilePath path = actor.parse(request.getPath());
    if (request.getToTrash()) {
      names.checks().requireRemovable(path, path, request.getRecursive());
      trash.add(path, request.getUnlistedIfNoFiles());

    } else {
      names.checks().requirePurgeable(path, path, request.getRecursive());
      if (actor.format() == 1) {
        names.purgeThroughHistory(path);
      } else {
        markAndErase(path);
        notePurged(List.of(request.getPath()), List.of());
        var _ = erase(ERASED_AT_ONCE);
      }
    }
  }

  /**
   * Removes the files whose places these may take. Any other stays, and refuses its successor.
   * Returns those that are still to be named.
   */
  public static List<NamedFile> removeReplaced(
      Transaction store, long index, Actor actor, List<NamedFile> files, ChangeFeed feed)
      throws RoostException {
    Removals removals = null;
    boolean trashed = false;
    boolean thorough = actor.format() >= THOROUGH_SINCE_FORMAT;
    List<NamedFile> toName = new ArrayList<>(files.size());
    for (NamedFile file : files) {
      toName.add(file);
      if (file.hasOnlyIf()) {
        requireStill(store, actor, FilePath.parseNew(file.getPath()), file.getOnlyIf());
      }
      if (file.getReplaces() == Replaces.NO_FILE) {
        continue;
      }
      if (actor.isTask()) {
        throw new RoostException(ErrorCode.DENIED, "A task replaces no file. Nothing was changed");
      }
      FilePath path = FilePath.parseNew(file.getPath());
      Rights.of(store, actor).requireWritable(path);
      Link old = Tree.current(store).find(path);
      if (old == null || !old.hasFile()) {
        continue;
      }
      if (removals == null) {
        removals =
            new Removals(store, index, actor, new Namespace(store, index, Tree.ROOT, actor, feed));
      }
      boolean empty = old.getFile().getSize() == 0;
      if (empty && file.getData().getSize() == 0) {
        Rights.of(store, actor).requireReadable(path);
        if (thorough && removals.keepsMarker(path, old, file.getData())) {
          toName.removeLast();
          continue;
        }
      }
      if (empty && (thorough || file.getData().getSize() > 0)) {
        removals.names.checks().requireRemovable(path, path, false);
      }
      if (empty && !thorough) {
        removals.names.purge(path, Pins.readers(removals.jobs, path, Long.MAX_VALUE));
      } else if (empty || file.getReplaces() == Replaces.ANY_FILE) {
        // The trash knows a removal by the index of its log entry.
        if (trashed) {
          throw new RoostException(
              ErrorCode.INVALID, "One command can move only one file to the trash");
        }
        removals.remove(Remove.newBuilder().setPath(file.getPath()).setToTrash(true).build());
        trashed = true;
      }
    }
    return toName;
  }

  /**
   * Whether an empty file stays in place of another, as when Spark marks a table again. It stays
   * its owner's, and gets a new time only from her.
   */
  private boolean keepsMarker(FilePath path, Link old, FileData next) throws RoostException {
    if (!old.getFile().getFacts().getHeadersMap().equals(next.getFacts().getHeadersMap())) {
      return false;
    }
    if (names.checks().owns(path, "replace", path)) {
      if (!old.getOwner().equals(actor.owner())) {
        return false;
      }
      names.amend(path, marker -> marker.setFile(next).setSavedMillis(actor.millis()));
    }
    Touches.note(store, path, index);
    return true;
  }

  /** Fails with ALREADY_EXISTS unless the path has the file that starts with this extent. */
  public static void requireStill(View view, Actor actor, FilePath path, Extent first)
      throws RoostException {
    Rights.of(view, actor).requireReadable(path);
    Link link = Tree.current(view).find(path);
    if (link == null || !link.hasFile() || !Frames.firstExtent(link.getFile()).equals(first)) {
      throw new RoostException(ErrorCode.ALREADY_EXISTS, path + " has changed meanwhile");
    }
  }

  /** The leader's own is an expiry, which leaves snapshots as they are. */
  public void purgeParts(Purge request) throws RoostException {
    for (RemovedPart part : request.getPartsList()) {
      trash.requirePurgeable(part, request.getRecursive());
      if (actor.owner().isEmpty()) {
        trash.expire(part, Pins.readers(jobs, part));
      } else {
        trash.purge(part, Pins.readers(jobs, part));
      }
    }
    if (!actor.owner().isEmpty()) {
      notePurged(List.of(), request.getPartsList());
    }
    var _ = erase(ERASED_AT_ONCE);
  }

  private void markAndErase(FilePath path) throws RoostException {
    if (actor.format() >= PurgeMarks.SINCE_FORMAT) {
      PurgeMarks.add(store, actor, path, names.get(path));
      new PastMarks(store, path).addLive();
    }
    names.erase(path, Pins.readers(jobs, path, Long.MAX_VALUE));
  }

  private void notePurged(List<String> paths, List<RemovedPart> parts) throws RoostException {
    if (actor.format() >= THOROUGH_SINCE_FORMAT) {

      ChangeFeed.notePurged(
          store,
          Stream.concat(paths.stream(), parts.stream().map(RemovedPart::getPath)).toList(),
          actor.millis());
    }
  }

  private Set<Long> erase(int budget) throws RoostException {
    return Erasures.run(store, index, actor.millis(), jobs, budget);
  }

  /** The path itself goes last, so that nothing that is restored meanwhile can outlast it. */
  public Purged purgePath(Purge request) throws RoostException {
    long firstErasure = Erasures.end(store);
    if (request.getFromId() == PAST_THE_TRASH) {
      if (marksInRounds()) {
        PastMarks.catchUp(store);
      }
      // The path went in an earlier round, so whatever is there now was saved since.
      return eraseFromSnapshots(request, firstErasure, Purged.newBuilder());
    }
    FilePath path = FilePath.parse(request.getPath());
    boolean recursive = request.getRecursive();
    boolean exists = Tree.current(store).find(path) != null;
    if (exists) {
      names.checks().requirePurgeable(path, path, recursive);
    } else {
      var _ = names.checks().owns(path, "remove", path);
    }
    TrashSearch found = TrashSearch.of(store, actor, path, request);
    Purged.Builder purged = Purged.newBuilder().setDoubtful(found.doubtful());
    try {
      for (RemovedPart part : found.parts()) {
        trash.requirePurgeable(part, recursive);
      }
      purged.setNextId(found.nextId());
    } catch (RoostException refusal) {
      // An admin's repeat finds what went under another name only while the folder is there.
      if (!exists
          || found.nextId() != 0
          || !allHadThePath(found.parts(), path)
          || (recursive && request.getRefuseIfBelow() && found.needsFolder(store, path))) {
        throw refusal;
      }
      purged.setRefusal(refusal.failure().getMessage().replace(" Nothing was changed.", ""));
    }
    if (purged.getRefusal().isEmpty()) {
      PastMarks pastMarks = new PastMarks(store, path);
      for (RemovedPart part : found.parts()) {
        if (actor.format() >= PurgeMarks.SINCE_FORMAT && trash.holds(part)) {
          PurgeMarks.add(store, actor, path, part);
          pastMarks.addRemoved(part);
        }
        trash.purge(part, Pins.readers(jobs, part));
      }
    }
    if (exists && purged.getNextId() == 0) {
      markAndErase(path);
    }
    purged.setAny(!found.parts().isEmpty() || (exists && purged.getNextId() == 0));
    if (purged.getAny()) {
      notePurged(List.of(request.getPath()), found.parts());
    }
    return eraseFromSnapshots(request, firstErasure, purged);
  }

  private Purged eraseFromSnapshots(Purge request, long firstErasure, Purged.Builder purged)
      throws RoostException {
    if (actor.format() >= THOROUGH_SINCE_FORMAT) {
      ByteString purge =
          ByteString.copyFrom(Digests.of((actor.owner() + request.getPath()).getBytes(UTF_8)));
      Erasures.creditTo(store, purge, firstErasure);
      var _ = erase(ERASED_AT_ONCE);
      purged.addAllSnapshots(Erasures.collect(store, purge));
    } else {
      purged.addAllSnapshots(erase(ERASED_AT_ONCE));
    }
    if (purged.getNextId() == 0
        && (Erasures.hasWork(store) || (marksInRounds() && PastMarks.areDue(store)))) {
      purged.setNextId(PAST_THE_TRASH);
    }
    return purged.build();
  }

  private boolean marksInRounds() {
    return actor.format() >= PastMarks.IN_ROUNDS_SINCE_FORMAT;
  }

  private static boolean allHadThePath(List<RemovedPart> parts, FilePath path) {
    return parts.stream().allMatch(part -> (part.getPath() + "/").startsWith(Pins.withSlash(path)));
  }
}
