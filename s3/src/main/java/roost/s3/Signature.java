package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import roost.s3.Refusal.Code;

/**
 * A request's AWS Signature Version 4.
 *
 * @param scope the day, any region, and the service
 */
record Signature(String keyId, String scope, List<String> signedHeaders, String value) {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final Pattern HEADER =
      Pattern.compile(
          ALGORITHM
              + " +Credential=([^/]+)/(\\d{8}/[^/]*/s3/aws4_request)"
              + ", *SignedHeaders=([^,]+), *Signature=(\\p{XDigit}{64})");
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");
  private static final Duration MOST_SKEW = Duration.ofMinutes(15);

  static Signature in(HttpFields headers) throws Refusal {
    String header = headers.get(HttpHeader.AUTHORIZATION);
    if (header == null) {
      throw new Refusal(
          Code.AccessDenied,
          "The request has no Authorization header. `roost s3 env` prints keys to sign it with");
    }
    Matcher parts = HEADER.matcher(header);
    if (!parts.matches() || !List.of(parts.group(3).split(";", -1)).contains("host")) {
      throw new Refusal(
          Code.AuthorizationHeaderMalformed, "Sign with " + ALGORITHM + ", and cover the host");
    }
    return new Signature(
        parts.group(1), parts.group(2), List.of(parts.group(3).split(";", -1)), parts.group(4));
  }

  void check(S3Keys keys, String method, Target target, HttpFields headers, Instant now)
      throws Refusal {
    String time = requireNonNullElse(headers.get("x-amz-date"), "");
    checkFresh(time, now);
    byte[] key = ("AWS4" + keys.secret()).getBytes(UTF_8);
    for (String step : scope.split("/", -1)) {
      key = hmac(key, step);
    }
    String request = sha256(canonicalRequest(method, target, headers).getBytes(UTF_8));
    byte[] expected = hmac(key, String.join("\n", ALGORITHM, time, scope, request));
    if (!MessageDigest.isEqual(expected, HexFormat.of().parseHex(value))) {
      throw new Refusal(
          Code.SignatureDoesNotMatch,
          "The signature is not that of '" + keyId + "'. `roost s3 env` prints the keys");
    }
  }

  private void checkFresh(String time, Instant now) throws Refusal {
    Instant signed;
    try {
      signed = TIME.parse(time, Instant::from);
    } catch (DateTimeParseException e) {
      throw new Refusal(Code.AccessDenied, "The request needs a valid x-amz-date header");
    }
    if (!scope.startsWith(time.substring(0, 8))) {
      throw new Refusal(Code.AuthorizationHeaderMalformed, "Its day is not that of x-amz-date");
    }
    if (Duration.between(signed, now).abs().compareTo(MOST_SKEW) > 0) {
      throw new Refusal(
          Code.RequestTimeTooSkewed,
          "The request was signed at %s, and here it is %s. Set the clocks".formatted(signed, now));
    }
  }

  /** No body is ever read, so the hash that the client states for it is not checked. */
  private String canonicalRequest(String method, Target target, HttpFields headers) {
    StringBuilder lines = new StringBuilder();
    for (String name : signedHeaders) {
      String values = String.join(",", headers.getValuesList(name));
      lines.append(name).append(':').append(values.replaceAll(" +", " ")).append('\n');
    }
    return String.join(
        "\n",
        method,
        Target.encodePath(target.path()),
        target.canonicalQuery(),
        lines,
        String.join(";", signedHeaders),
        requireNonNullElse(headers.get("x-amz-content-sha256"), sha256(new byte[0])));
  }

  static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  private static byte[] hmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has HmacSHA256", e);
    }
  }
}
