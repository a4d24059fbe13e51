package roost.shuffle.kept;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.task.MapOutput;
import roost.wire.RoostException;
import roost.wire.members.MetaClient;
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

  /** Leaves out those that don't answer, and the mirrors of outputs whose sources do. */
  public static FoundKept ask(Rpc rpc, FindKept request) {
    FindKept question = request.toBuilder().clearSources().build();
    List<CompletableFuture<FoundKept>> answers =
        request.getSourcesList().stream()
            .map(
                source ->
                    CompletableFuture.supplyAsync(
                        () -> askOne(rpc, source, question), Thread::startVirtualThread))
            .toList();
    List<FoundOutput> found =
        answers.stream().flatMap(answer -> answer.join().getOutputsList().stream()).toList();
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
    } catch (RoostException e) {
      LOG.warn("Cannot ask {} for kept map output: {}", source.getName(), e.getMessage());
      return FoundKept.getDefaultInstance();
    }
  }
}
