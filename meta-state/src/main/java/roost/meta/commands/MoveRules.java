package roost.meta.commands;

import java.util.List;
import java.util.stream.Stream;
import roost.meta.audit.AuditTrail;
import roost.meta.audit.Deeds;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.removal.EntryMoves;
import roost.meta.rules.Audit;
import roost.meta.rules.CommandRules;
import roost.meta.rules.Limits;
import roost.meta.rules.LogEntry;
import roost.meta.rules.Published;
import roost.meta.rules.QuotaCheck;
import roost.meta.rules.RightsChange;
import roost.meta.rules.Terms;
import roost.meta.rules.Terms.Frozen;
import roost.meta.rules.Terms.Senders;
import roost.meta.rules.Terms.Witness;
import roost.meta.rules.Terms.Work;
import roost.meta.rules.Touched;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Move;

/** Gives an entry another path, or several entries of one folder. */
record MoveRules(Command command, Move request) implements CommandRules {

  @Override
  public Terms terms() {
    return new Terms(
        Senders.ANALYSTS, Witness.ON_SUCCESS, Frozen.allowedToAdmins(command), Work.BOUNDED);
  }

  @Override
  public void checkLimits() throws RoostException {
    if (request.getOnlyCount() > 0) {
      Limits.checkFiles("One move", moves().stream().map(Move::getTo).toList(), List.of());
    }
  }

  @Override
  public Published published() {
    return Published.NOTHING;
  }

  @Override
  public Touched touched() {
    return request.getOnlyCount() == 0
        ? Touched.moves(request.getFrom(), request.getTo())
        : Touched.changes(
            moves().stream()
                .flatMap(move -> Stream.of(move.getFrom(), move.getTo()))
                .toArray(String[]::new));
  }

  @Override
  public void watchQuotas(QuotaCheck quotas, Actor actor) throws RoostException {
    for (Move move : moves()) {
      quotas.watchArrival(move.getTo(), actor);
    }
  }

  @Override
  public RightsChange apply(LogEntry entry) throws RoostException {
    boolean endedAShare = false;
    for (Move move : moves()) {
      if (request.getOnlyCount() > 0) {
        // Touched has room for only one vacated path.
        AuditTrail.endTenure(entry.store(), entry.index(), FilePath.parse(move.getFrom()));
      }
      endedAShare |= new EntryMoves(entry.store(), entry.index(), entry.actor()).move(move);
    }
    return new RightsChange.Moved(request.getTo(), endedAShare);
  }

  @Override
  public Audit audit() {
    return Audit.of(
        moves().stream().map(move -> Deeds.deed("move", move.getFrom(), move.getTo())).toList());
  }

  private List<Move> moves() {
    return request.getOnlyCount() == 0
        ? List.of(request)
        : request.getOnlyList().stream()
            .map(
                name ->
                    Move.newBuilder()
                        .setFrom(below(request.getFrom(), name))
                        .setTo(below(request.getTo(), name))
                        .build())
            .toList();
  }

  private static String below(String folder, String name) {
    return (folder.endsWith("/") ? folder : folder + "/") + name;
  }
}
