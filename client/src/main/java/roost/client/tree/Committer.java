package roost.client.tree;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import roost.client.Progress;
import roost.client.cluster.Namespace;
import roost.client.cluster.Pause;
import roost.client.write.Batch;
import roost.client.write.BlockWriter;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;

/**
 * Names synced files. Each commit takes all that came while the last ones were under way, or since
 * the last one if they are to be spaced out.
 */
final class Committer implements AutoCloseable {
  private static final int BYTES_PER_EXTENT = 20;
  private static final long MOST_WAITING_BYTES = 1536 << 10;

  /** Synced files and empty folders, with the batch that keeps their blocks. */
  record Synced(List<NamedFile> files, List<String> folders, Batch batch) {
    /** Without receipts, of which a commit carries few. */
    long bytes() {
      long bytes = 0;
      for (NamedFile file : files) {
        bytes +=
            file.getPath().length() + BYTES_PER_EXTENT * (1L + file.getData().getExtentsCount());
      }
      for (String folder : folders) {
        bytes += folder.length();
      }
      return bytes;
    }
  }

  /** Makes one commit. */
  interface Naming {
    void name(Batch batch, List<NamedFile> files, List<String> folders) throws IOException;
  }

  private final BlockWriter writer;
  private final Naming naming;
  private final Progress progress;

  /** Twice the size, since a thread is still counted for a moment after its last look. */
  private final BoundedWork work = new BoundedWork("put-commit", 2 * CommitWindow.MOST_COMMITS);

  private final Deque<Synced> waiting = new ArrayDeque<>();
  private final CommitWindow window = new CommitWindow();
  private long waitingBytes;
  private long spacingNanos;
  private long lastTaken = System.nanoTime();
  private int committing;
  private boolean stopped;
  private volatile boolean changed;

  Committer(BlockWriter writer, Progress progress, Duration spacing, Naming naming) {
    this.writer = writer;
    this.progress = progress;
    this.naming = naming;
    spacingNanos = spacing.toNanos();
  }

  static void nameAll(Batch batch, List<NamedFile> files, List<String> folders) throws IOException {
    batch.commit(files, named -> Namespace.create(named, folders));
  }

  /** Waits if commits are falling behind, and throws if one has failed. */
  void add(Synced synced) throws IOException {
    long bytes = synced.bytes();
    synchronized (this) {
      while (waitingBytes > MOST_WAITING_BYTES && !stopped) {
        try {
          wait();
        } catch (InterruptedException e) {
          throw Pause.interrupted();
        }
      }
      waiting.addLast(synced);
      waitingBytes += bytes;
    }
    commitIfDue();
  }

  void finish() throws IOException {
    synchronized (this) {
      spacingNanos = 0;
    }
    commitIfDue();
    work.finish();
  }

  /** Whether anything was committed, or may have been. */
  boolean changed() {
    return changed;
  }

  /** Lets the commits under way end, so that it is known what was saved. */
  @Override
  public void close() {
    stop();
    work.drain();
  }

  private void commitIfDue() throws IOException {
    boolean needsThread;
    synchronized (this) {
      needsThread =
          isDue() && (committing == 0 || (committing < window.commitsAtOnce() && isFull()));
      committing += needsThread ? 1 : 0;
    }
    if (needsThread) {
      work.start(this::commitWaiting);
    } else if (isStopped()) {
      work.finish();
    }
  }

  private synchronized boolean isDue() {
    return !stopped
        && !waiting.isEmpty()
        && (waitingBytes >= CommitWindow.LARGEST_COMMIT_BYTES
            || System.nanoTime() - lastTaken >= spacingNanos);
  }

  private synchronized boolean isFull() {
    return waitingBytes >= window.commitBytes();
  }

  private void commitWaiting() throws IOException {
    try {
      for (List<Synced> group = take(); !group.isEmpty(); group = take()) {
        long start = System.nanoTime();
        commit(group);
        note(Duration.ofNanos(System.nanoTime() - start), group);
      }
    } catch (IOException | RuntimeException | Error e) {
      stop();
      throw e;
    }
  }

  private void commit(List<Synced> group) throws IOException {
    List<NamedFile> files = new ArrayList<>();
    List<String> folders = new ArrayList<>();
    for (Synced synced : group) {
      files.addAll(synced.files());
      folders.addAll(synced.folders());
    }
    if (!files.isEmpty() || !folders.isEmpty()) {
      try (Batch rewrites = writer.batch()) {
        naming.name(rewrites, files, folders);
      } catch (RoostException e) {
        if (e.code() == ErrorCode.OUTCOME_UNKNOWN) {
          changed = true;
        }
        throw e;
      }
      changed = true;
      progress.addSaved(files.size());
    }
    group.forEach(synced -> synced.batch().close());
  }

  private synchronized void note(Duration time, List<Synced> group) {
    window.took(time, group.stream().mapToLong(Synced::bytes).sum());
  }

  private synchronized List<Synced> take() {
    List<Synced> group = new ArrayList<>();
    long before = waitingBytes;
    boolean due = isDue() && committing <= window.commitsAtOnce();
    while (due && !waiting.isEmpty() && before - waitingBytes < window.commitBytes()) {
      lastTaken = System.nanoTime();
      group.add(waiting.removeFirst());
      waitingBytes -= group.get(group.size() - 1).bytes();
    }
    committing -= group.isEmpty() ? 1 : 0;
    notifyAll();
    return group;
  }

  private synchronized void stop() {
    stopped = true;
    notifyAll();
  }

  private synchronized boolean isStopped() {
    return stopped;
  }
}
