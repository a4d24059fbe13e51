package roost.client.write;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Suspects;
import roost.client.cluster.Workers;
import roost.wire.Frames;
import roost.wire.proto.WorkerInfo;

/**
 * The head to which a client outside the cluster takes its small files. It has a connection to that
 * one, which has an open block and connections to its holders. Making all those takes several times
 * as long as a write, so the next head is readied ahead. See journal/asking-early.md. Thread-safe.
 */
final class UsualHead {
  /** Then it moves on, so that one client's files still spread over the workers. */
  private static final long BYTES_FOR_EACH_HEAD = 1 << 20;

  /** Well within the time for which an idle head keeps its blocks. */
  private static final double NANOS_AHEAD = (double) Duration.ofSeconds(3).toNanos();

  /** For a write's first two tries. With null, the try chooses for itself. */
  record Heads(@Nullable WorkerInfo first, @Nullable WorkerInfo second) {}

  private final Workers workers;
  private final Suspects suspects;
  private final Consumer<WorkerInfo> startReadying;
  private @Nullable WorkerInfo head;
  private @Nullable WorkerInfo previous;
  private boolean nextIsReadied;
  private int turn = ThreadLocalRandom.current().nextInt();
  private long bytesLeft;
  private long sinceNanos;

  UsualHead(Workers workers, Suspects suspects, Consumer<WorkerInfo> startReadying) {
    this.workers = workers;
    this.suspects = suspects;
    this.startReadying = startReadying;
  }

  Heads forWriteOf(long bytes) throws IOException {
    return workers.own() == null ? among(workers.heads(), bytes) : new Heads(null, null);
  }

  /** For the tries after those. A client's own worker may be the one that has lost its links. */
  @Nullable WorkerInfo notOwn() throws IOException {
    WorkerInfo own = workers.own();
    if (own == null) {
      return null;
    }
    List<WorkerInfo> heads = workers.heads();
    List<WorkerInfo> others =
        heads.stream()
            .filter(each -> !each.getName().equals(own.getName()) && isFit(each, heads))
            .toList();
    return others.isEmpty() ? null : others.get(ThreadLocalRandom.current().nextInt(others.size()));
  }

  private synchronized Heads among(List<WorkerInfo> heads, long bytes) {
    if (bytesLeft <= 0 || !isFit(head, heads)) {
      moveTo(heads.isEmpty() ? null : heads.get(Math.floorMod(turn++, heads.size())));
    }
    bytesLeft -= bytes;
    if (!nextIsReadied && !heads.isEmpty() && bytes <= Frames.DATA_BYTES && movesOnSoon()) {
      nextIsReadied = true;
      startReadying.accept(heads.get(Math.floorMod(turn, heads.size())));
    }
    return new Heads(isFit(head, heads) ? head : null, isFit(previous, heads) ? previous : null);
  }

  private void moveTo(@Nullable WorkerInfo next) {
    previous = Objects.equals(head, next) ? null : head;
    head = next;
    bytesLeft = BYTES_FOR_EACH_HEAD;
    sinceNanos = System.nanoTime();
    nextIsReadied = false;
  }

  /** A client's first few files say nothing of its pace. */
  private boolean movesOnSoon() {
    double share = 1 - (double) bytesLeft / BYTES_FOR_EACH_HEAD;
    return share > 0.25
        && (double) (System.nanoTime() - sinceNanos) * (1 / share - 1) < NANOS_AHEAD;
  }

  private boolean isFit(@Nullable WorkerInfo worker, List<WorkerInfo> heads) {
    return worker != null
        && heads.contains(worker)
        && !worker.getCutOff()
        && !suspects.names().contains(worker.getName());
  }

  /** A later try was quicker than the first. Of the writes that waited together, one moves it. */
  synchronized void wasOvertaken(Heads tried, WorkerInfo winner) {
    if (Objects.equals(head, tried.first())) {
      moveTo(winner);
    }
  }
}
