package roost.s3;

import java.util.HexFormat;
import roost.wire.access.Credential;

/**
 * What an S3 client signs with. Neither the credential nor the keys that write can be worked out
 * from the keys that read.
 */
public record S3Keys(String id, String secret) {
  private static final String WRITING = "write:";

  public static S3Keys of(Credential credential, boolean writing) {
    byte[] secret = credential.sign(writing ? "s3 write" : "s3", new byte[0]);
    return new S3Keys(
        (writing ? WRITING : "") + credential.identity(), HexFormat.of().formatHex(secret));
  }

  static boolean writes(String id) {
    return id.startsWith(WRITING);
  }

  static String identity(String id) {
    return writes(id) ? id.substring(WRITING.length()) : id;
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return id;
  }
}
