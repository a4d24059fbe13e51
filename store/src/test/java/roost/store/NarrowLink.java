package roost.store;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Leads one connection to a local port. It pauses after each 4 KiB on the way there, not back. */
final class NarrowLink implements AutoCloseable {
  private static final int STEP_BYTES = 4096;

  private final ServerSocket entrance = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final CountDownLatch widened = new CountDownLatch(1);

  NarrowLink(String target, Duration pause) throws IOException {
    int port = Integer.parseInt(target.substring(target.lastIndexOf(':') + 1));
    Thread.startVirtualThread(() -> carry(port, pause));
  }

  String address() {
    return "127.0.0.1:" + entrance.getLocalPort();
  }

  void widen() {
    widened.countDown();
  }

  private void carry(int port, Duration pause) {
    try (Socket from = entrance.accept();
        Socket to = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Thread.startVirtualThread(() -> carryBack(to, from));
      InputStream in = from.getInputStream();
      byte[] bytes = new byte[STEP_BYTES];
      int room = STEP_BYTES;
      for (int length; (length = in.read(bytes, 0, room)) > 0; ) {
        to.getOutputStream().write(bytes, 0, length);
        room -= length;
        if (room == 0) {
          var _ = widened.await(pause.toMillis(), TimeUnit.MILLISECONDS);
          room = STEP_BYTES;
        }
      }
    } catch (IOException | InterruptedException ignored) {
      // One end has hung up, and now the other is told.
    }
  }

  private static void carryBack(Socket from, Socket to) {
    try (to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException ignored) {
      // As above.
    }
  }

  @Override
  public void close() throws IOException {
    widen();
    entrance.close();
  }
}
