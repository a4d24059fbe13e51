package roost.shuffle.kept;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.task.MapOutput;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/** Asks several sources at once for the cells that they have kept. */
public final class KeptSearch {
  private static final Logger LOG = LoggerFactory.getLogger(KeptSearch.class);

  /** An answer has about a million cells at most, so that it fits in a message. */
  private static final int MOST_BYTES = 2 * MapOutput.MOST_CELLS_BYTES;

  private KeptSearch() {}

  /** The newest that fit. The cells of the others are mapped again. */
  static FoundKept answerOf(List<FoundOutput> outputs) {
    FoundKept.Builder answer = FoundKept.newBuilder();
    long left = MOST_BYTES;
    for (FoundOutput output :
        outputs.stream()
            .sorted(Comparator.comparingLong(FoundOutput::getMadeMillis).reversed())
            .toList()) {
      if (output.getSerializedSize() <= left) {
        left -= output.getSerializedSize();
        answer.addOutputs(output);
      }
    }
    return answer.build();
  }

  /** Leaves out those that don't answer in time, and the mirrors of outputs whose sources do. */
  public static FoundKept ask(Rpc rpc, FindKept request) {
    List<FoundOutput> found = collect(rpc, request);
    Set<Long> whole =
        found.stream()
            .filter(output -> !output.getMirror())
            .map(FoundOutput::getOutput)
            .collect(Collectors.toSet());
    return answerOf(
        found.stream()
            .filter(output -> !output.getMirror() || !whole.contains(output.getOutput()))
            .toList());
  }

  /** Most of the sources have nothing for a map, so a late one must not hold it up. */
  private static List<FoundOutput> collect(Rpc rpc, FindKept request) {
    FindKept question = request.toBuilder().clearSources().build();
    BlockingQueue<FoundKept> answers = new LinkedBlockingQueue<>();
    for (WorkerInfo source : request.getSourcesList()) {
      Thread.startVirtualThread(() -> answers.add(askOne(rpc, source, question)));
    }
    long patience =
        request.getBytesAtStake() == 0
            ? Long.MAX_VALUE
            : Patience.forInput(request.getBytesAtStake()).toNanos();
    long began = System.nanoTime();
    List<FoundOutput> found = new ArrayList<>();
    Set<Long> sought = new HashSet<>(request.getOutputsList());
    boolean wantsAll = sought.isEmpty();
    try {
      for (int left = request.getSourcesCount();
          left > 0 && (wantsAll || !sought.isEmpty());
          left--) {
        FoundKept answer = answers.poll(patience - (System.nanoTime() - began), NANOSECONDS);
        if (answer == null) {
          break;
        }
        found.addAll(answer.getOutputsList());
        // No other answer could be better. A mirror's inventory is as good as its source's.
        answer.getOutputsList().stream()
            .filter(output -> request.getInventories() || !output.getMirror())
            .forEach(output -> sought.remove(output.getOutput()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return found;
  }

  /** By output, the worker that has it, or else its mirror. */
  public static Map<Long, WorkerInfo> sourcesOf(long shuffle, MetaClient meta) throws IOException {
    Map<String, WorkerInfo> peers =
        meta.peers().getWorkersList().stream()
            .map(WorkerState::getWorker)
            .filter(peer -> !peer.getSilent())
            .collect(Collectors.toMap(WorkerInfo::getName, peer -> peer));
    FindKept request =
        FindKept.newBuilder()
            .setShuffle(shuffle)
            .setAll(true)
            .addAllSources(peers.values())
            .build();
    Map<Long, WorkerInfo> sources = new HashMap<>();
    for (FoundOutput found : ask(meta.rpc(), request).getOutputsList()) {
      sources.computeIfAbsent(found.getOutput(), _ -> peers.get(found.getSource()));
    }
    return sources;
  }

  private static FoundKept askOne(Rpc rpc, WorkerInfo source, FindKept question) {
    try {
      return rpc.call(source.getAddress(), ShuffleMethods.FIND_KEPT, question, Rpc.SILENCE);
    } catch (RoostException | RuntimeException e) {
      LOG.warn("Cannot ask {} for kept map output: {}", source.getName(), e.getMessage());
      return FoundKept.getDefaultInstance();
    }
  }
}
