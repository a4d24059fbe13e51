package roost.s3;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.s3.Refusal.Code;
import roost.wire.proto.Entry;
import roost.wire.proto.FileData;
import roost.wire.proto.StatReply;

/** Answers GetObject and HeadObject, with HTTP's ranges and conditions. */
final class ObjectGet {
  private static final String OVERRIDE = "response-";
  private static final String RCLONES_MD5 = "x-amz-meta-md5chksum";
  private static final Set<String> PARAMETERS =
      Stream.concat(
              Stream.of(Multipart.PART_NUMBER), Metadata.STANDARD.stream().map(OVERRIDE::concat))
          .collect(Collectors.toSet());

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
  static void answer(Call call, Sender sender, Md5s md5s) throws IOException {
    call.target().allowOnly(PARAMETERS);
    if (call.headers().contains("x-amz-server-side-encryption")) {
      throw new Refusal(Code.InvalidArgument, "Only a write can ask for encryption");
    }
    boolean withBody = HttpMethod.GET.is(call.request().getMethod());
    StatReply found = Stored.find(call.target().key(), call.namespace(), withBody);
    ObjectGet get = new ObjectGet(call.headers(), call.response(), found.getEntry());
    FileRange body = get.writeHeaders(call.target());
    if (body == null) {
      return;
    }
    if (get.rcloneLacksMd5()) {
      // rclone asks for a hash with a HEAD, and without one it compares only sizes.
      ByteString md5 = withBody ? md5s.known(found.getEntry()) : md5s.of(found.getEntry(), call);
      if (!md5.isEmpty()) {
        call.answer(RCLONES_MD5, Base64.getEncoder().encodeToString(md5.toByteArray()));
      }
    }
    if (withBody) {
      sender.send(call.client(), body, found.getLocationsList(), call.response());
    }
  }

  private boolean rcloneLacksMd5() {
    return String.valueOf(asked.get(HttpHeader.USER_AGENT)).startsWith("rclone/")
        && etag.contains("-")
        && !response.getHeaders().contains(RCLONES_MD5);
  }

  /** Returns the bytes that the headers describe, if any. */
  private @Nullable FileRange writeHeaders(Target target) throws Refusal {
    Conditions conditions = new Conditions(asked, "", file);
    if (conditions.wantAnother()) {
      throw new Refusal(Code.PreconditionFailed, file.getPath() + " is another file now");
    }
    long size = file.getData().getSize();
    HttpFields.Mutable headers = response.getHeaders();
    headers.put(HttpHeader.ETAG, etag);
    headers.putDate(HttpHeader.LAST_MODIFIED, Stored.modified(file).toEpochMilli());
    if (conditions.haveThis()) {
      response.setStatus(HttpStatus.NOT_MODIFIED_304);
      headers.put(HttpHeader.CONTENT_LENGTH, size);
      return null;
    }
    FileRange body = FileRange.whole(file.getData());
    ByteRange range =
        target.has(Multipart.PART_NUMBER)
            ? part(Multipart.number(target.parameter(Multipart.PART_NUMBER)), size)
            : range(size);
    if (range != null) {
      response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
      headers.put(HttpHeader.CONTENT_RANGE, range.toHeaderValue(size));
      body = new FileRange(file.getData(), range.first(), range.last() + 1);
    } else if ("ENABLED".equalsIgnoreCase(asked.get("x-amz-checksum-mode"))) {
      checksums().forEach(headers::put);
    }
    headers.put(HttpHeader.ACCEPT_RANGES, "bytes");
    headers.put(HttpHeader.CONTENT_TYPE, Metadata.USUAL_TYPE);
    file.getData().getFacts().getHeadersMap().forEach(headers::put);
    for (String name : Metadata.STANDARD) {
      if (target.has(OVERRIDE + name)) {
        headers.put(name, target.parameter(OVERRIDE + name));
      }
    }
    headers.put(HttpHeader.CONTENT_LENGTH, body.end() - body.start());
    return body;
  }

  /** The one that its S3 client chose, or else the CRC32C that its writer made. */
  private Map<String, String> checksums() {
    FileData data = file.getData();
    if (data.getFacts().getChecksumsCount() > 0 || !data.hasCrc32C()) {
      return data.getFacts().getChecksumsMap();
    }
    byte[] crc = ByteBuffer.allocate(Integer.BYTES).putInt(data.getCrc32C()).array();
    return Map.of(
        Algorithm.CRC32C.header(),
        Base64.getEncoder().encodeToString(crc),
        Algorithm.TYPE_HEADER,
        Algorithm.FULL_OBJECT);
  }

  /** An object that did not come in parts has one, as its ETag says. An empty one has no range. */
  private @Nullable ByteRange part(int number, long size) throws Refusal {
    if (asked.contains(HttpHeader.RANGE)) {
      throw new Refusal(Code.InvalidRequest, "Ask for a Range or a partNumber, not both");
    }
    List<Long> stored = file.getData().getFacts().getPartSizesList();
    List<Long> sizes = stored.isEmpty() ? List.of(size) : stored;
    if (number > sizes.size()) {
      throw new Refusal(
          Code.InvalidPart, "%s has only %d part(s)".formatted(file.getPath(), sizes.size()));
    }
    response.getHeaders().put("x-amz-mp-parts-count", sizes.size());
    long start = sizes.stream().limit(number - 1L).mapToLong(Long::longValue).sum();
    return size == 0 ? null : new ByteRange(start, start + sizes.get(number - 1) - 1);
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
