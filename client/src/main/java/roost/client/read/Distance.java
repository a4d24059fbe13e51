package roost.client.read;

import roost.wire.proto.Locality;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.WorkerInfo;

/** How far bytes come, the nearest first. All are remote to a reader outside the cluster. */
public enum Distance {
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

  /** The furthest that any of these bytes came. */
  public static Distance of(Locality bytes) {
    return bytes.getRemote() > 0 ? REMOTE : bytes.getRack() > 0 ? RACK : LOCAL;
  }

  public Locality count(long bytes) {
    Locality.Builder locality = Locality.newBuilder();
    return switch (this) {
      case LOCAL -> locality.setLocal(bytes).build();
      case RACK -> locality.setRack(bytes).build();
      case REMOTE -> locality.setRemote(bytes).build();
    };
  }
}
