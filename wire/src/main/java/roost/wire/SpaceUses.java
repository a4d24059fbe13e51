package roost.wire;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import roost.wire.proto.SpaceUse;

/** Adds up uses of space, and names their kinds. */
public final class SpaceUses {
  private SpaceUses() {}

  public static SpaceUse sum(Collection<SpaceUse> uses) {
    SpaceUse.Builder sum = SpaceUse.newBuilder();
    for (SpaceUse use : uses) {
      sum.setShuffleBytes(sum.getShuffleBytes() + use.getShuffleBytes())
          .setKeptBytes(sum.getKeptBytes() + use.getKeptBytes())
          .setWorkBytes(sum.getWorkBytes() + use.getWorkBytes())
          .setStagedBytes(sum.getStagedBytes() + use.getStagedBytes())
          .setCacheBytes(sum.getCacheBytes() + use.getCacheBytes())
          .setOutputBytes(sum.getOutputBytes() + use.getOutputBytes());
    }
    return sum.build();
  }

  public static long total(SpaceUse use) {
    return use.getShuffleBytes()
        + use.getKeptBytes()
        + use.getWorkBytes()
        + use.getStagedBytes()
        + use.getCacheBytes()
        + use.getOutputBytes();
  }

  /** Without the kinds that take nothing. */
  public static Map<String, Long> byKind(SpaceUse use) {
    Map<String, Long> kinds = new LinkedHashMap<>();
    use.getAllFields()
        .forEach((field, bytes) -> kinds.put(field.getName().replace("_bytes", ""), (Long) bytes));
    return kinds;
  }
}
