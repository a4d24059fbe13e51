package roost.wire.rpc;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.access.TlsSession;
import roost.wire.proto.ErrorCode;

/**
 * A socket on which no read or write blocks for ever: the watchdog closes it once it has stalled.
 * One thread may read while another writes.
 */
final class Link implements AutoCloseable, Watchdog.Watched {
  private static final String NO_ANSWER = "no answer in time";
  private static final int PROBE_SECONDS = 2;
  private static final int RESTING_PROBE_SECONDS = 30;
  private static final long PROBE_RARELY_AFTER_NANOS = 1_500_000_000;
  private static final int MOST_PROBES = 127;
  private static final long NEVER = Long.MAX_VALUE;
  private static final int BUFFER_BYTES = 8 << 10;
  private static final ByteBuffer NO_BUFFER = ByteBuffer.allocate(0);

  /** A hastier caller's time-out says nothing of the node. */
  private static final long TELLING_SILENCE_NANOS = 1_500_000_000;

  private final SocketChannel socket;

  /** Known only at the calling end. */
  private final @Nullable Peer node;

  private volatile String peer;
  private volatile int protocol;
  private ByteBuffer buffered = ByteBuffer.allocate(BUFFER_BYTES).flip();
  private @Nullable TlsSession tls;
  private volatile long closeAt = NEVER;
  private volatile long silenceNanos;
  private volatile long stallNanos;
  private volatile long readingSince = NEVER;
  private volatile long writingSince = NEVER;
  private volatile long readAt;
  private final AtomicLong bytesSent = new AtomicLong();
  private final AtomicLong bytesReceived = new AtomicLong();
  private volatile long restingSince = NEVER;
  private volatile boolean dialing;
  private volatile boolean onTrial;
  private volatile @Nullable String whyExpired;
  private boolean probesRarely;

  Link(SocketChannel socket, String peer, Duration timeout) {
    this(socket, peer, null, timeout);
  }

  private Link(SocketChannel socket, String peer, @Nullable Peer node, Duration timeout) {
    this.socket = socket;
    this.peer = peer;
    this.node = node;
    timeout(timeout, Exchange.longestStall(timeout));
    Watchdog.watch(this);
  }

  /** The link is timed by the node's signs of life, and counts as one. */
  static Link connect(Peer node, Duration timeout) throws IOException {
    return new Link(SocketChannel.open(), node.address(), node, timeout).dial(node);
  }

  static Link connect(String address, Duration timeout) throws IOException {
    return new Link(SocketChannel.open(), address, timeout).dial(() -> Addresses.resolve(address));
  }

  /** The same for a {@link Trial}, which an earlier one's verdict must not cut short. */
  static Link connectOnTrial(Peer node) throws IOException {
    Link link = new Link(SocketChannel.open(), node.address(), node, Rpc.SILENCE);
    link.onTrial = true;
    return link.dial(node);
  }

  private Link dial(Peer node) throws RoostException {
    try {
      return dial(node::resolve);
    } catch (RoostException e) {
      if (whyExpired == null && !Thread.currentThread().isInterrupted()) {
        node.lost();
      }
      throw e;
    }
  }

  private Link dial(Supplier<InetSocketAddress> address) throws RoostException {
    dialing = true;
    writingSince = Watchdog.now();
    try {
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      probeWhileQuiet();
      socket.connect(address.get());
    } catch (IOException | IllegalArgumentException e) {
      throw broken(e);
    }
    writingSince = NEVER;
    dialing = false;
    return this;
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

  /** Takes the range that the peer speaks. */
  void agreeOnProtocol(int oldest, int newest) throws RoostException {
    protocol = Versions.agree(peer, oldest, newest);
  }

  int protocol() {
    return protocol;
  }

  boolean isOpen() {
    return socket.isOpen();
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

  void rename(String name) {
    peer = name;
  }

  /** Only the calling end can tell silence from a stall. The other allows {@code silence}. */
  void timeout(Duration silence, Duration stall) {
    silenceNanos = toNanos(silence);
    stallNanos = toNanos(node == null ? silence : stall);
  }

  /** Closes the link after {@code time}, even if the peer keeps sending a little. */
  void limit(Duration time) {
    closeAt = Watchdog.now() + toNanos(time);
  }

  void liftLimit() {
    closeAt = NEVER;
  }

  /** The clock's reading at the start of a wait may be a tick old. */
  private static long toNanos(Duration time) {
    return time.toNanos() + Watchdog.TICK_NANOS;
  }

  /** Encrypts all that follows. Returns a value that only the two ends of this TLS session know. */
  byte[] encrypt(SSLEngine engine) throws RoostException {
    return encrypt(engine, Runnable::run);
  }

  byte[] encrypt(SSLEngine engine, TlsRecords.Tasks tasks) throws RoostException {
    return encrypt((early, receive, send) -> new TlsRecords(engine, tasks, early, receive, send));
  }

  byte[] encrypt(TlsSession.Opener opener) throws RoostException {
    try {
      TlsSession records = opener.open(buffered, this::readSocket, this::writeSocket);
      buffered = ByteBuffer.allocate(TlsSession.RECORD_BYTES).flip();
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
        } else if (into.remaining() >= (tls == null ? BUFFER_BYTES : TlsSession.RECORD_BYTES)) {
          readSome(into);
        } else {
          refill();
        }
      }
    } catch (IOException e) {
      throw broken(e);
    }
  }

  /** Returns whatever comes next, in a buffer that lasts until the next read. */
  ByteBuffer readAny() throws RoostException {
    awaitBytes();
    ByteBuffer bytes = buffered.slice();
    buffered.limit(0);
    return bytes;
  }

  void awaitBytes() throws RoostException {
    try {
      while (!buffered.hasRemaining()) {
        refill();
      }
    } catch (IOException e) {
      throw broken(e);
    }
  }

  private void refill() throws IOException {
    if (tls != null && buffered.capacity() == 0) {
      tls.awaitBytes();
      buffered = ByteBuffer.allocate(TlsSession.RECORD_BYTES);
    }
    try {
      readSome(buffered.clear());
    } finally {
      buffered.flip();
    }
  }

  /** Does without a record's worth of memory until bytes come: a node has many quiet links. */
  void shrink() {
    if (tls != null && !buffered.hasRemaining()) {
      buffered = NO_BUFFER;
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
    readingSince = Watchdog.now();
    int length = socket.read(into);
    readingSince = NEVER;
    if (length < 0) {
      throw new EOFException("closed by the peer");
    }
    readAt = Watchdog.now();
    bytesReceived.addAndGet(length);
    if (node != null) {
      node.reached();
    }
    Starvation.letOthersRun();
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
    long left = remaining(buffers);
    bytesSent.addAndGet(left);
    while (left > 0) {
      writingSince = Watchdog.now();
      left -= socket.write(buffers);
    }
    writingSince = NEVER;
  }

  long bytesSent() {
    return bytesSent.get();
  }

  long bytesReceived() {
    return bytesReceived.get();
  }

  /** By the {@link Watchdog}'s clock. */
  long readAt() {
    return readAt;
  }

  Duration waitForBytes() {
    long since = readingSince;
    return since == NEVER ? Duration.ZERO : Duration.ofNanos(Watchdog.now() - since);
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
    shrink();
    limit(lifetime);
    restingSince = Watchdog.now();
  }

  /** Ends a rest. False if the link has expired or its peer has closed it meanwhile. */
  boolean wake() {
    liftLimit();
    restingSince = NEVER;
    return isQuiet();
  }

  /** For a peer that has nothing to say just now. If it did, or has hung up, the link is spoilt. */
  boolean isQuiet() {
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
        ErrorCode.CONNECTION_LOST, peer + ": " + (whyExpired == null ? reason : whyExpired), cause);
  }

  @Override
  public void close() {
    Watchdog.forget(this);
    try {
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released even so.
    }
  }

  @Override
  public void look(long now) {
    // A peer that keeps talking is holding a write back on purpose.
    long since = Math.min(readingSince, Math.max(writingSince, readAt));
    long waited = since == NEVER ? 0 : now - since;
    if (node != null && node.isSilentFor(silenceNanos, waited)) {
      if (silenceNanos >= TELLING_SILENCE_NANOS) {
        node.lost();
      }
      expire(NO_ANSWER);
    } else if (waited >= stallNanos || now >= closeAt) {
      if (node != null && dialing && waited >= stallNanos) {
        node.shut();
      }
      expire(NO_ANSWER);
    } else if (node != null && !onTrial && node.holdsUp(waited)) {
      expire(NO_ANSWER + ": " + node.obstacle());
    } else if (probesRarely != (restingSince < now - PROBE_RARELY_AFTER_NANOS)) {
      switchProbing();
    }
  }

  /** See {@link Exchange#failIfHeldUp}. */
  void failIfHeldUp(Duration stalled) throws RoostException {
    if (node != null && node.holdsUp(stalled.toNanos())) {
      throw new RoostException(ErrorCode.CONNECTION_LOST, peer + ": " + node.obstacle());
    }
  }

  /** Every two seconds, the probes of a cluster's idle connections would be a load of their own. */
  private void switchProbing() {
    probesRarely = !probesRarely;
    try {
      socket.setOption(
          ExtendedSocketOptions.TCP_KEEPIDLE, probesRarely ? RESTING_PROBE_SECONDS : PROBE_SECONDS);
    } catch (IOException closed) {
      close();
    }
  }

  private void expire(String why) {
    whyExpired = why;
    close();
  }
}
