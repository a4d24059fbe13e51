package roost.web;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.rpc.Addresses;
import roost.wire.rpc.Rpc;

/**
 * The HTTP port. Without a token it gives only the page's own code, which is the same in every
 * cluster and asks for one.
 */
public final class WebServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);
  private static final Pattern ASSET = Pattern.compile("/([a-z]+\\.(html|css|js|svg))");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
  private static final String BEARER = "Bearer ";

  static {
    // The JDK's server takes its limits only this way. Each connection may hold a thread.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "65536");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final Security security;
  private final HttpServer server;
  private final Rpc rpc;
  private final Api api;
  private final SortedMap<String, String> members;
  private final Map<String, Observer> visitors = new ConcurrentHashMap<>();

  /** Not virtual threads, whose carriers also serve the workers' sessions. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("web-", 0).factory());

  /**
   * Serves from now on.
   *
   * @param members the metadata nodes' addresses by name
   * @param folder this node's, whose free space is a metric
   */
  public WebServer(String listen, SortedMap<String, String> members, Security security, Path folder)
      throws IOException {
    this.security = security;
    this.members = members;
    server = bind(Addresses.resolve(listen));
    rpc = new Rpc(security);
    api = new Api(new Observer(members, rpc, security.tls().on()), folder);
    server.setExecutor(threads);
    server.createContext("/", this::serve);
    server.start();
  }

  private HttpServer bind(InetSocketAddress address) throws IOException {
    Optional<SSLContext> tls = security.tls().serverContext(address.getAddress());
    if (tls.isEmpty()) {
      return HttpServer.create(address, 0);
    }
    HttpsServer secure = HttpsServer.create(address, 0);
    secure.setHttpsConfigurator(new HttpsConfigurator(tls.get()));
    return secure;
  }

  public int port() {
    return server.getAddress().getPort();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      respond(exchange).sendTo(exchange);
    }
  }

  private Response respond(HttpExchange exchange) throws IOException {
    if (!exchange.getRequestMethod().matches("GET|HEAD")) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return Response.text(405, "Nothing can be changed here. Use the roost command.");
    }
    String path = exchange.getRequestURI().getPath();
    Matcher asset = ASSET.matcher(path.equals("/") ? "/index.html" : path);
    if (asset.matches()) {
      return asset(asset.group(1), asset.group(2));
    }
    String token =
        Optional.ofNullable(exchange.getRequestHeaders().getFirst("Authorization"))
            .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
            .map(header -> header.substring(BEARER.length()))
            .orElse("");
    Optional<Tokens.Scope> scope = Tokens.check(token, security, Instant.now());
    if (scope.isEmpty()) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      return Response.text(
          401,
          "The token is missing, has expired, or is not this cluster's. 'roost token' prints one.");
    }
    if (scope.get().compareTo(Api.scopeOf(exchange.getRequestURI())) < 0) {
      return Response.text(
          403, "This token is for metrics only. 'roost token' prints one for the page.");
    }
    return answer(exchange, Tokens.signer(token, security));
  }

  /**
   * It calls the cluster with her own credential, so the nodes check her rights as for any client.
   */
  private Observer observerFor(Credential visitor) {
    return visitors.computeIfAbsent(
        visitor.identity(),
        _ -> new Observer(members, new Rpc(visitor, security.tls()), security.tls().on()));
  }

  private Response answer(HttpExchange exchange, Credential visitor) {
    try {
      return api.get(exchange.getRequestURI(), observerFor(visitor));
    } catch (RoostException e) {
      int status =
          switch (e.code()) {
            case INVALID -> 400;
            case DENIED -> 403;
            case NOT_FOUND -> 404;
            default -> 503;
          };
      return Response.text(status, String.valueOf(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot answer {}", exchange.getRequestURI().getRawPath(), e);
      return Response.text(500, "The node failed to answer. Its log says why.");
    }
  }

  private static Response asset(String name, String extension) throws IOException {
    try (InputStream content = WebServer.class.getResourceAsStream(name)) {
      String type = Objects.requireNonNull(TYPES.get(extension)) + "; charset=utf-8";
      return content == null
          ? Response.text(404, "The page has no such file.")
          : new Response(200, type, content.readAllBytes());
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdown();
    rpc.close();
    visitors.values().forEach(Observer::close);
  }
}
