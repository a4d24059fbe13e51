package roost.client.read;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import roost.client.cluster.Pause;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Turns;

/**
 * Bounds the loads that one client runs at once, over all workers. A load that waits here has no
 * buffer yet, and its wait doesn't pass for a slow holder's. Thread-safe.
 */
final class LoadTurns {
  private static final int LOOKS_AT_ONCE = 128;

  /** As many as there are pages for. */
  private static final int SWEEPS_AT_ONCE = (int) Math.max(8, PagePool.AMPLE_PAGES / 8);

  private static final Duration LONGEST_STALL = Duration.ofSeconds(60);
  private static final Turns.Patience PATIENCE = stalled -> stalled > LONGEST_STALL.toNanos();

  enum Kind {
    /** The few frames that a reader asks for. */
    LOOK,
    FIRST_SWEEP,
    LATER_SWEEP
  }

  private final Turns looks = new Turns(LOOKS_AT_ONCE, () -> !PagePool.scarce());
  private final Turns sweeps = new Turns(SWEEPS_AT_ONCE, () -> !PagePool.scarce());

  Turns.Turn await(Kind kind) throws IOException {
    try {
      return take(kind).orElseThrow(LoadTurns::stalled);
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }

  /** A scan holds pages until it ends, so while those are scarce no new one gets ahead of it. */
  private Optional<Turns.Turn> take(Kind kind) throws InterruptedException {
    return switch (kind) {
      case LOOK -> looks.take(PATIENCE);
      case FIRST_SWEEP -> sweeps.take(PATIENCE);
      case LATER_SWEEP -> PagePool.scarce() ? sweeps.takeUrgently(PATIENCE) : sweeps.take(PATIENCE);
    };
  }

  private static RoostException stalled() {
    return new RoostException(
        ErrorCode.UNAVAILABLE,
        "The read waited behind thousands of this client's, of which none has succeeded for %d s. Run `roost status`."
            .formatted(LONGEST_STALL.toSeconds()));
  }
}
