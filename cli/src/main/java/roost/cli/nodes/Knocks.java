package roost.cli.nodes;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/** Tries the ports of workers. A report proves only that a worker can call out. */
final class Knocks {
  private Knocks() {}

  /** A complaint about each worker that reports, is to stay, and takes no connection. */
  static List<String> unanswered(WorkerList workers, List<String> stopping, Rpc rpc) {
    Set<String> complaints = new ConcurrentSkipListSet<>();
    try (ExecutorService knockers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (WorkerState state : workers.getWorkersList()) {
        WorkerInfo worker = state.getWorker();
        if (!worker.getSilent()
            && !state.getDrain().getDone()
            && !stopping.contains(worker.getName())) {
          knockers.execute(() -> knock(worker, rpc, complaints));
        }
      }
    }
    return List.copyOf(complaints);
  }

  private static void knock(WorkerInfo worker, Rpc rpc, Set<String> complaints) {
    try {
      rpc.knock(worker.getAddress(), Rpc.SILENCE);
    } catch (IOException e) {
      complaints.add(worker.getName() + " can't be reached at " + worker.getAddress());
    }
  }
}
