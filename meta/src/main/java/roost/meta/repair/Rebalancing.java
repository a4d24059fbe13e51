package roost.meta.repair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import roost.meta.repair.Shares.Load;

/**
 * Decides when data is evened out. It begins once some worker has been far from its share for the
 * repair delay, among the same workers, and goes on until all are near or no move helps. Not
 * thread-safe.
 */
final class Rebalancing {
  private static final double FAR = 0.10;
  private static final double NEAR = 0.05;
  private static final int MOST_SEARCHES = 50;

  private final long leastOffBytes;
  private List<String> workers = List.of();
  private long dueSinceMillis;
  private boolean underWay;

  /** The last try with these workers left one far from its share. */
  private boolean stuck;

  private long unevenBytes;

  /** A worker within {@code leastOffBytes} of its share is never far from it. */
  Rebalancing(long leastOffBytes) {
    this.leastOffBytes = leastOffBytes;
  }

  /** What workers lack of their shares, or 0 if no rebalancing is due or under way. */
  long unevenBytes() {
    return unevenBytes;
  }

  void plan(Round round, Shares shares) {
    long now = round.roster.nowMillis();
    List<String> present = shares.loads().stream().map(Load::name).toList();
    boolean due = shares.loads().stream().anyMatch(this::isFar);
    if (!due || !present.equals(workers)) {
      workers = present;
      dueSinceMillis = now;
      stuck = false;
    }
    // A new leader learns from the moves themselves that the last one had begun.
    underWay |= round.rebalancing > 0 || (due && now - dueSinceMillis >= round.delayMillis);
    if (underWay && round.repairing + round.draining == 0) {
      startMoves(round, shares);
      if (round.rebalancing == 0) {
        underWay = false;
        stuck = due;
        dueSinceMillis = now;
      }
    }
    unevenBytes = underWay || (due && !stuck) ? shares.lackingBytes() : 0;
  }

  private boolean isFar(Load load) {
    return load.shareBytes > 0
        && load.offBytes() > Math.max(FAR * load.shareBytes, (double) leastOffBytes);
  }

  private static void startMoves(Round round, Shares shares) {
    List<Load> loads = new ArrayList<>(shares.loads());
    Collections.shuffle(loads, round.random);
    Levelling levelling = new Levelling(round, shares);
    int searches = 0;
    for (Load load : loads) {
      while (load.offBytes() > NEAR * load.shareBytes
          && (load.fill() > 1 || round.hasSlot(load.worker))
          && searches++ < MOST_SEARCHES) {
        Relief move = levelling.bestFor(load);
        if (move == null) {
          break;
        }
        move.start(round, shares);
      }
    }
  }
}
