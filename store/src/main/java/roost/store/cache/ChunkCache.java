package roost.store.cache;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.client.read.Distance;
import roost.store.disk.LocalWorker;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * The chunks that this worker keeps for its rack: each loaded once however many ask, held in memory
 * at first, and moved to disk when that fills or they fall idle. While the disk stalls, they are
 * dropped instead. Thread-safe.
 */
final class ChunkCache {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkCache.class);
  private static final Duration IDLE_IN_MEMORY = Duration.ofSeconds(30);
  private static final Duration IDLE_ON_DISK = Duration.ofMinutes(10);
  private static final int CONCURRENT_LOADS = 16;

  /** Loads wait for other workers' loads, so a wait for room must end once all have stalled. */
  private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(5);

  /** Ends a cycle of waiting caches, which readers with different locations could bring about. */
  private static final Duration WAIT_FOR_LOAD = Duration.ofSeconds(30);

  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);
  private static final Duration LOOK_AT_DISK = Duration.ofMillis(100);

  private interface TimedWait {
    boolean succeedsWithin(long time, TimeUnit unit) throws InterruptedException;
  }

  /** Fills a buffer with a chunk's verified frames, and says how far they came. */
  interface Loader {
    Distance load(ByteBuffer into) throws IOException, InterruptedException;
  }

  /** Chunks in order of last use. A tiny one counts as a frame, which bounds their number. */
  private static final class Tier {
    final SequencedSet<CachedChunk> chunks = new LinkedHashSet<>();
    final long capacity;
    final Duration idleLimit;
    long bytes;

    Tier(long capacity, Duration idleLimit) {
      this.capacity = capacity;
      this.idleLimit = idleLimit;
    }

    void add(CachedChunk entry) {
      chunks.add(entry);
      bytes += weight(entry);
    }

    void touch(CachedChunk entry) {
      if (chunks.contains(entry)) {
        chunks.addLast(entry);
      }
    }

    void remove(CachedChunk entry) {
      bytes -= chunks.remove(entry) ? weight(entry) : 0;
    }

    @Nullable CachedChunk takeSurplus(long now) {
      if (chunks.isEmpty()) {
        return null;
      }
      CachedChunk oldest = chunks.getFirst();
      if (bytes <= capacity && now - oldest.lastUsed() <= idleLimit.toNanos()) {
        return null;
      }
      remove(oldest);
      return oldest;
    }

    private static long weight(CachedChunk entry) {
      return Math.max(entry.chunk().size(), Frames.FULL_BYTES);
    }
  }

  private final LocalWorker localWorker;
  private final Map<Chunk, CachedChunk> entries = new HashMap<>();
  private final Tier memory;
  private final Tier disk;
  private final Semaphore loads = new Semaphore(CONCURRENT_LOADS, true);
  private final AtomicLong piecesReceived = new AtomicLong();
  private final DiskWork diskWork = new DiskWork();
  private long filesNamed;

  ChunkCache(LocalWorker localWorker, long memoryBytes, long diskBytes) {
    this.localWorker = localWorker;
    memory = new Tier(memoryBytes, IDLE_IN_MEMORY);
    disk = new Tier(diskBytes, IDLE_ON_DISK);
  }

  long bytesOn(Path root) {
    return onDisk().stream()
        .filter(entry -> entry.file().startsWith(root))
        .mapToLong(entry -> entry.chunk().size())
        .sum();
  }

  /** Drops the longest unused chunk of a disk, on the caller's thread. False if it has none. */
  boolean giveWay(Path root) {
    Optional<CachedChunk> oldest =
        onDisk().stream().filter(entry -> entry.file().startsWith(root)).findFirst();
    oldest.ifPresent(this::forget);
    return oldest.isPresent() && oldest.orElseThrow().file().toFile().delete();
  }

  private synchronized void forget(CachedChunk entry) {
    entries.remove(entry.chunk(), entry);
    memory.remove(entry);
    disk.remove(entry);
  }

  /** Returns at once. A load runs on its own thread, so it outlives the reader that started it. */
  synchronized CachedChunk get(Chunk chunk, boolean shared, Loader loader) {
    CachedChunk entry = entries.get(chunk);
    if (entry == null) {
      Path file = localWorker.folder().scratch(filesNamed).resolve("cache", "" + filesNamed++);
      CachedChunk added = new CachedChunk(localWorker, chunk, file);
      entries.put(chunk, added);
      Thread.startVirtualThread(() -> load(added, loader));
      entry = added;
    }
    entry.use(shared, System.nanoTime());
    memory.touch(entry);
    disk.touch(entry);
    return entry;
  }

  /** For loaders to call whenever bytes arrive. */
  void noteProgress() {
    piecesReceived.incrementAndGet();
  }

  void awaitLoad(CachedChunk entry) throws RoostException, InterruptedException {
    CountDownLatch settled = new CountDownLatch(1);
    var _ = entry.loaded().whenComplete((_, _) -> settled.countDown());
    boolean done = waitWhileBytesCome(WAIT_FOR_LOAD, settled::await);
    if (!done || entry.loaded().isCompletedExceptionally()) {
      String cause = done ? entry.loaded().exceptionNow().toString() : "no bytes came";
      throw new RoostException(
          ErrorCode.UNAVAILABLE, "its cache could not load the chunk: " + cause);
    }
  }

  /** A refusal sends the reader to a second cache, and the chunk over the same full link again. */
  private boolean waitWhileBytesCome(Duration stall, TimedWait wait) throws InterruptedException {
    for (long round = 0; round < LONGEST_WAIT.dividedBy(stall); round++) {
      long before = piecesReceived.get();
      if (wait.succeedsWithin(stall.toNanos(), TimeUnit.NANOSECONDS)) {
        return true;
      }
      if (piecesReceived.get() == before) {
        break;
      }
    }
    return false;
  }

  synchronized List<CachedChunk> onDisk() {
    return List.copyOf(disk.chunks);
  }

  void discard(CachedChunk entry) {
    forget(entry);
    try {
      if (entry.mayHaveFile()) {
        diskWork.run(entry::deleteFile);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete a cached chunk: {}", e.toString());
    }
  }

  /** Moves or drops the chunks that are idle or no longer fit. */
  void trim(long now) {
    for (CachedChunk entry = surplus(memory, now); entry != null; entry = surplus(memory, now)) {
      if (entry.isSpent() || diskWork.isStalled() || !spill(entry)) {
        discard(entry);
      }
    }
    for (CachedChunk entry = surplus(disk, now); entry != null; entry = surplus(disk, now)) {
      discard(entry);
    }
  }

  private synchronized @Nullable CachedChunk surplus(Tier tier, long now) {
    return tier.takeSurplus(now);
  }

  private boolean spill(CachedChunk entry) {
    try {
      diskWork.run(entry::moveToDisk);
    } catch (IOException e) {
      LOG.info("Cannot move a cached chunk to disk: {}", e.toString());
      return false;
    }
    synchronized (this) {
      disk.add(entry);
    }
    return true;
  }

  private void load(CachedChunk entry, Loader loader) {
    try {
      if (!waitWhileBytesCome(WAIT_FOR_ROOM, loads::tryAcquire)) {
        throw new RoostException(ErrorCode.UNAVAILABLE, "its cache is busy with other chunks");
      }
      try {
        byte[] frames = new byte[entry.chunk().size()];
        Distance origin = loader.load(ByteBuffer.wrap(frames));
        synchronized (this) {
          memory.add(entry);
          entry.fill(frames, origin);
        }
        // Before the permit goes back, so that loads can't outrun the disk and fill the heap.
        trimUntilTheDiskStalls();
      } finally {
        loads.release();
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      discard(entry);
      entry.loaded().completeExceptionally(e);
    }
  }

  private void trimUntilTheDiskStalls() throws InterruptedException {
    Thread trimming = Thread.startVirtualThread(() -> trim(System.nanoTime()));
    boolean done;
    do {
      done = trimming.join(LOOK_AT_DISK);
    } while (!done && !diskWork.isStalled());
  }
}
