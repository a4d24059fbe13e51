package roost.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.read.Distance;
import roost.folders.WorkerFolder;
import roost.store.disk.Disk;
import roost.store.disk.LocalWorker;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.proto.BlockState;
import roost.wire.proto.Manifest;
import roost.wire.proto.WorkerInfo;

class ChunkCacheTest {
  private static final int SIZE = Frames.FULL_BYTES;

  @TempDir Path root;
  private final AtomicInteger loads = new AtomicInteger();
  private ChunkCache cache;

  @BeforeEach
  void create() throws IOException {
    Files.createFile(root.resolve(WorkerFolder.IDENTITY));
    cache = cacheOn(new Disk(), 100L * SIZE);
  }

  private ChunkCache cacheOn(Disk disk, long memoryBytes) throws IOException {
    LocalWorker localWorker =
        new LocalWorker(
            WorkerInfo.getDefaultInstance(), new WorkerFolder(root), disk, Throttle.NONE);
    return new ChunkCache(localWorker, memoryBytes, 2L * SIZE);
  }

  @Test
  void aCacheWhoseDiskHangsGoesOnFromMemory() throws Exception {
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    AtomicInteger heldByTheDisk = new AtomicInteger();
    Disk hung =
        new Disk() {
          @Override
          protected void write(FileChannel file, ByteBuffer bytes, long offset) {
            heldByTheDisk.incrementAndGet();
            thaw.join();
          }
        };
    cache = cacheOn(hung, SIZE);
    try {
      for (int index = 0; index < 100; index++) {
        get(index);
      }
      assertThat(heldByTheDisk).hasValueLessThan(32);
    } finally {
      hung.close();
      thaw.complete(true);
    }
  }

  @Test
  void aFailedLoadIsReportedWithoutTheDisk() throws IOException {
    Disk disk = new Disk();
    cache = cacheOn(disk, SIZE);
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    for (int thread = 0; thread < 64; thread++) {
      var _ = disk.start(thaw::join);
    }
    ChunkCache.Loader failing =
        _ -> {
          throw new IOException("no holder");
        };
    try {
      assertThatThrownBy(() -> cache.awaitLoad(cache.get(chunk(0), true, failing)))
          .hasMessageContaining("no holder");
    } finally {
      thaw.complete(true);
    }
  }

  @Test
  void readersThatAskDuringALoadShareIt() {
    CountDownLatch release = new CountDownLatch(1);
    CachedChunk first =
        cache.get(
            chunk(0),
            true,
            into -> {
              release.await();
              return load(0, into);
            });
    assertThat(cache.get(chunk(0), true, into -> load(0, into))).isSameAs(first);
    release.countDown();
    first.loaded().join();
    assertThat(loads).hasValue(1);
  }

  @Test
  void aBusyCacheRefusesNoChunkWhileItsLoadsReceiveBytes() throws Exception {
    CountDownLatch release = new CountDownLatch(1);
    List<CachedChunk> entries = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      int index = i;
      ChunkCache.Loader slow =
          into -> {
            while (!release.await(100, TimeUnit.MILLISECONDS)) {
              cache.noteProgress();
            }
            return load(index, into);
          };
      entries.add(cache.get(chunk(index), true, slow));
    }
    Thread.sleep(Duration.ofSeconds(6));
    release.countDown();
    for (CachedChunk entry : entries) {
      cache.awaitLoad(entry);
    }
    assertThat(loads).hasValue(20);
  }

  @Test
  void aFailedLoadIsNotRemembered() throws IOException {
    ChunkCache.Loader failing =
        _ -> {
          throw new IOException("no holder");
        };
    assertThatThrownBy(cache.get(chunk(0), true, failing).loaded()::join)
        .hasMessageContaining("no holder");
    assertThat(goodBytes(get(0))).isEqualTo(SIZE);
  }

  @Test
  void idleChunksMoveToABoundedDiskAndLaterGo() throws IOException {
    for (int i = 0; i < 5; i++) {
      get(i);
    }
    trimAfter(Duration.ofMinutes(1));
    assertThat(root.resolve("scratch/cache").toFile().list()).hasSize(2);
    assertThat(goodBytes(get(4))).isEqualTo(SIZE);
    assertThat(loads).hasValue(5);

    trimAfter(Duration.ofHours(1));
    assertThat(root.resolve("scratch/cache")).isEmptyDirectory();
  }

  @Test
  void aRemovedFileLeavesTheDiskAndItsNeighbourStays() throws IOException {
    get(0);
    get(1);
    trimAfter(Duration.ofMinutes(1));
    BlockState.Builder block = BlockState.newBuilder().setBlock(1).addLive(SIZE).addLive(2L * SIZE);
    CacheSweeper sweeper =
        new CacheSweeper(cache, _ -> Manifest.newBuilder().addBlocks(block).build());

    sweeper.sweepOneGroup(0);
    assertThat(root.resolve("scratch/cache").toFile().list()).hasSize(2);
    sweeper.sweepOneGroup(CacheSweeper.BETWEEN_LOOKS.toNanos());
    assertThat(root.resolve("scratch/cache").toFile().list()).containsExactly("1");
  }

  @Test
  void aFlippedBitOnDiskIsNotServed() throws IOException {
    CachedChunk entry = get(0);
    trimAfter(Duration.ofMinutes(1));
    Path file = root.resolve("scratch/cache/0");
    byte[] bytes = Files.readAllBytes(file);
    bytes[100] ^= 1;
    Files.write(file, bytes);
    assertThat(goodBytes(entry)).isZero();
  }

  @Test
  void theDiskIsGivenBackWhenItsRoomIsWanted() {
    get(0);
    trimAfter(Duration.ofMinutes(1));
    assertThat(cache.onDisk()).hasSize(1);

    assertThat(cache.bytesOn(root)).isEqualTo(SIZE);
    Path file = cache.onDisk().getFirst().file();

    assertThat(cache.giveWay(root)).isTrue();

    assertThat(file).doesNotExist();
    assertThat(cache.bytesOn(root)).isZero();
    assertThat(cache.giveWay(root)).isFalse();
  }

  private void trimAfter(Duration idle) {
    cache.trim(System.nanoTime() + idle.toNanos());
  }

  private CachedChunk get(int index) {
    CachedChunk entry = cache.get(chunk(index), true, into -> load(index, into));
    entry.loaded().join();
    return entry;
  }

  private Distance load(int index, ByteBuffer into) {
    loads.incrementAndGet();
    Frames.seal(into, 0, Frames.DATA_BYTES, 1, chunk(index).start());
    return Distance.REMOTE;
  }

  private static int goodBytes(CachedChunk entry) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(SIZE);
    entry.readGoodFrames(buffer, 1, entry.chunk().start(), entry.chunk().end());
    return buffer.remaining();
  }

  private static Chunk chunk(long index) {
    return new Chunk(1, index * SIZE, (index + 1) * SIZE);
  }
}
