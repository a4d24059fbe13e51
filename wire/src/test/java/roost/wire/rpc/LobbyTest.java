package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.WORDS;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** More of one caller's threads than a lobby has seats turn to a node at once. */
@Timeout(120)
class LobbyTest {
  private static final int THREADS = Lobby.SEATS + 500;

  @Test
  void theyDoNotFillItsLobbyAndAllGiveUpIfItStaysSilent() throws Exception {
    List<Socket> seated = new CopyOnWriteArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket silent = new ServerSocket(0, THREADS, InetAddress.getLoopbackAddress());
        Rpc rpc = new Rpc(SECRET)) {
      var _ =
          threads.submit(
              () -> {
                while (true) {
                  seated.add(silent.accept());
                }
              });
      String address = "127.0.0.1:" + silent.getLocalPort();
      Callable<Object> call = () -> rpc.call(address, ECHO, WORDS, Rpc.SILENCE);

      for (Future<Object> result : threads.invokeAll(Collections.nCopies(THREADS, call))) {
        assertThatThrownBy(result::get).hasMessageContaining("Cannot reach");
      }

      assertThat(seated.size()).isLessThan(Lobby.SEATS);
    } finally {
      for (Socket socket : seated) {
        socket.close();
      }
    }
  }

  @Test
  void allAreServed() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        RpcServer server = new RpcServer("127.0.0.1:0", SECRET);
        Rpc rpc = new Rpc(SECRET)) {
      server.handle(ECHO, words -> words);
      server.start();
      Callable<Object> call = () -> rpc.call(server.address(), ECHO, WORDS, Duration.ofMinutes(1));

      for (Future<Object> result : threads.invokeAll(Collections.nCopies(THREADS, call))) {
        assertThat(result.get()).isEqualTo(WORDS);
      }
    }
  }
}
