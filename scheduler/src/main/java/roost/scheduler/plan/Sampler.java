package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import roost.wire.FileRuns;

/** Picks one window at a random place in each equal stretch of the input's bytes. Immutable. */
final class Sampler {
  private static final long WINDOW_BYTES = 64 << 10;
  private static final int FEWEST_PER_REDUCE = 10;

  /** A tenth of a cohort's bytes may give most of its records (journal/weighted-sample.md). */
  private static final int MOST_PER_REDUCE = 30;

  /** Between those two, a window's seeks may cost about a fortieth of the reading. */
  private static final long INPUT_BYTES_PER_WINDOW = 32 << 20;

  private static final int FEWEST_WINDOWS = 100;
  private static final int MOST_WINDOWS = 100_000;

  /** A task reads one window at a time, so few groups need several each (journal/disk-queue.md). */
  private static final int WINDOWS_PER_TASK = 8;

  private final boolean splittable;
  private final double stride;

  Sampler(boolean splittable, long inputBytes, int reduces) {
    this.splittable = splittable;
    long wanted =
        Math.clamp(
            inputBytes / INPUT_BYTES_PER_WINDOW,
            (long) FEWEST_PER_REDUCE * reduces,
            (long) MOST_PER_REDUCE * reduces);
    int windows = Math.clamp(wanted, FEWEST_WINDOWS, MOST_WINDOWS);
    // One reduce needs no boundary, but a job that can't start should still fail before its maps.
    this.stride = (double) Math.max(1, inputBytes) / (reduces == 1 ? 1 : windows);
  }

  /** Gathers the windows that fall in a group's pieces, which follow {@code bytesBefore} others. */
  Sample sample(int group, List<Piece> pieces, long bytesBefore, Spool spool) throws IOException {
    Draw draw = new Draw(new TaskCutter(group, splittable, spool), bytesBefore);
    for (Piece piece : pieces) {
      if (piece.files() == 1) {
        draw.fromFile(piece);
      } else {
        draw.fromRun(piece);
      }
    }
    return new Sample(draw.cutter.finish(), draw.hits);
  }

  /** Passes over pieces in order. Positions count from the start of the whole input. */
  private final class Draw {
    final TaskCutter cutter;
    final List<Integer> hits = new ArrayList<>();
    private long passed;
    private int stretch;
    private long next;

    Draw(TaskCutter cutter, long bytesBefore) {
      this.cutter = cutter;
      passed = bytesBefore;
      stretch = (int) (bytesBefore / stride);
      next = positionIn(stretch);
      while (next < bytesBefore) {
        next = positionIn(++stretch);
      }
    }

    void fromRun(Piece piece) throws IOException {
      long end = passed + piece.bytes();
      FileRuns.Cursor run = piece.cursor();
      for (int place = 0; next < end && run.next(); place++) {
        if (next < passed + run.length()) {
          fromFile(piece.single(run, place));
        } else {
          passed += run.length();
        }
      }
      passed = end;
    }

    void fromFile(Piece piece) throws IOException {
      long lastStart = -1;
      for (; next < passed + piece.bytes(); next = positionIn(++stretch)) {
        Piece window = splittable ? window(piece, next - passed) : piece;
        if (window.start() == lastStart) {
          hits.set(hits.size() - 1, hits.getLast() + 1);
        } else {
          cutter.add(window);
          hits.add(1);
          if (hits.size() % WINDOWS_PER_TASK == 0) {
            cutter.endTask();
          }
          lastStart = window.start();
        }
      }
      passed += piece.bytes();
    }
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
