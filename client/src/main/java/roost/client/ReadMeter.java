package roost.client;

import roost.wire.proto.Locality;

/** Counts stored bytes, frame headers included, by how far they came. Thread-safe. */
public final class ReadMeter {
  private final Locality.Builder total = Locality.newBuilder();

  public synchronized void add(Locality bytes) {
    total
        .setLocal(total.getLocal() + bytes.getLocal())
        .setRack(total.getRack() + bytes.getRack())
        .setRemote(total.getRemote() + bytes.getRemote());
  }

  public synchronized Locality total() {
    return total.build();
  }
}
