package roost.runner;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import roost.runner.attempt.LogTail;
import roost.wire.proto.RunnerConfig;

/** The process that a worker starts to run attempts. It lives until its standard input closes. */
public final class RunnerMain {
  private static final Duration TERM_GRACE = Duration.ofMillis(200);

  private RunnerMain() {}

  /** Never returns. {@code warmUp} gets a thread, which is interrupted when the first job comes. */
  public static void run(Runnable warmUp) {
    var stderr = System.err;
    try {
      serve(warmUp);
    } catch (IOException | RuntimeException | Error e) {
      e.printStackTrace(stderr);
    } finally {
      halt(1);
    }
  }

  private static void serve(Runnable warmUp) throws IOException {
    InputStream lifeline = System.in;
    RunnerConfig config = RunnerConfig.parseDelimitedFrom(lifeline);
    if (config == null) {
      throw new IOException("A runner is started by a worker, which writes its settings to stdin");
    }
    System.setIn(InputStream.nullInputStream());
    Thread.ofPlatform().daemon().name("lifeline").start(() -> haltAfter(lifeline));

    var stderr = System.err;
    Runner runner = new Runner(config.getRunner(), Host.of(config), () -> halt(3));
    LogTail.captureStandardStreams();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  // A task has called System.exit. The worker reports what is printed here.
                  stderr.print(runner.logs());
                  killDescendants();
                }));
    if (config.getOwnTemporaryFolders()) {
      runner.reportLeftovers();
    }
    // One for an analyst's code would only keep its compiler from that code.
    runner.serve(config.getOwnTemporaryFolders() ? () -> {} : warmUp);
  }

  private static void haltAfter(InputStream lifeline) {
    int status = 1;
    try {
      lifeline.transferTo(OutputStream.nullOutputStream());
      status = 0;
    } catch (IOException e) {
      System.err.println("Lost the worker: " + e);
    } finally {
      halt(status);
    }
  }

  /** Skips shutdown hooks, since one from a user's jar could hang. */
  private static void halt(int status) {
    try {
      killDescendants();
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  /** Asks first, so that a child can end processes of its own that are no longer descendants. */
  private static void killDescendants() {
    List<ProcessHandle> descendants = ProcessHandle.current().descendants().toList();
    descendants.forEach(ProcessHandle::destroy);
    CompletableFuture.allOf(
            descendants.stream().map(ProcessHandle::onExit).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, TERM_GRACE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }
}
