package roost.wire;

import roost.wire.proto.Horizon;

/** Combines what several parties know of the ids that have been used. */
public final class Horizons {
  private Horizons() {}

  public static Horizon furthest(Horizon one, Horizon other) {
    return Horizon.newBuilder()
        .setBlock(Math.max(one.getBlock(), other.getBlock()))
        .setIndex(Math.max(one.getIndex(), other.getIndex()))
        .setEpoch(Math.max(one.getEpoch(), other.getEpoch()))
        .build();
  }
}
