package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import roost.wire.MetaClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.RemovedPage;
import roost.wire.proto.RemovedRequest;
import roost.wire.proto.Reply;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class RestoreLatestTest {
  private static final long PAGE = 10_000;
  private static final long END = 3 * PAGE;

  private final Set<Long> removals = ConcurrentHashMap.newKeySet();

  @Test
  void aRemovalThatOvertakesItIsFoundBehindAnyNumberOfOthers() throws IOException {
    List<Long> restored = new CopyOnWriteArrayList<>();
    removals.add(1L);
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      leader.handle(MetaMethods.LOG_CLOCK, _ -> Reply.newBuilder().setLogIndex(1).build());
      leader.handle(MetaMethods.REMOVED, this::page);
      leader.handle(
          MetaMethods.MUTATE,
          command -> {
            if (removals.add(END)) {
              return Reply.newBuilder().setOvertaken(true).build();
            }
            restored.add(command.getRestore().getPart().getId());
            return Reply.getDefaultInstance();
          });
      leader.start();

      new Trash(new MetaClient(rpc, List.of(leader.address()))).restoreLatest("/f", "/f");
    }

    assertThat(restored).containsOnly(END);
  }

  private RemovedPage page(RemovedRequest request) {
    long next = request.getFromId() + PAGE;
    RemovedPage.Builder page = RemovedPage.newBuilder().setNextId(next > END ? 0 : next);
    removals.stream()
        .filter(id -> request.getFromId() <= id && id < next)
        .forEach(id -> page.addRemovedBuilder().getPartBuilder().setId(id).setPath("/f"));
    return page.build();
  }
}
