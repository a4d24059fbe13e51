package roost.cli.nodes;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/** Tries the ports of workers. A report proves only that a worker can call out. */
final class Knocks {
  private Knocks() {}

  /** By name, the address of each worker that reports, is to stay, and takes no connection. */
  static Map<String, String> unanswered(WorkerList workers, List<String> stopping, Rpc rpc) {
    Map<String, String> closed = new ConcurrentSkipListMap<>();
    try (ExecutorService knockers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (WorkerState state : workers.getWorkersList()) {
        WorkerInfo worker = state.getWorker();
        if (!worker.getSilent()
            && !state.getDrain().getDone()
            && !state.getInMaintenance()
            && !stopping.contains(worker.getName())) {
          knockers.execute(() -> knock(worker, rpc, closed));
        }
      }
    }
    return closed;
  }

  private static void knock(WorkerInfo worker, Rpc rpc, Map<String, String> closed) {
    if (!answers(worker.getAddress(), rpc)) {
      closed.put(worker.getName(), worker.getAddress());
    }
  }

  static boolean answers(String address, Rpc rpc) {
    try {
      rpc.knock(address, Rpc.SILENCE);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
