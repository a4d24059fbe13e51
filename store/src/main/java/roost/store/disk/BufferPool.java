package roost.store.disk;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import roost.wire.Frames;

/** A bounded set of direct buffers, made as they are needed. Callers wait their turn. */
public final class BufferPool {
  public static final int BUFFER_BYTES = 4 * Frames.FULL_BYTES;

  private final Semaphore room;
  private final Deque<ByteBuffer> free = new ConcurrentLinkedDeque<>();

  public BufferPool(int buffers) {
    room = new Semaphore(buffers, true);
  }

  public ByteBuffer take() throws InterruptedException {
    room.acquire();
    ByteBuffer buffer = free.pollFirst();
    return buffer == null ? ByteBuffer.allocateDirect(BUFFER_BYTES) : buffer.clear();
  }

  public void giveBack(ByteBuffer buffer) {
    free.addFirst(buffer);
    room.release();
  }
}
