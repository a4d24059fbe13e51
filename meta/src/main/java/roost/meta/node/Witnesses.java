package roost.meta.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Empty;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * Puts the log's index on workers' disks before a save is acknowledged. Without that, metadata
 * folders that lack the save would look just like a power cut during the write, and its bytes would
 * be freed.
 *
 * <p>A worker gets one call at a time, and the saves that come meanwhile share the next. So a disk
 * that hangs holds one connection. Thread-safe.
 */
final class Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /** How long a call, and a save, waits for the disk of a worker that shows life. */
  private static final Duration STALL = Duration.ofSeconds(20);

  /** Each of its witnesses answers whether it has synced the index. */
  private record Save(AppliedIndex applied, BlockingQueue<Boolean> answers) {}

  private final Rpc rpc;

  /** The saves that wait for each worker's next call. A worker is here while it is being called. */
  private final Map<String, List<Save>> waiting = new HashMap<>();

  Witnesses(Rpc rpc) {
    this.rpc = rpc;
  }

  /** Returns once one of them has synced the index, or all have failed. The save stands anyway. */
  void tell(List<String> addresses, AppliedIndex applied) throws InterruptedException {
    long deadline = System.nanoTime() + STALL.toNanos();
    Save save = new Save(applied, new LinkedBlockingQueue<>());
    addresses.forEach(address -> enqueue(address, save));
    for (int i = 0; i < addresses.size(); i++) {
      Boolean synced = save.answers().poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (synced == null || synced) {
        return;
      }
    }
  }

  private synchronized void enqueue(String address, Save save) {
    List<Save> saves = waiting.get(address);
    if (saves == null) {
      saves = new ArrayList<>();
      waiting.put(address, saves);
      Thread.startVirtualThread(() -> callWhileAwaited(address));
    }
    saves.add(save);
  }

  private void callWhileAwaited(String address) {
    for (List<Save> saves = takeWaiting(address); !saves.isEmpty(); saves = takeWaiting(address)) {
      AppliedIndex latest =
          saves.stream()
              .map(Save::applied)
              .max(Comparator.comparingLong(AppliedIndex::getIndex))
              .orElseThrow();
      boolean synced = call(address, latest);
      saves.forEach(save -> save.answers().add(synced));
    }
  }

  /** If there are none, the worker's calls end. */
  private synchronized List<Save> takeWaiting(String address) {
    List<Save> saves = waiting.remove(address);
    if (saves == null || saves.isEmpty()) {
      return List.of();
    }
    waiting.put(address, new ArrayList<>());
    return saves;
  }

  private boolean call(String address, AppliedIndex applied) {
    try (Exchange exchange = rpc.open(address, StoreMethods.WITNESS, applied, SILENCE)) {
      exchange.timeout(SILENCE, STALL);
      exchange.receive(Empty.parser());
      exchange.finish();
      return true;
    } catch (RoostException | RuntimeException e) {
      LOG.debug("{} is no witness of index {}: {}", address, applied.getIndex(), e.getMessage());
      return false;
    }
  }
}
