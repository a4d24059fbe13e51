package roost.wire.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** Both ends agree on the protocol version and prove that they know the secret, unsent. */
final class Handshake {
  private static final int MAGIC = 0x526F6F73;
  private static final int VERSION = 1;
  private static final String ALGORITHM = "HmacSHA256";
  private static final int PROOF_BYTES = 32;
  private static final byte CLIENT = 1;
  private static final byte SERVER = 2;

  private final SecretKeySpec key;

  Handshake(String secret) {
    key = new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM);
  }

  void asClient(Link link) throws RoostException {
    byte[] ours = Nonces.next();
    byte[] theirs = greet(link, ours);
    link.write(ByteBuffer.wrap(proof(CLIENT, ours, theirs)));
    if (!proves(link, proof(SERVER, ours, theirs))) {
      throw denied(link);
    }
  }

  void asServer(Link link) throws RoostException {
    byte[] ours = Nonces.next();
    byte[] theirs = greet(link, ours);
    if (!proves(link, proof(CLIENT, theirs, ours))) {
      link.write(ByteBuffer.allocate(PROOF_BYTES));
      throw denied(link);
    }
    link.write(ByteBuffer.wrap(proof(SERVER, theirs, ours)));
  }

  private static byte[] greet(Link link, byte[] nonce) throws RoostException {
    ByteBuffer greeting = ByteBuffer.allocate(8 + Nonces.BYTES);
    link.write(greeting.putInt(MAGIC).putInt(VERSION).put(nonce).flip());
    link.read(greeting.clear());
    if (greeting.getInt(0) != MAGIC || greeting.getInt(4) != VERSION) {
      throw new RoostException(
          ErrorCode.DENIED,
          link.peer() + " does not speak version " + VERSION + " of Roost's protocol");
    }
    byte[] theirs = new byte[Nonces.BYTES];
    greeting.get(8, theirs);
    return theirs;
  }

  private static boolean proves(Link link, byte[] expected) throws RoostException {
    byte[] given = new byte[PROOF_BYTES];
    link.read(ByteBuffer.wrap(given));
    return MessageDigest.isEqual(expected, given);
  }

  private byte[] proof(byte role, byte[] clientNonce, byte[] serverNonce) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update(role);
      mac.update(clientNonce);
      return mac.doFinal(serverNonce);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, e);
    }
  }

  private static RoostException denied(Link link) {
    return new RoostException(
        ErrorCode.DENIED, link.peer() + " has another secret: it belongs to another cluster");
  }
}
