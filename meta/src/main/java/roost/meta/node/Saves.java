package roost.meta.node;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import roost.wire.Flights;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.IdFloor;
import roost.wire.proto.Replaces;
import roost.wire.proto.Reply;

/**
 * Logs the small saves that wait together as one entry, with one call to the witnesses. If any of
 * them is refused or repeated, that entry changes nothing, and each is logged by itself. See
 * journal/small-closes.md. Thread-safe.
 */
final class Saves {
  private static final int ENTRIES_AT_ONCE = 1;
  private static final int SAVES_PER_ENTRY = 256;
  private static final int MOST_BYTES_OF_A_SAVE = 4096;

  /** The answer is empty if the save must be logged by itself. */
  private record Waiting(Command command, CompletableFuture<Optional<Reply>> answer) {}

  private final Term term;
  private final Proposer proposer;
  private final Flights<Waiting> entries =
      new Flights<>(ENTRIES_AT_ONCE, SAVES_PER_ENTRY, this::log);

  Saves(Term term, Proposer proposer) {
    this.term = term;
    this.proposer = proposer;
  }

  /** The trash and the history know a removal by its entry, so a replacement needs its own. */
  static boolean mayJoin(Command command) {
    return command.hasCreateFiles()
        && command.getSerializedSize() <= MOST_BYTES_OF_A_SAVE
        && command.getCreateFiles().getFilesList().stream()
            .allMatch(file -> file.getReplaces() == Replaces.NO_FILE);
  }

  /** Returns once the save is applied and witnessed, or refused. */
  Reply save(Command.Builder command) throws RoostException, InterruptedException {
    try {
      proposer.admit(command);
    } catch (RoostException refusal) {
      return Reply.newBuilder().setFailure(refusal.failure()).build();
    }
    Waiting save = new Waiting(command.build(), new CompletableFuture<>());
    entries.add(save);
    Optional<Reply> joined = Proposer.await(save.answer);
    return joined.isPresent() ? joined.get() : logAndWitness(command, () -> {});
  }

  private void log(List<Waiting> saves, Runnable makeRoom) {
    try {
      Optional<Reply> answer =
          saves.size() == 1
              ? Optional.of(logAndWitness(saves.getFirst().command.toBuilder(), makeRoom))
              : logJoined(saves, makeRoom);
      saves.forEach(save -> save.answer.complete(answer));
    } catch (RoostException | InterruptedException | RuntimeException e) {
      saves.forEach(save -> save.answer.completeExceptionally(e));
    }
  }

  private Optional<Reply> logJoined(List<Waiting> saves, Runnable makeRoom)
      throws RoostException, InterruptedException {
    IdFloor floor = saves.getFirst().command.getFloor();
    Command.Builder entry = Command.newBuilder().setFloor(floor);
    for (Waiting save : saves) {
      if (!save.command.getFloor().equals(floor)) {
        return Optional.empty();
      }
      entry.getJoinedBuilder().addSaves(save.command.toBuilder().clearFloor());
    }
    return Optional.of(logAndWitness(entry, makeRoom)).filter(reply -> !reply.hasFailure());
  }

  private Reply logAndWitness(Command.Builder entry, Runnable makeRoom)
      throws RoostException, InterruptedException {
    LongConsumer onMajority = term.earlyWitnesses().andThen(_ -> makeRoom.run());
    Reply reply = Proposer.await(proposer.prepareAdmitted(entry).log(onMajority));
    makeRoom.run();
    if (!reply.hasFailure()) {
      term.awaitWitness();
    }
    return reply;
  }
}
