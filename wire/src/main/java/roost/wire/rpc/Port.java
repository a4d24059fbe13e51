package roost.wire.rpc;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.access.Security;

/** A node's port: TCP for calls, and UDP for pings. */
record Port(ServerSocketChannel calls, DatagramChannel pings) implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Port.class);
  private static final int BACKLOG = 4096;
  private static final int TRIES_FOR_ANY_PORT = 20;

  /** Port 0 is any that is free for both protocols. */
  static Port bind(InetSocketAddress local) throws IOException {
    for (int tries = 1; ; tries++) {
      Port port = new Port(ServerSocketChannel.open(), DatagramChannel.open());
      try {
        port.calls.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(local, BACKLOG);
        port.pings.bind(new InetSocketAddress(local.getAddress(), port.number()));
        return port;
      } catch (IOException e) {
        port.close();
        if (!(e instanceof BindException) || local.getPort() != 0 || tries == TRIES_FOR_ANY_PORT) {
          throw e;
        }
      }
    }
  }

  int number() {
    return calls.socket().getLocalPort();
  }

  /** Runs until the port is closed. It waits for nothing else, so no load can silence it. */
  void answerPings(Security node) {
    ByteBuffer ping = ByteBuffer.allocate(Ping.BYTES + 1);
    Crowd crowd = new Crowd();
    while (pings.isOpen()) {
      try {
        SocketAddress caller = pings.receive(ping.clear());
        Optional<ByteBuffer> pong =
            Ping.answer(ping.flip(), node, () -> crowd.join(Watchdog.now()));
        if (pong.isPresent()) {
          pings.send(pong.get(), caller);
        }
      } catch (IOException e) {
        LOG.debug("A ping went unanswered: {}", e.toString());
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (pings) {
      calls.close();
    }
  }
}
