package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import roost.s3.Refusal.Code;

/** Checks the signatures of one request: its own, and then the chain of its body's chunks. */
final class Signer {
  static final String ALGORITHM = "AWS4-HMAC-SHA256";
  static final String NO_BYTES = sha256(new byte[0]);

  private final Mac mac;
  private final String keyId;
  private final String timeAndScope;
  private String previous = "";

  Signer(S3Keys keys, String time, String scope) {
    keyId = keys.id();
    timeAndScope = time + "\n" + scope;
    try {
      mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(("AWS4" + keys.secret()).getBytes(UTF_8), mac.getAlgorithm()));
      for (String step : scope.split("/", -1)) {
        mac.init(new SecretKeySpec(mac.doFinal(step.getBytes(UTF_8)), mac.getAlgorithm()));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has HmacSHA256", e);
    }
  }

  void checkRequest(byte[] canonical, String signature) throws Refusal {
    check(signature, ALGORITHM, timeAndScope, sha256(canonical));
  }

  void checkChunk(byte[] sha256, String signature) throws Refusal {
    String hash = HexFormat.of().formatHex(sha256);
    check(signature, ALGORITHM + "-PAYLOAD", timeAndScope, previous, NO_BYTES, hash);
  }

  void checkTrailer(String lines, String signature) throws Refusal {
    check(signature, ALGORITHM + "-TRAILER", timeAndScope, previous, sha256(lines.getBytes(UTF_8)));
  }

  private void check(String signature, String... lines) throws Refusal {
    previous = HexFormat.of().formatHex(mac.doFinal(String.join("\n", lines).getBytes(UTF_8)));
    if (!MessageDigest.isEqual(previous.getBytes(UTF_8), signature.getBytes(UTF_8))) {
      throw new Refusal(
          Code.SignatureDoesNotMatch,
          "The signature is not that of '" + keyId + "'. `roost s3 env` prints the keys");
    }
  }

  static String sha256(byte[] bytes) {
    return HexFormat.of().formatHex(Algorithm.SHA256.start().digest(bytes));
  }
}
