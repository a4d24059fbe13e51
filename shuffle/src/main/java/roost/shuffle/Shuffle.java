package roost.shuffle;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.files.Disks;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.home.Puller;
import roost.shuffle.kept.KeptShuffles;
import roost.shuffle.kept.Mirrors;
import roost.shuffle.kept.Sweeper;
import roost.shuffle.source.Output;
import roost.shuffle.source.Outputs;
import roost.shuffle.source.PullAnswer;
import roost.shuffle.streams.Uplink;
import roost.throttle.PlatformThreads;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.Priorities;
import roost.wire.RoostException;
import roost.wire.methods.RunnerMethods;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.AskOutputs;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptQuestion;
import roost.wire.proto.LiveOutputs;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.Priority;
import roost.wire.proto.Pull;
import roost.wire.proto.PutMapOutput;
import roost.wire.proto.ReadNotes;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.WantedOutput;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** A worker's shuffle service: takes output from maps, and serves it to homes and reducers. */
public final class Shuffle implements Closeable {
  /** Of the memory, for the batches that homes have yet to pull. The rest is the homes'. */
  private static final int SOURCE_SHARE = 4;

  /** One less fits, as a batch ends just past its size. See journal/sort-on-full-links.md. */
  private static final int BATCHES_IN_MEMORY = 6;

  private static final int LEAST_BATCH_BYTES = 64 << 10;
  private static final int MOST_BATCH_BYTES = 32 << 20;

  /** A home asks only when it has room, so it stops reading only for its uplink. */
  private static final Duration HOME_TIMEOUT = Duration.ofSeconds(30);

  /** A task may take its time. If it hangs it is killed, which closes its streams. */
  private static final Duration TASK_TIMEOUT = Duration.ofDays(365);

  /** For the lists of what is kept, with an eighth as much as the shuffle's memory on top. */
  private static final long LEAST_FOR_KEPT_LISTS = 32 << 20;

  /** What a home and a source hold for each map of a job, and what any worker has to spare. */
  private static final int BYTES_PER_MAP = 1000;

  private static final long LEAST_FOR_MAPS = 200_000_000;

  private final Services services;
  private final Mirrors mirrors;
  private final Sweeper sweeper;
  private final Thread finishSaving;
  private final Uplink uplink;
  private final Map<Long, JobShuffle> jobs = new ConcurrentHashMap<>();
  private final AtomicLong jobsOpened = new AtomicLong();

  /**
   * Loads the kept shuffles, and is then idle until {@link #serveOn}.
   *
   * @param memoryBytes for all map output in this worker, and its sorting and merging
   */
  public Shuffle(
      WorkerInfo self,
      SpaceLedger ledger,
      long memoryBytes,
      int slots,
      MetaClient meta,
      Throttle throttle)
      throws IOException {
    long sourceBytes = memoryBytes / SOURCE_SHARE;
    int batchBytes =
        Math.clamp(sourceBytes / BATCHES_IN_MEMORY, LEAST_BATCH_BYTES, MOST_BATCH_BYTES);
    Disks disks = new Disks(ledger, throttle);
    Outputs outputs = new Outputs(sourceBytes);
    HomeMemory memory = new HomeMemory(memoryBytes - sourceBytes, slots);
    KeptShuffles kept =
        new KeptShuffles(disks, outputs, memory, LEAST_FOR_KEPT_LISTS + memoryBytes / 8);
    Puller puller = new Puller(meta.rpc(), self.getRack(), memory);
    services =
        new Services(
            self,
            meta,
            throttle,
            disks,
            outputs,
            memory,
            puller,
            kept,
            batchBytes,
            Math.max(LEAST_FOR_MAPS, memoryBytes) / BYTES_PER_MAP);
    mirrors = new Mirrors(self, kept, outputs, meta, throttle);
    sweeper = new Sweeper(kept, outputs, mirrors, meta);
    finishSaving = new Thread(kept::close);
    uplink = new Uplink(self.getRack(), throttle);
  }

  public void serveOn(RpcServer server) {
    server.stream(RunnerMethods.PUT_MAP_OUTPUT, this::put);
    server.stream(RunnerMethods.READ_PARTITION, (request, runner) -> read(request, runner, true));
    server.handle(RunnerMethods.FIND_KEPT, request -> job(request.getJob()).findKept(request));
    server.stream(RunnerMethods.READ_NOTES, this::readNotes);
    server.stream(ShuffleMethods.PULL, this::answerPull);
    server.stream(ShuffleMethods.READ_SECTION, (request, peer) -> read(request, peer, false));
    server.handle(
        ShuffleMethods.FIND_KEPT,
        request -> services.kept().find(request, services.self().getName()));
    server.handle(ShuffleMethods.ASK_OUTPUTS, this::liveOutputs);
    server.stream(
        ShuffleMethods.MIRROR,
        (offer, source) -> PlatformThreads.run(() -> mirrors.receive(offer, source)));
    sweeper.start();
    Runtime.getRuntime().addShutdownHook(finishSaving);
  }

  /**
   * Serves a job until the result is closed.
   *
   * @param scheduler takes events, and must not wait or call back
   */
  public JobShuffle open(long job, Consumer<WorkerEvent> scheduler) {
    String name = job + "-" + jobsOpened.incrementAndGet();
    ShuffleFolder scratch =
        services
            .disks()
            .folder(disk -> WorkerFolder.scratch(disk).resolve("shuffle").resolve(name));
    return jobs.computeIfAbsent(
        job, _ -> new JobShuffle(job, services, scratch, scheduler, () -> jobs.remove(job)));
  }

  public KeptAnswer answer(KeptQuestion question) {
    return services.kept().answer(question);
  }

  long diskRequests() {
    return services.disks().requests();
  }

  private void put(PutMapOutput request, Exchange runner) throws IOException, InterruptedException {
    runner.timeout(TASK_TIMEOUT);
    JobShuffle job = job(request.getJob());
    try (var _ = Priorities.assume(job.priority())) {
      job.put(request.getOutput(), runner);
    }
  }

  private void read(ReadPartition request, Exchange reader, boolean fromRunner)
      throws IOException, InterruptedException {
    reader.timeout(TASK_TIMEOUT);
    JobShuffle job = job(request.getJob());
    try (var _ = Priorities.assume(job.priority())) {
      job.read(request, reader, fromRunner);
    }
  }

  private void readNotes(ReadNotes request, Exchange runner) throws IOException {
    runner.timeout(TASK_TIMEOUT);
    job(request.getJob()).readNotes(request, runner);
  }

  private void answerPull(Pull pull, Exchange home) throws IOException {
    home.timeout(HOME_TIMEOUT);
    JobShuffle job = jobs.get(pull.getJob());
    if (pull.getAdopting()) {

      prepareToAdopt(pull, job == null ? _ -> true : job::mayVerify);
    }
    try (var _ = Priorities.assume(job == null ? Priority.NORMAL : job.priority())) {
      new PullAnswer(
              services.outputs(),
              pull,
              job == null ? null : job.log(),
              home,
              uplink,
              services.memory())
          .send();
    }
  }

  private void prepareToAdopt(Pull pull, LongPredicate mayVerify) throws RoostException {
    for (WantedOutput wanted : pull.getWantedList()) {
      services.kept().adopted(Set.of(wanted.getOutput()));
      Output output = services.outputs().get(wanted.getOutput());
      if (output != null) {
        output.verifyFor(pull.getJob(), mayVerify);
      }
    }
  }

  private LiveOutputs liveOutputs(AskOutputs request) {
    LiveOutputs.Builder live = LiveOutputs.newBuilder();
    for (long id : request.getOutputsList()) {
      Output output = services.outputs().get(id);
      if (output != null) {
        OutputEnd end = output.end();
        live.putPurgedByOutput(id, end == null ? ByteString.EMPTY : end.getPurged());
      }
    }
    return live.build();
  }

  private JobShuffle job(long id) throws RoostException {
    JobShuffle job = jobs.get(id);
    if (job == null) {
      throw new RoostException(
          ErrorCode.NOT_FOUND, services.self().getName() + " holds nothing for job " + id);
    }
    return job;
  }

  /** Close the jobs first, so that what they keep is saved. */
  @Override
  public void close() {
    sweeper.close();
    services.kept().close();
    Runtime.getRuntime().removeShutdownHook(finishSaving);
    services.memory().close();
    services.disks().close();
  }
}
