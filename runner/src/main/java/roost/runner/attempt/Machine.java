package roost.runner.attempt;

import roost.client.RoostClient;
import roost.throttle.Throttle;
import roost.wire.WorkerFolder;
import roost.wire.rpc.Rpc;

/** How a runner's attempts reach their worker, its disk and the cluster. */
public record Machine(
    RoostClient client, Rpc rpc, String workerAddress, WorkerFolder folder, Throttle throttle) {}
