package roost.store.reconcile;

import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Punches all that can be punched of one file's holes. The kernel reads a page before it zeroes a
 * part of it, so a bad sector at a hole's edge fails the whole hole. Such a page is left to the
 * repair of the neighbour that shares it, which writes all of it anew.
 */
final class PunchRun {
  interface Puncher {
    void punch(Range hole) throws IOException;
  }

  private final long pageBytes;
  private final Puncher puncher;
  private final LongConsumer onSuspect;
  private @Nullable IOException failure;

  /** {@code onSuspect} takes offsets beside the holes that may be unreadable. */
  PunchRun(long pageBytes, Puncher puncher, LongConsumer onSuspect) {
    this.pageBytes = pageBytes;
    this.puncher = puncher;
    this.onSuspect = onSuspect;
  }

  /** Fails in the end if any byte stays. */
  void punchAll(List<Range> holes) throws IOException {
    for (Range hole : holes) {
      try {
        puncher.punch(hole);
      } catch (IOException e) {
        punchInPieces(hole);
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void punchInPieces(Range hole) {
    long firstPage = Math.min(Math.ceilDiv(hole.start(), pageBytes) * pageBytes, hole.end());
    long pagesEnd = Math.max(hole.end() / pageBytes * pageBytes, firstPage);
    if (!punches(firstPage, pagesEnd)) {
      // These need no read, so no sector is to blame.
      return;
    }
    for (Range edge :
        List.of(new Range(hole.start(), firstPage), new Range(pagesEnd, hole.end()))) {
      if (!punches(edge.start(), edge.end())) {
        if (edge.start() % pageBytes != 0) {
          onSuspect.accept(edge.start() - 1);
        }
        if (edge.end() % pageBytes != 0) {
          onSuspect.accept(edge.end());
        }
      }
    }
  }

  private boolean punches(long start, long end) {
    try {
      if (start < end) {
        puncher.punch(new Range(start, end));
      }
      return true;
    } catch (IOException e) {
      failure = e;
      return false;
    }
  }
}
