package roost.meta.audit;

import java.io.BufferedInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.proto.AuditEntry;

/**
 * The entries that wait for the log. They are in files too, which the next process takes over.
 * Nothing is synced, so that a read waits for no disk. Any thread may add, and one takes.
 */
final class UnloggedReads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UnloggedReads.class);

  /** Entries, and the files that have them. */
  record Batch(List<AuditEntry> entries, List<Path> files) {
    Batch() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private final Path folder;
  private final int most;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition filled = lock.newCondition();
  private final Condition emptied = lock.newCondition();
  private Batch waiting = new Batch();
  private @Nullable OutputStream file;

  UnloggedReads(Path folder, int most) {
    this.folder = folder;
    this.most = most;
    try (Stream<Path> left = Files.list(folder)) {
      left.sorted().forEach(this::takeOver);
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("No reads were left to record: {}", e.toString());
    }
  }

  private void takeOver(Path left) {
    waiting.files.add(left);
    try (InputStream in = new BufferedInputStream(Files.newInputStream(left))) {
      for (AuditEntry entry = AuditEntry.parseDelimitedFrom(in);
          entry != null && entry.getMillis() != 0;
          entry = AuditEntry.parseDelimitedFrom(in)) {
        waiting.entries.add(entry);
      }
    } catch (IOException e) {
      LOG.warn("The audit trail will lack the last reads of {}: {}", left, e.toString());
    }
  }

  /** False if there was no room in time. */
  boolean offer(AuditEntry entry, Duration patience) throws InterruptedException {
    if (!lock.tryLock(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      return false;
    }
    try {
      for (long nanos = patience.toNanos();
          waiting.entries.size() >= most;
          nanos = emptied.awaitNanos(nanos)) {
        if (nanos <= 0) {
          return false;
        }
      }
      write(entry);
      waiting.entries.add(entry);
      filled.signal();
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** A full disk stops no read, since the entry still goes to the log from memory. */
  private void write(AuditEntry entry) {
    try {
      if (file == null) {
        var _ = folder.toFile().mkdir();
        Path path = Files.createTempFile(folder, entry.getMillis() + "-", "");
        waiting.files.add(path);
        // Unlike a channel, it outlasts a caller's interrupt.
        file = new FileOutputStream(path.toFile());
      }
      entry.writeDelimitedTo(file);
    } catch (IOException e) {
      LOG.debug("This batch of reads is only in memory: {}", e.toString());
      endFile();
      file = OutputStream.nullOutputStream();
    }
  }

  private void endFile() {
    try (OutputStream _ = file) {
      file = null;
    } catch (IOException e) {
      LOG.debug("Cannot close a file of reads: {}", e.toString());
    }
  }

  boolean isHalfFull() {
    lock.lock();
    try {
      return waiting.entries.size() >= most / 2;
    } finally {
      lock.unlock();
    }
  }

  /** Waits for any, and takes all. Delete the batch's files once it is logged. */
  Batch take() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      while (waiting.entries.isEmpty()) {
        filled.await();
      }
      endFile();
      Batch taken = waiting;
      waiting = new Batch();
      emptied.signalAll();
      return taken;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    if (lock.tryLock()) {
      try {
        endFile();
      } finally {
        lock.unlock();
      }
    }
  }
}
