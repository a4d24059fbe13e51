package roost.consensus.notary;

import java.util.List;
import java.util.Optional;
import roost.wire.proto.Panel;
import roost.wire.proto.Seating;

/** How one panel of notaries gives way to the next. */
public final class Panels {
  private Panels() {}

  /**
   * The next entry on the way to the wanted panel. It may be logged once the last has committed.
   *
   * <p>Nobody can tell whether a log's last seating committed, or whether a next one did. So each
   * names all who may sit in the one before it and the one after it. That takes three entries, and
   * a change that has begun must be finished.
   */
  public static Optional<Seating> next(Seating last, Panel wanted) {
    Seating.Builder next = last.toBuilder();
    switch (last.getChangeCase()) {
      case INCOMING -> next.setSitting(last.getIncoming()).setOutgoing(last.getSitting());
      case OUTGOING -> next.clearOutgoing();
      case CHANGE_NOT_SET -> {
        if (wanted.equals(last.getSitting())) {
          return Optional.empty();
        }
        next.setIncoming(wanted);
      }
    }
    return Optional.of(next.build());
  }

  /** The panels that must vouch for a log with this last seating. */
  public static List<Panel> namedBy(Seating seating) {
    return switch (seating.getChangeCase()) {
      case INCOMING -> List.of(seating.getSitting(), seating.getIncoming());
      case OUTGOING -> List.of(seating.getSitting(), seating.getOutgoing());
      case CHANGE_NOT_SET -> List.of(seating.getSitting());
    };
  }
}
