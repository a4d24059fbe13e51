package roost.store.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import roost.store.disk.BlockFile;
import roost.store.disk.Disk;
import roost.store.disk.LocalWorker;
import roost.store.disk.WritePacer;
import roost.throttle.FileWork;
import roost.throttle.QueuedFile;
import roost.wire.proto.Traffic;

/** This worker's copy of a block while one session appends to it. One thread appends and syncs. */
final class Replica implements AutoCloseable {
  private final BlockFile file;
  private final WritePacer pacer;
  private final CompletableFuture<?> entriesSynced;
  private final AtomicInteger started = new AtomicInteger();
  private final AtomicInteger finished = new AtomicInteger();
  private CompletableFuture<?> lastSync = CompletableFuture.completedFuture(true);
  private long end;
  private long syncRequestedAt;
  private int finishedAtLastLook;

  Replica(
      LocalWorker localWorker,
      long block,
      BlockFile file,
      long end,
      CompletableFuture<?> entriesSynced) {
    this.file = file;
    FileWork.Threads threads = work -> Disk.await(watched(localWorker.disk().start(work)));
    pacer =
        new WritePacer(
            new QueuedFile(file.path(), block, localWorker.throttle(), threads),
            Traffic.FOREGROUND);
    this.end = end;
    this.syncRequestedAt = end;
    this.entriesSynced = watched(entriesSynced);
  }

  /** Takes the appended bytes to the disk. */
  WritePacer pacer() {
    return pacer;
  }

  long end() {
    return end;
  }

  /** The write must be awaited before the next append or sync. */
  CompletableFuture<?> startAppend(ByteBuffer frames) {
    long offset = end;
    end += frames.remaining();
    return watched(file.startWrite(frames, offset));
  }

  /**
   * Completes when all bytes so far are durable. Syncs are chained, so one failure fails all later
   * ones: the kernel reports a lost write only once.
   */
  CompletableFuture<?> startSync() {
    if (end > syncRequestedAt) {
      syncRequestedAt = end;
      lastSync = lastSync.thenCompose(_ -> watched(file.startSync()));
    }
    return CompletableFuture.allOf(entriesSynced, lastSync);
  }

  /** Whether the disk has work of ours and has finished none since the last look. */
  boolean madeNoProgress() {
    int before = finishedAtLastLook;
    finishedAtLastLook = finished.get();
    return finishedAtLastLook == before && started.get() > before;
  }

  private <T> CompletableFuture<T> watched(CompletableFuture<T> operation) {
    started.incrementAndGet();
    return operation.whenComplete((_, _) -> finished.incrementAndGet());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
