package roost.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import roost.client.cluster.RoostPaths;
import roost.wire.Asker;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Purge;
import roost.wire.proto.Purged;
import roost.wire.proto.Remove;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPage;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.RemovedRequest;
import roost.wire.proto.Restore;

/** What has been removed and can still be brought back, by the paths that it had. Thread-safe. */
public final class Trash {
  private static final String MARKED =
      """
      . The metadata has lost changes, so imports now leave this path out. Check its spelling. \
      If its files had another path before those changes, purge that one too""";

  /** Receives a listing. */
  public interface Visitor {
    void visit(Removed removed) throws IOException;
  }

  private final MetaClient meta;

  Trash(MetaClient meta) {
    this.meta = meta;
  }

  /**
   * Lists, oldest first, what was removed at or below the path, and what went from there along with
   * a folder above it.
   */
  public void list(String path, Visitor visitor) throws IOException {
    listAll(
        path,
        removed -> {
          if (!removed.getUnlisted()) {
            visitor.visit(removed);
          }
        });
  }

  /** The same, with the folders without files that S3 and Hadoop clients have removed. */
  public void listAll(String path, Visitor visitor) throws IOException {
    listFrom(0, RoostPaths.normalize(path), visitor);
  }

  private void listFrom(long id, String path, Visitor visitor) throws IOException {
    RemovedRequest.Builder request = RemovedRequest.newBuilder().setPath(path).setFromId(id);
    do {
      RemovedPage page = meta.call(MetaMethods.REMOVED, request.build());
      for (Removed removed : page.getRemovedList()) {
        visitor.visit(removed);
      }
      request.setFromId(page.getNextId());
    } while (request.getFromId() != 0);
  }

  /** What last went from this path, alone or with a folder above it. */
  public RemovedPart latest(String path) throws IOException {
    return latestFrom(0, RoostPaths.normalize(path));
  }

  private RemovedPart latestFrom(long id, String wanted) throws IOException {
    RemovedPart.Builder latest = RemovedPart.newBuilder();
    listFrom(
        id,
        wanted,
        removed -> {
          if (!removed.getUnlisted() && removed.getPart().getPath().equals(wanted)) {
            latest.mergeFrom(removed.getPart());
          }
        });
    if (latest.getId() == 0) {
      throw new RoostException(
          ErrorCode.NOT_FOUND, wanted + " is not in the trash. `roost trash` lists what is");
    }
    return latest.build();
  }

  /** Brings it back in one step, with its owners and times. Never overwrites. */
  public void restore(RemovedPart part, String to) throws IOException {
    Restore.Builder restore = Restore.newBuilder().setPart(part).setTo(RoostPaths.normalize(to));
    meta.mutate(Command.newBuilder().setRestore(restore));
  }

  /**
   * The same for what last went from this path, even if others remove and restore meanwhile. A
   * folder that an S3 client deleted key by key comes back in as many steps.
   */
  public void restoreLatest(String path, String to) throws IOException {
    String folder = RoostPaths.normalize(path);
    List<Removed> all = new ArrayList<>();
    listAll(folder, all::add);
    List<Removed> keys = DeletedKeys.lastOf(folder, all);
    if (!keys.isEmpty()) {
      new KeyRestore(meta, folder, RoostPaths.normalize(to)).run(keys);
      return;
    }
    Restore.Builder restore = Restore.newBuilder().setTo(RoostPaths.normalize(to));
    while (true) {
      RemovedPart part = latest(folder);
      try {
        // The log can't search a large trash in one step, but it notices any change at the path.
        meta.mutate(
            Command.newBuilder().setRestore(restore.setPart(part)),
            Asker.CALLER.onlyIf(() -> requireLatest(part)));
        return;
      } catch (RoostException e) {
        if (e.code() != ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
    }
  }

  private void requireLatest(RemovedPart part) throws IOException {
    if (!latestFrom(part.getId(), part.getPath()).equals(part)) {
      throw new RoostException(ErrorCode.NOT_FOUND, part.getPath() + " has been removed again");
    }
  }

  void remove(String path, boolean recursive) throws IOException {
    Remove.Builder remove = Remove.newBuilder().setPath(RoostPaths.normalize(path));
    meta.mutate(Command.newBuilder().setRemove(remove.setRecursive(recursive).setToTrash(true)));
  }

  /**
   * As {@link RoostClient#purge}, and returns the ids of the snapshots that it has changed. One
   * step, unless the trash holds many thousands of removals.
   */
  public Set<Long> purge(String path, boolean recursive) throws IOException {
    Purge.Builder purge =
        Purge.newBuilder()
            .setPath(RoostPaths.normalize(path))
            .setRecursive(recursive)
            .setRefuseIfBelow(true);
    Set<Long> snapshots = new TreeSet<>();
    boolean changed = false;
    boolean marked = false;
    String doubtful = "";
    do {
      Purged purged;
      try {
        purged = meta.mutate(Command.newBuilder().setPurge(purge)).getPurged();
      } catch (RoostException e) {
        throw changed ? unfinished(path, "purged", e) : e;
      }
      if (!purged.getRefusal().isEmpty()) {
        throw new RoostException(
            ErrorCode.INTERNAL,
            "%s is gone, but the trash keeps what was removed from there earlier. %s"
                .formatted(path, purged.getRefusal()));
      }
      changed |= purged.getAny();
      marked |= purged.getMarked();
      snapshots.addAll(purged.getSnapshotsList());
      doubtful = doubtful.isEmpty() ? purged.getDoubtful() : doubtful;
      purge.setFromId(purged.getNextId());
    } while (purge.getFromId() != 0);
    if (!doubtful.isEmpty()) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          """
          %s is gone, but the trash keeps %s, which may be from there: it was removed before the \
          upgrade, and its folder has since been moved or removed. If so, purge it by that path. \
          Check the other removals of that time too, with `roost trash`\
          """
              .formatted(path, doubtful));
    }
    if (!changed) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          path + " does not exist, and is not in the trash" + (marked ? MARKED : ""));
    }
    return snapshots;
  }

  /** The other codes promise that nothing changed. */
  static RoostException unfinished(String path, String done, RoostException cause) {
    boolean refused = cause.code() == ErrorCode.DENIED || cause.code() == ErrorCode.INVALID;
    return new RoostException(
        refused ? ErrorCode.INTERNAL : ErrorCode.OUTCOME_UNKNOWN,
        "Only a part of %s is known to be %s. %s".formatted(path, done, reasonOf(cause)),
        cause);
  }

  /** For the refusal of one step among others that have changed something. */
  static String reasonOf(RoostException refusal) {
    return String.valueOf(refusal.getMessage()).replaceAll(" Nothing was changed\\.?", "");
  }
}
