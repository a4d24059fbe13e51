package roost.worker.runners;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.throttle.PlatformThreads;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.proto.AttemptId;
import roost.wire.proto.RunnerConfig;
import roost.wire.proto.RunnerOrder;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.Exchange;

/**
 * A runner JVM, in a process group of its own.
 *
 * <p>Its standard input passes through a guard, which kills the group when that input closes. The
 * kernel closes it when the worker dies, so nothing outlives a worker, however hung the runner is.
 */
final class RunnerProcess implements Runner {
  private static final Logger LOG = LoggerFactory.getLogger(RunnerProcess.class);
  private static final List<String> GUARD =
      List.of("setsid", "bash", "-c", "exec \"$@\" < <(cat; kill -KILL 0)", "roost-runner-guard");
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(20);

  /** A runner that is silent but busy is left to its tasks' own timeouts. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofHours(1);

  private static final Duration FIND_PROGRAMS_EVERY = Duration.ofSeconds(2);
  private static final Duration EXIT_WAIT = Duration.ofSeconds(1);
  private static final String SILENT = "stopped answering";

  /** A shell and a JVM both exit with 128 and the number of the signal, here KILL or TERM. */
  private static final Set<String> SIGNALLED = Set.of(exitCause(137), exitCause(143), SILENT);

  private static final int TAIL_BYTES = 4096;

  private final RunnerConfig config;
  private final RunnerFolders folders;
  private final long runnersBytes;
  private final Listener listener;
  private final Outbox<RunnerOrder> orders = new Outbox<>(RunnerOrder.getDefaultInstance());
  private final CompletableFuture<String> ending = new CompletableFuture<>();
  private final CompletableFuture<Boolean> attached = new CompletableFuture<>();
  private final MountTable mounts = MountTable.now();
  private final AtomicLong runsOrdered = new AtomicLong();
  private volatile ProcessMemory footprint = ProcessMemory.NONE;
  private volatile ProcessMemory programs = ProcessMemory.NONE;
  private volatile boolean measured;
  private volatile boolean heard;
  private volatile boolean missesADisk;
  private volatile long tidyAfterRuns;
  private volatile @Nullable AttemptId spoiledBy;
  private volatile byte[] tail = {};

  RunnerProcess(RunnerConfig config, RunnerFolders folders, long runnersBytes, Listener listener) {
    this.folders = folders;
    this.runnersBytes = runnersBytes;
    this.config = config;
    this.listener = listener;
  }

  @Override
  public long id() {
    return config.getRunner();
  }

  @Override
  public boolean attached() {
    return attached.isDone();
  }

  @Override
  public double memoryShare() {
    measured = true;
    // A JVM is sized to fit, and if it doesn't quite, fewer tasks would not make it smaller.
    return (double) (Math.min(footprint.bytes(), runnersBytes) + programs.bytes()) / runnersBytes;
  }

  @Override
  public boolean wasSignalled() {
    return SIGNALLED.contains(ending.getNow(""));
  }

  @Override
  public boolean missesMounts() {
    return !mounts.equals(MountTable.now());
  }

  @Override
  public boolean missesADisk() {
    return missesADisk;
  }

  @Override
  public boolean hasOwnTemporaryFolders() {
    return config.getOwnTemporaryFolders();
  }

  @Override
  public @Nullable AttemptId spoiledBy() {
    return spoiledBy;
  }

  @Override
  public boolean holdsLeftovers() {
    return hasOwnTemporaryFolders() && tidyAfterRuns != runsOrdered.get();
  }

  @Override
  public void send(RunnerOrder order) {
    if (order.hasRun() || order.hasPrepareJob()) {
      runsOrdered.incrementAndGet();
    }
    orders.add(order);
  }

  @Override
  public void kill() {
    ending.complete("was stopped by its worker");
  }

  /** Starts the process, and returns once it is gone and the listener knows. */
  void live(IOSupplier<List<String>> command) {
    List<String> guarded = new ArrayList<>(GUARD);
    String cause;
    try {
      guarded.addAll(command.get());
      cause = supervise(new ProcessBuilder(guarded).redirectErrorStream(true).start());
    } catch (IOException | InterruptedException e) {
      cause = "could not be run (" + e + ")";
    }
    String output = new String(tail, UTF_8);
    LOG.info("Runner {} {}. {}", id(), cause, output.strip());
    listener.onExit(this, cause, output);
  }

  private String supervise(Process process) throws IOException, InterruptedException {
    Thread drainer =
        Thread.ofPlatform().daemon().name("runner-output").start(() -> keepTail(process));
    var _ = process.onExit().thenRun(() -> ending.complete(exitCause(process.exitValue())));
    var _ = attached.thenRunAsync(() -> follow(process.toHandle()), PlatformThreads::startOwn);
    String cause;
    List<ProcessHandle> family;
    try (var input = process.getOutputStream()) {
      config.writeDelimitedTo(input);
      input.flush();
      cause = awaitEnd(process);
      family = process.descendants().toList();
    }
    // The guard goes first. Then come those who left its group.
    process.waitFor(EXIT_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    process.toHandle().destroyForcibly();
    family.forEach(ProcessHandle::destroyForcibly);
    drainer.join(EXIT_WAIT);
    return cause;
  }

  /**
   * Under load a runner may be late with its signs of life. It is hung if it uses no CPU either.
   */
  private String awaitEnd(Process process) {
    for (Duration cpu = Duration.ZERO; ; ) {
      heard = false;
      String cause =
          ending
              .copy()
              .completeOnTimeout("", WATCH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      if (!cause.isEmpty()) {
        return cause;
      }
      Duration before = cpu;
      cpu =
          Stream.concat(Stream.of(process.toHandle()), process.descendants())
              .flatMap(each -> each.info().totalCpuDuration().stream())
              .reduce(Duration.ZERO, Duration::plus);
      if (attached() && !heard && cpu.equals(before)) {
        ending.complete(SILENT);
      }
    }
  }

  private void follow(ProcessHandle runner) {
    footprint = ProcessMemory.of(runner);
    for (LockSupport.parkNanos(FIND_PROGRAMS_EVERY.toNanos());
        !ending.isDone();
        LockSupport.parkNanos(FIND_PROGRAMS_EVERY.toNanos())) {
      missesADisk = folders.canMakeMore();
      if (measured) {
        measured = false;
        programs = ProcessMemory.of(runner).without(footprint);
      }
    }
  }

  private static String exitCause(int code) {
    return "exited with code " + code;
  }

  private void keepTail(Process process) {
    byte[] buffer = new byte[2 * TAIL_BYTES];
    try (InputStream output = process.getInputStream()) {
      for (int read; (read = output.read(buffer, tail.length, TAIL_BYTES)) >= 0; ) {
        int end = tail.length + read;
        tail = Arrays.copyOfRange(buffer, Math.max(0, end - TAIL_BYTES), end);
        System.arraycopy(tail, 0, buffer, 0, tail.length);
      }
    } catch (IOException e) {
      LOG.debug("Runner {}'s output broke off: {}", id(), e.toString());
    }
  }

  boolean is(Caller caller) {
    return caller.identity().equals(Credential.parse(config.getSecret()).identity());
  }

  /** Holds the runner's session. The runner does not outlive it. */
  void converse(Exchange session) throws RoostException {
    attached.complete(true);
    session.timeout(SILENCE_TIMEOUT);
    orders.drainTo(session);
    try (session) {
      while (true) {
        WorkerEvent event = session.receive(WorkerEvent.parser());
        if (event.hasTidyAfterRuns()) {
          tidyAfterRuns = event.getTidyAfterRuns();
        }
        if (event.getFatal()) {
          spoiledBy = event.getEnded().getAttempt();
        }
        listener.onEvent(this, event);
        heard = true;
      }
    } finally {
      // If it is exiting, its exit code says more.
      var _ = ending.completeOnTimeout(SILENT, EXIT_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    }
  }
}
