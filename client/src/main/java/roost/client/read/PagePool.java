package roost.client.read;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import roost.wire.Frames;

/** The process's direct buffers for frames, which files and sockets fill without a second copy. */
public final class PagePool {
  public static final int PAGE_BYTES = 16 * Frames.FULL_BYTES;

  /** Direct memory is limited to the heap's size by default, and sockets need their share. */
  static final long AMPLE_PAGES =
      Math.min(Runtime.getRuntime().maxMemory() / 4, 1L << 30) / PAGE_BYTES;

  private static final Deque<ByteBuffer> IDLE = new ArrayDeque<>();
  private static int lent;

  private PagePool() {}

  public static ByteBuffer take() {
    ByteBuffer page;
    synchronized (IDLE) {
      page = IDLE.pollFirst();
    }
    page = page == null ? ByteBuffer.allocateDirect(PAGE_BYTES) : page.clear();
    synchronized (IDLE) {
      lent++;
    }
    return page;
  }

  public static void giveBack(ByteBuffer page) {
    synchronized (IDLE) {
      lent--;
      if (IDLE.size() + lent < AMPLE_PAGES) {
        IDLE.addFirst(page);
      }
    }
  }

  /** Whether readers and writers should keep to the fewest pages that they can work with. */
  public static boolean scarce() {
    synchronized (IDLE) {
      return lent >= AMPLE_PAGES;
    }
  }
}
