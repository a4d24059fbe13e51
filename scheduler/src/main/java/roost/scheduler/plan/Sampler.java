package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Picks one window at a random place in each equal stretch of the input's bytes. */
final class Sampler {
  private static final long WINDOW_BYTES = 64 << 10;
  private static final int WINDOWS_PER_REDUCE = 10;
  private static final int FEWEST_WINDOWS = 100;
  private static final int MOST_WINDOWS = 50_000;

  /** Not the job's id: the same job on the same input must give the same parts. */
  private static final long SEED = 0x526f6f7374L;

  private final Random random = new Random(SEED);
  private final TaskCutter cutter;
  private final boolean splittable;
  private final double stride;
  private final List<Integer> hits = new ArrayList<>();
  private int stretch;
  private long nextPosition;
  private long passedBytes;

  Sampler(Spool spool, boolean splittable, long inputBytes, int reduces) {
    this.cutter = new TaskCutter(spool);
    this.splittable = splittable;
    int windows = Math.clamp((long) WINDOWS_PER_REDUCE * reduces, FEWEST_WINDOWS, MOST_WINDOWS);
    this.stride = (double) Math.max(1, inputBytes) / windows;
    advance();
  }

  /** Gathers the windows that fall in these pieces into a task. */
  void sample(int group, List<Piece> pieces) throws IOException {
    for (Piece piece : pieces) {
      long lastStart = -1;
      for (; nextPosition < passedBytes + piece.bytes(); advance()) {
        Piece window = splittable ? window(piece, nextPosition - passedBytes) : piece;
        if (window.start() == lastStart) {
          hits.set(hits.size() - 1, hits.getLast() + 1);
        } else {
          cutter.add(group, window);
          hits.add(1);
          lastStart = window.start();
        }
      }
      passedBytes += piece.bytes();
    }
    cutter.endTask(group);
  }

  /** Windows lie on a grid, so that none overlap and each file's start can be drawn. */
  private static Piece window(Piece piece, long position) {
    long start = piece.start() + position / WINDOW_BYTES * WINDOW_BYTES;
    return piece.range(start, Math.min(piece.end(), start + WINDOW_BYTES));
  }

  private void advance() {
    nextPosition = (long) ((stretch++ + random.nextDouble()) * stride);
  }

  Sample finish() {
    return new Sample(cutter.tasks(), hits);
  }
}
