package roost.wire;

import java.util.Comparator;
import roost.wire.proto.Attestation;
import roost.wire.proto.LogPosition;

/** The order in which notaries and metadata nodes put attestations. */
public final class Attestations {
  public static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private Attestations() {}

  /** What a notary keeps. A restore has another origin, and its positions start afresh. */
  public static Attestation furthest(Attestation kept, Attestation told) {
    return told.getOrigin() != kept.getOrigin()
            || ORDER.compare(told.getPosition(), kept.getPosition()) > 0
        ? told
        : kept;
  }
}
