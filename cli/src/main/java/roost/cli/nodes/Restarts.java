package roost.cli.nodes;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import roost.wire.members.Census;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerState;

/**
 * Tells when the nodes of a wave have restarted and caught up. The leader of format 6 gives no
 * worker's incarnation, so their ports are watched too.
 */
final class Restarts implements AutoCloseable {
  /** No worker starts as fast. */
  private static final Duration BETWEEN_KNOCKS = Duration.ofMillis(100);

  private final ExecutorService watchers = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Future<?>> reopenings = new HashMap<>();
  private final Census before;

  /** Comes before any of them is told to restart. */
  Restarts(List<String> nodes, Census before, Predicate<String> answers) {
    this.before = before;
    for (String name : nodes) {
      WorkerState worker = before.workers().get(name);
      if (worker != null) {
        String address = worker.getWorker().getAddress();
        reopenings.put(name, watchers.submit(() -> awaitReopening(address, answers)));
      }
    }
  }

  private static boolean awaitReopening(String address, Predicate<String> answers)
      throws InterruptedException {
    for (boolean open : List.of(true, false)) {
      while (answers.test(address) == open) {
        Thread.sleep(BETWEEN_KNOCKS);
      }
    }
    return true;
  }

  boolean isBack(String node, Census now) {
    MemberStatus member = now.members().get(node);
    if (member != null) {
      MemberStatus earlier = before.members().get(node);
      return earlier != null
          && member.getCaughtUp()
          && member.getIncarnation() != earlier.getIncarnation();
    }
    WorkerState worker = now.workers().get(node);
    WorkerState earlier = before.workers().get(node);
    Future<?> reopening = reopenings.get(node);
    if (worker == null || earlier == null || reopening == null || !worker.getCaughtUp()) {
      return false;
    }
    boolean told = worker.getIncarnation() != 0 && earlier.getIncarnation() != 0;
    return told
        ? worker.getIncarnation() != earlier.getIncarnation()
        : reopening.isDone()
            || !worker.getWorker().getAddress().equals(earlier.getWorker().getAddress());
  }

  @Override
  public void close() {
    watchers.shutdownNow();
  }
}
