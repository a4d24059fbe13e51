package roost.consensus.notary;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import roost.consensus.admission.History;
import roost.wire.Attestations;
import roost.wire.proto.Attestation;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.NotaryInfo;
import roost.wire.proto.Panel;
import roost.wire.proto.Seating;

/** How one panel of notaries gives way to the next, and what their answers prove. */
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

  /**
   * Why the best log of four may lack a committed entry. Empty if it can't.
   *
   * @param answers by notary, to questions that were sent after all four processes had started
   */
  public static Optional<String> doubt(MemberStatus best, Map<String, Attestation> answers) {
    Set<String> lacking = new TreeSet<>();
    for (Panel panel : namedBy(best.getSeating())) {
      if (panel.getNeeded() == 0) {
        return Optional.of("No worker is known to have kept track of the log");
      }
      List<String> unheard = new ArrayList<>();
      for (NotaryInfo notary : panel.getNotariesList()) {
        Attestation answer = answers.get(notary.getName());
        if (answer == null || !isOfHistory(answer, best)) {
          unheard.add(notary.getName());
        } else if (!holds(best, answer)) {
          return Optional.of(
              "Worker " + notary.getName() + " knows of changes that the running nodes lack");
        }
      }
      if (unheard.size() >= panel.getNeeded()) {
        lacking.addAll(unheard);
      }
    }
    return lacking.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "First start these workers, which may show that nothing is missing: "
                + String.join(", ", lacking));
  }

  /** An emptied notary's is of none. */
  private static boolean isOfHistory(Attestation attested, MemberStatus member) {
    return attested.hasPosition()
        && attested.getOrigin() == History.of(member.getLineage()).origin();
  }

  private static boolean holds(MemberStatus member, Attestation attested) {
    return Attestations.ORDER.compare(attested.getPosition(), member.getLastEntry()) <= 0
        && History.of(member.getLineage()).attest(attested.getPosition()).equals(attested);
  }
}
