package roost.s3;

import java.util.HexFormat;
import roost.wire.access.Credential;

/** What an S3 client signs with. The credential can't be worked out from it, so it only reads. */
public record S3Keys(String id, String secret) {
  public static S3Keys of(Credential credential) {
    return new S3Keys(
        credential.identity(), HexFormat.of().formatHex(credential.sign("s3", new byte[0])));
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return id;
  }
}
