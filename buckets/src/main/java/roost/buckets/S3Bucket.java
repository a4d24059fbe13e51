package roost.buckets;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.client.tree.Bucket;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects below {@code s3://BUCKET/PREFIX/}. */
final class S3Bucket implements Bucket {
  /** The object has gone, or the store doesn't keep its parts apart. */
  private static final Set<Integer> NO_SUCH_PARTS = Set.of(400, 404, 405, 416, 501);

  private final S3Client client;
  private final ObjectChecks checks = new ObjectChecks(this::sizeOfPart);
  private final String endpoint;
  private final String bucket;
  private final String prefix;

  S3Bucket(S3Client client, String endpoint, String url) {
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
    return head(key).isPresent();
  }

  @Override
  public boolean stillHas(Item item) throws IOException {
    return head(item.key())
        .filter(found -> Long.valueOf(item.size()).equals(found.contentLength()))
        .filter(found -> isVersion(item, found.eTag(), found.lastModified()))
        .isPresent();
  }

  private Optional<HeadObjectResponse> head(String key) throws IOException {
    try {
      return Optional.of(client.headObject(request -> request.bucket(bucket).key(prefix + key)));
    } catch (SdkException e) {
      if (e instanceof S3Exception answer && answer.statusCode() == HTTP_NOT_FOUND) {
        return Optional.empty();
      }
      throw outage("Cannot look for " + url() + key, e);
    }
  }

  private OptionalLong sizeOfPart(Item item, int number, int count) throws IOException {
    try {
      HeadObjectResponse part =
          client.headObject(
              request -> request.bucket(bucket).key(prefix + item.key()).partNumber(number));
      if (!isVersion(item, part.eTag(), part.lastModified())) {
        throw new IOException(CHANGED);
      }
      return Integer.valueOf(count).equals(part.partsCount()) && part.contentLength() != null
          ? OptionalLong.of(part.contentLength())
          : OptionalLong.empty();
    } catch (SdkException e) {
      if (e instanceof S3Exception answer && NO_SUCH_PARTS.contains(answer.statusCode())) {
        return OptionalLong.empty();
      }
      throw outage("Cannot look at the parts of " + url() + item.key(), e);
    }
  }

  @Override
  public InputStream read(Item item) {
    return new ResumingStream(item, position -> get(item, position), checks);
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
                      // As a plain header, it doesn't set off the SDK's own check.
                      .overrideConfiguration(
                          more -> more.putHeader("x-amz-checksum-mode", "ENABLED"))
                      .range(start == 0 ? null : "bytes=" + start + "-"));
    } catch (SdkException e) {
      if (e instanceof S3Exception answer && isAboutTheObject(answer)) {
        throw new IOException(answer.statusCode() == HTTP_PRECON_FAILED ? CHANGED : told(answer));
      }
      throw outage("Cannot read " + url() + item.key(), e);
    }
    // Some stores ignore a condition or a range.
    GetObjectResponse found = body.response();
    if (requireNonNullElse(found.contentLength(), 0L) != item.size() - start
        || !isVersion(item, found.eTag(), found.lastModified())) {
      body.abort();
      throw new IOException(CHANGED);
    }
    return body;
  }

  /** The time counts only without an ETag, since stores round it in more than one way. */
  private static boolean isVersion(Item item, @Nullable String tag, @Nullable Instant modified) {
    return item.version().isEmpty()
        ? modified == null || Duration.between(item.modified(), modified).abs().toSeconds() == 0
        : tag != null && item.version().replace("\"", "").equals(tag.replace("\"", ""));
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
  }
}
