package roost.meta;

import java.util.Optional;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.consensus.storage.BufferedTransaction;
import roost.meta.blocks.Blocks;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Topology;
import roost.meta.jobs.EntryMoves;
import roost.meta.jobs.JobRights;
import roost.meta.jobs.QuotaCheck;
import roost.meta.jobs.Removals;
import roost.meta.namespace.Actor;
import roost.meta.namespace.ChangeFeed;
import roost.meta.namespace.FolderShares;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Snapshots;
import roost.meta.namespace.TrashListing;
import roost.meta.objects.ObjectChanges;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.Replaces;
import roost.wire.proto.Reply;

/**
 * Holds users to format 6's rights while the log is still applied by format 5's. The leader tries a
 * command on a copy before it logs it, so a change that is logged in between goes unseen.
 */
public record Rehearsal(View view, Topology topology) {
  public static boolean isNeeded(Command command, int activeFormat) {
    return activeFormat == Rights.SINCE_FORMAT
        && switch (command.getKindCase()) {
          case REMOVE, PURGE, RESTORE, MOVE, TAKE_SNAPSHOT, SHARE, SUBMIT_JOB, CHANGE_OBJECT ->
              true;
          case CREATE_FILES ->
              command.getCreateFiles().getFilesList().stream()
                  .anyMatch(file -> file.getReplaces() != Replaces.NO_FILE);
          default -> false;
        };
  }

  /** The refusal that only the new rights give. It may make a restore name another removal. */
  public Optional<RoostException> objection(Command.Builder command) {
    if (Replies.find(view, command.getId()) != null) {
      return Optional.empty();
    }
    if (command.getRestore().getOrLater()) {
      try {
        chooseRemoval(command);
      } catch (RoostException refusedByBoth) {
        return Optional.empty();
      }
    }
    return denial(command.build(), Rights.GUESTS_SINCE_FORMAT)
        .filter(_ -> denial(command.build(), Rights.SINCE_FORMAT).isEmpty());
  }

  private void chooseRemoval(Command.Builder command) throws RoostException {
    RemovedPart listed = latest(command.build(), Rights.GUESTS_SINCE_FORMAT);
    if (!listed.equals(latest(command.build(), Rights.SINCE_FORMAT))) {
      command.getRestoreBuilder().setPart(listed).clearOrLater();
    }
  }

  private RemovedPart latest(Command restore, int format) throws RoostException {
    return TrashListing.latest(view, Actor.of(restore, format), restore.getRestore().getPart());
  }

  private Optional<RoostException> denial(Command command, int format) {
    try {
      Transaction copy = new BufferedTransaction(view);
      Actor actor = Actor.of(command, format);
      QuotaCheck quotas = new QuotaCheck(copy, actor, command);
      run(command, copy, actor);
      var _ = quotas.enforce(0);
      return Optional.empty();
    } catch (RoostException refusal) {
      return Optional.of(refusal).filter(_ -> refusal.code() == ErrorCode.DENIED);
    }
  }

  private void run(Command command, Transaction copy, Actor actor) throws RoostException {
    long index = MetaState.cluster(view).getLastIndex() + 1;
    switch (command.getKindCase()) {
      case REMOVE -> new Removals(copy, index, actor).remove(command.getRemove());
      case PURGE -> {
        Removals removals = new Removals(copy, index, actor);
        if (command.getPurge().getPath().isEmpty()) {
          removals.purgeParts(command.getPurge());
          return;
        }
        String refusal = removals.purgePath(command.getPurge()).getRefusal();
        if (!refusal.isEmpty()) {
          throw new RoostException(ErrorCode.DENIED, refusal);
        }
      }
      case RESTORE -> new EntryMoves(copy, index, actor).restore(command.getRestore());
      case MOVE -> new EntryMoves(copy, index, actor).move(command.getMove());
      case TAKE_SNAPSHOT -> Snapshots.take(copy, index, actor, command.getTakeSnapshot());
      case SHARE -> FolderShares.apply(copy, actor, command.getShare());
      case SUBMIT_JOB -> JobRights.requireAllowed(copy, actor, command.getSubmitJob().getSpec());
      case CHANGE_OBJECT ->
          new ObjectChanges(copy, index, actor, new Blocks(copy, new Groups(topology, index)))
              .apply(command.getChangeObject(), Reply.newBuilder());
      default ->
          Removals.removeReplaced(
              copy,
              index,
              actor,
              command.getCreateFiles().getFilesList(),
              ChangeFeed.ofEntry(copy, actor.format()));
    }
  }
}
