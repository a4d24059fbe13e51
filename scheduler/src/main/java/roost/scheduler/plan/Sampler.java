package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/** Picks one window at a random place in each equal stretch of the input's bytes. Immutable. */
final class Sampler {
  private static final long WINDOW_BYTES = 64 << 10;
  private static final int WINDOWS_PER_REDUCE = 10;
  private static final int FEWEST_WINDOWS = 100;
  private static final int MOST_WINDOWS = 50_000;

  private final boolean splittable;
  private final double stride;

  Sampler(boolean splittable, long inputBytes, int reduces) {
    this.splittable = splittable;
    int windows = Math.clamp((long) WINDOWS_PER_REDUCE * reduces, FEWEST_WINDOWS, MOST_WINDOWS);
    // One reduce needs no boundary, but a job that can't start should still fail before its maps.
    this.stride = (double) Math.max(1, inputBytes) / (reduces == 1 ? 1 : windows);
  }

  /** Gathers the windows that fall in a group's pieces, which follow {@code bytesBefore} others. */
  Sample sample(int group, List<Piece> pieces, long bytesBefore, Spool spool) throws IOException {
    TaskCutter cutter = new TaskCutter(group, spool);
    List<Integer> hits = new ArrayList<>();
    int stretch = (int) (bytesBefore / stride);
    while (positionIn(stretch) < bytesBefore) {
      stretch++;
    }
    long next = positionIn(stretch) - bytesBefore;
    long passed = 0;
    Deque<Piece> left = new ArrayDeque<>(pieces);
    while (!left.isEmpty()) {
      Piece piece = left.remove();
      if (piece.files() > 1 && next < passed + piece.bytes()) {
        piece.singles().reversed().forEach(left::addFirst);
        continue;
      }
      long lastStart = -1;
      for (; next < passed + piece.bytes(); next = positionIn(++stretch) - bytesBefore) {
        Piece window = splittable ? window(piece, next - passed) : piece;
        if (window.start() == lastStart) {
          hits.set(hits.size() - 1, hits.getLast() + 1);
        } else {
          cutter.add(window);
          hits.add(1);
          lastStart = window.start();
        }
      }
      passed += piece.bytes();
    }
    return new Sample(cutter.finish(), hits);
  }

  /** Not seeded by the job's id: the same job on the same input must give the same parts. */
  private long positionIn(int stretch) {
    return (long) ((stretch + new SplittableRandom(stretch).nextDouble()) * stride);
  }

  /**
   * Windows lie on a grid, so that none overlap and each file's start can be drawn. A format looks
   * at the byte before its split, so the later ones start one byte into their frame.
   */
  private static Piece window(Piece piece, long position) {
    long frame = piece.start() + position / WINDOW_BYTES * WINDOW_BYTES;
    long start = frame == 0 ? 0 : Math.min(frame + 1, piece.end() - 1);
    return piece.range(start, Math.min(piece.end(), start + WINDOW_BYTES));
  }
}
