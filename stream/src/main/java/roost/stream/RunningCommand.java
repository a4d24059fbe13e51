package roost.stream;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.TaskContext;

/**
 * One run of a shell command, with a thread for each of its three pipes. The task's own thread only
 * waits where it can be interrupted. A run succeeds only once stdout and stderr have been read to
 * their ends. However it ends, none of its processes is left.
 */
final class RunningCommand implements AutoCloseable {
  private static final Duration THREAD_GRACE = Duration.ofSeconds(1);
  private static final Duration LEFTOVER_CHECK = Duration.ofMillis(250);

  /** Reads one of the command's outputs to its end. */
  interface Consumer {
    void consume(InputStream output) throws IOException;
  }

  private interface PipeWork {
    void run() throws IOException, InterruptedException;
  }

  private final ProcessFamily processes;
  private final String description;
  private final String adviceOnFailure;
  private final TaskContext context;
  private final StdinFeed stdin;
  private final StderrReader stderr;
  private final List<Thread> threads;
  private final AtomicReference<@Nullable Throwable> pipeFailure = new AtomicReference<>();
  private final CountDownLatch openOutputs = new CountDownLatch(2);
  private boolean ended;

  RunningCommand(
      ProcessFamily processes,
      String description,
      String adviceOnFailure,
      Consumer stdout,
      TaskContext context) {
    this.processes = processes;
    this.description = description;
    this.adviceOnFailure = adviceOnFailure;
    this.context = context;
    Process process = processes.leader();
    stdin = new StdinFeed(process);
    stderr = new StderrReader(context);
    threads =
        List.of(
            thread("stdin", () -> stdin.pump(context::progress)),
            thread("stdout", () -> read(process.getInputStream(), stdout)),
            thread("stderr", () -> read(process.getErrorStream(), stderr::read)),
            thread("end", this::endAfterOutputs));
    threads.forEach(Thread::start);
  }

  private void read(InputStream pipe, Consumer consumer) throws IOException {
    try (pipe) {
      consumer.consume(pipe);
    } finally {
      openOutputs.countDown();
    }
  }

  /** Lets the supervisor exit once no process can write to stdout or stderr any more. */
  private void endAfterOutputs() throws InterruptedException {
    boolean logged = false;
    while (!openOutputs.await(LEFTOVER_CHECK.toMillis(), TimeUnit.MILLISECONDS)) {
      Map<ProcessHandle, String> left =
          processes.stagesHaveEnded() ? processes.leftovers() : Map.of();
      if (ProcessFamily.onlySleep(left)) {
        left.keySet().forEach(ProcessHandle::destroyForcibly);
      } else if (!logged) {
        logged = true;
        context.log(
            "roost: the command has ended, but its output is still open. Waiting for "
                + String.join(", ", new TreeSet<>(left.values()))
                + ". Start a process that should not be waited for with >/dev/null 2>&1");
      }
    }
    processes.dismissLeader();
  }

  private Thread thread(String pipe, PipeWork work) {
    return Thread.ofPlatform()
        .daemon()
        .name(Thread.currentThread().getName() + "-" + pipe)
        .unstarted(
            () -> {
              try {
                work.run();
              } catch (Throwable e) {
                pipeFailure.compareAndSet(null, e);
                processes.kill();
              }
            });
  }

  OutputStream stdin() {
    return stdin;
  }

  /** False once the command has stopped reading and then succeeded, as {@code head} does. */
  boolean wantsInput() throws IOException {
    if (stdin.isBroken()) {
      finish();
    }
    return !ended;
  }

  /** Ends the input, waits until all output has been taken, and throws if the command failed. */
  void finish() throws IOException {
    if (ended) {
      return;
    }
    stdin.close();
    int status;
    try {
      status = processes.leader().waitFor();
      processes.kill();
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("Interrupted while waiting for the command");
    }
    ended = true;
    Throwable failure = pipeFailure.get();
    if (failure instanceof BadInputException refusal) {
      throw new BadInputException(description + " was stopped. " + refusal.getMessage(), refusal);
    }
    if (failure instanceof IOException known) {
      throw known;
    }
    if (failure != null) {
      throw new IOException(description + " could not be served: " + failure, failure);
    }
    if (status != 0) {
      throw new IOException(explain(status));
    }
  }

  boolean wroteToStderr() {
    return !stderr.tail().isEmpty();
  }

  private String explain(int status) {
    String tail = stderr.tail();
    return "%s %s. %s%s"
        .formatted(
            description,
            Supervisors.describeExit(status),
            adviceOnFailure,
            tail.isEmpty() ? "It wrote nothing to stderr." : "Its stderr ends:\n" + tail);
  }

  @Override
  public void close() {
    if (ended) {
      return;
    }
    ended = true;
    processes.kill();
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join(THREAD_GRACE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    context.log(description + " was stopped.");
  }
}
