package roost.consensus;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.ratis.util.IOUtils;
import roost.wire.rpc.Addresses;

/** A loopback port that outlives the member behind it, and can be cut. */
final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Supplier<Optional<String>> target;
  private volatile boolean isCut;
  private volatile long nanosPerByte;
  private volatile int largestPacket = Integer.MAX_VALUE;

  /** The target is asked for each connection and each read, and is empty while the way is cut. */
  Relay(Supplier<Optional<String>> target) throws IOException {
    this.target = () -> isCut ? Optional.empty() : target.get();
    Thread.startVirtualThread(this::accept);
  }

  String address() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  void setCut(boolean cut) {
    isCut = cut;
  }

  /** Limits each connection. */
  void slowDown(long bytesPerSecond) {
    nanosPerByte = 1_000_000_000 / bytesPerSecond;
  }

  /** As with a wrong MTU, a connection hangs at the first large message. */
  void loseLargePackets() {
    largestPacket = 1400;
  }

  /** Also ends the connections that hang. */
  void passLargePackets() {
    largestPacket = Integer.MAX_VALUE;
    sockets.forEach(socket -> IOUtils.cleanup(null, socket));
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> connect(caller));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void connect(Socket caller) {
    sockets.add(caller);
    try (caller;
        Socket callee = new Socket()) {
      callee.connect(Addresses.resolve(target.get().orElseThrow(IOException::new)));
      Thread.startVirtualThread(() -> pump(callee, caller));
      pump(caller, callee);
    } catch (IOException cut) {
      // The caller sees its connection close.
    } finally {
      sockets.remove(caller);
    }
  }

  private void pump(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[64 << 10];
      int length = from.getInputStream().read(buffer);
      while (length > 0 && target.get().isPresent()) {
        if (length > largestPacket) {
          from.getInputStream().transferTo(OutputStream.nullOutputStream());
          return;
        }
        Thread.sleep(Duration.ofNanos(nanosPerByte * length));
        to.getOutputStream().write(buffer, 0, length);
        length = from.getInputStream().read(buffer);
      }
    } catch (IOException | InterruptedException cut) {
      // Both ends see their connection close.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
