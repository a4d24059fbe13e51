package roost.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import roost.wire.rpc.Addresses;

/** Another address of a node, at which it answers no pings. */
final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  Relay(String target) throws IOException {
    Thread.startVirtualThread(() -> accept(Addresses.parse(target).getPort()));
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private void accept(int port) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Socket node = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> pass(caller, node));
        Thread.startVirtualThread(() -> pass(node, caller));
      }
    } catch (IOException ignored) {
      // The test is over.
    }
  }

  private static void pass(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException ignored) {
      // An end has hung up.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
