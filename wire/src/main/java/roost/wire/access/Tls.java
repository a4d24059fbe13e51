package roost.wire.access;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Whether a process insists on TLS for what leaves its machine, and the key that it serves with.
 */
public final class Tls {
  /** Without a key: enough to call anyone, and to serve this machine. */
  public static final Tls ON = new Tls(true, null);

  public static final Tls OFF = new Tls(false, null);

  private final boolean on;
  private final @Nullable SSLContext server;

  private Tls(boolean on, @Nullable SSLContext server) {
    this.on = on;
    this.server = server;
  }

  public static Tls of(boolean on) {
    return on ? ON : OFF;
  }

  public Tls withKey(Path keyFile) throws IOException {
    return new Tls(on, KeyFile.load(keyFile));
  }

  public boolean on() {
    return on;
  }

  public boolean hasKey() {
    return server != null;
  }

  /**
   * What a port on {@code bound} serves with. Empty where plain traffic is allowed.
   *
   * @throws IllegalArgumentException if it needs a key, and there is none
   */
  public Optional<SSLContext> serverContext(InetAddress bound) {
    if (!on || bound.isLoopbackAddress()) {
      return Optional.empty();
    }
    if (server == null) {
      throw new IllegalArgumentException(
          "Serving other machines on "
              + bound.getHostAddress()
              + " needs a 'tls-key' in the node's file. 'roost init' makes both. To do without"
              + " encryption, put tls=off in every node's and client's file.");
    }
    return Optional.of(server);
  }

  public SSLEngine serverEngine() {
    if (server == null) {
      throw new IllegalStateException("This node has no key");
    }
    return configure(server.createSSLEngine(), false);
  }

  /** The host and port name the session that a later connection resumes. */
  public static SSLEngine clientEngine(String host, int port) {
    return configure(AnyCertificate.CONTEXT.createSSLEngine(host, port), true);
  }

  private static SSLEngine configure(SSLEngine engine, boolean client) {
    engine.setUseClientMode(client);
    // Both ends are Roost, so nothing needs negotiating. A second group would cost a second key.
    SSLParameters only =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    only.setNamedGroups(new String[] {"x25519"});
    engine.setSSLParameters(only);
    return engine;
  }
}
