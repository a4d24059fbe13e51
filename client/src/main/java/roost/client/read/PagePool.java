package roost.client.read;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;

/** The process's direct buffers for frames, which files and sockets fill without a second copy. */
public final class PagePool {
  public static final int PAGE_BYTES = 16 * Frames.FULL_BYTES;

  /** Direct memory is limited to the heap's size by default, and sockets need their share. */
  public static final long AMPLE_PAGES =
      Math.min(Runtime.getRuntime().maxMemory() / 4, 1L << 30) / PAGE_BYTES;

  /** Above the ample pages, so that writers keep their pace while readers are frugal. */
  private static final long MOST_PAGES_FOR_WRITERS = AMPLE_PAGES * 3 / 2;

  /** Even while pages are scarce, since a dropped one is freed only by a collection. */
  private static final long IDLE_PAGES_ALWAYS_KEPT = AMPLE_PAGES / 4;

  private static final Deque<ByteBuffer> IDLE = new ArrayDeque<>();
  private static int lent;

  private PagePool() {}

  public static ByteBuffer take() {
    return Objects.requireNonNull(takeBelow(Long.MAX_VALUE));
  }

  /** Null if the pool is {@link #exhausted}. */
  public static @Nullable ByteBuffer tryTake() {
    return takeBelow(MOST_PAGES_FOR_WRITERS);
  }

  private static @Nullable ByteBuffer takeBelow(long mostLent) {
    ByteBuffer page;
    synchronized (IDLE) {
      if (lent >= mostLent) {
        return null;
      }
      lent++;
      page = IDLE.pollFirst();
    }
    try {
      return page == null ? ByteBuffer.allocateDirect(PAGE_BYTES) : page.clear();
    } catch (OutOfMemoryError e) {
      synchronized (IDLE) {
        lent--;
      }
      throw e;
    }
  }

  public static void giveBack(ByteBuffer page) {
    synchronized (IDLE) {
      lent--;
      if (IDLE.size() + lent < AMPLE_PAGES || IDLE.size() < IDLE_PAGES_ALWAYS_KEPT) {
        IDLE.addFirst(page);
      }
    }
  }

  /** Whether a writer must do with the pages that it has. */
  public static boolean exhausted() {
    synchronized (IDLE) {
      return lent >= MOST_PAGES_FOR_WRITERS;
    }
  }

  /** Whether readers and writers should keep to the fewest pages that they can work with. */
  public static boolean scarce() {
    synchronized (IDLE) {
      return lent >= AMPLE_PAGES;
    }
  }
}
