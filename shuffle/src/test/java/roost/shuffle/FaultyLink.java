package roost.shuffle;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

/** Relays connections to a server on loopback, and spoils each one's answers after some bytes. */
final class FaultyLink implements AutoCloseable {
  enum Fault {
    BREAK,
    FLIP
  }

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicInteger faults = new AtomicInteger();
  private final Fault fault;

  FaultyLink(String server, Fault fault, long soundBytes) throws IOException {
    this.fault = fault;
    int port = Integer.parseInt(server.substring(server.lastIndexOf(':') + 1));
    Thread.startVirtualThread(() -> accept(port, soundBytes));
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  int faults() {
    return faults.get();
  }

  private void accept(int port, long soundBytes) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> copy(client, server, Long.MAX_VALUE));
        Thread.startVirtualThread(() -> copy(server, client, soundBytes));
      }
    } catch (IOException ignored) {
      // The test has ended.
    }
  }

  private void copy(Socket from, Socket to, long soundBytes) {
    byte[] bytes = new byte[8192];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      long left = soundBytes;
      for (int count; (count = from.getInputStream().read(bytes)) >= 0; left -= count) {
        if (0 <= left && left < count) {
          faults.incrementAndGet();
          if (fault == Fault.BREAK) {
            return;
          }
          bytes[(int) left] ^= 1;
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException ignored) {
      // One side has closed, and the other follows.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
