package roost.wire.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import roost.wire.access.Credential;
import roost.wire.access.Security;

/**
 * The datagrams that ask a node whether it lives, and answer. Each holds the number of its layout,
 * a nonce, the time of asking, the caller's identity, and a proof under the caller's key.
 */
final class Ping {
  /** It stays when the protocol rises, or nodes of two builds would take each other for dead. */
  private static final int LAYOUT = 5;

  /** Stands for the layout in an answer, where no caller of any build reads it as one. */
  private static final int CROWDED = -LAYOUT;

  private static final int NONCE_AT = 4;
  private static final int TIME_AT = NONCE_AT + Nonces.BYTES;
  private static final int IDENTITY_AT = TIME_AT + 8;
  private static final int PROOF_AT = IDENTITY_AT + Credential.MOST_IDENTITY_BYTES;
  static final int BYTES = PROOF_AT + Credential.PROOF_BYTES;

  private Ping() {}

  static ByteBuffer ask(Credential caller, byte[] nonce, long now) {
    ByteBuffer body = ByteBuffer.allocate(PROOF_AT).putInt(LAYOUT);
    body.put(nonce).putLong(now).put(caller.identity().getBytes(UTF_8));
    return signed(caller, "ping", body.array());
  }

  /** Empty unless the ping proves a credential that the node accepts. */
  static Optional<ByteBuffer> answer(ByteBuffer ping, Security node) {
    return answer(ping, node, () -> false);
  }

  /** The same, with a word on whether the caller should put off its {@link Trial}. */
  static Optional<ByteBuffer> answer(ByteBuffer ping, Security node, BooleanSupplier crowded) {
    if (ping.remaining() != BYTES || ping.getInt(0) != LAYOUT) {
      return Optional.empty();
    }
    String identity = new String(part(ping, IDENTITY_AT, PROOF_AT), UTF_8).trim();
    return node.expected(identity)
        .filter(caller -> isSigned(ping, caller, "ping"))
        .map(
            caller -> {
              ByteBuffer body = ByteBuffer.wrap(part(ping, 0, PROOF_AT));
              body.putInt(crowded.getAsBoolean() ? CROWDED : LAYOUT);
              return signed(caller, "pong", body.array());
            });
  }

  /** For a true answer. */
  static boolean saysCrowded(ByteBuffer pong) {
    return pong.getInt(0) == CROWDED;
  }

  /** When the ping was sent, if this is a true answer to one with that nonce. */
  static OptionalLong askedAt(ByteBuffer pong, Credential caller, byte[] nonce) {
    return pong.remaining() == BYTES
            && pong.slice(NONCE_AT, Nonces.BYTES).equals(ByteBuffer.wrap(nonce))
            && isSigned(pong, caller, "pong")
        ? OptionalLong.of(pong.getLong(TIME_AT))
        : OptionalLong.empty();
  }

  private static ByteBuffer signed(Credential caller, String purpose, byte[] body) {
    return ByteBuffer.allocate(BYTES).put(body).put(caller.sign(purpose, body)).flip();
  }

  private static boolean isSigned(ByteBuffer datagram, Credential caller, String purpose) {
    return MessageDigest.isEqual(
        caller.sign(purpose, part(datagram, 0, PROOF_AT)), part(datagram, PROOF_AT, BYTES));
  }

  private static byte[] part(ByteBuffer datagram, int from, int to) {
    byte[] bytes = new byte[to - from];
    datagram.get(from, bytes);
    return bytes;
  }
}
