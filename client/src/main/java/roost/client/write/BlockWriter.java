package roost.client.write;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Workers;
import roost.client.read.BlockReader;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.KeepBlocks;

/** Starts batches, and keeps the cluster from reclaiming their uncommitted bytes. Thread-safe. */
public final class BlockWriter implements AutoCloseable {
  private static final Duration RENEW_EVERY = Duration.ofSeconds(2);

  final MetaClient meta;
  final BlockReader reader;
  final Pipelines pipelines;
  final SmallFiles smallFiles = new SmallFiles(this);
  private final Ticker<Batch> batches = new Ticker<>(RENEW_EVERY, this::renew);

  public BlockWriter(MetaClient meta, Workers workers, BlockReader reader, Throttle throttle) {
    this.meta = meta;
    this.reader = reader;
    pipelines = new Pipelines(meta.rpc(), workers, throttle);
  }

  public Batch batch() {
    return start(null);
  }

  Batch start(@Nullable Batch whole) {
    Batch batch = new Batch(this, whole);
    batches.add(batch);
    return batch;
  }

  @Override
  public void close() {
    batches.clear();
  }

  void forget(Batch batch) {
    batches.remove(batch);
  }

  private void renew(Set<Batch> open) {
    open.removeIf(Batch::isClosed);
    Set<Long> blocks = new HashSet<>();
    open.forEach(batch -> blocks.addAll(batch.blocks()));
    try {
      if (!blocks.isEmpty()) {
        meta.call(MetaMethods.KEEP_BLOCKS, KeepBlocks.newBuilder().addAllBlocks(blocks).build());
      }
    } catch (IOException ignored) {
      // If the bytes are reclaimed for it, their commit is refused, so no file loses any.
    }
  }
}
