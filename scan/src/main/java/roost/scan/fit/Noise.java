package roost.scan.fit;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Random;

/** Random numbers that every run of a fit repeats, but that nobody can who lacks its columns. */
final class Noise {
  private byte[] secret = {};

  void add(double[] column) {
    secret = with(column);
  }

  Random of(double[] column) {
    try {
      SecureRandom numbers = SecureRandom.getInstance("SHA1PRNG");
      numbers.setSeed(with(column)); // Before its first use, this is its whole state.
      return numbers;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] with(double[] column) {
    ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * column.length);
    bytes.asDoubleBuffer().put(column);
    MessageDigest sha = Places.sha256();
    sha.update(secret);
    return sha.digest(bytes.array());
  }
}
