package roost.runner.attempt;

import com.google.protobuf.Message;
import roost.client.RoostClient;
import roost.folders.WorkerFolder;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;

/** How one job's attempts reach their worker, its disk and the cluster. */
public record Machine(
    RoostClient client, MetaClient meta, String workerAddress, WorkerFolder folder) {

  public Rpc rpc() {
    return meta.rpc();
  }

  /** The worker may hold a runner back for as long as its disk and its links need. */
  public <Q extends Message> Exchange openShuffle(Method<Q, ?> method, Q request)
      throws RoostException {
    return rpc().openToParent(workerAddress, method, request);
  }

  /** For a job that has ended. */
  public void close() {
    client.close();
    rpc().close();
  }
}
