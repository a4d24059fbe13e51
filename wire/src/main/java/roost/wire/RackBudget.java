package roost.wire;

import roost.wire.proto.Traffic;

/** Where a client charges the bytes that it moves between racks. A call waits for its share. */
public interface RackBudget {
  /** For a client that is no part of a worker. */
  RackBudget UNLIMITED =
      new RackBudget() {
        @Override
        public void sendAcrossRacks(Traffic traffic, long bytes) {}

        @Override
        public void receiveAcrossRacks(Traffic traffic, long bytes) {}
      };

  void sendAcrossRacks(Traffic traffic, long bytes);

  void receiveAcrossRacks(Traffic traffic, long bytes);

  /** Whether bytes between these racks pass uplinks. An empty label is outside the cluster. */
  static boolean crossesRacks(String rack, String otherRack) {
    return !rack.isEmpty() && !otherRack.isEmpty() && !rack.equals(otherRack);
  }
}
