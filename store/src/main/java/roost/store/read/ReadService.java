package roost.store.read;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Semaphore;
import roost.client.read.Distance;
import roost.store.disk.BlockFile;
import roost.store.disk.BufferPool;
import roost.store.disk.Disk;
import roost.store.disk.FrameSource;
import roost.store.disk.LocalWorker;
import roost.store.disk.OwnThread;
import roost.store.disk.ReadPacer;
import roost.throttle.FileWork;
import roost.throttle.QueuedFile;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** Serves this worker's own copies. */
public final class ReadService {
  private static final int BUFFERS = 48;

  /** So many repairs that read from here get an {@link OwnThread}, and any more do without. */
  private static final int REPAIR_THREADS = 32;

  /** Hears of frames that a read could not get. They may also just be garbage, and gone. */
  public interface DamageListener {
    void suspect(long block, long offset);
  }

  private final LocalWorker localWorker;
  private final DamageListener damage;
  private final BufferPool buffers = new BufferPool(BUFFERS);
  private final RepairStreams repairs;
  private final Semaphore repairThreads = new Semaphore(REPAIR_THREADS);
  private final Heat heat = new Heat();

  public ReadService(LocalWorker localWorker, DamageListener damage) {
    this.localWorker = localWorker;
    this.damage = damage;
    repairs = new RepairStreams(localWorker);
  }

  public void serveOn(RpcServer server, ReadGuard guard) {
    guard.serve(server, StoreMethods.READ, this::read);
    server.stream(StoreMethods.READ_UNLESS_HOT, this::readUnlessHot);
  }

  public ReadStream answer(ReadRequest request, Exchange exchange) throws RoostException {
    return new ReadStream(localWorker, request, exchange, buffers);
  }

  /** Sends the rest of the stream from this worker's copy, as far as that is good. */
  public void sendOwnCopy(ReadStream stream) throws IOException, InterruptedException {
    long block = stream.request().getBlock();
    Path path = stream.silently(() -> localWorker.blockFile(block));
    QueuedFile queued =
        new QueuedFile(path, block, localWorker.throttle(), FileWork.Threads.CALLERS);
    try {
      if (stream.request().getTraffic() == Traffic.FOREGROUND
          && queued.loadsAtOnce(stream.end() - stream.position())) {
        sendShort(stream, path, queued);
      } else {
        sendPaced(stream, path);
      }
    } catch (IOException e) {
      if (!stream.readerGone()) {
        damage.suspect(block, stream.position());
      }
      throw e instanceof NoSuchFileException
          ? new RoostException(
              ErrorCode.NOT_FOUND,
              localWorker.self().getName() + " has no copy of block " + Frames.blockName(block))
          : e;
    }
  }

  /** Handing each step to the disk's threads by itself would take longer than the steps. */
  private void sendShort(ReadStream stream, Path path, QueuedFile queued)
      throws IOException, InterruptedException {
    Disk disk = localWorker.disk();
    FrameSource inOneStep =
        (into, offset) ->
            disk.run(
                () -> {
                  try (var _ = queued.load(Traffic.FOREGROUND, offset, offset + into.remaining())) {
                    disk.readHere(path, into, offset);
                  }
                });
    stream.sendFrom(inOneStep, stream.end(), _ -> {}, Distance.LOCAL);
  }

  private void sendPaced(ReadStream stream, Path path) throws IOException, InterruptedException {
    ReadRequest request = stream.request();
    try (BlockFile file =
            stream.silently(() -> localWorker.disk().open(path, StandardOpenOption.READ));
        ReadPacer pacer = stream.pacer(path, request.getBlock(), 0, request.getTraffic())) {
      stream.sendFrom(file, stream.end(), pacer::awaitBytesBefore, Distance.LOCAL);
    }
  }

  private void read(ReadRequest request, Exchange exchange)
      throws IOException, InterruptedException {
    try (ReadStream stream = answer(request, exchange);
        var _ = repairs.admit(stream)) {
      if (request.getTraffic() != Traffic.FOREGROUND && repairThreads.tryAcquire()) {
        sendOnOwnThread(stream);
      } else {
        sendOwnCopy(stream);
      }
    }
  }

  private void sendOnOwnThread(ReadStream stream) throws IOException, InterruptedException {
    try {
      OwnThread.call(
          () -> {
            sendOwnCopy(stream);
            return true;
          });
    } finally {
      repairThreads.release();
    }
  }

  private void readUnlessHot(ReadRequest request, Exchange exchange)
      throws IOException, InterruptedException {
    if (heat.isHotAfter(request, System.nanoTime())) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          localWorker.self().getName() + " leaves this hot range to the caches");
    }
    read(request, exchange);
  }
}
