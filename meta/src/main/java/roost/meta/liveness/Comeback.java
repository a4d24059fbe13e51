package roost.meta.liveness;

import roost.meta.blocks.Topology;
import roost.wire.health.HealthView;
import roost.wire.health.Status;
import roost.wire.health.Vitals;
import roost.wire.proto.WorkerInfo;

/**
 * Tells whether many workers are on their way back, as after a power cut. Most groups then have one
 * live holder for a while, and copying them would only slow the rest. Not thread-safe.
 *
 * <p>Only a return that leaves fewer workers away than before counts, so one that keeps coming and
 * going can't hold up repair.
 */
public final class Comeback {
  /** Two are ordinary failures. */
  private static final int FEWEST_AWAY = 3;

  private static final int FEWEST_AWAY_PERCENT = 10;

  private final Topology topology;
  private final Roster roster;
  private final long patienceMillis;
  private long returnsSeen;
  private long startsBefore;
  private long fewestAway = Long.MAX_VALUE;
  private long endsAtMillis;
  private boolean seemedDeaf;

  /** A comeback is over once no worker has returned for {@code patienceMillis}. */
  public Comeback(Topology topology, Roster roster, long patienceMillis) {
    this.topology = topology;
    this.roster = roster;
    this.patienceMillis = patienceMillis;
  }

  /** As of the last {@link #look}. */
  public boolean isUnderWay() {
    return roster.nowMillis() < endsAtMillis;
  }

  public void look() {
    int all = 0;
    long away = 0;
    for (WorkerInfo worker : topology.workersInUse()) {
      all++;
      String name = worker.getName();
      away += !roster.isLive(name) && !isPlanned(name) && roster.holdsData(name) ? 1 : 0;
    }
    boolean many = away >= Math.max(FEWEST_AWAY, all * FEWEST_AWAY_PERCENT / 100);
    if (away == 0 || !(many || isUnderWay())) {
      endsAtMillis = 0;
      fewestAway = Long.MAX_VALUE;
      startsBefore = roster.starts();
    } else if (roster.returns() > returnsSeen && away < fewestAway) {
      endsAtMillis = roster.nowMillis() + patienceMillis;
      fewestAway = away;
    }
    if (away < FEWEST_AWAY && roster.starts() == startsBefore) {
      // The others were only out of reach, so these two are not still booting.
      endsAtMillis = Math.min(endsAtMillis, roster.nowMillis() + Vitals.FIRST_CONTACT_MILLIS);
    }
    returnsSeen = roster.returns();
    boolean deaf = many && seemsDeaf();
    if (deaf && !seemedDeaf) {
      endsAtMillis =
          Math.max(
              endsAtMillis,
              roster.nowMillis() + Math.min(patienceMillis, HealthView.MASS_PATIENCE_MILLIS));
    }
    seemedDeaf = deaf;
  }

  private boolean seemsDeaf() {
    return HealthView.isMass(
        topology.workersInUse().stream()
            .filter(each -> roster.status(each.getName()) == Status.SILENT)
            .filter(each -> !isPlanned(each.getName())));
  }

  private boolean isPlanned(String worker) {
    return roster.inMaintenance().contains(worker);
  }
}
