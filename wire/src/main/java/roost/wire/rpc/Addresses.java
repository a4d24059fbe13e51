package roost.wire.rpc;

import java.net.InetSocketAddress;

/** Addresses are written {@code host:port}. */
public final class Addresses {
  private Addresses() {}

  public static InetSocketAddress resolve(String address) {
    int colon = address.lastIndexOf(':');
    if (colon <= 0) {
      throw new IllegalArgumentException("'" + address + "' is not of the form host:port");
    }
    return new InetSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }
}
