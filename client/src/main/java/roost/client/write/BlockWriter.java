package roost.client.write;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Pause;
import roost.client.cluster.Suspects;
import roost.client.cluster.Workers;
import roost.client.read.BlockReader;
import roost.wire.MetaClient;
import roost.wire.RackBudget;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Extent;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.KeptBlocks;
import roost.wire.proto.NamedFile;

/**
 * Starts batches, and looks after their uncommitted bytes, which the cluster doesn't repair: it
 * keeps them from being reclaimed, and moves them when the leader says that they are stranded.
 * Thread-safe.
 */
public final class BlockWriter implements AutoCloseable {
  private static final Duration RENEW_EVERY = Duration.ofSeconds(2);

  /** The leader takes a little over three seconds to find a worker silent. */
  private static final long LONGEST_DOUBT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long DOUBT_PAUSE_MILLIS = 100;

  final MetaClient meta;
  final BlockReader reader;
  final Pipelines pipelines;
  final SmallFiles smallFiles;

  /** The blocks that would refuse a commit, as last heard. */
  final Set<Long> stranded = ConcurrentHashMap.newKeySet();

  private final long id = ThreadLocalRandom.current().nextLong() | 1;
  private final Ticker<Batch> batches = new Ticker<>(RENEW_EVERY, this::renew);
  private final AtomicBoolean rescuing = new AtomicBoolean();
  private volatile Set<Long> lastKept = Set.of();

  public BlockWriter(MetaClient meta, Workers workers, BlockReader reader, RackBudget throttle) {
    this.meta = meta;
    this.reader = reader;
    pipelines = new Pipelines(meta.rpc(), workers, throttle);
    smallFiles =
        new SmallFiles(
            this, new UsualHead(workers, pipelines.suspects(), pipelines::startReadying));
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

  List<NamedFile> forward(List<NamedFile> files) {
    return new Forwarding(batches.members()).apply(files);
  }

  /** Waits until the leader knows whether the holders live that have just failed this client. */
  void settleDoubts(List<NamedFile> files) throws IOException {
    Suspects suspects = pipelines.suspects();
    long start = System.nanoTime();
    while (!suspects.names().isEmpty() && System.nanoTime() - start < LONGEST_DOUBT_NANOS) {
      KeepBlocks question =
          KeepBlocks.newBuilder()
              .addAllBlocks(extentsOf(files).map(Extent::getBlock).distinct().toList())
              .addAllSuspects(suspects.names())
              .setSuspectsAgeMillis(suspects.ageMillis())
              .build();
      KeptBlocks answer = meta.call(MetaMethods.KEEP_BLOCKS, question);
      stranded.addAll(answer.getStrandedList());
      if (!answer.getInDoubt()) {
        return;
      }
      Pause.millis(DOUBT_PAUSE_MILLIS);
    }
  }

  void moveRefused(List<NamedFile> files, List<Long> refused) throws IOException {
    stranded.addAll(refused);
    try {
      move(files, Set.copyOf(refused));
    } catch (RoostException e) {
      throw new RoostException(
          e.code(),
          "Bytes of this write had to move, as their block was sealed or lost a worker, and that failed. "
              + e.failure().getMessage(),
          e);
    }
  }

  void moveStranded(List<NamedFile> files) throws IOException {
    move(files, Set.copyOf(stranded));
  }

  private void move(List<NamedFile> files, Set<Long> blocks) throws IOException {
    List<Extent> extents =
        extentsOf(files).filter(each -> blocks.contains(each.getBlock())).toList();
    for (Batch batch : batches.members()) {
      List<Long> own =
          extents.stream()
              .filter(batch.holdings::holdsPartOf)
              .map(Extent::getBlock)
              .distinct()
              .toList();
      if (!own.isEmpty()) {
        batch.mover.move(own, unused -> true);
      }
    }
  }

  private static Stream<Extent> extentsOf(List<NamedFile> files) {
    return files.stream().flatMap(file -> file.getData().getExtentsList().stream());
  }

  private void renew(Set<Batch> open) {
    open.removeIf(Batch::isClosed);
    Set<Long> blocks = new HashSet<>();
    open.forEach(batch -> blocks.addAll(batch.blocks()));
    List<Long> dropped = lastKept.stream().filter(block -> !blocks.contains(block)).toList();
    KeepBlocks renewal =
        KeepBlocks.newBuilder().setWriter(id).addAllBlocks(blocks).addAllDropped(dropped).build();
    Set<Long> latest = Set.of();
    try {
      if (!blocks.isEmpty() || !dropped.isEmpty()) {
        latest = Set.copyOf(meta.call(MetaMethods.KEEP_BLOCKS, renewal).getStrandedList());
      }
    } catch (IOException ignored) {
      // If the bytes are reclaimed for it, their commit is refused, so no file loses any.
      return;
    }
    lastKept = blocks;
    stranded.retainAll(latest);
    stranded.addAll(latest);
    open.forEach(Batch::tendWindows);
    if (!latest.isEmpty() && rescuing.compareAndSet(false, true)) {
      // It may take minutes, in which renewals must go on.
      Threads.start(this::rescue);
    }
  }

  private void rescue() {
    try {
      for (Batch batch : batches.members()) {
        List<Long> blocks = new ArrayList<>(batch.holdings.blocks());
        blocks.removeIf(block -> !stranded.contains(block));
        // So that a block which can't be read holds up no other for good.
        Collections.shuffle(blocks);
        try {
          if (!blocks.isEmpty()) {
            batch.mover.move(blocks, stranded::contains);
          }
        } catch (IOException ignored) {
          // The next renewal tries again, and so does the commit, which reports a failure.
        }
      }
    } finally {
      rescuing.set(false);
    }
  }
}
