package roost.mount.fuse;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes an open file's pages from the kernel once it may no longer be read. The kernel serves them
 * to {@code sendfile}, {@code splice} and mapped memory without asking. Thread-safe.
 */
final class CachedPages {
  static final Duration BETWEEN_SWEEPS = Duration.ofMillis(500);

  /** Each costs a frame's read. Other idle files just lose their pages. */
  static final int MOST_CHECKS_OF_A_SWEEP = 32;

  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

  /** A file whose check hangs loses its pages too. */
  private static final long STALE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A read, for which the kernel holds pages of the file. */
  interface Use {
    void run() throws IOException;
  }

  private static final class File {
    final long inode;
    final List<Tree.Content> handles = new ArrayList<>();
    boolean hasPages;
    boolean checking;
    @Nullable IOException refusal;
    int reads;
    long usedNanos;
    long confirmedNanos;

    File(long inode) {
      this.inode = inode;
    }
  }

  private final Map<Long, File> open = new HashMap<>();
  private final LongSupplier nanos;
  private final Executor checks;

  CachedPages(LongSupplier nanos, Executor checks) {
    this.nanos = nanos;
    this.checks = checks;
  }

  /** It may have pages from an earlier open. */
  synchronized void opened(long inode, Tree.Content content) {
    File file = open.computeIfAbsent(inode, File::new);
    file.handles.add(content);
    noteUse(file);
  }

  synchronized void closed(long inode, Tree.Content content) {
    File file = open.get(inode);
    if (file != null && file.handles.remove(content) && file.handles.isEmpty()) {
      open.remove(inode);
    }
  }

  /** Fails unless the file may still be read. */
  void confirm(long inode, Tree.Content content) throws IOException {
    content.confirm();
    noteUse(fileOf(inode));
  }

  /** Runs it only if the file may still be read, since bytes that were read ahead ask nobody. */
  void confirmAnd(long inode, Tree.Content content, Use use) throws IOException {
    File file = begin(inode);
    try {
      confirm(inode, content);
      use.run();
    } finally {
      end(file);
    }
  }

  private synchronized File fileOf(long inode) {
    return open.getOrDefault(inode, new File(inode));
  }

  /** Reads that keep being retried must not hold off the dropping. */
  private synchronized File begin(long inode) throws IOException {
    File file = fileOf(inode);
    if (file.hasPages && file.refusal != null) {
      throw file.refusal;
    }
    file.reads++;
    return file;
  }

  private synchronized void end(File file) {
    file.reads--;
  }

  private synchronized void noteUse(File file) {
    file.hasPages = true;
    file.refusal = null;
    file.usedNanos = nanos.getAsLong();
    file.confirmedNanos = file.usedNanos;
  }

  /** Checks the files that no request has, and gives the inodes whose pages must go. */
  void sweep(LongConsumer drop) {
    int left = MOST_CHECKS_OF_A_SWEEP;
    for (File file : unconfirmed()) {
      if (!keepsPages(file, left-- > 0) && takePages(file)) {
        drop.accept(file.inode);
      }
    }
  }

  /** The last used first. */
  private synchronized List<File> unconfirmed() {
    long now = nanos.getAsLong();
    return open.values().stream()
        .filter(file -> file.hasPages && now - file.confirmedNanos > FRESH_NANOS)
        .sorted(Comparator.comparingLong(file -> now - file.usedNanos))
        .toList();
  }

  private synchronized boolean keepsPages(File file, boolean mayCheck) {
    long now = nanos.getAsLong();
    if (mayCheck && !file.checking && file.refusal == null && !file.handles.isEmpty()) {
      Tree.Content content = file.handles.getLast();
      file.checking = true;
      checks.execute(() -> check(file, content, now));
    }
    return mayCheck && file.refusal == null && now - file.confirmedNanos < STALE_NANOS;
  }

  /**
   * Dropping waits for the pages that are being read. If this process were killed meanwhile, it
   * would wait for its own answer for ever.
   */
  private synchronized boolean takePages(File file) {
    file.hasPages = file.reads > 0;
    return !file.hasPages;
  }

  private void check(File file, Tree.Content content, long askedNanos) {
    boolean holds = false;
    IOException refusal = null;
    try {
      content.confirm();
      holds = true;
    } catch (IOException e) {
      refusal = e;
    } finally {
      synchronized (this) {
        file.checking = false;
        file.refusal = refusal;
        file.confirmedNanos = holds ? askedNanos : file.confirmedNanos;
      }
    }
  }
}
