import module java.base;

import roost.client.ClientConfig;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;

/**
 * The analysts of a busy cluster, whose calls fall due on a timer, so that a stall hides none.
 *
 * <p>{@code CONF READS LISTINGS CLOSES ANALYST_CONF...} takes the calls of each kind in a second.
 * It prints "ready", and then a line for each call until its input ends: the kind, when it was due
 * in seconds since 1970, and the seconds from then to its end. A job's first finished map gets a
 * line too. Every answer is checked, and at the end every file that was closed.
 */
final class Bystander {
  private interface Call {
    void run(RoostClient analyst) throws IOException;
  }

  private static final Duration PROGRESS_GAP = Duration.ofMillis(200);
  private static final Duration LAST_CALLS = Duration.ofMinutes(1);
  private static final int FOLDERS = 40;
  private static final int FILES_PER_FOLDER = 25;
  private static final int CLOSED_BYTES = 4096;
  private static final int LEAST_BYTES = 256;
  private static final int MOST_BYTES = 256 << 10;
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final String top = "/bystander/" + System.nanoTime();
  private final List<RoostClient> analysts;
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<String> closed = new ConcurrentLinkedQueue<>();
  private final AtomicLong names = new AtomicLong();

  private Bystander(List<RoostClient> analysts) {
    this.analysts = analysts;
  }

  public static void main(String[] args) throws Exception {
    RoostClient admin = connect(args[0]);
    List<RoostClient> analysts = new ArrayList<>();
    for (String conf : List.of(args).subList(4, args.length)) {
      analysts.add(connect(conf));
    }
    Bystander bystander = new Bystander(analysts);
    bystander.storeFiles(admin);
    IO.println("ready");
    List<Thread> timers =
        List.of(
            bystander.every(args[1], "read", bystander::readPopular),
            bystander.every(args[2], "ls", bystander::listPopular),
            bystander.every(args[3], "close", bystander::closeNew));
    Thread.startVirtualThread(() -> followJobs(admin));
    System.in.readAllBytes();
    timers.forEach(Thread::interrupt);
    bystander.finish(admin);
    System.exit(0);
  }

  private static RoostClient connect(String conf) throws IOException {
    return RoostClient.connect(ClientConfig.load(Path.of(conf)), null);
  }

  private void storeFiles(RoostClient admin) throws Exception {
    List<Future<String>> stored = new ArrayList<>();
    for (int number = 0; number < FOLDERS * FILES_PER_FOLDER; number++) {
      String path = top + "/stored/" + number % FOLDERS + "/" + number;
      int size = storedBytes(number);
      stored.add(calls.submit(() -> write(admin, path, content(path, size))));
    }
    for (Future<String> file : stored) {
      file.get();
    }
  }

  private void finish(RoostClient admin) throws InterruptedException {
    calls.shutdown();
    if (!calls.awaitTermination(LAST_CALLS.toSeconds(), TimeUnit.SECONDS)) {
      print("failed", System.currentTimeMillis(), LAST_CALLS.toNanos());
    }
    Call checkClosed =
        reader -> {
          for (String path = closed.poll(); path != null; path = closed.poll()) {
            read(reader, path, CLOSED_BYTES);
          }
        };
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 32; i++) {
        readers.execute(() -> time("check", checkClosed, admin, System.nanoTime()));
      }
    }
  }

  /** The gaps are random, as those between the calls of many people are. */
  private Thread every(String perSecond, String kind, Call call) {
    double gapNanos = 1e9 / Double.parseDouble(perSecond);
    Runnable timer =
        () -> {
          for (long next = System.nanoTime(); ; ) {
            long due = next += (long) (gapNanos * ThreadLocalRandom.current().nextExponential());
            LockSupport.parkNanos(due - System.nanoTime());
            if (Thread.interrupted()) {
              return;
            }
            calls.execute(() -> time(kind, call, analysts.get(popular(analysts.size())), due));
          }
        };
    return Thread.ofPlatform().start(timer);
  }

  private static void time(String kind, Call call, RoostClient analyst, long dueNanos) {
    long dueMillis = System.currentTimeMillis() - (System.nanoTime() - dueNanos) / 1_000_000;
    String outcome = kind;
    try {
      call.run(analyst);
    } catch (IOException | AssertionError e) {
      outcome = e instanceof IOException ? "failed" : "wrong";
      System.err.println("The bystander's " + kind + " failed: " + e.getMessage());
    }
    print(outcome, dueMillis, System.nanoTime() - dueNanos);
  }

  /** Zipf's law, nearly: of a thousand, the first gets a tenth of the calls. */
  private static int popular(int count) {
    return (int) Math.pow(count + 1, ThreadLocalRandom.current().nextDouble()) - 1;
  }

  private void readPopular(RoostClient analyst) throws IOException {
    int number = popular(FOLDERS * FILES_PER_FOLDER);
    String path = top + "/stored/" + number % FOLDERS + "/" + number;
    read(analyst, path, storedBytes(number));
  }

  private void listPopular(RoostClient analyst) throws IOException {
    String folder = top + "/stored/" + popular(FOLDERS);
    int files = 0;
    try (Listing listing = analyst.list(folder, false)) {
      while (listing.next() != null) {
        files++;
      }
    }
    if (files != FILES_PER_FOLDER) {
      throw new AssertionError(folder + " lists " + files + " files");
    }
  }

  private void closeNew(RoostClient analyst) throws IOException {
    String path = top + "/" + analysts.indexOf(analyst) + "/" + names.incrementAndGet();
    closed.add(write(analyst, path, content(path, CLOSED_BYTES)));
  }

  private static String write(RoostClient client, String path, byte[] content) throws IOException {
    try (OutputStream out = client.create(path)) {
      out.write(content);
    }
    return path;
  }

  private static void read(RoostClient client, String path, int size) throws IOException {
    try (InputStream in = client.open(path)) {
      if (!Arrays.equals(in.readAllBytes(), content(path, size))) {
        throw new AssertionError(path + " has the wrong bytes");
      }
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        throw new AssertionError(path + " is gone", e);
      }
      throw e;
    }
  }

  /** Evenly spread. If they were drawn, the few popular files would set a run's load by chance. */
  private static int storedBytes(int number) {
    double place = (0.5 + number * GOLDEN_RATIO) % 1;
    return (int) (LEAST_BYTES * Math.pow(MOST_BYTES / LEAST_BYTES, place));
  }

  private static byte[] content(String path, int bytes) {
    byte[] content = new byte[bytes];
    new SplittableRandom(path.hashCode()).nextBytes(content);
    return content;
  }

  private static void followJobs(RoostClient client) {
    JobClient jobs = new JobClient(client);
    Set<Long> noted = new HashSet<>();
    while (true) {
      noteProgress(jobs, noted);
      LockSupport.parkNanos(PROGRESS_GAP.toNanos());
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

  private static void print(String kind, long startMillis, long nanos) {
    IO.println(String.format(Locale.ROOT, "%s %.3f %.6f", kind, startMillis / 1e3, nanos / 1e9));
  }
}
