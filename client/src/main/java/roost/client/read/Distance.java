package roost.client.read;

import roost.wire.proto.Locality;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.WorkerInfo;

/** How far a worker is from a reader. All are remote to a reader outside the cluster. */
enum Distance {
  LOCAL(0),
  RACK(1),
  REMOTE(2);

  static final int COUNT = 3;

  final int steps;

  Distance(int steps) {
    this.steps = steps;
  }

  static Distance between(ReadRequest reader, WorkerInfo worker) {
    if (worker.getMachine().equals(reader.getMachine())) {
      return LOCAL;
    }
    return worker.getRack().equals(reader.getRack()) ? RACK : REMOTE;
  }

  Locality of(long bytes) {
    Locality.Builder locality = Locality.newBuilder();
    return switch (this) {
      case LOCAL -> locality.setLocal(bytes).build();
      case RACK -> locality.setRack(bytes).build();
      case REMOTE -> locality.setRemote(bytes).build();
    };
  }
}
