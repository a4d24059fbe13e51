package roost.store.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import roost.wire.Frames;

/**
 * A bounded set of direct buffers, made as they are needed. Callers wait their turn, but not for
 * long: every buffer may be waiting for a peer that has died, and then they get a spare of one
 * frame.
 *
 * <p>A stream holds one spare at most, so the server's limit on connections bounds them. They lie
 * outside the heap, and each is smaller than what the kernel keeps for its stream's socket.
 */
public final class BufferPool {
  public static final int BUFFER_BYTES = 4 * Frames.FULL_BYTES;

  private static final long PATIENCE_NANOS = 1_000_000_000;

  private final Semaphore room;
  private final Deque<ByteBuffer> free = new ConcurrentLinkedDeque<>();
  private final Deque<ByteBuffer> freeSpares = new ConcurrentLinkedDeque<>();
  private final Map<ByteBuffer, Arena> spares =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /** Whether someone has waited in vain since a buffer was last lent. */
  private volatile boolean stuck;

  public BufferPool(int buffers) {
    room = new Semaphore(buffers, true);
  }

  /** An empty buffer that holds at least a full frame. */
  public ByteBuffer take() throws InterruptedException {
    if (!room.tryAcquire(stuck ? 0 : PATIENCE_NANOS, NANOSECONDS)) {
      stuck = true;
      ByteBuffer spare = freeSpares.pollFirst();
      return spare == null ? newSpare() : spare.clear();
    }
    stuck = false;
    discardASpare();
    ByteBuffer buffer = free.pollFirst();
    return buffer == null ? ByteBuffer.allocateDirect(BUFFER_BYTES) : buffer.clear();
  }

  @SuppressWarnings("MustBeClosedChecker") // By discardASpare.
  private ByteBuffer newSpare() {
    Arena arena = Arena.ofShared();
    ByteBuffer spare = arena.allocate(Frames.FULL_BYTES).asByteBuffer();
    spares.put(spare, arena);
    return spare;
  }

  private void discardASpare() {
    ByteBuffer spare = freeSpares.pollLast();
    if (spare != null) {
      Objects.requireNonNull(spares.remove(spare)).close();
    }
  }

  /** Whether the buffers have stopped coming back, so that callers live on spares. */
  public boolean isStuck() {
    return stuck;
  }

  public void giveBack(ByteBuffer buffer) {
    if (buffer.capacity() == BUFFER_BYTES) {
      free.addFirst(buffer);
      room.release();
    } else {
      freeSpares.addFirst(buffer);
    }
  }
}
