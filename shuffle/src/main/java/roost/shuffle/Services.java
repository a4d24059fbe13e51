package roost.shuffle;

import roost.shuffle.files.Disks;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.home.Puller;
import roost.shuffle.kept.KeptShuffles;
import roost.shuffle.source.Outputs;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;

/** What all of a worker's jobs share of the shuffle. */
record Services(
    WorkerInfo self,
    MetaClient meta,
    Throttle throttle,
    Disks disks,
    Outputs outputs,
    HomeMemory memory,
    Puller puller,
    KeptShuffles kept,
    int batchBytes,
    long mostMaps) {
  Rpc rpc() {
    return meta.rpc();
  }
}
