package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;

/** A request's decoded path and query. Nothing is normalized: {@code a//b} is not {@code a/b}. */
record Target(String path, Map<String, String> query) {
  static final String BUCKET = "roost";

  static Target parse(String rawPath, @Nullable String rawQuery) throws Refusal {
    Map<String, String> query = new HashMap<>();
    for (String pair : rawQuery == null ? new String[0] : rawQuery.split("&", -1)) {
      String[] halves = pair.split("=", 2);
      if (!pair.isEmpty()
          && query.put(decode(halves[0]), halves.length > 1 ? decode(halves[1]) : "") != null) {
        throw new Refusal(Code.InvalidArgument, "The query has '" + halves[0] + "' twice");
      }
    }
    return new Target(decode(rawPath.replace("+", "%2B")), query);
  }

  static String decode(String text) throws Refusal {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw new Refusal(Code.InvalidArgument, "'" + text + "' has a % that starts no escape");
    }
  }

  /** Escapes all but letters, digits, {@code -._~} and slashes. */
  static String encodePath(String path) {
    return encode(path).replace("%2F", "/");
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }

  /** The query as a signature covers it. */
  String canonicalQuery() {
    return query.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(Signature.IN_QUERY))
        .sorted(Comparator.comparing(entry -> encode(entry.getKey())))
        .map(entry -> encode(entry.getKey()) + "=" + encode(entry.getValue()))
        .collect(joining("&"));
  }

  String bucket() {
    return segment(1);
  }

  void requireBucket() throws Refusal {
    if (!bucket().equals(BUCKET)) {
      throw new Refusal(
          Code.NoSuchBucket,
          "The only bucket is '%1$s'. Try s3://%1$s%2$s".formatted(BUCKET, path));
    }
  }

  String key() {
    return segment(2);
  }

  private String segment(int index) {
    String[] segments = path.split("/", 3);
    return index < segments.length ? segments[index] : "";
  }

  /** Empty if it is absent. */
  String parameter(String name) {
    return query.getOrDefault(name, "");
  }

  boolean has(String name) {
    return query.containsKey(name);
  }

  /** A whole number, which is {@code usual} if it is absent, and {@code most} if it is more. */
  int count(String name, int usual, int most) throws Refusal {
    String asked = parameter(name);
    if (!asked.matches("\\d{0,18}")) {
      throw new Refusal(Code.InvalidArgument, name + " must be 0 or more, not '" + asked + "'");
    }
    return asked.isEmpty() ? usual : Math.clamp(Long.parseLong(asked), 0, most);
  }

  /** A key as a listing must spell it. */
  String shown(String key) {
    return parameter("encoding-type").equals("url") ? encodePath(key) : key;
  }

  /** Those that stand for headers, by their lower-case names. */
  Map<String, String> amazonParameters() {
    Map<String, String> found = new HashMap<>();
    query.forEach((name, value) -> found.put(name.toLowerCase(Locale.ROOT), value));
    found.keySet().removeIf(name -> !isAmazons(name));
    return found;
  }

  private static boolean isAmazons(String name) {
    return name.toLowerCase(Locale.ROOT).startsWith("x-amz-");
  }

  /** A parameter can name another operation, so ignoring one could answer the wrong question. */
  void allowOnly(Set<String> known) throws Refusal {
    for (String name : query.keySet()) {
      // Amazon's libraries label their requests with x-id. An object's only version is called null.
      boolean harmless =
          name.equals("x-id")
              || isAmazons(name)
              || (name.equals("versionId") && parameter(name).equals("null"));
      if (!known.contains(name) && !harmless) {
        throw new Refusal(Code.NotImplemented, "Roost's S3 endpoint does not offer '" + name + "'");
      }
    }
  }
}
