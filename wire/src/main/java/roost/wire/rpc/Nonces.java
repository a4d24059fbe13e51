package roost.wire.rpc;

import java.security.SecureRandom;

/** Unguessable values that never repeat, for challenges and request ids. */
public final class Nonces {
  static final int BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Nonces() {}

  public static byte[] next() {
    byte[] nonce = new byte[BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }
}
