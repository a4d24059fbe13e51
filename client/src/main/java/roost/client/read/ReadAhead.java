package roost.client.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.RangeScan;
import roost.client.cluster.Pause;
import roost.wire.Priorities;
import roost.wire.Threads;

/**
 * Loads a plan's pages one sweep after another, as far ahead of the reader as {@link SweepSize}
 * says.
 *
 * <p>The cursor is the page being read. It moves one page at a time, so a look at a file's far end
 * doesn't drag it along, and the page before it is kept for readers that step back.
 */
final class ReadAhead implements RangeScan {
  /** Platform threads, since reading a local file would block a virtual thread's carrier. */
  private static final Executor LOADERS =
      Executors.newCachedThreadPool(Threads.daemons("read-ahead"));

  private static final int PAGES_OF_A_LONG_READ = 16;
  private static final int STREAMING_SWEEPS = 3;

  private final ReadScope scope;
  private final List<FileRange> ranges;
  private final ScanPlan plan;
  private final List<Page> pages;

  /** For each page that was ordered, the sweep that loads it. */
  private final List<CompletableFuture<?>> loads = new ArrayList<>();

  private CompletableFuture<?> lastLoad = CompletableFuture.completedFuture(null);
  private int released;
  private int cursor;
  private volatile boolean closed;

  ReadAhead(ReadScope scope, List<FileRange> ranges) {
    this.scope = scope;
    this.ranges = List.copyOf(ranges);
    plan = new ScanPlan(this.ranges);
    pages = plan.pages;
    moveTo(0);
  }

  @Override
  public synchronized FileReader reader(int range) throws IOException {
    checkOpen();
    moveTo(Math.max(cursor, plan.firstPage(range)));
    int lastPage = plan.lastPage(range);
    return new ExtentReader(
        ranges.get(range).data(), scope, this, (block, offset) -> find(block, offset, lastPage));
  }

  @Override
  public void close() {
    closed = true;
    synchronized (this) {
      releaseBefore(loads.size());
    }
  }

  private @Nullable Page find(long block, long offset, int lastPage) throws IOException {
    checkOpen();
    int reach = Math.max(loads.size(), Math.min(cursor + 1, lastPage) + 1);
    for (int index = released; index < reach; index++) {
      if (pages.get(index).holds(block, offset)) {
        if (index == cursor + 1 && index <= lastPage) {
          moveTo(index);
        }
        while (loads.size() <= index) {
          order(1, Runnable::run);
        }
        Pause.until(loads.get(index));
        return pages.get(index);
      }
    }
    return null;
  }

  private void moveTo(int page) {
    cursor = page;
    releaseBefore(Math.min(page - 1, loads.size()));
    while (loads.size() < page - 1) {
      loads.add(lastLoad);
      released++;
    }
    int ahead = scope.sweepPages();
    int reach = cursor + ahead * sweepsAtOnce();
    while (ahead > 0 && loads.size() < pages.size() && loads.size() <= reach) {
      order(ahead, scope.hasDisks() ? LOADERS : Threads::start);
    }
  }

  /**
   * A task keeps several of its worker's disks busy. Elsewhere, one connection is slower than a
   * fast disk, so a long read of one file gets several.
   */
  private int sweepsAtOnce() {
    if (scope.hasDisks()) {
      return scope.sweepsForDisks();
    }
    return isStreaming() ? STREAMING_SWEEPS : 1;
  }

  private boolean isStreaming() {
    return !scope.hasDisks() && ranges.size() == 1 && cursor >= PAGES_OF_A_LONG_READ;
  }

  private void order(int mostPages, Executor loader) {
    int first = loads.size();
    int limit = Math.min(pages.size(), first + mostPages);
    int end = first + 1;
    while (end < limit && pages.get(end - 1).leadsTo(pages.get(end).block, pages.get(end).start)) {
      end++;
    }
    List<Page> sweep = pages.subList(first, end);
    // One disk is best read in order, while a shared file's chunks come from many caches at once.
    boolean mayBeOnAnotherDisk =
        scope.hasSeveralDisks()
            && first > 0
            && pages.get(first - 1).block != pages.get(first).block;
    Executor threads = Priorities.carriedTo(loader);
    lastLoad =
        scope.shared() || isStreaming() || mayBeOnAnotherDisk
            ? CompletableFuture.supplyAsync(() -> load(sweep, first), threads)
            : lastLoad.handleAsync((loaded, failure) -> load(sweep, first), threads);
    while (loads.size() < end) {
      loads.add(lastLoad);
    }
  }

  private List<Page> load(List<Page> sweep, int first) {
    try {
      checkOpen();
      scope.load(sweep, first == 0 ? LoadTurns.Kind.FIRST_SWEEP : LoadTurns.Kind.LATER_SWEEP);
      return sweep;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private void releaseBefore(int end) {
    for (; released < end; released++) {
      Page page = pages.get(released);
      var unused = loads.get(released).whenComplete((loaded, failure) -> page.release());
    }
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("The scan is closed");
    }
  }
}
