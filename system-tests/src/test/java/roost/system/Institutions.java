package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.web.Tokens;
import roost.web.WebAddresses;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.ErrorCode;

/** Analysts of two institutions on one new cluster. */
@Timeout(300)
abstract class Institutions {
  static final String SECRET = "ann's genotypes\n";
  private static final Map<String, RoostClient> CLIENTS = new HashMap<>();

  @TempDir static Path scratch;
  static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=4");
    ClientConfig node = ClientConfig.load(cluster.dir().resolve("client.conf"));
    CLIENTS.put("admin", cluster.client());
    for (String name : List.of("ann", "bob", "eve")) {
      ClientConfig config =
          node.with(node.credential().issue(Credential.analyst(name)).orElseThrow());
      config.save(scratch.resolve(name + ".conf"));
      CLIENTS.put(name, RoostClient.connect(config, null));
    }
    put("ann", "/ann/private/a", SECRET);
    put("ann", "/ann/shared/b", "shared\n");
    put("bob", "/bob/in/c", "bob's\n");
    put("eve", "/eve/in/d", "eve's\n");
  }

  @AfterAll
  static void stop() {
    CLIENTS.values().forEach(RoostClient::close);
    cluster.close();
  }

  static List<AuditEntry> trail(String reader, String who, String path) throws IOException {
    List<AuditEntry> entries = new ArrayList<>();
    client(reader).access().audit(who, path, entries::add);
    return entries;
  }

  static HttpResponse<String> page(String who, String path) throws Exception {
    ClientConfig config = ClientConfig.load(scratch.resolve(who + ".conf"));
    String token = Tokens.issue(config.credential(), Tokens.Scope.PAGE, Instant.now());
    URI uri =
        URI.create(WebAddresses.url(config.metaAddresses().getFirst(), false)).resolve("/" + path);
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  static List<String> names(String role) {
    return cluster.nodes().stream()
        .filter(node -> node.get("role").getAsString().equals(role))
        .map(node -> node.get("name").getAsString())
        .toList();
  }

  static boolean isDenied(ThrowingCallable call) {
    return catchThrowable(call) instanceof RoostException refusal
        && refusal.code() == ErrorCode.DENIED;
  }

  static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RoostException.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.DENIED));
  }

  static void put(String who, String path, String text) throws IOException {
    try (OutputStream out = client(who).create(path)) {
      out.write(text.getBytes(UTF_8));
    }
  }

  static RoostClient client(String who) {
    return Objects.requireNonNull(CLIENTS.get(who));
  }

  static String as(String analyst) {
    return "--conf=" + scratch.resolve(analyst + ".conf");
  }
}
