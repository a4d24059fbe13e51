package roost.s3;

import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.s3.Refusal.Code;
import roost.wire.access.Credential;
import roost.wire.access.Role;

/**
 * Serves the endpoint's own credential, and those that it could issue. Each caller reaches the
 * cluster under its own, so the nodes refuse one that is withdrawn. Thread-safe.
 */
final class Callers implements AutoCloseable {
  private final ClientConfig config;
  private final @Nullable String node;
  private final Map<String, RoostClient> clients = new ConcurrentHashMap<>();

  Callers(ClientConfig config, @Nullable String node) {
    this.config = config;
    this.node = node;
  }

  /** The client of whoever signed the request. */
  RoostClient admit(Request request, Target target) throws Refusal {
    Signature signature = Signature.in(request.getHeaders());
    Credential caller =
        config
            .credential()
            .issue(signature.keyId())
            .filter(credential -> credential.role().covers(Role.ANALYST))
            .orElseThrow(
                () ->
                    new Refusal(
                        Code.InvalidAccessKeyId,
                        "This endpoint does not serve '%s'. `roost s3` starts one of your own"
                            .formatted(signature.keyId())));
    signature.check(
        S3Keys.of(caller), request.getMethod(), target, request.getHeaders(), Instant.now());
    return clients.computeIfAbsent(
        caller.identity(), _ -> RoostClient.connect(config.with(caller), node));
  }

  @Override
  public void close() {
    clients.values().forEach(RoostClient::close);
  }
}
