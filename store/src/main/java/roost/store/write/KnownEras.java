package roost.store.write;

import java.util.concurrent.CompletableFuture;
import roost.wire.RoostException;
import roost.wire.proto.Era;

/** Remembers the eras of the blocks that a worker stores, so that no leader uses them again. */
public interface KnownEras {
  /** Fails with FENCED if the worker knows these ids from another history. */
  void note(Era era) throws RoostException;

  /** The era that was noted for a block's number. */
  Era eraOf(int blockNumber);

  /** Completes once all that was noted is durable. */
  CompletableFuture<?> startSave();
}
