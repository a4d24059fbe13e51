package roost.meta.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.AppliedIndex;
import roost.wire.rpc.Rpc;

/**
 * Puts the log's index on workers' disks before a save is acknowledged. Without that, metadata
 * folders that lack the save would look just like a power cut during the write, and its bytes would
 * be freed.
 */
final class Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private Witnesses() {}

  /** Returns once one of them has synced the index, or all have failed. The save stands anyway. */
  static void tell(List<String> addresses, AppliedIndex index, Rpc rpc)
      throws InterruptedException {
    BlockingQueue<Boolean> synced = new LinkedBlockingQueue<>();
    for (String address : addresses) {
      Thread.startVirtualThread(() -> synced.add(tell(address, index, rpc)));
    }
    for (int i = 0; i < addresses.size(); i++) {
      if (synced.take()) {
        return;
      }
    }
  }

  private static boolean tell(String address, AppliedIndex index, Rpc rpc) {
    try {
      rpc.call(address, StoreMethods.WITNESS, index, TIMEOUT);
      return true;
    } catch (RoostException | RuntimeException e) {
      LOG.debug("{} is no witness of index {}: {}", address, index.getIndex(), e.getMessage());
      return false;
    }
  }
}
