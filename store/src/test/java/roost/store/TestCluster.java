package roost.store;

import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.store.disk.LocalWorker;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Extent;
import roost.wire.proto.Locality;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** Real block stores on loopback sockets. A worker's rack is the first letter of its name. */
final class TestCluster implements AutoCloseable {
  static final String SECRET = "test";
  private static final Security SECURITY = new Security(SECRET, Tls.OFF, List.of());
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  record Node(
      LocalWorker localWorker,
      DiskSet claim,
      RpcServer server,
      BlockStore store,
      FaultyDisk disk) {}

  record Answer(ByteString bytes, Locality cameFrom) {
    byte[] frames() {
      return bytes.toByteArray();
    }
  }

  final FakeMeta meta = new FakeMeta();
  final Rpc rpc = new Rpc(SECURITY);
  volatile long keptBytes;
  private final Path root;
  private final Map<String, Node> nodes = new HashMap<>();
  private final Map<String, WorkerFolder> folders = new HashMap<>();
  private final List<RpcServer> standIns = new ArrayList<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** Starts the workers, of which the first three hold the group. */
  TestCluster(Path root, String... names) throws IOException {
    this.root = root;
    for (String name : names) {
      start(name);
    }
    meta.place(names[0], names[1], names[2]);
  }

  Node start(String name) throws IOException {
    return start(name, Throttle.Limits.OFF);
  }

  Node start(String name, Throttle.Limits limits) throws IOException {
    stop(name);
    DiskSet claim = DiskSet.acquire(folder(name).disks(), name, Map.of());
    RpcServer server = new RpcServer("127.0.0.1:0", SECURITY);
    FaultyDisk disk = new FaultyDisk();
    Throttle throttle =
        Throttle.create(
            root.resolve(name + ".budgets"), claim.folder().disks(), null, limits, 1 << 30);
    LocalWorker localWorker = new LocalWorker(info(name, server), claim.folder(), disk, throttle);
    BlockStore store =
        BlockStore.start(localWorker, claim, server, new MetaClient(rpc, List.of(meta.address())));
    store.ledger().open(SpaceLedger.Kind.KEPT, _ -> keptBytes, _ -> false);
    server.start();
    store.startReporting();
    nodes.put(name, new Node(localWorker, claim, server, store, disk));
    return node(name);
  }

  void stop(String name) throws IOException {
    Node node = nodes.remove(name);
    if (node != null) {
      node.server().close();
      node.store().close();
      node.claim().close();
    }
  }

  /** Replaces a worker by one that takes requests and never answers, like a paused process. */
  void stall(String name) throws IOException {
    stop(name);
    RpcServer server = new RpcServer("127.0.0.1:0", SECRET);
    server.stream(StoreMethods.REPLICATE, (_, _) -> closed.await());
    server.stream(StoreMethods.READ, (_, _) -> closed.await());
    server.stream(StoreMethods.READ_CACHED, (_, _) -> closed.await());
    server.start();
    standIns.add(server);
    meta.register(info(name, server));
  }

  Node node(String name) {
    return nodes.get(name);
  }

  String address(String name) {
    return node(name).server().address();
  }

  WorkerFolder folder(String name) {
    return folders.getOrDefault(name, new WorkerFolder(root.resolve(name)));
  }

  /** Starts a worker again, on these folders. */
  void startOn(String name, Path... disks) throws IOException {
    folders.put(name, new WorkerFolder(List.of(disks)));
    start(name);
  }

  byte[] stored(String name, long block) throws IOException {
    return Files.readAllBytes(folder(name).block(block));
  }

  void flipBit(String name, long block, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(folder(name).block(block).toFile(), "rw")) {
      file.seek(offset);
      int old = file.read();
      file.seek(offset);
      file.write(old ^ 1);
    }
  }

  /** Writes and syncs one extent through the group's head. */
  Extent write(int length) throws IOException {
    try (Session session = session()) {
      Extent extent = session.send(length);
      session.finish();
      return extent;
    }
  }

  Session session() throws IOException {
    return new Session(rpc, meta.location().getHolders(0).getAddress());
  }

  ReadRequest.Builder request(String reader, Extent extent) {
    return node(reader)
        .localWorker()
        .request(extent.getBlock(), extent.getOffset(), Frames.storedEnd(extent))
        .setLocation(meta.location())
        .setExtent(extent);
  }

  Answer read(String worker, Method<ReadRequest, ReadChunk> method, ReadRequest.Builder request)
      throws RoostException {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    Locality.Builder total = Locality.newBuilder();
    try (Exchange exchange = rpc.open(address(worker), method, request.build(), TIMEOUT)) {
      while (frames.size() < request.getStoredLength()) {
        Locality part = exchange.receive(ReadChunk.parser()).getCameFrom();
        byte[] payload = exchange.readPayload();
        Frames.verifyAll(
            ByteBuffer.wrap(payload), request.getBlock(), request.getOffset() + frames.size());
        frames.writeBytes(payload);
        total
            .setLocal(total.getLocal() + part.getLocal())
            .setRack(total.getRack() + part.getRack())
            .setRemote(total.getRemote() + part.getRemote());
      }
      exchange.finish();
    }
    return new Answer(ByteString.copyFrom(frames.toByteArray()), total.build());
  }

  /** The frames that these tests write for an extent. */
  static byte[] frames(Extent extent) {
    byte[] bytes = new byte[(int) Frames.storedLength(extent.getLength())];
    new Random(extent.getBlock() + extent.getOffset()).nextBytes(bytes);
    for (int at = 0; at < bytes.length; at += Frames.FULL_BYTES) {
      int length = Math.min(Frames.FULL_BYTES, bytes.length - at) - Frames.HEADER_BYTES;
      Frames.seal(ByteBuffer.wrap(bytes), at, length, extent.getBlock(), extent.getOffset() + at);
    }
    return bytes;
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    for (long start = System.nanoTime(); !condition.call(); Thread.sleep(10)) {
      if (System.nanoTime() - start > TIMEOUT.toNanos()) {
        fail("Timed out waiting until " + what);
      }
    }
  }

  private static WorkerInfo info(String name, RpcServer server) {
    return WorkerInfo.newBuilder()
        .setName(name)
        .setMachine(name)
        .setRack(name.substring(0, 1))
        .setAddress(server.address())
        .build();
  }

  @Override
  public void close() throws IOException {
    closed.countDown();
    for (String name : List.copyOf(nodes.keySet())) {
      stop(name);
    }
    for (RpcServer server : standIns) {
      server.close();
    }
    meta.close();
    rpc.close();
  }
}
