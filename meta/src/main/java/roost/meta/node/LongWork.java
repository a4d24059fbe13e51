package roost.meta.node;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import roost.wire.access.Caller;
import roost.wire.rpc.FairGate;

/**
 * Shares a node's cores and heap among the requests that look at many records. Virtual threads are
 * not preempted, so a few of those would otherwise keep every other request, heartbeats too, from
 * the cores. Thread-safe.
 */
final class LongWork {
  /** Each takes up to about 2 MiB of heap until its reader has it. */
  static final int LARGE_PAGES = 64;

  interface Slice<R> {
    R compute() throws IOException;
  }

  /** One owner's work leaves half of the cores to other requests. */
  final FairGate gate = new FairGate(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  final Semaphore largePages = new Semaphore(LARGE_PAGES);

  /** For a request that makes one page. If it is turned away, its caller asks for that again. */
  <R> R inTurn(Caller caller, Slice<R> slice) throws IOException, InterruptedException {
    try (var _ = gate.enterToCompute(caller)) {
      return slice.compute();
    }
  }
}
