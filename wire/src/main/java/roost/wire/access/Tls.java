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
  public static final Tls ON = new Tls(Reach.OTHER_MACHINES, null, null);

  public static final Tls OFF = new Tls(Reach.NONE, null, null);

  /** For a client that encrypts even what stays on its machine. */
  public static final Tls ALWAYS = new Tls(Reach.ALL, null, null);

  private static final int FIRST_JAVA_WITH_CHANNEL_BINDING = 25;

  private enum Reach {
    NONE,
    OTHER_MACHINES,
    ALL
  }

  private final Reach reach;
  private final @Nullable SSLContext server;
  private final TlsSession.@Nullable Opener clientLibrary;

  private Tls(Reach reach, @Nullable SSLContext server, TlsSession.@Nullable Opener clientLibrary) {
    this.reach = reach;
    this.server = server;
    this.clientLibrary = clientLibrary;
  }

  public static Tls of(boolean on) {
    return on ? ON : OFF;
  }

  public Tls withKey(Path keyFile) throws IOException {
    return new Tls(reach, KeyFile.load(keyFile), clientLibrary);
  }

  /** Calls others through this library, in place of the JDK's TLS, which must be Java 25's. */
  public Tls withClientLibrary(TlsSession.Opener library) {
    return new Tls(reach, server, library);
  }

  public TlsSession.@Nullable Opener clientLibrary() {
    return clientLibrary;
  }

  public boolean always() {
    return reach == Reach.ALL;
  }

  public boolean on() {
    return reach != Reach.NONE;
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
    if (!on() || bound.isLoopbackAddress()) {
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
    if (Runtime.version().feature() < FIRST_JAVA_WITH_CHANNEL_BINDING) {
      throw new UnsupportedOperationException(
          "Roost's Java client needs Java 25 for TLS. On an older Java, use the Hadoop connector.");
    }
    engine.setUseClientMode(client);
    // Both ends are Roost, so nothing needs negotiating. A second group would cost a second key.
    SSLParameters only =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    try {
      // Called by name, since this module is compiled for Java 17.
      SSLParameters.class
          .getMethod("setNamedGroups", String[].class)
          .invoke(only, (Object) new String[] {"x25519"});
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This Java should have named groups", e);
    }
    engine.setSSLParameters(only);
    return engine;
  }
}
