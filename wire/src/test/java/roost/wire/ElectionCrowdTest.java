package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WorkerList;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** Thousands of one client's calls wait for a leader. */
@Timeout(120)
class ElectionCrowdTest {
  private static final int CALLS = 2000;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Rpc rpc = new Rpc("secret");
  private final List<RpcServer> members = new ArrayList<>();
  private final AtomicInteger refusals = new AtomicInteger();
  private volatile int leader = -1;

  @BeforeEach
  void start() throws IOException {
    for (int i = 0; i < 3; i++) {
      int number = i;
      RpcServer member = new RpcServer("127.0.0.1:0", "secret");
      member.handle(
          MetaMethods.PEERS,
          _ -> {
            if (number != leader) {
              refusals.incrementAndGet();
              throw new RoostException(ErrorCode.NOT_LEADER, "There is no leader");
            }
            return WorkerList.getDefaultInstance();
          });
      member.start();
      members.add(member);
    }
  }

  @AfterEach
  void stop() throws IOException {
    threads.shutdownNow();
    rpc.close();
    for (RpcServer member : members) {
      member.close();
    }
  }

  @Test
  void theyShareTheSearchAndAllGoOnOnceItHasFoundOne() throws Exception {
    List<Future<WorkerList>> calls = callAtOnce(Duration.ofMinutes(1));
    Thread.sleep(4000);
    leader = 2;

    for (Future<WorkerList> call : calls) {
      assertThat(call.get()).isEqualTo(WorkerList.getDefaultInstance());
    }
    assertThat(refusals.get()).isLessThan(5 * CALLS);
  }

  @Test
  void allGiveUpIfNoneComes() {
    for (Future<WorkerList> call : callAtOnce(Duration.ofSeconds(1))) {
      assertThatThrownBy(call::get).hasMessageContaining("The metadata service is unavailable");
    }
  }

  private List<Future<WorkerList>> callAtOnce(Duration patience) {
    MetaClient client =
        new MetaClient(rpc, members.stream().map(RpcServer::address).toList(), patience);
    List<Future<WorkerList>> calls = new ArrayList<>();
    for (int i = 0; i < CALLS; i++) {
      calls.add(threads.submit(client::peers));
    }
    return calls;
  }
}
