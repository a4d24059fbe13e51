package roost.s3;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpDateTime;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;
import roost.s3.Refusal.Code;
import roost.wire.proto.Entry;
import roost.wire.proto.StatReply;

/** Answers GetObject and HeadObject, with HTTP's ranges and conditions. */
final class ObjectGet {
  private static final String PART_NUMBER = "partNumber";

  private final HttpFields asked;
  private final Response response;
  private final Entry file;
  private final String etag;

  private ObjectGet(HttpFields asked, Response response, Entry file) {
    this.asked = asked;
    this.response = response;
    this.file = file;
    etag = Stored.etag(file);
  }

  /** Returns once the body is sent. */
  static void answer(Target target, RoostClient client, Sender sender, Response response)
      throws IOException {
    target.allowOnly(Set.of(PART_NUMBER));
    StatReply found = find(target.key(), new Namespace(client.meta()));
    Request request = response.getRequest();
    FileRange body =
        new ObjectGet(request.getHeaders(), response, found.getEntry()).writeHeaders(target);
    if (body != null && HttpMethod.GET.is(request.getMethod())) {
      sender.send(client, body, found.getLocationsList(), response);
    }
  }

  private static StatReply find(String key, Namespace namespace) throws IOException {
    boolean namesFolder = key.endsWith("/");
    String path = namesFolder ? key.substring(0, key.length() - 1) : key;
    if (Stored.isPath(path)) {
      StatReply found = namespace.stat("/" + path);
      boolean isFolder = found.getEntry().getFolder();
      if (!namesFolder && !isFolder) {
        return found;
      }
      if (namesFolder && isFolder && namespace.page("/" + key, "", 1).isEmpty()) {
        return StatReply.newBuilder().setEntry(Stored.emptyFolder(key)).build();
      }
    }
    throw new Refusal(Code.NoSuchKey, "/" + key + " is not a file");
  }

  /** Returns the bytes that the headers describe, if any. */
  private @Nullable FileRange writeHeaders(Target target) throws Refusal {
    if (Boolean.TRUE.equals(differs(HttpHeader.IF_MATCH, HttpHeader.IF_UNMODIFIED_SINCE))) {
      throw new Refusal(Code.PreconditionFailed, file.getPath() + " is another file now");
    }
    long size = file.getData().getSize();
    HttpFields.Mutable headers = response.getHeaders();
    headers.put(HttpHeader.ETAG, etag);
    headers.putDate(HttpHeader.LAST_MODIFIED, Stored.modified(file).toEpochMilli());
    if (Boolean.FALSE.equals(differs(HttpHeader.IF_NONE_MATCH, HttpHeader.IF_MODIFIED_SINCE))) {
      response.setStatus(HttpStatus.NOT_MODIFIED_304);
      headers.put(HttpHeader.CONTENT_LENGTH, size);
      return null;
    }
    FileRange body = FileRange.whole(file.getData());
    ByteRange range =
        target.query().containsKey(PART_NUMBER)
            ? part(target.parameter(PART_NUMBER), size)
            : range(size);
    if (range != null) {
      response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
      headers.put(HttpHeader.CONTENT_RANGE, range.toHeaderValue(size));
      body = new FileRange(file.getData(), range.first(), range.last() + 1);
    }
    headers.put(HttpHeader.ACCEPT_RANGES, "bytes");
    headers.put(HttpHeader.CONTENT_TYPE, "application/octet-stream");
    headers.put(HttpHeader.CONTENT_LENGTH, body.end() - body.start());
    return body;
  }

  /**
   * Whether the file is not the one that the client names by tag or time. Null if it names none.
   */
  private @Nullable Boolean differs(HttpHeader byTag, HttpHeader byTime) {
    List<String> tags = asked.getValuesList(byTag);
    if (!tags.isEmpty()) {
      return Stream.of(String.join(",", tags).replace("\"", "").split(",", -1))
          .map(String::strip)
          .map(tag -> byTag == HttpHeader.IF_NONE_MATCH ? tag.replaceFirst("^W/", "") : tag)
          .noneMatch(tag -> tag.equals("*") || etag.equals('"' + tag + '"'));
    }
    // An older file may have been moved into place, so any other time is a change.
    String time = asked.get(byTime);
    long millis = time == null ? -1 : HttpDateTime.parseToEpoch(time);
    return millis < 0 ? null : Stored.modified(file).toEpochMilli() != millis;
  }

  /** Every object has one part, as its ETag says. An empty one has no range. */
  private @Nullable ByteRange part(String number, long size) throws Refusal {
    if (!number.matches("[1-9]\\d{0,3}|10000")) {
      throw new Refusal(
          Code.InvalidArgument, "partNumber must be from 1 to 10000, not '" + number + "'");
    }
    if (asked.contains(HttpHeader.RANGE)) {
      throw new Refusal(Code.InvalidRequest, "Ask for a Range or a partNumber, not both");
    }
    if (!number.equals("1")) {
      throw new Refusal(Code.InvalidPartNumber, file.getPath() + " has only one part");
    }
    response.getHeaders().put("x-amz-mp-parts-count", 1);
    return size == 0 ? null : new ByteRange(0, size - 1);
  }

  /** Like S3, it sends the whole file unless there is one well-formed range. */
  private @Nullable ByteRange range(long size) throws Refusal {
    String range = asked.get(HttpHeader.RANGE);
    String ofVersion = asked.get(HttpHeader.IF_RANGE);
    if (range == null
        || !range.matches("bytes=(\\d+-\\d*|-\\d+)")
        || (ofVersion != null && !ofVersion.equals(etag))) {
      return null;
    }
    List<ByteRange> ranges = ByteRange.parse(List.of(range), size);
    if (ranges.isEmpty()) {
      throw new Refusal(
          Code.InvalidRange,
          "%s has %d bytes, and none in %s".formatted(file.getPath(), size, range));
    }
    return ranges.getFirst();
  }
}
