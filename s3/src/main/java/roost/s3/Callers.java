package roost.s3;

import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.s3.Refusal.Code;
import roost.wire.access.Credential;
import roost.wire.access.Role;

/**
 * Serves the endpoint's own credential, and those that it could issue. Each caller reaches the
 * cluster under its own, so the nodes apply its rights, and refuse one that is withdrawn.
 * Thread-safe.
 */
final class Callers implements AutoCloseable {
  private final ClientConfig config;
  private final @Nullable String node;
  private final Map<String, RoostClient> clients = new ConcurrentHashMap<>();
  private final Repeats repeats = new Repeats();
  private final Successions successions = new Successions();

  Callers(ClientConfig config, @Nullable String node) {
    this.config = config;
    this.node = node;
  }

  /** Checks who signed the request. */
  Call admit(Request request, Response response) throws Refusal {
    Target target = Target.parse(request.getHttpURI().getPath(), request.getHttpURI().getQuery());
    Signature signature = Signature.in(request.getHeaders(), target);
    Credential caller =
        config
            .credential()
            .issue(S3Keys.identity(signature.keyId()))
            .filter(credential -> credential.role().covers(Role.ANALYST))
            .orElseThrow(
                () ->
                    new Refusal(
                        Code.InvalidAccessKeyId,
                        "This endpoint does not serve '%s'. `roost s3` starts one of your own"
                            .formatted(signature.keyId())));
    boolean writes = S3Keys.writes(signature.keyId());
    Signer signer =
        signature.check(
            S3Keys.of(caller, writes),
            request.getMethod(),
            target,
            request.getHeaders(),
            Instant.now());
    // A presigned URL may carry headers in its query.
    HttpFields.Mutable headers = HttpFields.build(request.getHeaders());
    target.amazonParameters().forEach(headers::put);
    return new Call(
        request,
        response,
        target,
        headers,
        clientOf(caller),
        writes,
        signer,
        new Line(
            request,
            response,
            repeats.note(caller.identity(), headers),
            successions.new Place(caller.identity(), request, signature.sentAt()),
            savesObject(request.getMethod(), target) ? target.key() : ""));
  }

  /** An upload's start and its parts change nothing at the key. */
  private static boolean savesObject(String method, Target target) {
    return method.equals(target.has(Multipart.ID) ? "POST" : "PUT");
  }

  /** The endpoint's own. */
  RoostClient own() {
    return clientOf(config.credential());
  }

  private RoostClient clientOf(Credential caller) {
    return clients.computeIfAbsent(
        caller.identity(), _ -> RoostClient.connect(config.with(caller), node));
  }

  @Override
  public void close() {
    clients.values().forEach(RoostClient::close);
  }
}
