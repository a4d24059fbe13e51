package roost.web;

import java.net.InetSocketAddress;
import roost.wire.rpc.Addresses;

/** A node's page is at a fixed distance from its port, so a client file says where it is. */
public final class WebAddresses {
  private static final int PORT_DISTANCE = 10_000;

  private WebAddresses() {}

  /** The page's {@code host:port}, for a metadata node's. */
  public static String of(String nodeAddress) {
    int portAt = nodeAddress.lastIndexOf(':') + 1;
    return nodeAddress.substring(0, portAt)
        + (Integer.parseInt(nodeAddress.substring(portAt)) + PORT_DISTANCE);
  }

  public static String url(String nodeAddress, boolean tls) {
    InetSocketAddress node = Addresses.resolve(nodeAddress);
    boolean loopback = !node.isUnresolved() && node.getAddress().isLoopbackAddress();
    return (tls && !loopback ? "https://" : "http://") + of(nodeAddress) + "/";
  }
}
