package roost.client.write;

import java.lang.ref.Cleaner;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;
import roost.wire.Numbers;

/**
 * The bytes of a file that may stay small. Any may keep a frame's worth on the heap, and those that
 * keep more share a process's room. For one thread at a time.
 */
final class SmallStart {
  /** Half of the heap, since each file that finds none keeps a pipeline open on three workers. */
  private static final Semaphore ROOM_KIB =
      new Semaphore((int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 2 / 1024));

  /** Gives back the room of streams that a program has dropped unclosed. */
  private static final class Dropped {
    static final Cleaner CLEANER = Cleaner.create();
  }

  private final Semaphore roomKib;
  private final AtomicInteger takenKib = new AtomicInteger();
  private byte[] kept = {};
  private int size;
  private Cleaner.@Nullable Cleanable giveBack;

  SmallStart() {
    this(ROOM_KIB);
  }

  SmallStart(Semaphore roomKib) {
    this.roomKib = roomKib;
  }

  /** False if there is no room for them. */
  boolean add(byte[] bytes, int offset, int length) {
    if (length > SmallFiles.LARGEST_BYTES - size || !growTo(size + length)) {
      return false;
    }
    System.arraycopy(bytes, offset, kept, size, length);
    size += length;
    return true;
  }

  /** No copy stays beside them. */
  byte[] bytes() {
    if (kept.length > size) {
      kept = Arrays.copyOf(kept, size);
    }
    return kept;
  }

  void release() {
    kept = new byte[0];
    size = 0;
    if (giveBack != null) {
      giveBack.clean();
      giveBack = null;
    }
  }

  private boolean growTo(int wanted) {
    if (wanted <= kept.length) {
      return true;
    }
    boolean isFree = wanted <= Frames.DATA_BYTES;
    int ample =
        isFree
            ? Math.min(2 * kept.length, Frames.DATA_BYTES)
            : Math.min(kept.length + kept.length / 8, SmallFiles.LARGEST_BYTES);
    int capacity = Math.max(wanted, ample);
    if (!isFree && !take(Numbers.ceilDiv(capacity, 1024) - takenKib.get())) {
      return false;
    }
    kept = Arrays.copyOf(kept, capacity);
    return true;
  }

  private boolean take(int moreKib) {
    if (moreKib > 0 && !roomKib.tryAcquire(moreKib)) {
      return false;
    }
    takenKib.addAndGet(Math.max(0, moreKib));
    if (giveBack == null) {
      Semaphore room = roomKib;
      AtomicInteger taken = takenKib;
      giveBack = Dropped.CLEANER.register(this, () -> room.release(taken.getAndSet(0)));
    }
    return true;
  }
}
