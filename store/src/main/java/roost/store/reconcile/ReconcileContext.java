package roost.store.reconcile;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import roost.store.disk.LocalWorker;
import roost.wire.MetaClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;

/**
 * What all of a worker's groups share.
 *
 * @param lookups keeps a starting worker from asking for all its manifests at once
 * @param onNews asks for a heartbeat now
 */
record ReconcileContext(
    LocalWorker localWorker,
    String clusterId,
    MetaClient meta,
    Semaphore lookups,
    Mender mender,
    RepairRoom room,
    DiskSlots slots,
    Runnable onNews) {

  Manifest manifest(int group) throws IOException, InterruptedException {
    return manifest(ManifestRequest.newBuilder().setGroup(group).build());
  }

  Manifest manifest(ManifestRequest request) throws IOException, InterruptedException {

    lookups.acquire();
    try {
      return meta.call(MetaMethods.MANIFEST, request);
    } finally {
      lookups.release();
    }
  }

  void tellNewsOf(GroupState state) {
    if (state.takeNews()) {
      onNews.run();
    }
  }
}
