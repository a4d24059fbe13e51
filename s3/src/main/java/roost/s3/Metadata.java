package roost.s3;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpField;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;
import roost.wire.proto.ObjectFacts;

/** The headers that a client stores with an object. */
final class Metadata {
  static final List<String> STANDARD =
      List.of(
          "content-type",
          "content-encoding",
          "content-language",
          "content-disposition",
          "cache-control",
          "expires");
  static final String USUAL_TYPE = "application/octet-stream";

  private static final String USERS = "x-amz-meta-";
  private static final int MOST_USER_BYTES = 2048;
  private static final Pattern NAME = Pattern.compile("[\\w!#$%&'*+.^`|~-]+");
  private static final Map<String, Set<String>> ONLY_VALUES =
      Map.of(
          "x-amz-acl", Set.of("", "private", "bucket-owner-full-control"),
          "x-amz-storage-class", Set.of("", "STANDARD"),
          "x-amz-tagging", Set.of(""));

  private Metadata() {}

  /** Refuses a request that counts on encryption, locks, ACLs or tags. */
  static ObjectFacts.Builder of(Call call) throws Refusal {
    call.refuseHeaders(
        "x-amz-server-side-encryption",
        "x-amz-object-lock",
        "x-amz-grant",
        "x-amz-website",
        "x-amz-write-offset");
    for (var only : ONLY_VALUES.entrySet()) {
      if (!only.getValue().contains(call.header(only.getKey()))) {
        call.refuseHeaders(only.getKey());
      }
    }
    Map<String, String> kept = new TreeMap<>();
    int userBytes = 0;
    for (HttpField header : call.headers()) {
      String name = header.getLowerCaseName();
      if (name.startsWith(USERS) || STANDARD.contains(name)) {
        if (!NAME.matcher(name).matches()) {
          throw new Refusal(Code.InvalidArgument, "'" + name + "' can't be a header's name");
        }
        kept.merge(name, header.getValue(), (first, next) -> first + "," + next);
      }
      if (name.startsWith(USERS)) {
        userBytes += name.length() - USERS.length() + header.getValue().length();
      }
    }
    if (userBytes > MOST_USER_BYTES) {
      throw new Refusal(
          Code.MetadataTooLarge, "Metadata may have " + MOST_USER_BYTES + " bytes at most");
    }
    kept.remove("content-type", USUAL_TYPE);
    kept.computeIfPresent("content-encoding", (_, encodings) -> withoutFraming(encodings));
    return ObjectFacts.newBuilder().putAllHeaders(kept);
  }

  private static @Nullable String withoutFraming(String encodings) {
    String rest = encodings.replaceAll("aws-chunked *, *|(, *)?aws-chunked", "");
    return rest.isEmpty() ? null : rest;
  }
}
