package roost.client.write;

import java.io.ByteArrayOutputStream;
import java.lang.ref.Cleaner;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;

/**
 * The bytes of a file that may stay small. Any may keep a frame's worth on the heap, and only so
 * many in a process keep more. For one thread at a time.
 */
final class SmallStart {
  /** Their closes make a copy, so they may take a quarter of the heap. */
  private static final Semaphore LARGER =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() / 8 / SmallFiles.LARGEST_BYTES));

  /** Gives back the places of streams that a program has dropped unclosed. */
  private static final class Dropped {
    static final Cleaner CLEANER = Cleaner.create();
  }

  private ByteArrayOutputStream kept = new ByteArrayOutputStream();
  private Cleaner.@Nullable Cleanable place;

  /** False if there is no room for them. */
  boolean add(byte[] bytes, int offset, int length) {
    long size = (long) kept.size() + length;
    boolean fits = size <= Frames.DATA_BYTES || (size <= SmallFiles.LARGEST_BYTES && hasPlace());
    if (fits) {
      kept.write(bytes, offset, length);
    }
    return fits;
  }

  byte[] bytes() {
    return kept.toByteArray();
  }

  void release() {
    kept = new ByteArrayOutputStream(0);
    if (place != null) {
      place.clean();
      place = null;
    }
  }

  private boolean hasPlace() {
    if (place == null && LARGER.tryAcquire()) {
      place = Dropped.CLEANER.register(this, LARGER::release);
    }
    return place != null;
  }
}
