package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/**
 * What the metadata nodes say of themselves and of the workers. Each map is sorted by name.
 *
 * @param unanswered why a metadata node gave no status
 * @param workers empty without a leader
 */
public record Census(
    Map<String, MemberStatus> members,
    Map<String, String> unanswered,
    Map<String, WorkerState> workers) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Asks each metadata node directly, so that it answers without a quorum too. */
  public static Census take(Map<String, String> addressesByName, Rpc rpc) {
    Census census =
        new Census(
            new ConcurrentSkipListMap<>(),
            new ConcurrentSkipListMap<>(),
            new ConcurrentSkipListMap<>());
    try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
      addressesByName.forEach(
          (name, address) -> askers.execute(() -> census.ask(name, address, rpc)));
    }
    return census;
  }

  private void ask(String name, String address, Rpc rpc) {
    Empty nothing = Empty.getDefaultInstance();
    try {
      MemberStatus status = rpc.call(address, MemberMethods.STATUS, nothing, TIMEOUT);
      members.put(name, status);
      if (status.getLeader()) {
        rpc.call(address, MetaMethods.WORKERS, nothing, TIMEOUT)
            .getWorkersList()
            .forEach(worker -> workers.put(worker.getWorker().getName(), worker));
      }
    } catch (IOException e) {
      if (!members.containsKey(name)) {
        unanswered.put(name, String.valueOf(e.getMessage()));
      }
    }
  }
}
