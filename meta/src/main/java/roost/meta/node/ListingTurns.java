package roost.meta.node;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.FairGate;

/**
 * Has one listing fill its pages in turns with other {@link LongWork}, and says when they are full.
 * It is never turned away, since it would have to start again. Nor does it wait for memory, which
 * readers may hold for as long as they like: it makes its pages small instead. For one thread.
 */
final class ListingTurns implements AutoCloseable {
  static final int LARGE_PAGE_BYTES = 256 << 10;

  /** The number of connections bounds these. */
  static final int SMALL_PAGE_BYTES = 4 << 10;

  /** A short listing costs no more than a look-up, and waits for no long one. */
  private static final int ENTRIES_WITHOUT_A_TURN = 128;

  /** Well within the time for which a reader waits for a page. */
  private static final Duration SHOW_LIFE_EVERY = Duration.ofSeconds(2);

  interface Reader {
    void showLife() throws RoostException;
  }

  private final LongWork work;
  private final Caller caller;
  private final Reader reader;
  private FairGate.@Nullable Seat seat;
  private boolean hasLargePage;
  private long entries;

  ListingTurns(LongWork work, Caller caller, Reader reader) {
    this.work = work;
    this.caller = caller;
    this.reader = reader;
  }

  void beforeEntry() throws RoostException {
    if (seat == null && ++entries > ENTRIES_WITHOUT_A_TURN) {
      FairGate.Seat place = work.gate.queueToCompute(caller);
      seat = place;
      try {
        while (!place.await(SHOW_LIFE_EVERY)) {
          reader.showLife();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new RoostException(ErrorCode.NOT_LEADER, "The metadata node is stopping", e);
      }
    }
  }

  boolean isFull(long pageBytes) {
    if (!hasLargePage && pageBytes >= SMALL_PAGE_BYTES) {
      hasLargePage = work.largePages.tryAcquire();
    }
    return pageBytes >= (hasLargePage ? LARGE_PAGE_BYTES : SMALL_PAGE_BYTES);
  }

  /** Call it before a page is sent, since its reader may be slow. */
  void endTurn() {
    if (seat != null) {
      seat.close();
      seat = null;
    }
  }

  void pageIsSent() {
    if (hasLargePage) {
      work.largePages.release();
      hasLargePage = false;
    }
  }

  @Override
  public void close() {
    endTurn();
    pageIsSent();
  }
}
