package roost.store.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import roost.wire.Frames;

/**
 * A bounded set of direct buffers, made as they are needed. Callers wait their turn, but not for
 * long: every buffer may be waiting for a peer that has died, and then they get a spare of one
 * frame.
 */
public final class BufferPool {
  public static final int BUFFER_BYTES = 4 * Frames.FULL_BYTES;

  private static final int MOST_SPARES = 512;
  private static final long PATIENCE_NANOS = 1_000_000_000;

  private final Semaphore room;
  private final Semaphore spares = new Semaphore(MOST_SPARES);
  private final Deque<ByteBuffer> free = new ConcurrentLinkedDeque<>();

  /** Whether someone has waited in vain since a buffer was last lent. */
  private volatile boolean stuck;

  public BufferPool(int buffers) {
    room = new Semaphore(buffers, true);
  }

  /** An empty buffer that holds at least a full frame. */
  public ByteBuffer take() throws InterruptedException {
    for (long wait = stuck ? 0 : PATIENCE_NANOS;
        !room.tryAcquire(wait, NANOSECONDS);
        wait = PATIENCE_NANOS) {
      stuck = true;
      if (spares.tryAcquire()) {
        return ByteBuffer.allocate(Frames.FULL_BYTES);
      }
    }
    stuck = false;
    ByteBuffer buffer = free.pollFirst();
    return buffer == null ? ByteBuffer.allocateDirect(BUFFER_BYTES) : buffer.clear();
  }

  /** Whether the buffers have stopped coming back, so that callers live on spares. */
  public boolean isStuck() {
    return stuck;
  }

  public void giveBack(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      free.addFirst(buffer);
      room.release();
    } else {
      spares.release();
    }
  }
}
