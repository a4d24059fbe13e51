package roost.wire.rpc;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.access.Tls;
import roost.wire.proto.ErrorCode;

/**
 * What each end says first, in the clear: the protocols that it speaks, a challenge, how it stands
 * to TLS, and the server's address as this end sees it. The proofs cover both greetings, so nobody
 * between the ends can lower the protocol. No later protocol may change this layout.
 */
final class Greeting {
  static final int BYTES = 8 + Nonces.BYTES + 1 + 18;
  private static final int MAGIC = 0x526F6F73;
  private static final int FLAGS_AT = 8 + Nonces.BYTES;
  private static final int TLS_OFF = 1;
  private static final int SAME_MACHINE = 2;
  private static final int HAS_KEY = 4;
  private static final int WANTS_ECHO = 8;
  private static final int FROM_NODE = 16;
  private static final int FROM_ADMIN = 32;

  private final byte[] bytes;

  private Greeting(byte[] bytes) {
    this.bytes = bytes;
  }

  static Greeting of(Tls tls, InetAddress self, InetAddress peer, InetSocketAddress server) {
    boolean sameMachine = !tls.always() && (peer.isLoopbackAddress() || peer.equals(self));
    int flags =
        (tls.on() ? 0 : TLS_OFF) | (sameMachine ? SAME_MACHINE : 0) | (tls.hasKey() ? HAS_KEY : 0);
    return of(flags, server.getPort(), server.getAddress().getAddress());
  }

  /** An {@link Echo} follows it, and no handshake. */
  static Greeting beforeEcho() {
    return of(WANTS_ECHO, 0, new byte[0]);
  }

  private static Greeting of(int flags, int port, byte[] host) {
    ByteBuffer buffer = ByteBuffer.allocate(BYTES).putInt(MAGIC);
    buffer.putChar((char) Versions.OLDEST_PROTOCOL).putChar((char) Versions.protocol());
    buffer.put(Nonces.next()).put((byte) flags).putShort((short) port).put(host);
    return new Greeting(buffer.array());
  }

  /** Also settles the link's protocol. Protocols up to 4 read as a range from 0. */
  static Greeting read(Link link) throws RoostException {
    ByteBuffer buffer = ByteBuffer.allocate(BYTES);
    link.read(buffer.limit(8));
    if (buffer.getInt(0) != MAGIC) {
      throw new RoostException(ErrorCode.DENIED, link.peer() + " does not speak Roost's protocol");
    }
    link.agreeOnProtocol(buffer.getChar(4), buffer.getChar(6));
    link.read(buffer.limit(BYTES));
    return new Greeting(buffer.array());
  }

  /**
   * Plain traffic takes both ends' consent, so neither can talk the other out of TLS. Ends that
   * name different servers have a relay between them, which could take over a plain connection.
   */
  boolean allowsPlainWith(Greeting other) {
    int from = FLAGS_AT + 1;
    return (says(TLS_OFF) && other.says(TLS_OFF))
        || (says(SAME_MACHINE)
            && other.says(SAME_MACHINE)
            && Arrays.equals(bytes, from, BYTES, other.bytes, from, BYTES));
  }

  /** Older servers ignore it, and older callers all pass for clients. */
  Greeting from(Rank rank) {
    int flag = rank == Rank.NODE ? FROM_NODE : rank == Rank.ADMIN ? FROM_ADMIN : 0;
    byte[] ranked = bytes.clone();
    ranked[FLAGS_AT] = (byte) (ranked[FLAGS_AT] | flag);
    return new Greeting(ranked);
  }

  Rank rank() {
    return says(FROM_NODE) ? Rank.NODE : says(FROM_ADMIN) ? Rank.ADMIN : Rank.CLIENT;
  }

  boolean wantsEcho() {
    return says(WANTS_ECHO);
  }

  boolean hasKey() {
    return says(HAS_KEY);
  }

  ByteBuffer bytes() {
    return ByteBuffer.wrap(bytes);
  }

  private boolean says(int flag) {
    return (bytes[FLAGS_AT] & flag) != 0;
  }
}
