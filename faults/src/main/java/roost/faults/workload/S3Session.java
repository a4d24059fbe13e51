package roost.faults.workload;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import roost.client.ClientConfig;
import roost.faults.history.History;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.s3.S3Keys;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A {@code roost s3} endpoint and Amazon's client for it, whose calls go into the record. */
final class S3Session implements Closeable {
  private static final String ADDRESS = "127.0.0.1:7300";
  private static final String BUCKET = "roost";
  private static final Duration START = Duration.ofMinutes(1);

  private final History history;
  private final String base;
  private final Process endpoint;
  private final S3Client s3;
  private final AtomicLong uploads = new AtomicLong();
  private final Map<String, String> valuesById = new ConcurrentHashMap<>();

  S3Session(Session session, Path log) throws IOException {
    history = session.history();
    base = session.base().substring(1);
    endpoint = session.cli().serve(List.of("s3", "--address=" + ADDRESS), log);
    s3 = connect(S3Keys.of(ClientConfig.load(session.cli().conf()).credential(), true));
    Inputs.must(History.retry(START, request(() -> s3.listBuckets().toString())));
  }

  Result put(String path, byte[] bytes) {
    Supplier<String> call =
        () ->
            s3.putObject(
                    put -> put.bucket(BUCKET).key(base + path).ifNoneMatch("*"),
                    RequestBody.fromBytes(bytes))
                .eTag();
    return history.record(Kind.WRITE, path, Content.of(bytes), request(call));
  }

  /** An upload in parts. It has one, since all but the last must have 5 MiB. */
  Result upload(String path, byte[] bytes) {
    String key = base + path;
    String upload = Content.of(bytes) + "#" + uploads.incrementAndGet();
    Supplier<String> open =
        () -> s3.createMultipartUpload(begin -> begin.bucket(BUCKET).key(key)).uploadId();
    Result opened = history.record(Kind.UPLOAD, path, upload, request(open));
    if (opened.succeeded()) {
      valuesById.put(opened.received(), upload);
    }
    return opened.succeeded()
        ? history.record(
            Kind.COMPLETE, path, upload, request(() -> complete(key, opened.received(), bytes)))
        : opened;
  }

  Result read(String path) {
    Supplier<String> content =
        () ->
            Content.of(
                s3.getObjectAsBytes(get -> get.bucket(BUCKET).key(base + path)).asByteArray());
    return history.record(Kind.READ, path, "", request(content));
  }

  /** Aborts the uploads that were not completed. */
  Result abortUploads() {
    List<Result> ends = new ArrayList<>();
    Supplier<String> abortAll =
        () -> {
          for (MultipartUpload open :
              s3.listMultipartUploadsPaginator(all -> all.bucket(BUCKET)).uploads()) {
            ends.add(abort(open));
          }
          return "";
        };
    ends.add(History.attempt(request(abortAll)));
    return ends.stream().filter(end -> !end.succeeded()).findAny().orElse(Result.OK);
  }

  private Result abort(MultipartUpload open) {
    History.Action call =
        request(
            () ->
                s3.abortMultipartUpload(
                        abort -> abort.bucket(BUCKET).key(open.key()).uploadId(open.uploadId()))
                    .toString());
    // One whose opening was never answered has no known value.
    String value = valuesById.get(open.uploadId());
    return value == null
        ? History.attempt(call)
        : history.record(Kind.ABORT, open.key().substring(base.length()), value, call);
  }

  @Override
  public void close() {
    s3.close();
    endpoint.destroy();
  }

  /** It repeats no request, since a repeat could meet the first try's own object. */
  private static S3Client connect(S3Keys keys) {
    ProxyConfiguration direct =
        ProxyConfiguration.builder().useEnvironmentVariableValues(false).build();
    return S3Client.builder()
        .endpointOverride(URI.create("http://" + ADDRESS))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .defaultsMode(DefaultsMode.LEGACY)
        .credentialsProvider(() -> AwsBasicCredentials.create(keys.id(), keys.secret()))
        .httpClientBuilder(
            Apache5HttpClient.builder().proxyConfiguration(direct).socketTimeout(JobUser.OUTAGE))
        .overrideConfiguration(all -> all.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }

  private String complete(String key, String id, byte[] bytes) {
    String tag =
        s3.uploadPart(
                part -> part.bucket(BUCKET).key(key).uploadId(id).partNumber(1),
                RequestBody.fromBytes(bytes))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(tag).build();
    return s3.completeMultipartUpload(
            end ->
                end.bucket(BUCKET)
                    .key(key)
                    .uploadId(id)
                    .ifNoneMatch("*")
                    .multipartUpload(upload -> upload.parts(part)))
        .eTag();
  }

  private static History.Action request(Supplier<String> calls) {
    return () -> {
      try {
        return Result.ok(calls.get());
      } catch (S3Exception e) {
        Outcome outcome =
            switch (String.valueOf(e.awsErrorDetails().errorCode())) {
              case "NoSuchKey", "NoSuchUpload" -> Outcome.NOT_FOUND;
              case "PreconditionFailed" -> Outcome.EXISTS;
              default -> Outcome.UNKNOWN;
            };
        return Result.of(outcome, e.toString());
      } catch (SdkException e) {
        return Result.of(Outcome.UNKNOWN, e.toString());
      }
    };
  }
}
