package roost.cli.training;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import roost.wire.access.KeyFile;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/**
 * One encrypted call, so that the start-up cache holds TLS's classes. Ends on one machine use TLS
 * only if there is a relay between them.
 */
final class TlsRehearsal {
  private TlsRehearsal() {}

  static void run(Path dir, String secret) throws IOException, InterruptedException {
    Path key = dir.resolve("node.p12");
    KeyFile.create(key, List.of("localhost"));
    Security security = new Security(secret, Tls.ON.withKey(key), List.of());
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        RpcServer server = new RpcServer(loopback.getHostAddress() + ":0", security);
        ServerSocket relay = new ServerSocket(0, 1, loopback);
        Rpc rpc = new Rpc(security)) {
      server.handle(MemberMethods.STATUS, _ -> MemberStatus.getDefaultInstance());
      server.start();
      int port = Integer.parseInt(server.address().replaceFirst(".*:", ""));
      var _ =
          threads.submit(
              () -> {
                try (Socket near = relay.accept();
                    Socket far = new Socket(loopback, port)) {
                  var _ = threads.submit(() -> copy(far, near));
                  return copy(near, far);
                }
              });
      String address = loopback.getHostAddress() + ":" + relay.getLocalPort();
      rpc.call(address, MemberMethods.STATUS, Empty.getDefaultInstance(), Duration.ofMinutes(1));
    }
  }

  private static long copy(Socket from, Socket to) throws IOException {
    return from.getInputStream().transferTo(to.getOutputStream());
  }
}
