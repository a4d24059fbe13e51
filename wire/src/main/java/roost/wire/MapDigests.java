package roost.wire;

import java.util.List;

/** Joins the digests of a job's maps. It is part of the protocol. */
public final class MapDigests {
  private MapDigests() {}

  /** Each step is a bijection, so a change in any one map always changes the result. */
  public static long inOrder(List<Long> digests) {
    long hash = digests.size();
    for (long each : digests) {
      hash = (Long.rotateLeft(hash, 27) ^ each) * 0x9e3779b97f4a7c15L;
    }
    return hash;
  }
}
