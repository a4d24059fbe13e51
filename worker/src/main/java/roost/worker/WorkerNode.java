package roost.worker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.client.ReadMeter;
import roost.client.RoostClient;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.Shuffle;
import roost.store.BlockStore;
import roost.store.DiskSet;
import roost.throttle.Handover;
import roost.throttle.PlatformThreads;
import roost.throttle.SharedMemory;
import roost.throttle.Throttle;
import roost.wire.CodeDigest;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Attach;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.RunnerConfig;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;
import roost.worker.agent.JobAccess;
import roost.worker.agent.SchedulerLink;
import roost.worker.agent.TaskAgent;
import roost.worker.runners.LostDisk;
import roost.worker.runners.RunnerProcesses;
import roost.worker.staging.StagingCache;

/** A worker: the block store, the shuffle and the task agent behind one port and one throttle. */
public final class WorkerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);
  private static final int IDLE_SECONDS_BEFORE_SHRINKING = 60;
  private static final Duration PATIENCE_WITH_A_PART = Duration.ofSeconds(2);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration DISK_WATCH = Duration.ofMillis(100);

  /** The last one started comes first. */
  private final Deque<Closeable> parts = new ArrayDeque<>();

  private final CompletableFuture<RoostException> stopped = new CompletableFuture<>();

  private long idleSeconds;

  private WorkerNode() {}

  /** Returns once the worker is registered with the metadata service and serves its port. */
  public static WorkerNode start(WorkerConfig config) throws IOException, InterruptedException {
    LOG.info("Starting {}", config);
    WorkerNode node = new WorkerNode();
    try {
      node.assemble(config, config.metaAddresses(), Map.of());
      return node;
    } catch (IOException | InterruptedException | RuntimeException e) {
      IOUtils.closeQuietly(node::close, e::addSuppressed);
      throw e;
    }
  }

  /**
   * Completes once the node has stopped: another process took its name, or its last disk failed.
   */
  public CompletableFuture<RoostException> stopped() {
    return stopped;
  }

  private void assemble(WorkerConfig config, List<String> members, Map<Path, String> lostDisks)
      throws IOException, InterruptedException {
    DiskSet disks = DiskSet.acquire(config.folders(), config.name(), lostDisks);
    parts.push(disks);
    WorkerFolder folder = disks.folder();
    SharedMemory budgets = SharedMemory.create();
    Throttle throttle =
        Throttle.create(
            budgets.path(),
            folder.disks(),
            config.uplinkFile(),
            config.limits(),
            config.memory().pageCacheBytes());
    Rpc rpc = new Rpc(config.security());
    parts.push(rpc::close);
    RpcServer server = new RpcServer(config.listen(), config.security());
    parts.push(server::close);
    WorkerInfo self =
        WorkerInfo.newBuilder()
            .setName(config.name())
            .setRack(config.rack())
            .setMachine(config.machine())
            .setAddress(config.advertise().isEmpty() ? server.address() : config.advertise())
            .build();
    MetaClient meta = new MetaClient(rpc, members);
    BlockStore store = BlockStore.start(self, disks, server, meta, throttle);
    parts.push(store::close);

    SpaceLedger ledger = store.ledger();
    Shuffle shuffle =
        new Shuffle(self, ledger, config.shuffleBytes(), config.slots(), meta, throttle);
    parts.push(shuffle);

    shuffle.serveOn(server);
    StagingCache cache = new StagingCache(ledger, self.getName().hashCode(), throttle);
    RoostClient client = RoostClient.onWorker(meta, self, folder, throttle);
    List<LostDisk> givenUp =
        disks.lostMounts().entrySet().stream()
            .map(disk -> new LostDisk(disk.getKey(), disk.getValue()))
            .toList();
    RunnerProcesses runners =
        new RunnerProcesses(
            (own, code) ->
                config
                    .confinement()
                    .around(
                        config.runnerCommand(),
                        folder,
                        givenUp,
                        budgets.path(),
                        own,
                        code,
                        config.slots()),
            config.confinement()::replacesTemporaryFolders,
            config.memory().runnersBytes(),
            () -> runnerConfig(config, self, folder),
            server);
    parts.push(runners::close);
    Attach.Builder identity = Attach.newBuilder().setWorker(self).setSlots(config.slots());
    identity.setTaskMemoryBytes(config.memory().runnersBytes());
    identity.mergeFrom(DiskFacts.of(folder.disks())).setJobCode(CodeDigest.ofJobs());
    TaskAgent agent =
        new TaskAgent(
            identity.setIncarnation(store.incarnation()).build(),
            ledger,
            shuffle,
            cache,
            (file, locations, shared, position, into) ->
                readShared(client, file, locations, shared, position, into),
            new JobAccess(config.security(), meta),
            runners::start);
    parts.push(agent::close);
    server.admitTasksBy(agent::runs);

    server.start();
    store.startReporting();
    SchedulerLink link = new SchedulerLink(rpc, members, agent);
    parts.push(link::close);
    eachSecond("follow moved metadata nodes", () -> link.tryAlso(meta.members()));
    eachSecond("supervise tasks", agent::tick);
    eachSecond("remove ended jobs' folders", agent::removeFolders);
    eachSecond("evict staged files", cache::tick);
    LoadMeter load = new LoadMeter(folder.disks().stream().map(throttle::on).toList());
    eachSecond("sample the load", () -> agent.sample(load.measure()));
    eachSecond("report the use of space", agent::reportSpace);
    repeat("keep room on the disks", DISK_WATCH, ledger::watch);
    eachSecond("keep uncommitted output", () -> keep(agent.blocksToKeep(), meta));
    eachSecond("use idle time", () -> countIdleSecond(agent.hasJobs()));
    var _ = store.fenced().thenAcceptAsync(this::stop, PlatformThreads::startOwn);
    var _ =
        disks
            .loss()
            .thenAcceptAsync(
                lost -> startAgain(config, meta.members(), lost), PlatformThreads::startOwn);
  }

  /**
   * A new incarnation recovers as from any restart: its open blocks are sealed, its tasks run
   * again, and it fetches the blocks that it lacks. So no other part has to know that disks fail.
   */
  private synchronized void startAgain(
      WorkerConfig config, List<String> members, Map<Path, String> lostDisks) {
    if (parts.isEmpty()) {
      return;
    }
    LOG.error("A disk has failed. Starting again without {}", lostDisks);
    try {
      while (!parts.isEmpty()) {
        Closeable part = parts.pop();
        // A part may wait for a hung disk for ever.
        PlatformThreads.startOwn(() -> IOUtils.closeQuietly(part)).join(PATIENCE_WITH_A_PART);
      }
      assemble(config, members, lostDisks);
    } catch (RoostException e) {
      stop(e);
    } catch (IOException | InterruptedException | RuntimeException e) {
      stop(new RoostException(ErrorCode.UNAVAILABLE, "Cannot go on without the disk: " + e, e));
    }
  }

  private static RunnerConfig runnerConfig(
      WorkerConfig config, WorkerInfo self, WorkerFolder folder) {
    return RunnerConfig.newBuilder()
        .setSecret(config.security().newRunnerCredential().secretText())
        .setTls(config.security().tls().on())
        .setWorker(self)
        .addAllDisks(folder.disks().stream().map(Path::toString).toList())
        .setBudgetFile(Handover.DISKS.path().toString())
        .setUplinkFile(config.uplinkFile() == null ? "" : Handover.UPLINK.path().toString())
        .setDiskMibS(config.limits().diskMibS())
        .setSeekMillis(config.limits().seekMillis())
        .setUplinkMibS(config.limits().uplinkMibS())
        .build();
  }

  private static long readShared(
      RoostClient client,
      FileData file,
      List<GroupLocation> locations,
      boolean shared,
      long position,
      byte[] into)
      throws IOException {
    ReadMeter meter = new ReadMeter();
    client.reader(file, locations, meter, shared).read(position, into, 0, into.length);
    return meter.total().getRemote();
  }

  private static void keep(Set<Long> blocks, MetaClient meta) throws IOException {
    if (!blocks.isEmpty()) {
      meta.call(MetaMethods.KEEP_BLOCKS, KeepBlocks.newBuilder().addAllBlocks(blocks).build());
    }
  }

  private void countIdleSecond(boolean busy) {
    idleSeconds = busy ? 0 : idleSeconds + 1;
    // An idle JVM never collects, and would keep the memory of its last shuffle for good.
    if (idleSeconds == IDLE_SECONDS_BEFORE_SHRINKING) {
      System.gc();
    }
  }

  private void eachSecond(String purpose, IORunnable chore) {
    repeat(purpose, TICK, chore);
  }

  /** Sleeps between rounds, so a pause of the process brings no burst of them. */
  private void repeat(String purpose, Duration pause, IORunnable chore) {
    Runnable loop =
        () -> {
          while (!Thread.currentThread().isInterrupted()) {
            try {
              chore.run();
            } catch (IOException | RuntimeException e) {
              LOG.warn("Cannot {}", purpose, e);
            }
            Throttle.awaitTime(System.nanoTime() + pause.toNanos());
          }
        };
    parts.push(PlatformThreads.startOwn(loop)::interrupt);
  }

  private void stop(RoostException cause) {
    LOG.error("Stopping: {}", cause.getMessage());
    IOUtils.closeQuietly(this::close, cause::addSuppressed);
    stopped.complete(cause);
  }

  @Override
  public synchronized void close() throws IOException {
    Closeable[] open = parts.toArray(Closeable[]::new);
    parts.clear();
    IOUtils.close(open);
  }
}
