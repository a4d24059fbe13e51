package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Reply;
import roost.wire.rpc.RpcServer;

/** Closes of small files that happen to share a command must not notice each other. */
class JointCloseTest extends ClusterTestBase {
  private static final int FLIGHTS = 6;
  private static final Reply HELD_BACK = Reply.newBuilder().setOvertaken(true).build();

  private record Closer(Thread thread, FutureTask<Void> outcome) {
    boolean awaitsItsFlight() {
      List<String> calls = Arrays.stream(thread.getStackTrace()).map(String::valueOf).toList();
      return calls.stream().anyMatch(call -> call.contains("SmallFiles.save"))
          && calls.stream().anyMatch(call -> call.contains("CompletableFuture.get"));
    }

    boolean succeeds() throws InterruptedException {
      try {
        outcome.get();
        return true;
      } catch (ExecutionException e) {
        return false;
      }
    }
  }

  private final Map<String, Closer> closers = new ConcurrentHashMap<>();

  @Test
  void noCommandIsSoLargeThatTheAuditTrailWouldLeaveItsPathsOut() throws Exception {
    List<Integer> sizes = new CopyOnWriteArrayList<>();
    List<String> paths = IntStream.range(0, 100).mapToObj(i -> "/f" + i).toList();

    Map<String, Boolean> saved =
        closeTogether(
            paths,
            command -> {
              sizes.add(pathsOf(command).size());
              return cluster.meta.apply(command);
            });

    assertThat(saved).doesNotContainValue(false);
    assertThat(sizes).contains(64).allMatch(size -> size <= 64);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterruptAtALostReplyFailsNoOtherClose(boolean isHeldBack) throws Exception {
    AtomicBoolean lost = new AtomicBoolean();

    Map<String, Boolean> saved =
        closeTogether(
            List.of("/a", "/impatient", "/b"),
            command -> {
              if (!lost.getAndSet(true)) {
                closers.get("/impatient").thread().interrupt();
                closers.get("/impatient").thread().join();
                throw new RoostException(ErrorCode.OUTCOME_UNKNOWN, "The leader has changed");
              }
              return isHeldBack && pathsOf(command).size() > 1
                  ? HELD_BACK
                  : cluster.meta.apply(command);
            });

    assertThat(saved).isEqualTo(Map.of("/a", true, "/impatient", false, "/b", true));
    assertThat(client.exists("/impatient")).isEqualTo(!isHeldBack);
  }

  @Test
  void aNameThatOthersKeepChangingHoldsUpNoOtherClose() throws Exception {
    Map<String, Boolean> saved =
        closeTogether(
            List.of("/a", "/contested"),
            command ->
                pathsOf(command).contains("/contested") && !cluster.meta.entries.containsKey("/a")
                    ? HELD_BACK
                    : cluster.meta.apply(command));

    assertThat(saved).containsEntry("/a", true);
  }

  /** Keeps every flight busy until all these wait for the next. Returns which closes succeeded. */
  private Map<String, Boolean> closeTogether(
      List<String> paths, RpcServer.Handler<Command, Reply> leader) throws Exception {
    CountDownLatch allWait = new CountDownLatch(1);
    Set<ByteString> busy = ConcurrentHashMap.newKeySet();
    cluster.meta.onCommand =
        command -> {
          if (!pathsOf(command).getFirst().startsWith("/early")) {
            return leader.handle(command);
          }
          busy.add(command.getId());
          allWait.await();
          return Reply.getDefaultInstance();
        };
    for (int i = 1; i <= FLIGHTS; i++) {
      startClosing("/early" + i);
      while (busy.size() < i) {
        Thread.sleep(1);
      }
    }
    paths.forEach(this::startClosing);
    for (String path : paths) {
      while (!closers.get(path).awaitsItsFlight()) {
        Thread.sleep(1);
      }
    }
    allWait.countDown();
    Map<String, Boolean> saved = new LinkedHashMap<>();
    for (String path : paths) {
      saved.put(path, closers.get(path).succeeds());
    }
    return saved;
  }

  private void startClosing(String path) {
    FutureTask<Void> outcome =
        new FutureTask<>(
            () -> {
              try (OutputStream out = client.create(path)) {
                out.write(7);
              }
              return null;
            });
    Thread thread = new Thread(outcome);
    closers.put(path, new Closer(thread, outcome));
    thread.start();
  }

  private static List<String> pathsOf(Command command) {
    return command.getCreateFiles().getFilesList().stream().map(NamedFile::getPath).toList();
  }
}
