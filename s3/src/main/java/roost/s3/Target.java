package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;

/** A request's decoded path and query. Nothing is normalized: {@code a//b} is not {@code a/b}. */
record Target(String path, Map<String, String> query) {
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
        .sorted(Comparator.comparing(entry -> encode(entry.getKey())))
        .map(entry -> encode(entry.getKey()) + "=" + encode(entry.getValue()))
        .collect(joining("&"));
  }

  String bucket() {
    return segment(1);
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

  /** A parameter can name another operation, so ignoring one could answer the wrong question. */
  void allowOnly(Set<String> known) throws Refusal {
    for (String name : query.keySet()) {
      // Amazon's libraries label their requests with x-id.
      if (!known.contains(name) && !name.equals("x-id")) {
        throw new Refusal(
            Code.NotImplemented,
            "Roost's S3 endpoint gets and lists objects, and does not know '" + name + "'");
      }
    }
  }
}
