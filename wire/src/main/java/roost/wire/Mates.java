package roost.wire;

import java.util.Comparator;
import java.util.stream.Stream;
import roost.wire.proto.WorkerInfo;

/** Who keeps the mirror of a worker's kept map output. */
public final class Mates {
  private Mates() {}

  /** The next live machines by name, those in its rack first. */
  public static Stream<WorkerInfo> of(WorkerInfo self, Stream<WorkerInfo> peers) {
    return peers
        .filter(
            peer ->
                !peer.getMachine().equals(self.getMachine())
                    && !peer.getSilent()
                    && !peer.getDraining())
        .sorted(
            Comparator.<WorkerInfo, Boolean>comparing(
                    peer -> !peer.getRack().equals(self.getRack()))
                .thenComparing(peer -> peer.getName().compareTo(self.getName()) < 0)
                .thenComparing(WorkerInfo::getName));
  }
}
