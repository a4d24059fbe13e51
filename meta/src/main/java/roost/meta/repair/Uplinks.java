package roost.meta.repair;

import java.util.HashMap;
import java.util.Map;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;

/** Both directions of every rack's uplink. Not thread-safe. */
public final class Uplinks {
  private final Map<String, RackLink> outbound = new HashMap<>();
  private final Map<String, RackLink> inbound = new HashMap<>();

  /** Tells a worker how much of them its repairs may take. */
  public void grant(Heartbeat beat, String rack, long nowMillis, HeartbeatReply.Builder reply) {
    reply
        .setRepairOutbound(
            of(rack, outbound).grant(beat.getWorker(), beat.getOutbound(), nowMillis))
        .setRepairInbound(of(rack, inbound).grant(beat.getWorker(), beat.getInbound(), nowMillis));
  }

  private static RackLink of(String rack, Map<String, RackLink> direction) {
    return direction.computeIfAbsent(rack, _ -> new RackLink());
  }
}
