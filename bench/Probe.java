import module java.base;

import roost.client.ClientConfig;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;

/**
 * Other clients of a busy cluster, for bench/many-files.
 *
 * <p>{@code CONF bystander} prints a line for each call until its input ends: the kind, the start
 * in seconds since 1970, and the seconds taken. Calls start on a timer, so a stall hides none.
 * {@code CONF progress} prints only its lines about jobs' progress.
 * {@code CONF look-ups FOLDER} opens a folder's files the naive way, and prints how many a second.
 */
final class Probe {
  private interface Call {
    void run() throws IOException;
  }

  /** The shares of a job's maps that get a line when they are done. */
  private static final Map<String, Double> MARKS =
      Map.of("first-map", 0.0, "most-maps", 0.9, "all-maps", 1.0);

  private static final Duration PROGRESS_GAP = Duration.ofMillis(200);
  private static final int LOOK_UP_THREADS = 64;
  private static final Duration LOOK_UP_TIME = Duration.ofSeconds(10);

  public static void main(String[] args) throws Exception {
    try (RoostClient client = RoostClient.connect(ClientConfig.load(Path.of(args[0])), null)) {
      switch (args[1]) {
        case "bystander" -> standBy(client);
        case "progress" -> followJobs(client);
        default -> lookUp(client, args[2]);
      }
    }
    System.exit(0);
  }

  private static void standBy(RoostClient client) throws IOException {
    for (int i = 0; i < 20; i++) {
      client.makeFolder("/bystander/" + i);
    }
    ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
    every(timer, 20, "ls", () -> list(client));
    every(timer, 100, "write", () -> client.makeFolder("/bystander/0/" + System.nanoTime()));
    Thread.startVirtualThread(() -> followJobs(client));
    System.in.readAllBytes();
  }

  private static void followJobs(RoostClient client) {
    JobClient jobs = new JobClient(client);
    Set<String> noted = new HashSet<>();
    while (true) {
      noteProgress(jobs, noted);
      LockSupport.parkNanos(PROGRESS_GAP.toNanos());
    }
  }

  private static void list(RoostClient client) throws IOException {
    try (Listing listing = client.list("/bystander", false)) {
      while (listing.next() != null) {}
    }
  }

  private static void noteProgress(JobClient jobs, Set<String> noted) {
    try {
      for (JobRecord job : jobs.list()) {
        JobReport report = job.getReport();
        if (job.getState() != JobState.RUNNING && noted.remove("first-map" + job.getId())) {
          print("ended", System.currentTimeMillis(), 0);
        }
        if (job.getState() != JobState.RUNNING || report.getMapsDone() == 0) {
          continue;
        }
        double done = (double) report.getMapsDone() / report.getMaps();
        MARKS.forEach(
            (mark, share) -> {
              if (done >= share && noted.add(mark + job.getId())) {
                print(mark, System.currentTimeMillis(), 0);
              }
            });
      }
    } catch (IOException e) {
      System.err.println("The bystander can't list jobs: " + e.getMessage());
    }
  }

  private static void every(ScheduledExecutorService timer, int millis, String kind, Call call) {
    Runnable timed =
        () -> {
          long startMillis = System.currentTimeMillis();
          long start = System.nanoTime();
          String outcome = kind;
          try {
            call.run();
          } catch (IOException e) {
            outcome = "failed";
          }
          print(outcome, startMillis, System.nanoTime() - start);
        };
    timer.scheduleAtFixedRate(
        () -> Thread.startVirtualThread(timed), 0, millis, TimeUnit.MILLISECONDS);
  }

  private static void print(String kind, long startMillis, long nanos) {
    IO.println(String.format(Locale.ROOT, "%s %.3f %.6f", kind, startMillis / 1e3, nanos / 1e9));
  }

  private static void lookUp(RoostClient client, String folder) throws Exception {
    Semaphore room = new Semaphore(LOOK_UP_THREADS);
    LongAdder done = new LongAdder();
    long start = System.nanoTime();
    try (Listing listing = client.list(folder, true);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var entry = listing.next();
          entry != null && System.nanoTime() - start < LOOK_UP_TIME.toNanos();
          entry = listing.next()) {
        String path = entry.path();
        room.acquire();
        threads.submit(
            () -> {
              try {
                client.stat(path);
                done.increment();
                return null;
              } finally {
                room.release();
              }
            });
      }
    }
    IO.println(Math.round(done.sum() * 1e9 / (System.nanoTime() - start)));
  }
}
