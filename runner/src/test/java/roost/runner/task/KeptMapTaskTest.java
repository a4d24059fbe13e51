package roost.runner.task;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.client.RoostClient;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.runner.attempt.RunningJob;
import roost.runner.attempt.SharedHeap;
import roost.shuffle.JobShuffle;
import roost.shuffle.Shuffle;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.BlockState;
import roost.wire.proto.Counter;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.Launch;
import roost.wire.proto.Manifest;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** Kept maps against a worker's real shuffle. Each file is one cell, and its bytes aren't read. */
class KeptMapTaskTest {
  private static final int FILES = 6;

  @TempDir Path folder;
  private final Rpc rpc = new Rpc("secret");
  private RpcServer server;
  private WorkerInfo worker;
  private MetaClient meta;
  private Shuffle shuffle;
  private JobShuffle job;
  private JobRecord record;
  private volatile long liveFrom;
  private boolean inSeries;
  private int moreCounters;
  private LongFunction<String> values = file -> "value " + file;
  private LongFunction<String> notices = file -> "notice " + file % 2;

  @BeforeEach
  void startWorker() throws IOException {
    if (!Files.exists(folder.resolve(WorkerFolder.IDENTITY))) {
      Files.createFile(folder.resolve(WorkerFolder.IDENTITY));
    }
    server = new RpcServer("127.0.0.1:0", "secret");
    worker = WorkerInfo.newBuilder().setName("w").setAddress(server.address()).build();
    meta = new MetaClient(rpc, List.of(server.address()));
    shuffle =
        new Shuffle(worker, SpaceLedger.of(List.of(folder)), 32 << 20, 1, meta, Throttle.NONE);
    server.handle(
        MetaMethods.MANIFEST,
        _ ->
            Manifest.newBuilder()
                .addBlocks(
                    BlockState.newBuilder().setBlock(1).addLive(liveFrom).addLive(200L * FILES))
                .build());
    server.handle(MetaMethods.PEERS, _ -> WorkerList.getDefaultInstance());
    shuffle.serveOn(server);
    server.start();
    JobRecord.Builder kept = JobRecord.newBuilder().setId(1);
    kept.getSpecBuilder().setKeptForm("form 1").setRangePartitioned(true).setHasGatherer(true);
    kept.getBoundariesBuilder().getKeptBuilder().setId(7).addKeys(ByteString.copyFromUtf8("5"));
    if (inSeries) {
      kept.getKeptInputBuilder().setSeries(9);
      kept.getSpecBuilder().setJobClass("roost.scan.ScanJob");
    }
    record = kept.build();
    job = shuffle.open(1, _ -> {});
    job.setUp(JobSetup.newBuilder().setJob(record).setReduces(1).addMappers(worker).build());
  }

  @AfterEach
  void stopAll() throws IOException {
    stopWorker();
    rpc.close();
  }

  private void stopWorker() throws IOException {
    job.close();
    server.close();
    shuffle.close();
  }

  @Test
  void theDigestIsTheSameWhicheverCellsAreAdopted() {
    long digest = map(0, FILES).getResult().getDigest();
    accept(map(2, 4));

    AttemptEnded some = map(0, FILES);
    assertThat(some.getUsage().getReusedInput()).isEqualTo(200);
    assertThat(some.getResult().getDigest()).isEqualTo(digest);

    accept(some);
    AttemptEnded all = map(0, FILES);
    assertThat(all.getUsage().getReusedInput()).isEqualTo(100 * FILES);
    assertThat(all.getResult().getDigest()).isEqualTo(digest);
    assertThat(all.getResult().getCountersList()).isEqualTo(some.getResult().getCountersList());
  }

  @Test
  void attemptsThatEmitOrPostOtherwiseHaveOtherDigests() {
    long first = map(0, FILES).getResult().getDigest();
    values = file -> file == 3 ? "fickle" : "value " + file;
    AttemptEnded second = map(0, FILES);
    notices = file -> "notice " + file % 3;
    long third = map(0, FILES).getResult().getDigest();
    assertThat(List.of(first, second.getResult().getDigest(), third)).doesNotHaveDuplicates();

    accept(second);
    values = file -> "value " + file;
    assertThat(map(0, FILES).getResult().getDigest()).isEqualTo(second.getResult().getDigest());
  }

  @Test
  void aNoticeIsKeptOnlyWithItsCellWhereAPurgeFindsIt() throws IOException {
    notices = file -> "<header " + file + ">" + "x".repeat(400_000);
    accept(map(0, FILES - 1));
    AttemptEnded first = map(0, FILES);
    accept(first);
    stopWorker();

    assertThat(keptFilesWith("<header 0>"))
        .singleElement()
        .matches(file -> !file.endsWith("state"));
    assertThat(keptFilesWith("<header 5>")).singleElement().isNotIn(keptFilesWith("<header 0>"));
    startWorker();
    AttemptEnded later = map(0, FILES);
    assertThat(later.getUsage().getReusedInput()).isEqualTo(100 * FILES);
    assertThat(later.getResult().getDigest()).isEqualTo(first.getResult().getDigest());
  }

  @Test
  void theCellsOfADamagedLogAreMappedByTheFirstAttempt() throws IOException {
    accept(map(0, 2));
    accept(map(2, FILES));
    stopWorker();
    Path log = keptFilesWith("value 1").getFirst();
    Files.writeString(
        log, Files.readString(log, ISO_8859_1).replace("value 1", "value 9"), ISO_8859_1);
    startWorker();

    assertThat(map(0, FILES).getUsage().getReusedInput()).isEqualTo(100 * (FILES - 2));
  }

  @Test
  void aMapThatCarriesAnInventoryGivesWhatMappingItsFilesDoes() throws IOException {
    joinASeries();
    AttemptEnded fewer = map(1, FILES);
    AttemptEnded first = map(0, FILES);
    accept(first);
    stopWorker();
    startWorker();

    AttemptEnded whole = carry(first);
    accept(whole);
    AttemptEnded part = carry(whole, "/in/0", "/in/11", "/elsewhere");

    assertThat(outcome(whole)).isEqualTo(outcome(first));
    assertThat(outcome(part)).isEqualTo(outcome(fewer));
    assertThat(part.getUsage().getReusedInput()).isEqualTo(100 * (FILES - 1));
    assertThat(carry(whole, "/in").getResult().getInput().getFiles()).isZero();
  }

  @Test
  void oneMapCarriesTheCountersOfSeveral() throws IOException {
    joinASeries();
    moreCounters = 300;
    Launch.Builder launch = Launch.newBuilder();
    for (AttemptEnded each : List.of(map(0, 3), map(3, FILES))) {
      accept(each);
      launch.getCarryBuilder().addOutputs(each.getResult().getOutput());
    }
    assertThat(run(launch).getResult().getCountersList())
        .hasSizeGreaterThan(300 * FILES)
        .isEqualTo(map(0, FILES).getResult().getCountersList());
  }

  @Test
  void soDoesOneThatAlsoReadsNewFiles() throws IOException {
    joinASeries();
    AttemptEnded fresh = map(1, FILES);
    AttemptEnded first = map(0, 4);
    accept(first);

    Launch.Builder launch = withFiles(4, FILES);
    launch.getCarryBuilder().addOutputs(first.getResult().getOutput()).addGone("/in/0");
    AttemptEnded both = run(launch);

    assertThat(outcome(both)).isEqualTo(outcome(fresh));
    assertThat(both.getUsage().getReusedInput()).isEqualTo(300);
    assertThat(both.getResult().getInput().getOutputs()).isEqualTo(2);
  }

  @Test
  void aPurgedFilesNameAndNoticeLeaveItsInventory() throws Exception {
    joinASeries();
    notices = file -> "<header " + file + ">";
    AttemptEnded first = map(0, FILES);
    accept(first);
    stopWorker();
    assertThat(keptFilesWith("/in/0")).isNotEmpty();

    liveFrom = 200;
    startWorker();
    job.close();

    assertTimeoutPreemptively(
        Duration.ofMinutes(2),
        () -> {
          while (hasTraceOfFile0()) {
            Thread.sleep(50);
          }
        });
    stopWorker();
    startWorker();
    assertThat(carry(first, "/in/0").getUsage().getReusedInput()).isEqualTo(100 * (FILES - 1));
  }

  private boolean hasTraceOfFile0() {
    try {
      return !keptFilesWith("<header 0>").isEmpty() || !keptFilesWith("/in/0").isEmpty();
    } catch (IOException | UncheckedIOException replacedMeanwhile) {
      return true;
    }
  }

  private void joinASeries() throws IOException {
    stopWorker();
    inSeries = true;
    startWorker();
  }

  private static TaskResult outcome(AttemptEnded map) {
    TaskResult.Builder result = map.getResult().toBuilder().clearOutput().clearCounters();
    result.getInputBuilder().clearOutputs();
    map.getResult().getCountersList().stream()
        .sorted(Comparator.comparing(Counter::getName))
        .forEach(result::addCounters);
    return result.build();
  }

  private AttemptEnded carry(AttemptEnded earlier, String... gone) {
    Launch.Builder launch = Launch.newBuilder();
    launch.getCarryBuilder().addOutputs(earlier.getResult().getOutput()).addAllGone(List.of(gone));
    return run(launch);
  }

  private List<Path> keptFilesWith(String text) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.walk(WorkerFolder.kept(folder))) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file);
        }
      }
    }
    return found;
  }

  private void accept(AttemptEnded ended) {
    job.keep(List.of(ended.getResult().getOutput()));
  }

  private AttemptEnded map(int fromFile, int toFile) {
    return run(withFiles(fromFile, toFile));
  }

  private static Launch.Builder withFiles(int fromFile, int toFile) {
    Launch.Builder launch = Launch.newBuilder();
    for (int file = fromFile; file < toFile; file++) {
      launch
          .addSplitsBuilder()
          .setFileIndex(file)
          .setEnd(100)
          .getFileBuilder()
          .setPath("/in/" + file)
          .getDataBuilder()
          .setSize(100)
          .addExtentsBuilder()
          .setBlock(1)
          .setOffset(200L * file)
          .setLength(100);
    }
    return launch;
  }

  private AttemptEnded run(Launch.Builder launch) {
    Pipeline<Long, String, String> pipeline =
        Pipeline.<Long, String, String>map(
                (split, records) ->
                    records.accept(Long.parseLong(split.path().substring("/in/".length()))),
                Codec.STRING,
                Codec.STRING,
                context ->
                    (file, out) -> {
                      context.count("file " + file, 1);
                      for (int i = 0; i < moreCounters; i++) {
                        context.count(file + " " + i, 1);
                      }
                      for (int key = 0; key < 10; key++) {
                        out.emit("" + key, values.apply(file));
                        out.post(Bytes.of(notices.apply(file)));
                      }
                    })
            .partition(new Partitioner.ByRange<>())
            .reduce(_ -> (_, _) -> {})
            .keep("1");
    launch.addKeptSources(worker).setKeyShare(1);
    launch.getAttemptBuilder().setJob(1).setPhase(Phase.MAP);
    RunnerJob setup =
        RunnerJob.newBuilder()
            .setJob(record)
            .setReduces(1)
            .setBatchBytes(300)
            .addScratchFolders(folder.toString())
            .build();
    WorkerFolder disks = new WorkerFolder(folder);
    RoostClient client = RoostClient.onWorker(meta, worker, disks, Throttle.NONE);
    AttemptEnded ended =
        new Attempt(
                new Machine(client, meta, server.address(), disks),
                new RunningJob(setup, _ -> _ -> pipeline, SharedHeap.ofThisJvm()),
                launch.build())
            .run(Tasks::run);
    assertThat(ended.hasResult()).as(ended.toString()).isTrue();
    return ended;
  }
}
