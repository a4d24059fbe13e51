package roost.runner.attempt;

import com.google.protobuf.Message;
import java.time.Duration;
import roost.client.RoostClient;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.WorkerFolder;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;

/** How a runner's attempts reach their worker, its disk and the cluster. */
public record Machine(
    RoostClient client, Rpc rpc, String workerAddress, WorkerFolder folder, Throttle throttle) {
  /** The worker may hold a runner back for as long as its disk needs. */
  private static final Duration SHUFFLE_PATIENCE = Duration.ofMinutes(10);

  public <Q extends Message> Exchange openShuffle(Method<Q, ?> method, Q request)
      throws RoostException {
    return rpc.open(workerAddress, method, request, SHUFFLE_PATIENCE);
  }
}
