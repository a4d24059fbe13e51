package roost.s3;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.VirtualThreads;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import roost.client.ClientConfig;

/** The HTTP server, with its limits. */
public final class S3Endpoint implements AutoCloseable {
  private static final int MOST_CONNECTIONS = 2000;
  private static final Duration BETWEEN_REQUESTS = Duration.ofSeconds(30);

  /** A reader whose output goes to a pager may pause for long, and htslib does not resume. */
  private static final Duration WITHIN_A_RESPONSE = Duration.ofMinutes(10);

  /** The longest path, with every byte escaped, and room for headers. */
  private static final int REQUEST_HEAD_BYTES = 64 << 10;

  private static final int INPUT_BUFFER_BYTES = 64 << 10;

  private final Server server;
  private final ServerConnector connector;
  private final Callers callers;

  /**
   * @param node the worker to read and write through, or null for the one on this host, if any
   * @param tls null for plain HTTP
   * @param overwrites whether a write may put the file at its key in the trash
   */
  public S3Endpoint(
      ClientConfig config, @Nullable String node, @Nullable SSLContext tls, boolean overwrites) {
    QueuedThreadPool threads = new QueuedThreadPool();
    threads.setVirtualThreadsExecutor(VirtualThreads.getDefaultVirtualThreadsExecutor());
    server = new Server(threads);
    connector = new ServerConnector(server, tls == null ? null : secured(tls), http());
    connector.setIdleTimeout(BETWEEN_REQUESTS.toMillis());
    connector.setAcceptQueueSize(MOST_CONNECTIONS);
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MOST_CONNECTIONS, server));
    callers = new Callers(config, node);
    server.setHandler(new Router(callers, overwrites));
  }

  private static SslContextFactory.Server secured(SSLContext tls) {
    SslContextFactory.Server factory = new SslContextFactory.Server();
    factory.setSslContext(tls);
    return factory;
  }

  private static HttpConnectionFactory http() {
    HttpConfiguration http = new HttpConfiguration();
    // Keys may hold anything, and no path here ever reaches a local file or a rule of access.
    http.setUriCompliance(UriCompliance.UNSAFE);
    // Signatures cover headers' exact values.
    http.setHeaderCacheCaseSensitive(true);
    http.setRequestHeaderSize(REQUEST_HEAD_BYTES);
    http.setInputBufferSize(INPUT_BUFFER_BYTES);
    http.setIdleTimeout(WITHIN_A_RESPONSE.toMillis());
    http.setSendServerVersion(false);
    // There is one certificate, and the client checks its name.
    http.addCustomizer(new SecureRequestCustomizer(false));
    return new HttpConnectionFactory(http);
  }

  /** Starts to serve, and returns the port. */
  public int start(InetSocketAddress address) throws IOException {
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    try {
      connector.open();
    } catch (IOException e) {
      throw new IOException(e.getMessage() + ": " + e.getCause() + ". Give another --address", e);
    }
    LifeCycle.start(server);
    return connector.getLocalPort();
  }

  public void awaitEnd() throws InterruptedException {
    server.join();
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
    callers.close();
  }
}
