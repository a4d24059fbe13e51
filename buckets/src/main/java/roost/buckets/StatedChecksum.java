package roost.buckets;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.wire.S3Digests;
import software.amazon.awssdk.http.SdkHttpHeaders;

/**
 * What a store says of a whole object's bytes.
 *
 * @param parts 0, or the number of parts whose checksums this is the checksum of
 * @param mayBeOpaque an ETag of a form that stores also use for what is no checksum
 */
record StatedChecksum(String name, String algorithm, String hex, int parts, boolean mayBeOpaque) {
  private static final String PARTS = "(?:-([1-9]\\d{0,4}))?";
  private static final Pattern ETAG = Pattern.compile("\"?(\\p{XDigit}{32})" + PARTS + "\"?");
  private static final Pattern BASE64 = Pattern.compile("([A-Za-z0-9+/]{2,}={0,2})" + PARTS);
  private static final String ENCRYPTION = "x-amz-server-side-encryption";

  /** Those that the answer calls checksums. */
  static List<StatedChecksum> namedIn(SdkHttpHeaders answer) {
    List<StatedChecksum> all = new ArrayList<>();
    for (String algorithm : S3Digests.NAMES) {
      inHeader(answer, "x-amz-checksum-" + algorithm, algorithm).ifPresent(all::add);
    }
    inHeader(answer, "Content-MD5", "MD5").ifPresent(all::add);
    return all;
  }

  private static Optional<StatedChecksum> inHeader(
      SdkHttpHeaders answer, String header, String algorithm) {
    return answer
        .firstMatchingHeader(header)
        .map(BASE64::matcher)
        .filter(Matcher::matches)
        .map(
            value -> {
              String hex = HexFormat.of().formatHex(Base64.getDecoder().decode(value.group(1)));
              return new StatedChecksum(algorithm, algorithm, hex, partsOf(value), false);
            });
  }

  /** The ETag, unless its form or the object's encryption shows that it is no MD5. */
  static Optional<StatedChecksum> etagOf(SdkHttpHeaders answer) {
    Optional<String> encryption = answer.firstMatchingHeader(ENCRYPTION);
    Matcher tag = ETAG.matcher(answer.firstMatchingHeader("ETag").orElse(""));
    if (!tag.matches()
        || !encryption.orElse("AES256").equals("AES256")
        || answer.firstMatchingHeader(ENCRYPTION + "-customer-algorithm").isPresent()) {
      return Optional.empty();
    }
    int parts = partsOf(tag);
    String hex = tag.group(1).toLowerCase(Locale.ROOT);
    boolean mayBeOpaque = parts == 1 || (parts > 1 && encryption.isPresent());
    return Optional.of(new StatedChecksum("ETag", "MD5", hex, parts, mayBeOpaque));
  }

  private static int partsOf(Matcher value) {
    return value.group(2) == null ? 0 : Integer.parseInt(value.group(2));
  }
}
