package roost.shuffle.kept;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;

/** Asks several sources at once for the cells that they have kept. */
public final class KeptSearch {
  private static final Logger LOG = LoggerFactory.getLogger(KeptSearch.class);

  private KeptSearch() {}

  /** Leaves out those that don't answer. */
  public static FoundKept ask(Rpc rpc, FindKept request) {
    FindKept question = request.toBuilder().clearSources().build();
    List<CompletableFuture<FoundKept>> answers =
        request.getSourcesList().stream()
            .map(
                source ->
                    CompletableFuture.supplyAsync(
                        () -> askOne(rpc, source, question), Thread::startVirtualThread))
            .toList();
    FoundKept.Builder all = FoundKept.newBuilder();
    answers.forEach(answer -> all.mergeFrom(answer.join()));
    return all.build();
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
