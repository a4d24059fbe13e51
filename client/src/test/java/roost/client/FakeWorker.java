package roost.client;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import roost.folders.WorkerFolder;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.DamageReport;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Locality;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteAck;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteReceipt;
import roost.wire.proto.WriteRequest;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** Writes straight into its group's three folders, and serves its own files unchecked. */
final class FakeWorker implements AutoCloseable {
  private static final int CHUNK_FRAMES = 5;

  enum Fault {
    MATE_FAILS,
    HANGS_UP,
    STALLS,
    /** Is late once, by more than a new reader's patience. */
    HESITATES,
    /** Says nothing for longer than a death takes to tell, as over a lossy link, and goes on. */
    LAGS
  }

  volatile WorkerInfo info;
  final WorkerFolder folder;
  final List<WriteRequest> writes = new CopyOnWriteArrayList<>();
  final List<ReadRequest> reads = new CopyOnWriteArrayList<>();
  final List<ReadRequest> fetches = new CopyOnWriteArrayList<>();
  final List<DamageReport> damage = new CopyOnWriteArrayList<>();

  /** The fault strikes once, when this many more bytes have been written or read. */
  private final AtomicLong bytesToFault = new AtomicLong(Long.MAX_VALUE);

  /** Once it has taken this many more bytes, it breaks the write off and refuses later ones. */
  final AtomicLong room = new AtomicLong(Long.MAX_VALUE);

  private volatile Fault fault;
  volatile String refusal;
  volatile Duration refusalDelay = Duration.ZERO;
  volatile Duration readDelay = Duration.ZERO;
  volatile boolean full;

  /** Its mate's disk takes nothing, whatever the leader believes. */
  volatile boolean mateIsFull;

  volatile boolean stallsEveryWrite;
  volatile boolean unsteady;
  volatile boolean listedAsHung;
  volatile boolean cutOff;
  volatile boolean listedAsCutOff;
  private boolean stopped;

  private final FakeCluster cluster;
  private final int group;
  private final RpcServer server =
      new RpcServer("127.0.0.1:0", new Security(FakeCluster.SECRET, Tls.OFF, List.of()));
  private final Deque<WriteGrant> openBlocks = new ConcurrentLinkedDeque<>();
  private final AtomicInteger blocks = new AtomicInteger();
  private final CountDownLatch closed = new CountDownLatch(1);

  FakeWorker(FakeCluster cluster, int index, Path root) throws IOException {
    this.cluster = cluster;
    group = index + 1;
    folder = new WorkerFolder(root);
    info =
        WorkerInfo.newBuilder()
            .setName("w" + index)
            .setMachine("m" + index)
            .setRack("r" + index / 3)
            .setAddress(server.address())
            .build();
    server.stream(StoreMethods.WRITE, this::write);
    server.stream(
        StoreMethods.READ,
        (request, exchange) -> {
          reads.add(request);
          Thread.sleep(readDelay.toMillis());
          if (!Files.exists(folder.block(request.getBlock()))) {
            throw new RoostException(ErrorCode.NOT_FOUND, "It has no copy");
          }
          send(request, this, ReadChunk.newBuilder(), exchange);
        });
    server.stream(
        StoreMethods.FETCH,
        (request, exchange) -> {
          fetches.add(request);
          while (cutOff && !closed.await(100, TimeUnit.MILLISECONDS)) {
            exchange.send(ReadChunk.getDefaultInstance());
          }
          FakeWorker holder = cluster.members(Frames.group(request.getBlock())).getLast();
          send(request, holder, ReadChunk.newBuilder(), exchange);
        });
    server.handle(
        StoreMethods.REPORT_DAMAGE,
        report -> {
          damage.add(report);
          return Empty.getDefaultInstance();
        });
    server.start();
  }

  void failAfter(long bytes, Fault how) {
    fault = how;
    bytesToFault.set(bytes);
  }

  void flipBit(long block, long offset) throws IOException {
    try (RandomAccessFile file = open(block, offset)) {
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    server.close();
    // A session that is still writing would race with the removal of the test's folder.
    synchronized (cluster) {
      stopped = true;
    }
  }

  private void write(WriteRequest request, Exchange exchange)
      throws IOException, InterruptedException {
    writes.add(request);
    if (refusal != null) {
      Thread.sleep(refusalDelay);
      throw new RoostException(full ? ErrorCode.NO_SPACE : ErrorCode.UNAVAILABLE, refusal);
    }
    WriteGrant grant = lend();
    exchange.send(grant);
    if (stallsEveryWrite) {
      closed.await();
      return;
    }
    long offset = grant.getOffset();
    for (WriteStep step = WriteStep.getDefaultInstance(); !step.getLast(); ) {
      step = exchange.receive(WriteStep.parser());
      byte[] frames = exchange.readPayload();
      Frames.verifyAll(ByteBuffer.wrap(frames), grant.getBlock(), offset);
      if (offset + frames.length > grant.getCapacity()) {
        throw new AssertionError("Frames past the block's capacity");
      }
      if (mateIsFull) {
        blameMate(exchange, "java.io.IOException: No space left on device");
      }
      if (room.addAndGet(-frames.length) < 0) {
        refusal = "Its disk has failed";
        cluster.meta.sealed.add(grant.getBlock());
        throw new RoostException(ErrorCode.UNAVAILABLE, refusal);
      }
      if (bytesToFault.addAndGet(-frames.length) < 0) {
        cluster.meta.sealed.add(grant.getBlock());
        strike(exchange);
      }
      for (FakeWorker member : cluster.members(group)) {
        try (RandomAccessFile file = member.open(grant.getBlock(), offset)) {
          file.write(frames);
        }
      }
      offset += frames.length;
      if (step.getLast() && offset + Frames.FULL_BYTES <= grant.getCapacity()) {
        openBlocks.addFirst(grant.toBuilder().setOffset(offset).build());
      }
      exchange.send(WriteAck.newBuilder().setAlive(true).build());
      if (step.getSync() || step.getLast()) {
        WriteReceipt.Builder receipt =
            WriteReceipt.newBuilder()
                .setBlock(grant.getBlock())
                .setStart(grant.getOffset())
                .setEnd(offset);
        exchange.send(WriteAck.newBuilder().setSyncedOffset(offset).setReceipt(receipt).build());
      }
    }
  }

  private WriteGrant lend() {
    openBlocks.removeIf(open -> cluster.meta.sealed.contains(open.getBlock()));
    WriteGrant open = openBlocks.pollFirst();
    return open != null
        ? open
        : WriteGrant.newBuilder()
            .setBlock(Frames.blockId(group, blocks.incrementAndGet()))
            .setCapacity(FakeCluster.BLOCK_BYTES)
            .addAllPipeline(cluster.location(group).getHoldersList())
            .build();
  }

  private void send(
      ReadRequest range, FakeWorker holder, ReadChunk.Builder chunk, Exchange exchange)
      throws IOException, InterruptedException {
    ByteBuffer frames = ByteBuffer.allocate((int) range.getStoredLength());
    try (RandomAccessFile file = holder.open(range.getBlock(), range.getOffset())) {
      file.readFully(frames.array());
    }
    exchange.send(ReadChunk.getDefaultInstance());
    for (int start = 0, end = 0; start < frames.limit(); start = end) {
      for (int i = 0; i < CHUNK_FRAMES && end < frames.limit(); i++) {
        end += Frames.HEADER_BYTES + frames.getInt(end);
      }
      if (bytesToFault.addAndGet(start - end) < 0) {
        strike(exchange);
      }
      if (range.hasLocation() && !reads.contains(range)) {
        chunk.setCameFrom(Locality.newBuilder().setRemote(end - start));
      }
      exchange.send(chunk.build(), frames.slice(start, end - start));
    }
  }

  private void strike(Exchange exchange) throws IOException, InterruptedException {
    bytesToFault.set(Long.MAX_VALUE);
    if (fault == Fault.LAGS || fault == Fault.HESITATES) {
      Thread.sleep(fault == Fault.LAGS ? 4500 : 1500);
      return;
    }
    if (fault == Fault.MATE_FAILS) {
      blameMate(exchange, "disk error");
    }
    if (fault == Fault.STALLS) {
      closed.await();
    }
    exchange.close();
    throw new RoostException(ErrorCode.CONNECTION_LOST, "Planted fault");
  }

  private void blameMate(Exchange exchange, String reason) throws IOException {
    String mate = cluster.members(group).get(1).info.getName();
    exchange.send(WriteAck.newBuilder().setFailedWorker(mate).setReason(reason).build());
    // Until the writer hangs up, so that no reset overtakes the answer.
    while (true) {
      exchange.receive(WriteStep.parser());
      exchange.readPayload();
    }
  }

  private RandomAccessFile open(long block, long offset) throws IOException {
    synchronized (cluster) {
      if (cluster.workers.stream().allMatch(worker -> worker.stopped)) {
        throw new IOException("The cluster has stopped");
      }
      Files.createDirectories(folder.block(block).getParent());
      RandomAccessFile file = new RandomAccessFile(folder.block(block).toFile(), "rw");
      file.seek(offset);
      return file;
    }
  }
}
