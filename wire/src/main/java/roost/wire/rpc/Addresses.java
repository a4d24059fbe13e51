package roost.wire.rpc;

import java.net.InetSocketAddress;

/** Addresses are written {@code host:port}. */
public final class Addresses {
  private Addresses() {}

  /** Checks the form, and looks nothing up. */
  public static InetSocketAddress parse(String address) {
    int colon = address.lastIndexOf(':');
    if (colon > 0 && address.indexOf(' ') < 0 && address.indexOf('=') < 0) {
      try {
        int port = Integer.parseInt(address.substring(colon + 1));
        return InetSocketAddress.createUnresolved(address.substring(0, colon), port);
      } catch (IllegalArgumentException notAPort) {
        // Reported below.
      }
    }
    // Cut short where two lines of a file have run together, since the second may be the secret.
    String shown = address.replaceFirst("(?s)=.*", "=...");
    throw new IllegalArgumentException("'" + shown + "' is not of the form host:port");
  }

  public static InetSocketAddress resolve(String address) {
    InetSocketAddress parsed = parse(address);
    return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
  }
}
