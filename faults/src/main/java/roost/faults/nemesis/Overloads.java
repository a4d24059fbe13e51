package roost.faults.nemesis;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.client.ClientConfig;
import roost.client.Listing;
import roost.client.MemoryFile;
import roost.client.Progress;
import roost.client.RoostClient;
import roost.faults.history.Demand;
import roost.faults.history.History;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.faults.workload.JobKind;

/** One analyst asks for too much at once, or other programs take a worker's cores. */
final class Overloads {
  private static final String FOLDER = "/overload";
  private static final String ANALYST = "ann";
  private static final int READS = 20_000;
  private static final int LISTERS = 100;
  private static final int FILES = 200_000;
  private static final int CROWD_SECONDS = 30;
  private static final Duration TO_WORK_OFF = Duration.ofMinutes(5);

  /** About what a worker's death adds to a job. */
  private static final Duration TO_SPARE_A_HOME = Duration.ofSeconds(20);

  private Overloads() {}

  /** One client starts all its reads together, and then the leader dies. */
  static void burst(Stage stage) throws IOException, InterruptedException {
    String path = FOLDER + "/file";
    byte[] bytes = new byte[1000];
    stage.random().nextBytes(bytes);
    try (OutputStream out = stage.cluster().client.create(path)) {
      out.write(bytes);
    }
    Machine leader = stage.leader();
    try (RoostClient analyst = RoostClient.connect(admitAnalyst(stage), null)) {
      History.Action read =
          () -> {
            try (InputStream in = analyst.open(path)) {
              return Result.unless(!Arrays.equals(in.readAllBytes(), bytes), "the bytes differ");
            }
          };
      List<CompletableFuture<Result>> reads = start(READS, read, Thread::startVirtualThread);
      leader.kill();
      stage.tolerate(READS + " reads, without " + leader, Demand.LOSS, () -> awaitAll(reads));
    }
    stage.cluster().client.purge(FOLDER, true);
  }

  /** Many clients list a large folder again and again. */
  static void crowd(Stage stage) throws IOException, InterruptedException {
    Stream<MemoryFile> files =
        IntStream.range(0, FILES).mapToObj(i -> new MemoryFile("" + i, ByteBuffer.allocate(1)));
    stage.cluster().client.put(files.iterator(), FOLDER, new Progress());
    ClientConfig analyst = admitAnalyst(stage);
    long end = System.nanoTime() + Duration.ofSeconds(CROWD_SECONDS).toNanos();
    List<CompletableFuture<Result>> listers =
        start(LISTERS, () -> listUntil(end, analyst), Thread.ofPlatform().daemon()::start);
    Set<String> doubted = new TreeSet<>();
    stage.tolerate(
        LISTERS + " clients list " + FILES + " files",
        Demand.CROWD,
        () -> {
          while (System.nanoTime() < end) {
            doubted.addAll(stage.cluster().doubted());
            Thread.sleep(250);
          }
          return awaitAll(listers);
        });
    stage.check("no worker is doubted", Result.unless(!doubted.isEmpty(), doubted.toString()));
    stage.cluster().client.purge(FOLDER, true);
  }

  /** A shuffle may take twice as long as without the fault, and what it takes to spare the home. */
  static void starvedHome(Stage stage) throws IOException, InterruptedException {
    stage.workload().prepare(JobKind.FLOOD);
    long start = System.nanoTime();
    stage.workload().startJob(JobKind.FLOOD).join();
    Duration usual = Duration.ofNanos(System.nanoTime() - start);
    Duration limit = usual.multipliedBy(2).plus(TO_SPARE_A_HOME);

    Machine victim = stage.pick(stage.cluster().workers(), 1).getFirst();
    // Beside the most, a worker often passes for dead, which holds up no job.
    int rivals = 1 << stage.random().nextInt(3);
    try (var _ = new StarvedCore(victim, rivals)) {
      Thread job = stage.workload().startJob(JobKind.FLOOD);
      String late =
          "a job of %d s has not ended in %d".formatted(usual.toSeconds(), limit.toSeconds());
      stage.tolerate(
          victim + " beside " + rivals,
          Demand.SLOWNESS,
          () -> Result.unless(!job.join(limit), late));
    }
  }

  private static ClientConfig admitAnalyst(Stage stage) throws IOException {
    stage.cluster().client.access().share(FOLDER, List.of(ANALYST), List.of());
    ClientConfig admin = ClientConfig.load(stage.cluster().cli.conf());
    return admin.with(admin.credential().issue("analyst:" + ANALYST).orElseThrow());
  }

  /** Each listing has a client of its own, as a command would. She may be refused. */
  private static Result listUntil(long end, ClientConfig analyst) {
    Result last = Result.OK;
    while (System.nanoTime() < end && (last.succeeded() || last.outcome() == Outcome.REFUSED)) {
      last = History.attempt(() -> listOnce(end, analyst));
    }
    return last.outcome() == Outcome.REFUSED ? Result.OK : last;
  }

  private static Result listOnce(long end, ClientConfig analyst) throws IOException {
    int count = 0;
    try (RoostClient client = RoostClient.connect(analyst, null);
        Listing listing = client.list(FOLDER, false)) {
      while (listing.next() != null) {
        count++;
        if (System.nanoTime() > end) {
          return Result.OK;
        }
      }
    }
    return Result.unless(count != FILES, "a listing had " + count + " files");
  }

  private static List<CompletableFuture<Result>> start(
      int count, History.Action call, Executor threads) {
    List<CompletableFuture<Result>> calls = new ArrayList<>();
    for (History.Action each : Collections.nCopies(count, call)) {
      calls.add(CompletableFuture.supplyAsync(() -> History.attempt(each), threads));
    }
    return calls;
  }

  private static Result awaitAll(List<CompletableFuture<Result>> calls) {
    Result ended =
        History.retry(
            TO_WORK_OFF,
            () -> {
              long left = calls.stream().filter(call -> !call.isDone()).count();
              return Result.unless(left > 0, left + " calls have not ended");
            });
    if (!ended.succeeded()) {
      return ended;
    }
    List<Result> failed =
        calls.stream().map(CompletableFuture::join).filter(each -> !each.succeeded()).toList();
    return failed.isEmpty()
        ? Result.OK
        : Result.of(Outcome.FAILED, failed.size() + " calls failed, such as " + failed.getFirst());
  }
}
