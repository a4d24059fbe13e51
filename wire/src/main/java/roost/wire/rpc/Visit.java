package roost.wire.rpc;

import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.access.Caller;

/** What one connection holds of a server between and during its requests. For one thread. */
final class Visit implements AutoCloseable {
  /** Older callers would not wait for the time that they are told. */
  private static final int FIRST_PROTOCOL_WITH_RETRY_TIMES = 6;

  final Link link;
  final Caller caller;
  final Allowance.Share memory;
  final Places.Place place;
  boolean isForemost;
  private FairGate.@Nullable Seat seat;
  private boolean wasTurnedAway;

  Visit(Link link, Caller caller, Places.Place place, Allowance.Share memory) {
    this.place = place;
    this.link = link;
    this.caller = caller;
    this.memory = memory;
  }

  /**
   * Nobody is turned away early twice in a row, so nobody starves. Nor is a stream, whose refusal
   * would cost its connection.
   */
  void pass(FairGate gate, boolean forStream) throws RoostException, InterruptedException {
    boolean insists =
        wasTurnedAway || forStream || link.protocol() < FIRST_PROTOCOL_WITH_RETRY_TIMES;
    wasTurnedAway = true;
    seat = gate.enter(caller, insists);
    wasTurnedAway = false;
  }

  void endRequest() {
    place.idle();
    memory.giveBack();
    leaveGate();
  }

  void leaveGate() {
    if (seat != null) {
      seat.close();
      seat = null;
    }
  }

  @Override
  public void close() {
    endRequest();
    place.close();
  }
}
