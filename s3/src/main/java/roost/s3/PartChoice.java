package roost.s3;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.s3.Refusal.Code;
import roost.wire.Checksums;
import roost.wire.proto.OpenUpload;
import roost.wire.proto.PartSummary;

/** The parts that a client names to complete an upload, by their numbers. */
record PartChoice(SortedMap<Integer, Map<String, String>> named) {
  private static final long SMALLEST_PART = 5 << 20;
  private static final Pattern ETAG = Pattern.compile("\"?(\\p{XDigit}{32})\"?");

  static PartChoice of(XmlRequest request) throws Refusal {
    SortedMap<Integer, Map<String, String>> named = new TreeMap<>();
    for (Map<String, String> part : request.all("Part")) {
      int number = Multipart.number(part.getOrDefault("PartNumber", "").strip());
      if (!named.isEmpty() && number < named.lastKey()) {
        throw new Refusal(Code.InvalidPartOrder, "Name the parts in rising order");
      }
      named.put(number, part);
    }
    if (named.isEmpty()) {
      throw new Refusal(Code.MalformedXML, "Name one part at least");
    }
    return new PartChoice(named);
  }

  /** The MD5 of their MD5s. */
  ByteString md5() throws Refusal {
    MessageDigest md5 = Checksums.md5();
    for (Map<String, String> part : named.values()) {
      md5.update(md5Of(part).toByteArray());
    }
    return ByteString.copyFrom(md5.digest());
  }

  /** Fails unless each is stored, as the client describes it. */
  List<PartSummary> among(List<PartSummary> stored) throws Refusal {
    List<PartSummary> chosen = new ArrayList<>();
    for (PartSummary part : stored) {
      Map<String, String> claims = named.get(part.getNumber());
      if (claims != null && fits(part, claims)) {
        chosen.add(part);
      }
    }
    if (chosen.size() < named.size()) {
      throw invalidPart();
    }
    if (chosen.stream()
        .limit(chosen.size() - 1L)
        .anyMatch(part -> part.getSize() < SMALLEST_PART)) {
      throw new Refusal(Code.EntityTooSmall, "Every part but the last needs 5 MiB at least");
    }
    return chosen;
  }

  /**
   * The object's checksum as headers, if the upload has one. Fails if the client expects another.
   */
  static Map<String, String> checksums(Call call, OpenUpload upload, List<PartSummary> parts)
      throws Refusal {
    Algorithm expected = Algorithm.among(call.headers().getFieldNamesCollection());
    Algorithm begun = Multipart.algorithmOf(upload);
    Algorithm algorithm = begun == null ? expected : begun;
    if (algorithm == null) {
      return Map.of();
    }
    String type =
        upload.getFacts().getChecksumsOrDefault(Algorithm.TYPE_HEADER, Algorithm.FULL_OBJECT);
    boolean whole = type.equals(Algorithm.FULL_OBJECT);
    MessageDigest composite = algorithm.start();
    byte[] joined = composite.digest();
    for (PartSummary part : parts) {
      String own = part.getFacts().getChecksumsOrDefault(algorithm.header(), "");
      if (own.isEmpty() || (whole && !algorithm.joins())) {
        throw new Refusal(Code.InvalidRequest, "Choose " + algorithm + " when the upload begins");
      }
      composite.update(Base64.getDecoder().decode(own));
      joined =
          whole ? algorithm.join(joined, Base64.getDecoder().decode(own), part.getSize()) : joined;
    }
    String bare = Base64.getEncoder().encodeToString(whole ? joined : composite.digest());
    String value = whole ? bare : bare + "-" + parts.size();
    if (expected != null
        && (expected != algorithm
            || !List.of(bare, value).contains(call.header(expected.header())))) {
      throw new Refusal(Code.BadDigest, "The parts do not match the " + expected.header());
    }
    return Map.of(algorithm.header(), value, Algorithm.TYPE_HEADER, type);
  }

  private static boolean fits(PartSummary part, Map<String, String> claims) throws Refusal {
    for (Algorithm algorithm : Algorithm.values()) {
      String claimed = claims.get(algorithm.element());
      if (claimed != null
          && !claimed.equals(part.getFacts().getChecksumsOrDefault(algorithm.header(), ""))) {
        return false;
      }
    }
    return md5Of(claims).equals(part.getMd5());
  }

  private static ByteString md5Of(Map<String, String> part) throws Refusal {
    Matcher etag = ETAG.matcher(part.getOrDefault("ETag", "").strip());
    if (!etag.matches()) {
      throw invalidPart();
    }
    return ByteString.fromHex(etag.group(1));
  }

  private static Refusal invalidPart() {
    return new Refusal(
        Code.InvalidPart, "A part was not uploaded, or has another ETag or checksum");
  }
}
