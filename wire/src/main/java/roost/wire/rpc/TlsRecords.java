package roost.wire.rpc;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import roost.wire.access.TlsSession;

/**
 * Drives the JDK's TLS engine over a blocking socket. One thread may read while another writes.
 *
 * <p>Unlike an SSLSocket, it moves several records in a system call, works straight on the caller's
 * buffers, and holds large buffers only while bytes flow.
 */
final class TlsRecords implements TlsSession {
  private static final int BATCH_BYTES = 5 * RECORD_BYTES;
  private static final int QUIET_BYTES = 1 << 10;
  private static final int MOST_OWED_BYTES = 512;
  private static final int ONE_RECORD_BYTES = RECORD_BYTES + 2 * MOST_OWED_BYTES;
  private static final BlockingQueue<ByteBuffer> SPARE_BATCHES = new ArrayBlockingQueue<>(64);

  /** Runs the engine's costly steps, each on the thread that hands it in. */
  interface Tasks {
    void run(Runnable task) throws IOException;
  }

  private final SSLEngine engine;
  private final Tasks tasks;
  private final Transfer receive;
  private final Transfer send;
  private final ReentrantLock writing = new ReentrantLock();

  /**
   * Records that the reader has made, which must precede the next. Its monitor covers each wrap.
   */
  private final ByteArrayOutputStream owed = new ByteArrayOutputStream(0);

  /** What a connection waits with, so that thousands of quiet ones cost little. */
  private final ByteBuffer quiet = ByteBuffer.allocate(QUIET_BYTES).flip();

  private @Nullable ByteBuffer batch;

  /** {@code early} holds what was read ahead from the socket. */
  TlsRecords(SSLEngine engine, Tasks tasks, ByteBuffer early, Transfer receive, Transfer send) {
    this.engine = engine;
    this.tasks = tasks;
    this.receive = receive;
    this.send = send;
    batch = borrow().put(early).flip();
  }

  @Override
  public byte[] shakeHands() throws IOException {
    engine.beginHandshake();
    ByteBuffer nothing = ByteBuffer.allocate(0);
    for (oblige(); engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING; oblige()) {
      unwrap(nothing);
    }
    try {
      // Called by name, since this module is compiled for Java 17.
      return (byte[])
          ExtendedSSLSession.class
              .getMethod("exportKeyingMaterialData", String.class, byte[].class, int.class)
              .invoke(engine.getSession(), BINDING_LABEL, new byte[0], BINDING_BYTES);
    } catch (ReflectiveOperationException e) {
      throw new SSLException("the session has no channel binding", e);
    }
  }

  @Override
  public void read(ByteBuffer into) throws IOException {
    if (unwrap(into) != HandshakeStatus.NOT_HANDSHAKING) {
      runTasks();
      if (oweAnswer() > MOST_OWED_BYTES) {
        write();
      }
    }
  }

  /**
   * Leaves the answer to a renewal of keys to the next write. This end's writer may be waiting for
   * the other's reader, so no reader may wait for its writer. Returns how many bytes are owed.
   */
  private int oweAnswer() throws IOException {
    synchronized (owed) {
      while (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        ByteBuffer answer = ByteBuffer.allocate(RECORD_BYTES);
        check(engine.wrap(ByteBuffer.allocate(0), answer));
        owed.write(answer.array(), 0, answer.position());
      }
      return owed.size();
    }
  }

  @Override
  public void awaitBytes() throws IOException {
    if (!(batch == null ? quiet : batch).hasRemaining()) {
      receiveMore();
    }
  }

  /** Does what the protocol itself asks for, in a handshake or a renewal of keys. */
  private void oblige() throws IOException {
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> runTasks();
        case NEED_WRAP -> write();
        default -> {
          return;
        }
      }
    }
  }

  private void runTasks() throws IOException {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      tasks.run(task);
    }
  }

  private HandshakeStatus unwrap(ByteBuffer into) throws IOException {
    while (true) {
      ByteBuffer incoming = batch == null ? quiet : batch;
      if (incoming.hasRemaining()) {
        SSLEngineResult result = engine.unwrap(incoming, into);
        if (result.getStatus() != SSLEngineResult.Status.BUFFER_UNDERFLOW) {
          check(result);
          returnEmptyBatch();
          return result.getHandshakeStatus();
        }
      }
      receiveMore();
    }
  }

  private void receiveMore() throws IOException {
    returnEmptyBatch();
    if (batch == null && quiet.hasRemaining()) {
      batch = borrow().put(quiet).flip();
    }
    ByteBuffer incoming = batch == null ? quiet : batch;
    receive.move(incoming.compact());
    incoming.flip();
  }

  private void returnEmptyBatch() {
    if (batch != null && !batch.hasRemaining()) {
      var unused = SPARE_BATCHES.offer(batch);
      batch = null;
    }
  }

  @Override
  public void write(ByteBuffer... buffers) throws IOException {
    writing.lock();
    try {
      // Thousands may wait here for slow readers.
      boolean isShort = Link.remaining(buffers) <= RECORD_BYTES;
      ByteBuffer outgoing = borrow(isShort ? ONE_RECORD_BYTES : BATCH_BYTES);
      boolean more;
      do {
        SSLEngineResult result = wrap(buffers, outgoing);
        if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
          runTasks();
        }
        more =
            Link.remaining(buffers) > 0 || result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP;
        if (!more || outgoing.remaining() < ONE_RECORD_BYTES) {
          send.move(outgoing.flip());
          outgoing.clear();
        }
      } while (more);
      if (outgoing.capacity() == BATCH_BYTES) {
        var unused = SPARE_BATCHES.offer(outgoing);
      }
    } finally {
      writing.unlock();
    }
  }

  private SSLEngineResult wrap(ByteBuffer[] buffers, ByteBuffer outgoing) throws IOException {
    synchronized (owed) {
      if (owed.size() > 0) {
        outgoing.put(owed.toByteArray());
        owed.reset();
      }
      return check(engine.wrap(buffers, outgoing));
    }
  }

  private static SSLEngineResult check(SSLEngineResult result) throws IOException {
    return switch (result.getStatus()) {
      case OK -> result;
      case CLOSED -> throw new EOFException("closed by the peer");
      case BUFFER_OVERFLOW, BUFFER_UNDERFLOW -> throw new SSLException("a record is out of place");
    };
  }

  private static ByteBuffer borrow() {
    return borrow(BATCH_BYTES);
  }

  private static ByteBuffer borrow(int leastBytes) {
    ByteBuffer spare = SPARE_BATCHES.poll();
    return spare == null ? ByteBuffer.allocate(leastBytes) : spare.clear();
  }
}
