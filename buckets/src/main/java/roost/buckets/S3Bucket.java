package roost.buckets;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.util.Objects.requireNonNullElse;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.client.tree.Bucket;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects below {@code s3://BUCKET/PREFIX/}. */
final class S3Bucket implements Bucket {
  private static final String CHANGED =
      "it changed during the import, and was left for the next one";

  private final S3Client client;
  private final SmallObjects small;
  private final String endpoint;
  private final String bucket;
  private final String prefix;

  S3Bucket(S3Client client, SmallObjects small, String endpoint, String url) {
    this.small = small;
    this.client = client;
    this.endpoint = endpoint;
    String whole = url.substring("s3://".length()) + (url.endsWith("/") ? "" : "/");
    bucket = whole.substring(0, whole.indexOf('/'));
    prefix = whole.substring(bucket.length() + 1);
  }

  @Override
  public String url() {
    return "s3://" + bucket + "/" + prefix;
  }

  @Override
  public String store() {
    return endpoint;
  }

  @Override
  public void list(Visitor visitor) throws IOException {
    ListObjectsV2Request.Builder request = listing("");
    for (boolean more = true; more; ) {
      ListObjectsV2Response page = pageOf(request);
      for (S3Object object : page.contents()) {
        visitor.accept(
            new Item(
                object.key().substring(prefix.length()),
                object.size(),
                object.lastModified(),
                requireNonNullElse(object.eTag(), "")));
      }
      more = goesOn(page, request);
    }
  }

  @Override
  public boolean hasAtOrBelow(String key) throws IOException {
    // A page may be empty and still have a successor.
    ListObjectsV2Request.Builder request = listing(key.isEmpty() ? "" : key + "/").maxKeys(1);
    for (boolean more = true; more; ) {
      ListObjectsV2Response page = pageOf(request);
      if (!page.contents().isEmpty()) {
        return true;
      }
      more = goesOn(page, request);
    }
    return !key.isEmpty() && has(key);
  }

  private ListObjectsV2Request.Builder listing(String below) {
    return ListObjectsV2Request.builder()
        .bucket(bucket)
        .prefix(prefix + below)
        .encodingType(EncodingType.URL);
  }

  private ListObjectsV2Response pageOf(ListObjectsV2Request.Builder request) throws IOException {
    try {
      return client.listObjectsV2(request.build());
    } catch (SdkException e) {
      throw outage("Cannot list " + url(), e);
    }
  }

  /** The SDK's own pager would take a cut listing without a token for a whole one. */
  private boolean goesOn(ListObjectsV2Response page, ListObjectsV2Request.Builder request)
      throws IOException {
    String token = requireNonNullElse(page.nextContinuationToken(), "");
    if (Boolean.FALSE.equals(page.isTruncated())) {
      return false;
    }
    if (token.isEmpty() || token.equals(request.build().continuationToken())) {
      throw new IOException("The listing of " + url() + " broke off, and named no way to go on");
    }
    request.continuationToken(token);
    return true;
  }

  @Override
  public boolean has(String key) throws IOException {
    try {
      var _ = client.headObject(request -> request.bucket(bucket).key(prefix + key));
      return true;
    } catch (SdkException e) {
      if (e instanceof S3Exception answer && answer.statusCode() == HTTP_NOT_FOUND) {
        return false;
      }
      throw outage("Cannot look for " + url() + key, e);
    }
  }

  @Override
  public InputStream read(Item item, long start) {
    return (start == 0 ? small.fetch(prefix + item.key(), item) : Optional.<byte[]>empty())
        .<InputStream>map(ByteArrayInputStream::new)
        .orElseGet(() -> new ResumingStream(item.size(), start, position -> get(item, position)));
  }

  private ResponseInputStream<GetObjectResponse> get(Item item, long start) throws IOException {
    @Nullable String version = item.version().isEmpty() ? null : item.version();
    ResponseInputStream<GetObjectResponse> body;
    try {
      body =
          client.getObject(
              request ->
                  request
                      .bucket(bucket)
                      .key(prefix + item.key())
                      .ifMatch(version)
                      .range(start == 0 ? null : "bytes=" + start + "-"));
    } catch (SdkException e) {
      if (e instanceof S3Exception answer && isAboutTheObject(answer)) {
        throw new IOException(answer.statusCode() == HTTP_PRECON_FAILED ? CHANGED : told(answer));
      }
      throw outage("Cannot read " + url() + item.key(), e);
    }
    // Some stores ignore a condition or a range.
    GetObjectResponse found = body.response();
    if (!Long.valueOf(item.size() - start).equals(found.contentLength())
        || (version != null && !isVersion(item, "" + found.eTag()))) {
      body.abort();
      throw new IOException(CHANGED);
    }
    return body;
  }

  static boolean isVersion(Item item, String tag) {
    return item.version().replace("\"", "").equals(tag.replace("\"", ""));
  }

  /** It has changed or gone, or is archived or closed to these keys. */
  private static boolean isAboutTheObject(S3Exception answer) {
    return switch (answer.statusCode()) {
      case HTTP_NOT_FOUND, HTTP_PRECON_FAILED -> !codeOf(answer).equals("NoSuchBucket");
      case HTTP_FORBIDDEN -> Set.of("AccessDenied", "InvalidObjectState").contains(codeOf(answer));
      default -> false;
    };
  }

  private static Outage outage(String failed, SdkException cause) {
    return new Outage(
        failed + ": " + (cause instanceof S3Exception answer ? told(answer) : cause.getMessage()));
  }

  /** A store's own words may quote the request with its keys, so only its code is passed on. */
  private static String told(S3Exception answer) {
    return "the store answered %d %s".formatted(answer.statusCode(), codeOf(answer)).strip();
  }

  private static String codeOf(S3Exception answer) {
    return answer.awsErrorDetails() == null
        ? ""
        : requireNonNullElse(answer.awsErrorDetails().errorCode(), "");
  }

  @Override
  public void close() {
    client.close();
    small.close();
  }
}
