package roost.meta.node;

import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.FairGate;

/**
 * Has one listing fill its pages in turns with the other long ones. Virtual threads are not
 * preempted, so a few of them would otherwise keep every other request, heartbeats too, from the
 * cores. For one thread.
 */
final class ListingTurns implements AutoCloseable {
  /** A short listing costs no more than a look-up, and waits for no long one. */
  private static final int ENTRIES_WITHOUT_A_TURN = 128;

  private final FairGate gate;
  private final Caller caller;
  private FairGate.@Nullable Seat seat;
  private long entries;

  ListingTurns(FairGate gate, Caller caller) {
    this.gate = gate;
    this.caller = caller;
  }

  /** Leaves half of the cores to other requests. */
  static FairGate newGate() {
    return new FairGate(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
  }

  void beforeEntry() throws RoostException {
    if (seat == null && ++entries > ENTRIES_WITHOUT_A_TURN) {
      try {
        seat = gate.enterToCompute(caller);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new RoostException(ErrorCode.NOT_LEADER, "The metadata node is stopping", e);
      }
    }
  }

  /** Call it before a page is sent, since its reader may be slow. */
  void endTurn() {
    if (seat != null) {
      seat.close();
      seat = null;
    }
  }

  @Override
  public void close() {
    endTurn();
  }
}
