package roost.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;

/**
 * A request's AWS Signature Version 4, from its header or from the query of a presigned URL.
 *
 * @param scope the day, any region, and the service
 * @param lifetime only for a presigned URL
 */
record Signature(
    String keyId,
    String scope,
    List<String> signedHeaders,
    String value,
    String time,
    @Nullable Duration lifetime) {
  static final String IN_QUERY = "X-Amz-Signature";
  static final String BODY_HASH = "x-amz-content-sha256";
  static final String UNSIGNED = "UNSIGNED-PAYLOAD";

  private static final Pattern HEADER =
      Pattern.compile(
          Signer.ALGORITHM
              + " +Credential=([^/]+)/(\\d{8}/[^/]*/s3/aws4_request)"
              + ", *SignedHeaders=([^,]+), *Signature=(\\p{XDigit}{64})");
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");
  private static final Duration MOST_SKEW = Duration.ofMinutes(15);
  private static final Duration LONGEST_LIFETIME = Duration.ofDays(7);

  static Signature in(HttpFields headers, Target target) throws Refusal {
    String header = headers.get(HttpHeader.AUTHORIZATION);
    if (header != null) {
      return parse(header, requireNonNullElse(headers.get("x-amz-date"), ""), null);
    }
    if (target.has(IN_QUERY)) {
      return parse(
          "%s Credential=%s, SignedHeaders=%s, Signature=%s"
              .formatted(
                  target.parameter("X-Amz-Algorithm"),
                  target.parameter("X-Amz-Credential"),
                  target.parameter("X-Amz-SignedHeaders"),
                  target.parameter(IN_QUERY)),
          target.parameter("X-Amz-Date"),
          lifetime(target.parameter("X-Amz-Expires")));
    }
    throw new Refusal(
        Code.AccessDenied,
        target.has("AWSAccessKeyId")
            ? "The URL is signed with Version 2. Use Version 4, as after `roost s3 env`"
            : "The request has no Authorization header. `roost s3 env` prints keys to sign it with");
  }

  private static Signature parse(String header, String time, @Nullable Duration lifetime)
      throws Refusal {
    Matcher parts = HEADER.matcher(header);
    if (!parts.matches() || !List.of(parts.group(3).split(";", -1)).contains("host")) {
      throw new Refusal(
          Code.AuthorizationHeaderMalformed,
          "Sign with " + Signer.ALGORITHM + ", and cover the host");
    }
    List<String> signed = List.of(parts.group(3).split(";", -1));
    return new Signature(parts.group(1), parts.group(2), signed, parts.group(4), time, lifetime);
  }

  private static Duration lifetime(String seconds) throws Refusal {
    if (!seconds.matches("\\d{1,6}") || Long.parseLong(seconds) > LONGEST_LIFETIME.toSeconds()) {
      throw new Refusal(Code.AccessDenied, "A presigned URL must expire within 7 days");
    }
    return Duration.ofSeconds(Long.parseLong(seconds));
  }

  /** The body's hash is as the client states it. {@link Body} checks that. */
  Signer check(S3Keys keys, String method, Target target, HttpFields headers, Instant now)
      throws Refusal {
    checkFresh(now);
    Signer signer = new Signer(keys, time, scope);
    signer.checkRequest(canonicalRequest(method, target, headers).getBytes(ISO_8859_1), value);
    if (!HttpMethod.GET.is(method) && !HttpMethod.HEAD.is(method)) {
      checkCovers(headers);
    }
    return signer;
  }

  /** For one that has passed its check. Null for a presigned URL, which may be sent at any time. */
  @Nullable Instant sentAt() {
    return lifetime == null ? TIME.parse(time, Instant::from) : null;
  }

  /** Otherwise whoever has a URL for one PUT could make it a copy of any file. */
  private void checkCovers(HttpFields headers) throws Refusal {
    for (HttpField header : headers) {
      String name = header.getLowerCaseName();
      if (name.startsWith("x-amz-") && !name.equals(BODY_HASH) && !signedHeaders.contains(name)) {
        throw new Refusal(Code.AccessDenied, "The signature does not cover the header " + name);
      }
    }
  }

  private void checkFresh(Instant now) throws Refusal {
    Instant signed;
    try {
      signed = TIME.parse(time, Instant::from);
    } catch (DateTimeParseException e) {
      throw new Refusal(Code.AccessDenied, "The request needs a valid x-amz-date header");
    }
    if (!scope.startsWith(time.substring(0, 8))) {
      throw new Refusal(Code.AuthorizationHeaderMalformed, "Its day is not that of x-amz-date");
    }
    if (lifetime != null && now.isAfter(signed.plus(lifetime))) {
      throw new Refusal(Code.AccessDenied, "The URL expired at " + signed.plus(lifetime));
    }
    if (now.isBefore(signed.minus(MOST_SKEW))
        || (lifetime == null && now.isAfter(signed.plus(MOST_SKEW)))) {
      throw new Refusal(
          Code.RequestTimeTooSkewed,
          "The request was signed at %s, and here it is %s. Set the clocks".formatted(signed, now));
    }
  }

  private String canonicalRequest(String method, Target target, HttpFields headers) {
    StringBuilder lines = new StringBuilder();
    for (String name : signedHeaders) {
      String values = String.join(",", headers.getValuesList(name));
      values = values.contains("  ") ? values.replaceAll(" +", " ") : values;
      lines.append(name).append(':').append(values).append('\n');
    }
    return String.join(
        "\n",
        method,
        Target.encodePath(target.path()),
        target.canonicalQuery(),
        lines,
        String.join(";", signedHeaders),
        bodyHash(headers, target));
  }

  /** The hash of the body, or the word that says how the body is sent. */
  static String bodyHash(HttpFields headers, Target target) {
    return requireNonNullElse(
        headers.get(BODY_HASH), target.has(IN_QUERY) ? UNSIGNED : Signer.NO_BYTES);
  }
}
