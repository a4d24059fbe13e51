package roost.runner.task;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import roost.folders.WorkerFolder;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.runner.attempt.RunningJob;
import roost.shuffle.JobShuffle;
import roost.shuffle.Shuffle;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.Launch;
import roost.wire.proto.Manifest;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;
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
    shuffle = new Shuffle(worker, new WorkerFolder(folder), 32 << 20, 1, meta, Throttle.NONE);
    Manifest.Builder live = Manifest.newBuilder();
    live.addBlocksBuilder().setBlock(1).addLive(0).addLive(200L * FILES);
    server.handle(MetaMethods.MANIFEST, _ -> live.build());
    server.handle(MetaMethods.PEERS, _ -> WorkerList.getDefaultInstance());
    shuffle.serveOn(server);
    server.start();
    JobRecord.Builder kept = JobRecord.newBuilder().setId(1);
    kept.getSpecBuilder().setKeptForm("form 1").setRangePartitioned(true).setHasGatherer(true);
    kept.getBoundariesBuilder().getKeptBuilder().setId(7).addKeys(ByteString.copyFromUtf8("5"));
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
    Pipeline<Long, String, String> pipeline =
        Pipeline.<Long, String, String>map(
                (split, records) -> records.accept(split.fileIndex()),
                Codec.STRING,
                Codec.STRING,
                context ->
                    (file, out) -> {
                      context.count("file " + file, 1);
                      for (int key = 0; key < 10; key++) {
                        out.emit("" + key, values.apply(file));
                        out.post(Bytes.of(notices.apply(file)));
                      }
                    })
            .partition(new Partitioner.ByRange<>())
            .reduce(_ -> (_, _) -> {})
            .keep("1");
    Launch.Builder launch = Launch.newBuilder().addKeptSources(worker);
    launch.getAttemptBuilder().setJob(1).setPhase(Phase.MAP);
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
                new RunningJob(setup, _ -> _ -> pipeline),
                launch.build())
            .run(Tasks::run);
    assertThat(ended.hasResult()).as(ended.toString()).isTrue();
    return ended;
  }
}
