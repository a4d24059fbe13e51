package roost.wire.rpc;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLEngine;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * A socket on which no read or write blocks for ever: one watchdog thread closes the links that
 * have stalled. One thread may read while another writes.
 */
final class Link implements AutoCloseable {
  private static final int PROBE_SECONDS = 2;
  private static final int MOST_PROBES = 127;
  private static final long TICK_NANOS = 100_000_000;
  private static final long NEVER = Long.MAX_VALUE;
  private static final int BUFFER_BYTES = 8 << 10;
  private static final Set<Link> OPEN = ConcurrentHashMap.newKeySet();

  /** Counts the watchdog's rounds, so that a pause of this process is not blamed on its peers. */
  private static volatile long ticks;

  static {
    Thread.ofPlatform().daemon().name("rpc-watchdog").start(Link::watch);
  }

  private final SocketChannel socket;
  private final String peer;
  private ByteBuffer buffered = ByteBuffer.allocate(BUFFER_BYTES).flip();
  private @Nullable TlsRecords tls;
  private volatile long lastTick = NEVER;
  private volatile long timeoutTicks;
  private volatile long readDeadline = NEVER;
  private volatile long writeDeadline = NEVER;
  private volatile boolean stalled;

  Link(SocketChannel socket, String peer, Duration timeout) {
    this.socket = socket;
    this.peer = peer;
    timeout(timeout);
    OPEN.add(this);
  }

  static Link connect(String address, Duration timeout) throws IOException {
    Link link = new Link(SocketChannel.open(), address, timeout);
    link.writeDeadline = ticks + link.timeoutTicks;
    try {
      link.socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      link.probeWhileQuiet();
      link.socket.connect(Addresses.resolve(address));
    } catch (IOException | IllegalArgumentException e) {
      throw link.broken(e);
    }
    link.writeDeadline = NEVER;
    return link;
  }

  /**
   * A machine that loses power closes nothing, so a caller that only waits would sit out its whole
   * timeout. Once the machine is back, a probe draws a reset from it. Unanswered probes are allowed
   * for as long as Linux permits, since each call has its own limit for silence.
   */
  private void probeWhileQuiet() throws IOException {
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, MOST_PROBES);
    socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
  }

  String peer() {
    return peer;
  }

  InetSocketAddress localAddress() {
    return new InetSocketAddress(socket.socket().getLocalAddress(), socket.socket().getLocalPort());
  }

  InetSocketAddress remoteAddress() {
    return new InetSocketAddress(socket.socket().getInetAddress(), socket.socket().getPort());
  }

  void timeout(Duration timeout) {
    timeoutTicks = toTicks(timeout);
  }

  /** Closes the link after {@code time}, even if the peer keeps sending a little. */
  void limit(Duration time) {
    lastTick = ticks + toTicks(time);
  }

  void liftLimit() {
    lastTick = NEVER;
  }

  private static long toTicks(Duration time) {
    return Math.ceilDiv(time.toNanos(), TICK_NANOS) + 1;
  }

  /** Encrypts all that follows. Returns a value that only the two ends of this TLS session know. */
  byte[] encrypt(SSLEngine engine) throws RoostException {
    try {
      TlsRecords records = new TlsRecords(engine, buffered, this::readSocket, this::writeSocket);
      buffered = ByteBuffer.allocate(TlsRecords.RECORD_BYTES).flip();
      tls = records;
      return records.shakeHands();
    } catch (IOException e) {
      throw broken(e);
    }
  }

  /** Fills the buffer's remaining bytes. */
  void read(ByteBuffer into) throws RoostException {
    try {
      while (into.hasRemaining()) {
        if (buffered.hasRemaining()) {
          int length = Math.min(buffered.remaining(), into.remaining());
          into.put(buffered.slice(buffered.position(), length));
          buffered.position(buffered.position() + length);
        } else if (into.remaining() >= buffered.capacity()) {
          readSome(into);
        } else {
          readSome(buffered.clear());
          buffered.flip();
        }
      }
    } catch (IOException e) {
      buffered.limit(0);
      throw broken(e);
    }
  }

  private void readSome(ByteBuffer into) throws IOException {
    if (tls == null) {
      readSocket(into);
    } else {
      tls.read(into);
    }
  }

  private void readSocket(ByteBuffer into) throws IOException {
    readDeadline = ticks + timeoutTicks;
    int length = socket.read(into);
    readDeadline = NEVER;
    if (length < 0) {
      throw new EOFException("closed by the peer");
    }
  }

  void write(ByteBuffer... buffers) throws RoostException {
    try {
      if (tls == null) {
        writeSocket(buffers);
      } else {
        tls.write(buffers);
      }
    } catch (IOException e) {
      throw broken(e);
    }
  }

  private void writeSocket(ByteBuffer... buffers) throws IOException {
    for (long left = remaining(buffers); left > 0; ) {
      writeDeadline = ticks + timeoutTicks;
      left -= socket.write(buffers);
    }
    writeDeadline = NEVER;
  }

  static long remaining(ByteBuffer[] buffers) {
    long bytes = 0;
    for (ByteBuffer buffer : buffers) {
      bytes += buffer.remaining();
    }
    return bytes;
  }

  /** Leaves an unused link to the watchdog, which closes it after {@code lifetime}. */
  void rest(Duration lifetime) {
    timeout(lifetime);
    readDeadline = ticks + timeoutTicks;
  }

  /** Ends a rest. False if the link has expired or its peer has closed it meanwhile. */
  boolean wake() {
    readDeadline = NEVER;
    try {
      socket.configureBlocking(false);
      boolean quiet = !buffered.hasRemaining() && socket.read(ByteBuffer.allocate(1)) == 0;
      socket.configureBlocking(true);
      return quiet;
    } catch (IOException e) {
      return false;
    }
  }

  private RoostException broken(Exception cause) {
    close();
    String reason = cause.getMessage() == null ? cause.toString() : cause.getMessage();
    return new RoostException(
        ErrorCode.CONNECTION_LOST, peer + ": " + (stalled ? "no answer in time" : reason), cause);
  }

  @Override
  public void close() {
    OPEN.remove(this);
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released even so.
    }
  }

  private static void watch() {
    for (long now = 1; ; now++) {
      LockSupport.parkNanos(TICK_NANOS);
      ticks = now;
      for (Link link : OPEN) {
        if (now >= Math.min(link.lastTick, Math.min(link.readDeadline, link.writeDeadline))) {
          link.stalled = true;
          link.close();
        }
      }
    }
  }
}
