package roost.wire.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;

/**
 * One conversation, which has a connection to itself, so that TCP gives it back-pressure and
 * closing it cancels it. Each message may carry a payload of raw bytes, which has no checksum here:
 * payloads bring their own.
 *
 * <p>Any number of threads may send while one receives. Interrupting any of them ends the exchange.
 */
public final class Exchange implements AutoCloseable {
  /** The most that a message, or a payload, may hold. */
  public static final int MAX_BYTES = 64 << 20;

  private static final int HEADER_BYTES = 16;
  private static final int MOST_HELD_BYTES = 128 << 10;
  private static final int TIMES_SILENCE = 10;
  private static final Duration USUAL_STALL = Duration.ofSeconds(30);
  private static final int MESSAGE = 0;
  private static final int FAILURE = -1;
  private static final ByteBuffer[] NO_PAYLOAD = {};

  /** Hears how an exchange has ended. */
  interface Ending {
    /** Only the link of a finished exchange is still open. */
    void ended(boolean finished);
  }

  private final Link link;
  private final Ending ending;
  private final Allowance.Share memory;
  private final ReentrantLock sending = new ReentrantLock();
  private final AtomicBoolean over = new AtomicBoolean();
  private ByteBuffer held = ByteBuffer.allocate(0);
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private int kind;
  private int payloadLeft;
  private boolean peerFailed;
  private Runnable beforeSend = () -> {};

  Exchange(Link link, Ending ending, Allowance.Share memory) {
    this.memory = memory;
    this.link = link;
    this.ending = ending;
  }

  /**
   * Sets how long the peer may show no life during a later send or receive. If it does show life,
   * on another connection or to pings, it gets ten times as long, up to 30 s. A server can't ping
   * its caller, so there the timeout is final.
   */
  public void timeout(Duration silence) {
    timeout(silence, longestStall(silence));
  }

  /** Like {@link #timeout(Duration)}, but a peer that shows life gets {@code stall}. */
  public void timeout(Duration silence, Duration stall) {
    link.timeout(silence, stall);
  }

  static Duration longestStall(Duration silence) {
    long lenient = Math.min(TIMES_SILENCE * silence.toMillis(), USUAL_STALL.toMillis());
    return Duration.ofMillis(Math.max(silence.toMillis(), lenient));
  }

  public void send(Message message) throws RoostException {
    write(MESSAGE, message, NO_PAYLOAD);
  }

  /** Sends the buffers' remaining bytes as one payload, and leaves their positions alone. */
  public void send(Message message, ByteBuffer... payload) throws RoostException {
    write(MESSAGE, message, payload);
  }

  /**
   * Like {@link #send}, but a small message may wait to leave with the next ones, in one write. End
   * with a plain send. The payload's buffer is free for reuse on return.
   */
  public void sendSoon(Message message, ByteBuffer payload) throws RoostException {
    ByteBuffer[] buffers = encode(MESSAGE, message, new ByteBuffer[] {payload});
    int length = HEADER_BYTES + message.getSerializedSize() + payload.remaining();
    sending.lock();
    try {
      if (held.position() + length > MOST_HELD_BYTES) {
        write(buffers);
        return;
      }
      if (held.capacity() == 0) {
        held = ByteBuffer.allocate(MOST_HELD_BYTES);
      }
      for (ByteBuffer buffer : buffers) {
        held.put(buffer);
      }
    } finally {
      sending.unlock();
    }
  }

  /**
   * Waits for the next message. The last one's payload must have been read.
   *
   * @throws RoostException with the peer's own failure, or with CONNECTION_LOST
   */
  public <M extends Message> M receive(Parser<M> parser) throws RoostException {
    if (readHeader() == FAILURE) {
      Failure failure = readBody(Failure.parser());
      peerFailed = true;
      throw new RoostException(failure);
    }
    M message = readBody(parser);
    memory.giveBack();
    return message;
  }

  /** The unread bytes of the last message's payload. */
  public int payloadBytes() {
    return payloadLeft;
  }

  /** Reads as much of the payload as the buffer has room for, and advances its position. */
  public void readPayload(ByteBuffer into) throws RoostException {
    int length = Math.min(payloadLeft, into.remaining());
    link.read(into.slice(into.position(), length));
    into.position(into.position() + length);
    payloadLeft -= length;
  }

  /** Reads the rest of the payload into a new array. */
  public byte[] readPayload() throws RoostException {
    byte[] payload = new byte[payloadLeft];
    readPayload(ByteBuffer.wrap(payload));
    return payload;
  }

  /** All that the connection has sent or is sending, in earlier exchanges too. */
  public long bytesSent() {
    return link.bytesSent();
  }

  /** Equals the peer's {@link #bytesSent} when nothing is on its way. */
  public long bytesReceived() {
    return link.bytesReceived();
  }

  /** How long a receive has been waiting for its next byte. Zero if none is waiting. */
  public Duration waitForBytes() {
    return link.waitForBytes();
  }

  /**
   * For a client whose bytes have not arrived for so long, though the peer's signs of life do. It
   * has the path tested, and fails if that carries no work. Never blocks.
   */
  public void failIfHeldUp(Duration stalled) throws RoostException {
    link.failIfHeldUp(stalled);
  }

  /** A client's word that both sides have said everything, so the connection can serve again. */
  public void finish() {
    if (over.compareAndSet(false, true)) {
      ending.ended(true);
    }
  }

  /** Breaks the exchange off, unless it has finished. Any thread may call it. */
  @Override
  public void close() {
    if (over.compareAndSet(false, true)) {
      link.close();
      ending.ended(false);
    }
  }

  /** The newest protocol that both ends speak. Send nothing that needs a later one. */
  public int protocol() {
    return link.protocol();
  }

  void beforeEachSend(Runnable action) {
    beforeSend = action;
  }

  Link link() {
    return link;
  }

  boolean peerFailed() {
    return peerFailed;
  }

  void sendRequest(int method, Message request) throws RoostException {
    write(method, request, NO_PAYLOAD);
  }

  void sendFailure(Failure failure) throws RoostException {
    write(FAILURE, failure, NO_PAYLOAD);
  }

  /** Returns the kind of the next message, which for a request is its method's id. */
  int readHeader() throws RoostException {
    if (payloadLeft != 0) {
      throw new IllegalStateException(payloadLeft + " payload bytes were not read");
    }
    link.read(header.clear());
    kind = header.getInt(0);
    int length = header.getInt(4);
    payloadLeft = header.getInt(8);
    if (length < 0 || length > MAX_BYTES || payloadLeft < 0 || payloadLeft > MAX_BYTES) {
      throw garbled("an oversized message");
    }
    return kind;
  }

  /** Passes over the message whose header was read last, without keeping any of it. */
  void skipMessage() throws RoostException {
    ByteBuffer waste = ByteBuffer.allocate(4096);
    for (int left = header.getInt(4) + payloadLeft; left > 0; left -= waste.limit()) {
      link.read(waste.clear().limit(Math.min(left, waste.capacity())));
    }
    payloadLeft = 0;
  }

  <M extends Message> M readBody(Parser<M> parser) throws RoostException {
    int length = header.getInt(4);
    try {
      memory.take(length, payloadLeft);
    } catch (RoostException refusal) {
      skipMessage();
      throw refusal;
    }
    byte[] body = new byte[length];
    link.read(ByteBuffer.wrap(body));
    if (header.getInt(12) != checksum(header, body)) {
      throw garbled("a message with a bad checksum");
    }
    try {
      return parser.parseFrom(body);
    } catch (InvalidProtocolBufferException e) {
      throw garbled("a malformed message of kind " + kind + " (" + e.getMessage() + ")");
    }
  }

  private void write(int kind, Message message, ByteBuffer[] payload) throws RoostException {
    ByteBuffer[] buffers = encode(kind, message, payload);
    sending.lock();
    try {
      write(buffers);
    } finally {
      sending.unlock();
    }
  }

  private void write(ByteBuffer[] buffers) throws RoostException {
    beforeSend.run();
    if (held.position() == 0) {
      link.write(buffers);
      return;
    }
    ByteBuffer[] all = new ByteBuffer[1 + buffers.length];
    all[0] = held.slice(0, held.position());
    System.arraycopy(buffers, 0, all, 1, buffers.length);
    held.clear();
    link.write(all);
  }

  private static ByteBuffer[] encode(int kind, Message message, ByteBuffer[] payload)
      throws RoostException {
    byte[] bytes = message.toByteArray();
    ByteBuffer[] buffers = new ByteBuffer[2 + payload.length];
    long payloadBytes = 0;
    for (int i = 0; i < payload.length; i++) {
      buffers[2 + i] = payload[i].duplicate();
      payloadBytes += payload[i].remaining();
    }
    if (Math.max(bytes.length, payloadBytes) > MAX_BYTES) {
      throw new RoostException(
          ErrorCode.INVALID, "A message may hold " + MAX_BYTES + " bytes at most");
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(kind).putInt(bytes.length).putInt((int) payloadBytes);
    buffers[0] = header.putInt(checksum(header, bytes)).flip();
    buffers[1] = ByteBuffer.wrap(bytes);
    return buffers;
  }

  private static int checksum(ByteBuffer header, byte[] body) {
    CRC32C crc = new CRC32C();
    crc.update(header.slice(0, HEADER_BYTES - 4));
    crc.update(body);
    return (int) crc.getValue();
  }

  private RoostException garbled(String what) {
    link.close();
    return new RoostException(ErrorCode.CONNECTION_LOST, link.peer() + " sent " + what);
  }
}
