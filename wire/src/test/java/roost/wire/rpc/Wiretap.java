package roost.wire.rpc;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** A relay on loopback, which records what passes and may change it. */
final class Wiretap implements AutoCloseable {
  interface Change {
    /** Gets each byte of a connection with its position, and returns what to pass on. */
    int apply(boolean toServer, int position, int value);
  }

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ByteArrayOutputStream seen = new ByteArrayOutputStream();
  private final Change change;

  Wiretap(String target, Change change) throws IOException {
    this.change = change;
    Thread.startVirtualThread(() -> accept(Addresses.parse(target).getPort()));
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  String seen() {
    return seen.toString(StandardCharsets.ISO_8859_1);
  }

  private void accept(int port) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> pass(client, server, true));
        Thread.startVirtualThread(() -> pass(server, client, false));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket from, Socket to, boolean toServer) {
    byte[] bytes = new byte[1 << 16];
    try (from;
        to;
        InputStream in = from.getInputStream()) {
      to.setTcpNoDelay(true);
      for (int position = 0, length; (length = in.read(bytes)) > 0; ) {
        for (int i = 0; i < length; i++) {
          bytes[i] = (byte) change.apply(toServer, position++, bytes[i]);
        }
        seen.write(bytes, 0, length);
        to.getOutputStream().write(bytes, 0, length);
      }
    } catch (IOException closed) {
      // Either end may hang up.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
