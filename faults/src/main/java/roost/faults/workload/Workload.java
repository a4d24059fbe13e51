package roost.faults.workload;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.faults.history.History;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;

/** All the clients of a run. It needs only a client file, and a cluster of two racks or more. */
public final class Workload implements AutoCloseable {
  private static final int FILE_USERS = 8;
  private static final int JOB_USERS = 2;
  private static final int LONG_WRITERS = 6;
  private static final int S3_CALLS_BETWEEN_ABORTS = 20;
  private static final Duration LAST_CALLS = Duration.ofMinutes(2);

  private interface Step {
    void run() throws InterruptedException;
  }

  private final Cli cli;
  private final History history;
  private final Path scratch;
  private final String base;
  private final Random random;
  private final List<Closeable> clients = new CopyOnWriteArrayList<>();
  private final List<Thread> users = new CopyOnWriteArrayList<>();
  private final Map<JobKind, String> expected = new EnumMap<>(JobKind.class);
  private final Session own;
  private final Inputs inputs;
  private @Nullable LongWrites longWrites;
  private long started;
  private volatile boolean stopping;

  /** Loads the jobs' input, and runs each job once. No fault may strike until this returns. */
  public Workload(Cli cli, History history, Path scratch, long seed)
      throws IOException, InterruptedException {
    this.cli = cli;
    this.history = history;
    this.scratch = scratch;
    base = "/faults-" + seed + "-" + history.now();
    random = new Random(seed);
    own = connect(null);
    inputs = Inputs.load(own, scratch, seed);
    for (JobKind kind : new TreeSet<>(JobKind.ROUTINE)) {
      prepare(kind);
    }
  }

  /** Learns what a job gives without faults, unless that is known. */
  public void prepare(JobKind kind) throws IOException, InterruptedException {
    if (!expected.containsKey(kind)) {
      prepareAgain(kind);
    }
  }

  /** For a job whose input has changed. */
  public void prepareAgain(JobKind kind) throws IOException, InterruptedException {
    expected.put(kind, jobUser(own).failureFree(kind));
  }

  public Nights loadNights() throws IOException, InterruptedException {
    return new Nights(own, inputs, scratch, new Random(random.nextLong()));
  }

  public void start() throws IOException {
    List<String> workers = workers();
    started = System.nanoTime();
    for (int i = 0; i < FILE_USERS; i++) {
      Session session = connect(i % 4 == 0 ? null : workers.get(random.nextInt(workers.size())));
      repeat(new FileUser(session, new Random(random.nextLong()), started)::step);
    }
    for (int i = 0; i < JOB_USERS; i++) {
      repeat(jobUser(connect(null))::step);
    }
  }

  /** Adds a client that imports a new local folder, which the workers must see too. */
  public void startImports(Path source) throws IOException {
    repeat(new ImportUser(connect(null), source, new Random(random.nextLong()))::step);
  }

  /** Adds clients whose writes stay open for a long time. */
  public void startLongWrites(Deaths deaths) throws IOException {
    LongWrites writes = new LongWrites(deaths, () -> stopping);
    longWrites = writes;
    for (int i = 0; i < LONG_WRITERS; i++) {
      Session session = connect(null);
      repeat(i % 3 == 0 ? () -> writes.pipe(session) : () -> writes.commitAtADeath(session));
    }
  }

  /** Adds clients that contend for the file users' names through S3 and through Hadoop. */
  public void startConnectors(Path logs) throws IOException {
    S3Session s3 = new S3Session(own, logs.resolve("s3.log"));
    clients.add(s3);
    HadoopSession hadoop = new HadoopSession(own);
    clients.add(hadoop);
    FileUser user = new FileUser(own, new Random(random.nextLong()), started);
    repeat(
        () -> {
          for (int i = 0; i < S3_CALLS_BETWEEN_ABORTS; i++) {
            user.step(s3);
          }
          history.require("unfinished uploads can be aborted", JobUser.OUTAGE, s3::abortUploads);
        });
    repeat(() -> user.step(hadoop));
  }

  /** Adds clients that take snapshots, and change a guest's rights. */
  public void startSharing() throws IOException {
    Session owner = connect(null);
    ClientConfig config = ClientConfig.load(cli.conf());
    Random draws = new Random(random.nextLong());
    repeat(() -> SharingUser.step(owner, config, draws));
  }

  /** Adds a client for jobs in stages and follow-ups. No fault may strike until this returns. */
  public void startStudy() throws IOException, InterruptedException {
    repeat(
        new StudyUser(own, inputs, scratch.resolve("study"), new Random(random.nextLong()))::step);
  }

  public void abandonLongWrites() {
    if (longWrites != null) {
      longWrites.abandon();
    }
  }

  /**
   * Adds a client that scans a changing cohort night after night, whatever strikes meanwhile. No
   * outage may outlast a client's patience.
   */
  public void startNights() {
    repeat(() -> history.require("a cohort's nights can be run", Duration.ZERO, this::runNights));
  }

  private Result runNights() throws IOException, InterruptedException {
    Nights nights = loadNights();
    while (!stopping && nights.canChange()) {
      nights.change();
      for (Thread scan : startNightScans()) {
        scan.join();
      }
      startJob(JobKind.NIGHT).join();
    }
    return nights.removeAll();
  }

  /** Learns what tonight's two scans give with nothing kept, and starts both. */
  public List<Thread> startNightScans() throws IOException, InterruptedException {
    prepareAgain(JobKind.NIGHT);
    prepareAgain(JobKind.NIGHT_SUBSET);
    return List.of(startJob(JobKind.NIGHT), startJob(JobKind.NIGHT_SUBSET));
  }

  /** Runs one prepared job beside the routine ones. */
  public Thread startJob(JobKind kind) {
    JobUser user = jobUser(own);
    return spawn(() -> user.run(kind));
  }

  /** For jobs that a fault runs and judges itself. */
  public SideJobs sideJobs() {
    return new SideJobs(own, inputs);
  }

  /** Reads every file through one worker, which so meets any damage in its own copies. */
  public Result readAllThrough(String worker) throws IOException {
    try (RoostClient client = RoostClient.connect(ClientConfig.load(cli.conf()), worker)) {
      Session session = new Session(client, cli, history, base);
      return session.files(base).stream()
          .gather(
              Gatherers.mapConcurrent(
                  32, file -> History.attempt(() -> Result.ok(Content.of(session.bytes(file))))))
          .filter(read -> !read.succeeded() && read.outcome() != Outcome.NOT_FOUND)
          .findFirst()
          .orElse(Result.OK);
    }
  }

  /** Lets the clients finish their calls, then reads everything back. */
  public void stopAndAudit() throws InterruptedException {
    stopping = true;
    long deadline = System.nanoTime() + LAST_CALLS.toNanos();
    for (Thread user : users) {
      user.join(Duration.ofNanos(deadline - System.nanoTime()));
    }
    new Audit(own).run();
    if (longWrites != null) {
      longWrites.audit(own);
    }
  }

  public void removeAll() {
    history.require("the run's files can be removed", Duration.ZERO, () -> own.discard(base));
  }

  @Override
  public void close() throws IOException {
    stopping = true;
    for (Closeable client : clients) {
      client.close();
    }
  }

  private List<String> workers() throws IOException {
    TreeSet<String> names = new TreeSet<>();
    for (String file : own.files(inputs.root())) {
      own.client().locate(file).stream()
          .flatMap(location -> location.replicas().stream())
          .forEach(worker -> names.add(worker.getName()));
    }
    return List.copyOf(names);
  }

  private JobUser jobUser(Session session) {
    return new JobUser(session, inputs, Map.copyOf(expected), new Random(random.nextLong()));
  }

  private Session connect(@Nullable String worker) throws IOException {
    RoostClient client = RoostClient.connect(ClientConfig.load(cli.conf()), worker);
    clients.add(client::close);
    return new Session(client, cli, history, base);
  }

  private void repeat(Step step) {
    spawn(
        () -> {
          while (!stopping) {
            step.run();
          }
        });
  }

  /** An unchecked exception ends the thread, and leaves its operation hung, which fails the run. */
  private Thread spawn(Step step) {
    Runnable body =
        () -> {
          try {
            step.run();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    users.add(Thread.ofPlatform().daemon().start(body));
    return users.getLast();
  }
}
