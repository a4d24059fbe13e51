import module java.base;

import roost.client.ClientConfig;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;

/**
 * Another client of a busy cluster. Given the client's file, it prints a line for each call until
 * its input ends: the kind, the start in seconds since 1970, and the seconds taken. Calls start on
 * a timer, so a stall hides none. A job's first finished map gets a line too.
 */
final class Bystander {
  private interface Call {
    void run() throws IOException;
  }

  private static final Duration PROGRESS_GAP = Duration.ofMillis(200);
  private static final byte[] CONTENT = "0123456789abcdef".repeat(256).getBytes(StandardCharsets.UTF_8);

  public static void main(String[] args) throws Exception {
    try (RoostClient client = RoostClient.connect(ClientConfig.load(Path.of(args[0])), null)) {
      standBy(client);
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
    String file = "/bystander/1/" + System.nanoTime();
    save(client, file);
    every(timer, 100, "read", () -> read(client, file));
    every(timer, 100, "close", () -> save(client, "/bystander/2/" + System.nanoTime()));
    Thread.startVirtualThread(() -> followJobs(client));
    System.in.readAllBytes();
  }

  private static void followJobs(RoostClient client) {
    JobClient jobs = new JobClient(client);
    Set<Long> noted = new HashSet<>();
    while (true) {
      noteProgress(jobs, noted);
      LockSupport.parkNanos(PROGRESS_GAP.toNanos());
    }
  }

  private static void save(RoostClient client, String path) throws IOException {
    try (OutputStream out = client.create(path)) {
      out.write(CONTENT);
    }
  }

  private static void read(RoostClient client, String path) throws IOException {
    try (InputStream in = client.open(path)) {
      if (!Arrays.equals(in.readAllBytes(), CONTENT)) {
        throw new IOException(path + " has the wrong bytes");
      }
    }
  }

  private static void list(RoostClient client) throws IOException {
    try (Listing listing = client.list("/bystander", false)) {
      while (listing.next() != null) {}
    }
  }

  private static void noteProgress(JobClient jobs, Set<Long> noted) {
    try {
      for (JobRecord job : jobs.list()) {
        if (job.getState() == JobState.RUNNING
            && !job.getSpec().getOutput().startsWith("/bystander/")
            && job.getReport().getMapsDone() > 0
            && noted.add(job.getId())) {
          print("first-map", System.currentTimeMillis(), 0);
        }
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
            System.err.println("The bystander's " + kind + " failed: " + e.getMessage());
          }
          print(outcome, startMillis, System.nanoTime() - start);
        };
    timer.scheduleAtFixedRate(
        () -> Thread.startVirtualThread(timed), 0, millis, TimeUnit.MILLISECONDS);
  }

  private static void print(String kind, long startMillis, long nanos) {
    IO.println(String.format(Locale.ROOT, "%s %.3f %.6f", kind, startMillis / 1e3, nanos / 1e9));
  }
}
