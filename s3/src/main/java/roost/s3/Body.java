package roost.s3;

import static java.util.Objects.requireNonNullElse;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;

/** A request's body in any of S3's forms, checked against all that the client says about it. */
final class Body {
  private static final Pattern SHA256 = Pattern.compile("\\p{XDigit}{64}");
  private static final String UNSIGNED_CHUNKS = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
  private static final Set<String> SIGNED_CHUNKS =
      Set.of("STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER");

  /** A silent sender holds a turn that others may be waiting for. */
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

  /** Enough to complete 10,000 parts, or to delete 1,000 long keys. */
  private static final int MOST_XML_BYTES = 4 << 20;

  private final Call call;
  private final String form;
  private final Map<String, String> trailers;
  private final @Nullable Algorithm sent;
  private final Incoming incoming;

  private Body(Call call, boolean withChecksum, @Nullable Algorithm wanted) throws Refusal {
    this.call = call;
    form = Signature.bodyHash(call.headers(), call.target());
    List<String> names = new ArrayList<>(call.headers().getFieldNamesCollection());
    names.addAll(call.headers().getCSV("x-amz-trailer", false));
    sent = withChecksum ? Algorithm.among(names) : null;
    if (sent != null && wanted != null && sent != wanted) {
      throw new Refusal(Code.InvalidRequest, "The checksum must be " + wanted + ", not " + sent);
    }
    if (call.headers().contains(HttpHeader.CONTENT_MD5)
        && !call.header("content-md5").matches("[A-Za-z0-9+/]{22}==")) {
      throw new Refusal(Code.InvalidDigest, "Content-MD5 is not 16 bytes in base64");
    }
    Request request = call.request();
    request
        .getConnectionMetaData()
        .getConnection()
        .getEndPoint()
        .setIdleTimeout(LONGEST_SILENCE.toMillis());
    InputStream raw = Content.Source.asInputStream(request);
    boolean hashed = SHA256.matcher(form).matches();
    boolean plain = hashed || form.equals(Signature.UNSIGNED);
    AwsChunks chunks = plain ? null : chunks(raw);
    if (plain && call.headers().contains("x-amz-decoded-content-length")) {
      throw new Refusal(
          Code.InvalidRequest, "An aws-chunked body must say so in " + Signature.BODY_HASH);
    }
    trailers = chunks == null ? Map.of() : chunks.trailers();
    incoming =
        new Incoming(
            blamingTheSender(chunks == null ? raw::read : chunks),
            plain ? request.getLength() : decodedLength(),
            sent == null ? wanted : sent,
            hashed ? Set.of(Algorithm.SHA256) : Set.of(),
            this::check);
  }

  /**
   * @param wanted a checksum to make even if the client sends none
   */
  static Incoming of(Call call, @Nullable Algorithm wanted) throws Refusal {
    return new Body(call, true, wanted).incoming;
  }

  /**
   * @param withChecksum whether a checksum in the headers is that of the body
   */
  static XmlRequest xml(Call call, boolean withChecksum, Turns turns) throws IOException {
    Incoming body = new Body(call, withChecksum, null).incoming;
    if (body.statedSize < 0 || body.statedSize > MOST_XML_BYTES) {
      throw new Refusal(
          Code.MalformedXML, "The body needs a Content-Length of at most " + MOST_XML_BYTES);
    }
    try (var _ = turns.take(body.statedSize)) {
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      body.transferTo(text);
      return XmlRequest.parse(text.toByteArray());
    }
  }

  private static Incoming.Source blamingTheSender(Incoming.Source body) {
    return (into, offset, length) -> {
      try {
        return body.read(into, offset, length);
      } catch (EOFException e) {
        throw new Refusal(Code.IncompleteBody, "The body ended early. Nothing was saved");
      }
    };
  }

  private AwsChunks chunks(InputStream raw) throws Refusal {
    if (!form.equals(UNSIGNED_CHUNKS) && !SIGNED_CHUNKS.contains(form)) {
      throw new Refusal(
          Code.InvalidArgument, "Roost does not know the " + Signature.BODY_HASH + " " + form);
    }
    return new AwsChunks(raw, form.equals(UNSIGNED_CHUNKS) ? null : call.signer());
  }

  private long decodedLength() throws Refusal {
    String length = call.header("x-amz-decoded-content-length");
    if (!length.matches("\\d{0,18}")) {
      throw new Refusal(Code.InvalidArgument, "x-amz-decoded-content-length is no length");
    }
    return length.isEmpty() ? -1 : Long.parseLong(length);
  }

  private void check(Incoming ended) throws Refusal {
    if (SHA256.matcher(form).matches()
        && !Arrays.equals(HexFormat.of().parseHex(form), ended.digest(Algorithm.SHA256))) {
      throw mismatch(Code.XAmzContentSHA256Mismatch, Signature.BODY_HASH);
    }
    String md5 = call.header("content-md5");
    if (!md5.isEmpty() && !md5.equals(ended.base64(Algorithm.MD5))) {
      throw mismatch(Code.BadDigest, "Content-MD5");
    }
    Algorithm trailing = Algorithm.among(trailers.keySet());
    if (trailing != null && trailing != sent) {
      throw new Refusal(Code.InvalidRequest, "x-amz-trailer must announce " + trailing.header());
    }
    if (sent != null) {
      String claimed = requireNonNullElse(trailers.get(sent.header()), call.header(sent.header()));
      if (!claimed.equals(ended.base64(sent))) {
        throw mismatch(Code.BadDigest, sent.header());
      }
    }
  }

  private static Refusal mismatch(Code code, String header) {
    return new Refusal(code, "The body does not match its " + header + ". Nothing was saved");
  }
}
