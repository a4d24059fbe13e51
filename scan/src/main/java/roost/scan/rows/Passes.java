package roost.scan.rows;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scan.support.Lookups;

/**
 * Tests the blocks of a machine's reducers on its cores. A pass goes through all models, however
 * few its variants are, so it takes several waiting blocks, the oldest reducers' first. See
 * journal/shared-passes.md and journal/around-the-kernels.md.
 *
 * @param <B> a block
 * @param <T> what a core keeps from one use to the next
 */
final class Passes<B extends Passes.Load<B>, T> {
  private static final long PROGRESS_MILLIS = 1000;

  /** With so many variants, a second pass costs less than the idle cores at a lone one's end. */
  static final int AMPLE_VARIANTS = 800;

  /** What a pass needs to know of a block. */
  interface Load<B> {
    /** The share of a pass's memory that it takes. */
    double weight();

    /** Its variants. */
    int size();

    /** Whether the two can be in one pass. */
    boolean isLike(B other);
  }

  /** A reducer that waits for its block. */
  private final class Request {
    final long turn;
    final B block;
    final Runnable progress;
    final CompletableFuture<Boolean> end = new CompletableFuture<>();

    Request(long turn, B block, Runnable progress) {
      this.turn = turn;
      this.block = block;
      this.progress = progress;
    }
  }

  private final class Pass {
    final List<Request> members = new ArrayList<>();
    int unfinished;
    volatile @Nullable Throwable failure;

    /** Stops the work that nobody waits for. */
    void progress() {
      boolean wanted = false;
      for (Request member : members) {
        if (!member.end.isDone()) {
          member.progress.run();
          wanted = true;
        }
      }
      if (!wanted || failure != null) {
        throw new UncheckedIOException(new InterruptedIOException("The task has been stopped"));
      }
    }

    void run(Cores.Work<T> share, T core) {
      Throwable thrown = null;
      try {
        progress();
        share.run(core);
      } catch (IOException | RuntimeException | Error e) {
        thrown = e;
      }
      end(this, thrown);
    }
  }

  private final Cores<T> cores;
  private final int halfOfCores;
  private final BiFunction<List<B>, Runnable, List<Cores.Work<T>>> planner;
  private final AtomicLong turns = new AtomicLong();
  private final NavigableSet<Request> waiting =
      new TreeSet<>(Comparator.comparingLong(request -> request.turn));

  /** The latest pass's shares that have no core yet. */
  private final Deque<Consumer<T>> shares = new ArrayDeque<>();

  /**
   * @param allowed how many of the cores may work at once
   * @param planner cuts a pass into one share or more, from its blocks and what they are to call
   *     while they work. It must be quick, and can't fail
   */
  Passes(
      int count,
      IntSupplier allowed,
      Supplier<T> newCore,
      BiFunction<List<B>, Runnable, List<Cores.Work<T>>> planner) {
    this.planner = planner;
    halfOfCores = Math.ceilDiv(count, 2);
    cores = new Cores<>(count, allowed, newCore, this::nextShare, this::hasWork);
  }

  Cores<T> cores() {
    return cores;
  }

  /**
   * How many of some reducers' blocks are to fill a pass. If each block filled one, every piece's
   * last block would make a short pass of its own.
   */
  int blocksInEach(int reducers) {
    return Math.clamp(Math.ceilDiv(reducers, 2), 1, halfOfCores);
  }

  /** A place after all that were given before, for one thread to use. */
  long newTurn() {
    return turns.getAndIncrement();
  }

  /**
   * Returns once the block is tested. A failure of the work fails its whole pass. A reducer that is
   * interrupted leaves at once, and its pass may still use the block.
   *
   * @param progress is called by any thread, while the block waits or is tested
   */
  void test(long turn, B block, Runnable progress) throws IOException {
    Request request = new Request(turn, block, progress);
    synchronized (this) {
      waiting.add(request);
    }
    try {
      cores.putToWork();
      await(request);
      var _ = Lookups.resultOf(request.end);
    } finally {
      synchronized (this) {
        waiting.remove(request);
        request.end.cancel(false);
      }
    }
  }

  private synchronized void await(Request request) throws InterruptedIOException {
    try {
      while (!request.end.isDone()) {
        wait(PROGRESS_MILLIS);
        if (waiting.contains(request)) {
          request.progress.run(); // Whoever has the cores is computing.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The task has been stopped");
    }
  }

  private synchronized boolean hasWork() {
    return !shares.isEmpty() || !waiting.isEmpty();
  }

  /** A pass is put together only when a core is free for it, so that the most blocks have come. */
  private synchronized @Nullable Consumer<T> nextShare() {
    if (shares.isEmpty() && !waiting.isEmpty()) {
      Pass pass = gather();
      List<B> blocks = pass.members.stream().map(member -> member.block).toList();
      for (Cores.Work<T> share : planner.apply(blocks, pass::progress)) {
        shares.add(core -> pass.run(share, core));
      }
      pass.unfinished = shares.size();
    }
    return shares.poll();
  }

  /** Shares differ in length, so half of the reducers are left for a pass that fills the gaps. */
  private Pass gather() {
    Pass pass = new Pass();
    B oldest = waiting.first().block;
    double weight = 0;
    int variants = 0;
    for (Request request : waiting) {
      if (pass.members.size() >= halfOfCores && variants >= AMPLE_VARIANTS) {
        break;
      }
      B block = request.block;
      if (pass.members.isEmpty() || (block.isLike(oldest) && weight + block.weight() <= 1)) {
        pass.members.add(request);
        weight += block.weight();
        variants += block.size();
      }
    }
    pass.members.forEach(waiting::remove);
    return pass;
  }

  private synchronized void end(Pass pass, @Nullable Throwable thrown) {
    Throwable first = pass.failure == null ? thrown : pass.failure;
    pass.failure = first;
    if (--pass.unfinished == 0) {
      for (Request member : pass.members) {
        var _ = first == null ? member.end.complete(true) : member.end.completeExceptionally(first);
      }
      notifyAll();
    }
  }
}
