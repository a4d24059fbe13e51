package roost.buckets;

import static java.net.HttpURLConnection.HTTP_OK;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.CRC32;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.CRC32C;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.MD5;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.SHA1;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.SHA256;
import static software.amazon.awssdk.checksums.DefaultChecksumAlgorithm.SHA512;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.client.tree.Bucket;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Fetches small objects with the SDK's signer and connections, but without its many steps for each
 * request, which cost more than the store's answer. It goes where the client's last listing went.
 * It takes only a flawless answer, and leaves every other case to the client. Thread-safe. See
 * journal/unattended-night.md.
 */
final class SmallObjects implements ExecutionInterceptor {
  private static final int MOST_BYTES = 256 << 10;
  private static final Pattern SCOPE =
      Pattern.compile("^AWS4-HMAC-SHA256 Credential=[^,]*/([^/,]+)/s3/aws4_request");

  /** Those that the client verifies too. The others need a native library. */
  private static final List<ChecksumAlgorithm> CHECKSUMS =
      List.of(CRC32, CRC32C, MD5, SHA1, SHA256, SHA512);

  /**
   * @param region null for requests without keys
   */
  private record Route(SdkHttpRequest bucket, @Nullable String region) {}

  private final SdkHttpClient connections;
  private final AwsCredentials keys;
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private volatile @Nullable Route route;

  SmallObjects(SdkHttpClient connections, AwsCredentials keys) {
    this.connections = connections;
    this.keys = keys;
  }

  @Override
  public void afterExecution(Context.AfterExecution done, ExecutionAttributes unused) {
    if (done.request() instanceof ListObjectsV2Request) {
      Optional<String> signature = done.httpRequest().firstMatchingHeader("Authorization");
      Matcher scope = SCOPE.matcher(signature.orElse(""));
      SdkHttpRequest bucket =
          done.httpRequest().toBuilder()
              .clearQueryParameters()
              .clearHeaders()
              .method(SdkHttpMethod.GET)
              .build();
      route =
          scope.find()
              ? new Route(bucket, scope.group(1))
              : signature.isEmpty() ? new Route(bucket, null) : null;
    }
  }

  /** Empty if the client must be asked. */
  Optional<byte[]> fetch(String key, Bucket.Item item) {
    Route known = route;
    if (known == null || item.size() > MOST_BYTES || item.version().isEmpty()) {
      return Optional.empty();
    }
    ExecutableHttpRequest call =
        connections.prepareRequest(
            HttpExecuteRequest.builder().request(requestFor(key, known)).build());
    try {
      HttpExecuteResponse answer = call.call();
      AbortableInputStream body = answer.responseBody().orElse(null);
      if (body != null && isOf(item, answer.httpResponse())) {
        byte[] bytes = new byte[(int) item.size()];
        if (body.readNBytes(bytes, 0, bytes.length) == bytes.length
            && fits(bytes, answer.httpResponse())) {
          body.close();
          return Optional.of(bytes);
        }
      }
    } catch (IOException _) {
      // The client tries again, and reports it if it lasts.
    }
    call.abort();
    return Optional.empty();
  }

  private SdkHttpRequest requestFor(String key, Route known) {
    SdkHttpRequest plain =
        known.bucket.toBuilder()
            .encodedPath(
                SdkHttpUtils.appendUri(
                    known.bucket.encodedPath(), SdkHttpUtils.urlEncodeIgnoreSlashes(key)))
            .putHeader("x-amz-checksum-mode", "ENABLED")
            .build();
    String region = known.region;
    return region == null
        ? plain
        : signer
            .sign(
                sign ->
                    sign.identity(keys)
                        .request(plain)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
            .request();
  }

  private static boolean isOf(Bucket.Item item, SdkHttpResponse answer) {
    return answer.statusCode() == HTTP_OK
        && answer
            .firstMatchingHeader("Content-Length")
            .equals(Optional.of(Long.toString(item.size())))
        && S3Bucket.isVersion(item, answer.firstMatchingHeader("ETag").orElse(""));
  }

  private static boolean fits(byte[] bytes, SdkHttpResponse answer) {
    for (ChecksumAlgorithm kind : CHECKSUMS) {
      Optional<String> stated = answer.firstMatchingHeader("x-amz-checksum-" + kind.algorithmId());
      if (stated.isPresent()) {
        SdkChecksum sum = SdkChecksum.forAlgorithm(kind);
        sum.update(bytes);
        return stated.get().equals(Base64.getEncoder().encodeToString(sum.getChecksumBytes()));
      }
    }
    return true;
  }

  void close() {
    connections.close();
  }
}
