package roost.meta.objects;

import java.util.List;
import roost.consensus.Transaction;
import roost.meta.blocks.Blocks;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderQuotas;
import roost.meta.namespace.FolderShares;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Touches;
import roost.meta.namespace.Trash;
import roost.meta.namespace.Tree;
import roost.meta.removal.Removals;
import roost.meta.stored.Link;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Describe;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.FolderKind;
import roost.wire.proto.ObjectFacts;
import roost.wire.proto.Reply;

/** Applies a {@link ChangeObject}. After a refusal, the caller rolls the transaction back. */
public final class ObjectChanges {
  private static final int PLAIN_FOLDERS_GO_SINCE_FORMAT = 8;
  private static final int ANY_WRITER_REPEATS_SINCE_FORMAT = 8;

  private final Transaction store;
  private final long index;
  private final Actor actor;
  private final Namespace names;
  private final Uploads uploads;

  public ObjectChanges(Transaction store, long index, Actor actor, Blocks blocks) {
    this.store = store;
    this.index = index;
    this.actor = actor;
    names = new Namespace(store, index, Tree.ROOT, actor);
    uploads = new Uploads(store, index, actor, blocks);
  }

  public void apply(ChangeObject change, Reply.Builder reply) throws RoostException {
    FilePath path = FilePath.parseNew(change.getPath());
    if (!change.hasAbortUpload()) {
      Rights.of(store, actor).requireWritable(path);
    }
    if (change.hasOnlyIf()) {
      Removals.requireStill(store, actor, path, change.getOnlyIf());
    }
    switch (change.getKindCase()) {
      case MARK_FOLDER -> mark(path);
      case UNMARK_FOLDER -> unmark(path);
      case DELETE_FILE -> {
        if (!names.get(path).hasFile()) {
          throw new RoostException(ErrorCode.NOT_FOUND, path + " is not a file");
        }
        removeWithImpliedFolders(path);
      }
      case DESCRIBE -> describe(path, change.getDescribe());
      case BEGIN_UPLOAD -> reply.setUpload(uploads.begin(path, change.getBeginUpload()));
      case COMPLETE_UPLOAD -> uploads.complete(path, change.getCompleteUpload());
      case ABORT_UPLOAD -> uploads.abort(path, change.getAbortUpload());
      case KIND_NOT_SET -> throw new RoostException(ErrorCode.INVALID, "The change has no kind");
    }
  }

  private void mark(FilePath path) throws RoostException {
    Link before = Tree.current(store).find(path);
    names.markFolder(path, this::isKeyless);
    // Only the first marker holds its rivals back, so that their conditions are checked again.
    if (actor.format() >= Touches.SINCE_FORMAT && before != null && isKeyless(before)) {
      boolean apart = actor.format() >= Touches.MARKERS_SINCE_FORMAT;
      Touches.note(store, apart ? Touches.marker(path) : path, index);
    }
  }

  private void unmark(FilePath path) throws RoostException {
    Link link = names.get(path);
    if (!link.hasFolder()) {
      throw new RoostException(ErrorCode.NOT_FOUND, path + " is not a folder");
    }
    if (Tree.current(store).countUpTo(1, link.getFolder()) == 0) {
      removeWithImpliedFolders(path);
    } else if (link.getKind() == FolderKind.MARKED) {
      names.amend(path, folder -> folder.setKind(FolderKind.IMPLIED));
    }
  }

  /** The folders go to the trash too, since a purge finds earlier removals through them. */
  private void removeWithImpliedFolders(FilePath path) throws RoostException {
    names.checks().requireRemovable(path, path, false);
    FilePath top = names.checks().highestRemovable(path, this::goesWithItsLastEntry);
    names.checks().requireRemovable(top, top, true);
    new Trash(store, index, actor).addByKey(top);
  }

  /** A shared folder and one with a quota stay, as a top one does: their rules would go too. */
  private boolean goesWithItsLastEntry(Link folder) {
    return isKeyless(folder)
        && !FolderShares.isShared(store, folder.getFolder())
        && FolderQuotas.of(store, folder.getFolder()) == null
        && Tree.current(store).countUpTo(2, folder.getFolder()) <= 1;
  }

  /** A client that deletes what it has listed never names such a folder. */
  private boolean isKeyless(Link folder) {
    return actor.format() >= PLAIN_FOLDERS_GO_SINCE_FORMAT
        ? folder.getKind() != FolderKind.MARKED
        : folder.getKind() == FolderKind.IMPLIED;
  }

  private void describe(FilePath path, Describe change) throws RoostException {
    Link link = names.get(path);
    if (!link.hasFile() || !Frames.firstExtent(link.getFile()).equals(change.getFirst())) {
      throw new RoostException(ErrorCode.NOT_FOUND, path + " is another file now");
    }
    FileData.Builder data = link.getFile().toBuilder();
    if (change.hasFacts()) {
      data.getFactsBuilder().clearHeaders().putAllHeaders(change.getFacts().getHeadersMap());
    } else if (change.hasRepeatMd5()) {
      data.getFactsBuilder().setRepeatMd5(change.getRepeatMd5());
    } else {
      data.setLaterMd5(change.getLaterMd5());
    }
    if (actor.format() >= ANY_WRITER_REPEATS_SINCE_FORMAT && isRepeat(change, link.getFile())) {
      // The entry still holds back earlier requests, also if the file is another's.
      Rights.of(store, actor).requireReadable(path);
    } else {
      names.amend(path, file -> file.setFile(data));
    }
  }

  private static boolean isRepeat(Describe change, FileData file) {
    ObjectFacts facts = file.getFacts();
    return change.hasFacts()
        ? change.getFacts().getHeadersMap().equals(facts.getHeadersMap())
        : change.hasRepeatMd5()
            && List.of(facts.getPartsMd5(), facts.getRepeatMd5()).contains(change.getRepeatMd5());
  }
}
