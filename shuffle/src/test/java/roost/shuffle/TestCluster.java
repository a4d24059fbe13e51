package roost.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.records.BitSets;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.BlockState;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.Manifest;
import roost.wire.proto.Pull;
import roost.wire.proto.Pulled;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/**
 * Workers' shuffle services on real sockets and folders, and a metadata service that only answers.
 */
final class TestCluster implements AutoCloseable {
  static final String SECRET = "secret";

  /** Without TLS, so that what a {@link FaultyLink} spoils meets the shuffle's own checksums. */
  private static final Security SECURITY = new Security(SECRET, Tls.OFF, List.of());

  /** Each file is one cell of this length, and file n lies at n times it in block 1 of group 1. */
  static final int FILE_BYTES = 100;

  static final long BLOCK = Frames.blockId(1, 1);

  final Rpc rpc = new Rpc(SECURITY);
  final Set<Integer> withdrawn = ConcurrentHashMap.newKeySet();
  final List<Worker> workers = new CopyOnWriteArrayList<>();
  private final RpcServer meta = new RpcServer("127.0.0.1:0", SECURITY);
  private final long memoryBytes;
  private final AtomicInteger manifestsAsked = new AtomicInteger();
  private long jobs;

  final class Worker {
    final Path folder;
    WorkerInfo info;
    RpcServer server;
    Shuffle shuffle;
    volatile boolean up;
    volatile boolean full;

    Worker(Path folder, String rack) throws IOException {
      this.folder = Files.createDirectories(folder);
      Files.createFile(folder.resolve(WorkerFolder.IDENTITY));
      String name = folder.getFileName().toString();
      info = WorkerInfo.newBuilder().setName(name).setMachine(name).setRack(rack).build();
      start();
    }

    void start() throws IOException {
      server = new RpcServer("127.0.0.1:0", SECURITY);
      info = info.toBuilder().setAddress(server.address()).build();
      MetaClient client = new MetaClient(rpc, List.of(meta.address()));
      SpaceLedger ledger =
          SpaceLedger.of(List.of(folder), disk -> full ? 0 : disk.toFile().getUsableSpace());
      shuffle = new Shuffle(info, ledger, memoryBytes, 2, client, Throttle.NONE);
      shuffle.serveOn(server);
      server.start();
      up = true;
    }

    void stop() throws IOException {
      if (up) {
        up = false;
        server.close();
        shuffle.close();
      }
    }

    long copiesOf(String text) throws IOException {
      long copies = 0;
      for (Path path : files()) {
        try {
          copies += Files.readString(path, ISO_8859_1).split(Pattern.quote(text), -1).length - 1;
        } catch (NoSuchFileException ignored) {
          // It has just been rewritten.
        }
      }
      return copies;
    }

    List<Path> files() {
      return filesBelow(folder.toFile())
          .map(File::toPath)
          .filter(file -> !file.endsWith(WorkerFolder.IDENTITY))
          .sorted()
          .toList();
    }
  }

  /** Workers alternate between two racks. */
  TestCluster(Path folder, int size, long memoryBytes) throws IOException {
    this.memoryBytes = memoryBytes;
    meta.handle(MetaMethods.MANIFEST, _ -> manifest());
    meta.handle(
        MetaMethods.PEERS,
        _ -> {
          WorkerList.Builder list = WorkerList.newBuilder();
          workers.forEach(
              worker ->
                  list.addWorkersBuilder()
                      .setWorker(worker.info.toBuilder().setSilent(!worker.up)));
          return list.build();
        });
    meta.start();
    for (int i = 0; i < size; i++) {
      workers.add(new Worker(folder.resolve("w" + i), "r" + i % 2));
    }
  }

  /** Waits until a source begins to sweep, and gives it time to finish. */
  void awaitSweep() throws Exception {
    int before = manifestsAsked.get();
    await(() -> manifestsAsked.get() > before);
    Thread.sleep(Duration.ofSeconds(2));
  }

  private Manifest manifest() {
    manifestsAsked.incrementAndGet();
    BlockState.Builder block = BlockState.newBuilder().setBlock(BLOCK);
    BitSet live = new BitSet();
    live.set(0, 1000);
    withdrawn.forEach(live::clear);
    BitSets.ranges(live).forEach(file -> block.addLive((long) file * FILE_BYTES));
    return Manifest.newBuilder().addBlocks(block).build();
  }

  Worker worker(int number) {
    return workers.get(number);
  }

  TestJob job(int reduces) {
    return new TestJob(this, JobRecord.newBuilder().setId(++jobs).build(), reduces);
  }

  TestJob keptJob(List<String> partitionKeys, List<String> partKeys, String... keyRanges) {
    JobRecord.Builder job = JobRecord.newBuilder().setId(++jobs);
    job.getSpecBuilder().setKeptForm("form").setRangePartitioned(true);
    Stream.of(keyRanges).map(ByteString::copyFromUtf8).forEach(job.getSpecBuilder()::addKeyRanges);
    partKeys.forEach(key -> job.getBoundariesBuilder().addKeys(ByteString.copyFromUtf8(key)));
    KeptLayout.Builder layout = job.getBoundariesBuilder().getKeptBuilder().setId(7);
    partitionKeys.forEach(key -> layout.addKeys(ByteString.copyFromUtf8(key)));
    return new TestJob(this, job.build(), partKeys.size() + 1);
  }

  /** Has the worker check these outputs' segments, as it does for a map that adopts their cells. */
  void verify(Worker worker, List<SavedOutput> outputs) throws IOException {
    Pull.Builder pull = Pull.newBuilder().setJob(++jobs).setAdopting(true);
    outputs.forEach(output -> pull.addWantedBuilder().setOutput(output.getId()));
    try (Exchange source =
        rpc.open(
            worker.info.getAddress(), ShuffleMethods.PULL, pull.build(), Duration.ofMinutes(1))) {
      source.receive(Pulled.parser());
    }
  }

  long bytesOnDisk() {
    return workers.stream()
        .flatMap(worker -> worker.files().stream())
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  static void await(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
    while (!condition.call()) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(20);
    }
  }

  /** Unlike {@link Files#walk}, it bears with files that vanish meanwhile. */
  private static Stream<File> filesBelow(File file) {
    return file.isFile()
        ? Stream.of(file)
        : Stream.of(Objects.requireNonNullElse(file.listFiles(), new File[0]))
            .flatMap(TestCluster::filesBelow);
  }

  @Override
  public void close() throws IOException {
    for (Worker worker : workers) {
      worker.stop();
    }
    meta.close();
    rpc.close();
  }
}
