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

/** The rule by which four members of release 3ae707c4 go on without the fifth. */
final class ReleasedProof {
  private ReleasedProof() {}

  /**
   * Why the best log of four may lack a committed entry. Empty if it can't.
   *
   * @param answers by notary, to questions that were sent after all four processes had started
   */
  static Optional<String> doubt(MemberStatus best, Map<String, Attestation> answers) {
    Set<String> lacking = new TreeSet<>();
    for (Panel panel : Panels.namedBy(best.getSeating())) {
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
