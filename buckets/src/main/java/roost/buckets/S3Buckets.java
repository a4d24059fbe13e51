package roost.buckets;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import roost.client.tree.Bucket;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Takes the submitter's keys to the workers. Neither side ever uses a machine's own identity. */
public final class S3Buckets implements Bucket.Provider {
  private static final String ID = "id";
  private static final String SECRET = "secret";
  private static final String TOKEN = "token";
  private static final String REGION = "region";
  private static final String ENDPOINT = "endpoint";
  private static final int MOST_TRIES = 8;
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);

  @Override
  public byte[] keysOfUser(String endpoint) throws IOException {
    Properties keys = new Properties();
    try {
      String name = ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow();
      Optional<Profile> profile = ProfileFile.defaultProfileFile().profile(name);
      credentials(profile.isPresent() || System.getenv("AWS_PROFILE") != null)
          .ifPresent(found -> put(found, keys));
      keys.setProperty(
          REGION,
          variable("AWS_REGION")
              .or(() -> variable("AWS_DEFAULT_REGION"))
              .or(() -> profile.flatMap(each -> each.property(ProfileProperty.REGION)))
              .orElse(Region.US_EAST_1.id()));
      keys.setProperty(
          ENDPOINT,
          Optional.of(endpoint)
              .filter(given -> !given.isEmpty())
              .or(() -> variable("AWS_ENDPOINT_URL_S3"))
              .or(() -> variable("AWS_ENDPOINT_URL"))
              .or(() -> profile.flatMap(each -> each.property(ProfileProperty.ENDPOINT_URL)))
              .map(S3Buckets::checked)
              .orElse(""));
    } catch (SdkException | IllegalStateException e) {
      throw new IOException(
          "Cannot read your AWS profile. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, as 'aws configure export-credentials --format env' prints them.",
          e);
    }
    // The metadata has checksums of this file, which must not let anyone test a guess.
    keys.setProperty("salt", UUID.randomUUID().toString());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    keys.store(bytes, null);
    return bytes.toByteArray();
  }

  private static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
  }

  /** None is for a public bucket. */
  private static Optional<AwsCredentials> credentials(boolean hasProfile) {
    if (variable("AWS_ACCESS_KEY_ID").isPresent()) {
      return Optional.of(EnvironmentVariableCredentialsProvider.create().resolveCredentials());
    }
    if (!hasProfile) {
      return Optional.empty();
    }
    try (ProfileCredentialsProvider profile = ProfileCredentialsProvider.create()) {
      return Optional.of(profile.resolveCredentials());
    }
  }

  private static void put(AwsCredentials credentials, Properties keys) {
    keys.setProperty(ID, credentials.accessKeyId());
    keys.setProperty(SECRET, credentials.secretAccessKey());
    if (credentials instanceof AwsSessionCredentials session) {
      keys.setProperty(TOKEN, session.sessionToken());
    }
  }

  private static String checked(String endpoint) {
    if (!endpoint.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
      throw new IllegalArgumentException(
          "An endpoint looks like https://HOST[:PORT], and holds no keys.");
    }
    return endpoint.replaceAll("/+$", "");
  }

  @Override
  public Bucket open(String url, byte[] bytes) throws IOException {
    Properties keys = new Properties();
    keys.load(new ByteArrayInputStream(bytes));
    String endpoint = keys.getProperty(ENDPOINT, "");
    Region region = Region.of(keys.getProperty(REGION, Region.US_EAST_1.id()));
    S3ClientBuilder client =
        S3Client.builder()
            .region(region)
            .defaultsMode(DefaultsMode.LEGACY)
            .credentialsProvider(providerOf(keys))
            .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(LONGEST_SILENCE))
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                settings ->
                    settings
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MOST_TRIES)
                                .circuitBreakerEnabled(false)
                                .build()));
    if (endpoint.isEmpty()) {
      client.crossRegionAccessEnabled(true);
    } else {
      client.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
    }
    return new S3Bucket(client.build(), endpoint, url);
  }

  private static AwsCredentialsProvider providerOf(Properties keys) {
    if (!keys.containsKey(ID)) {
      return AnonymousCredentialsProvider.create();
    }
    String id = keys.getProperty(ID);
    String secret = keys.getProperty(SECRET);
    return StaticCredentialsProvider.create(
        keys.containsKey(TOKEN)
            ? AwsSessionCredentials.create(id, secret, keys.getProperty(TOKEN))
            : AwsBasicCredentials.create(id, secret));
  }
}
