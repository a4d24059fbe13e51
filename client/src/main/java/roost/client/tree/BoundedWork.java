package roost.client.tree;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Pause;
import roost.wire.Threads;

/** Runs a bounded number of jobs at once. The first failure is thrown by every later call. */
final class BoundedWork implements AutoCloseable {
  interface Job {
    void run() throws IOException;
  }

  private final ExecutorService threads;
  private final int size;
  private int busy;
  private @Nullable Throwable failure;

  /** Uses platform threads, since the jobs block on files. */
  BoundedWork(String name, int size) {
    this.size = size;
    threads = Executors.newCachedThreadPool(Threads.daemons(name));
  }

  /** Waits for a free thread. */
  synchronized void start(Job job) throws IOException {
    await(size - 1);
    tryStart(job);
  }

  synchronized boolean tryStart(Job job) throws IOException {
    throwFailure();
    if (busy == size) {
      return false;
    }
    threads.execute(() -> run(job));
    busy++;
    return true;
  }

  /** Waits until all jobs have ended, or one has failed. */
  synchronized void finish() throws IOException {
    await(0);
  }

  /** Lets the running jobs end undisturbed. */
  void drain() {
    threads.shutdown();
    boolean interrupted = false;
    while (!threads.isTerminated()) {
      try {
        threads.awaitTermination(1, TimeUnit.DAYS);
      } catch (InterruptedException e) {
        interrupted = true;
        threads.shutdownNow();
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Interrupts the running jobs, and waits until they have cleaned up. */
  @Override
  public void close() {
    threads.shutdownNow();
    drain();
  }

  private void run(Job job) {
    Throwable outcome = null;
    try {
      job.run();
    } catch (IOException | RuntimeException | Error e) {
      outcome = e;
    }
    synchronized (this) {
      failure = failure == null ? outcome : failure;
      busy--;
      notifyAll();
    }
  }

  private synchronized void await(int mostBusy) throws IOException {
    try {
      for (throwFailure(); busy > mostBusy; throwFailure()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }

  private void throwFailure() throws IOException {
    if (failure != null) {
      throw failure instanceof IOException e ? e : new IOException(failure);
    }
  }
}
