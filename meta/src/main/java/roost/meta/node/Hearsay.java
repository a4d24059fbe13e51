package roost.meta.node;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import roost.wire.MetaClient;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

/**
 * What a follower has lately heard from the leader of silent, cut-off and slow workers, so that its
 * readers ask those last too. It asks only while it serves reads, and never waits. Thread-safe.
 */
final class Hearsay {
  private static final Duration FRESH = Duration.ofSeconds(1);
  private static final Duration USABLE = Duration.ofSeconds(30);

  private record Heard(Map<String, WorkerInfo> doubtful, long nanos) {}

  private final MetaClient meta;
  private final AtomicBoolean asking = new AtomicBoolean();
  private volatile Heard heard = new Heard(Map.of(), System.nanoTime());

  Hearsay(MetaClient meta) {
    this.meta = meta;
  }

  GroupLocation withHints(GroupLocation location) {
    Heard last = heard;
    long age = System.nanoTime() - last.nanos;
    if (age > FRESH.toNanos() && asking.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::ask);
    }
    if (last.doubtful.isEmpty() || age > USABLE.toNanos()) {
      return location;
    }
    GroupLocation.Builder hinted = location.toBuilder();
    for (WorkerInfo.Builder holder : hinted.getHoldersBuilderList()) {
      WorkerInfo told = last.doubtful.getOrDefault(holder.getName(), holder.build());
      holder.setSilent(told.getSilent()).setCutOff(told.getCutOff()).setSlow(told.getSlow());
    }
    return hinted.build();
  }

  private void ask() {
    Map<String, WorkerInfo> doubtful = Map.of();
    try {
      doubtful =
          meta.peers().getWorkersList().stream()
              .map(WorkerState::getWorker)
              .filter(worker -> worker.getSilent() || worker.getCutOff() || worker.getSlow())
              .collect(toMap(WorkerInfo::getName, worker -> worker));
    } catch (IOException noLeader) {
      // Readers find out for themselves.
    } finally {
      heard = new Heard(doubtful, System.nanoTime());
      asking.set(false);
    }
  }
}
