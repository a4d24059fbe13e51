package roost.client;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.RemovedRequest;

/** Brings back the {@link DeletedKeys} of one folder, and goes on past those that are refused. */
final class KeyRestore {
  private static final Set<ErrorCode> REFUSALS =
      Set.of(ErrorCode.ALREADY_EXISTS, ErrorCode.DENIED, ErrorCode.INVALID, ErrorCode.NOT_FOUND);

  private final MetaClient meta;
  private final String folder;
  private final String to;

  KeyRestore(MetaClient meta, String folder, String to) {
    this.meta = meta;
    this.folder = folder;
    this.to = to;
  }

  /**
   * A key whose name is taken is no failure if others come back: it may have been deleted twice.
   */
  void run(List<Removed> keys) throws IOException {
    requireNoNamesake(keys.get(0));
    int restored = 0;
    RoostException refusal = null;
    for (Removed key : keys) {
      try {
        restore(key);
        restored++;
      } catch (RoostException e) {
        if (!REFUSALS.contains(e.code())) {
          throw restored == 0 ? e : Trash.unfinished(folder, "restored", e);
        }
        refusal = isSerious(refusal) ? refusal : e;
      }
    }
    if (refusal != null && restored == 0) {
      throw refusal;
    }
    if (refusal != null && isSerious(refusal)) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "Restored %d of the %d keys of %s. The others were refused, the first of them so: %s"
              .formatted(restored, keys.size(), folder, Trash.reasonOf(refusal)),
          refusal);
    }
  }

  private static boolean isSerious(@Nullable RoostException refusal) {
    return refusal != null && refusal.code() != ErrorCode.ALREADY_EXISTS;
  }

  /** A second restore must not mix an older deletion into what the first has brought back. */
  private void requireNoNamesake(Removed last) throws IOException {
    if (last.getPart().getPath().equals(folder)) {
      Entry there = new Namespace(meta).occupants(List.of(to)).get(0);
      if (there != null && there.getMovedMillis() > last.getRemovedMillis()) {
        throw Namespace.taken(to);
      }
    }
  }

  /** The folders that went with a key may be there again, or be another's. */
  private void restore(Removed key) throws IOException {
    try {
      restore(key.getPart());
    } catch (RoostException e) {
      RemovedPart alone = key.getFolder() && REFUSALS.contains(e.code()) ? fileIn(key) : null;
      if (alone == null) {
        throw e;
      }
      restore(alone);
    }
  }

  private void restore(RemovedPart part) throws IOException {
    String path = part.getPath();
    new Trash(meta)
        .restore(
            part, path.equals(folder) ? to : RoostPaths.child(to, RoostPaths.below(folder, path)));
  }

  private @Nullable RemovedPart fileIn(Removed key) throws IOException {
    RemovedPart part = key.getPart();
    RemovedRequest.Builder request =
        RemovedRequest.newBuilder().setPath(part.getPath()).setFromId(part.getId());
    return meta
        .call(MetaMethods.REMOVED, request.setOnlyKey(true).build())
        .getRemovedList()
        .stream()
        .filter(found -> found.getPart().getId() == part.getId() && !found.getFolder())
        .map(Removed::getPart)
        .findAny()
        .orElse(null);
  }
}
