package roost.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import roost.folders.Syncs;
import roost.folders.Trees;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * A member's folder, locked while it is open.
 *
 * <pre>
 * format         the format version and the members' names
 * replica-N/     state/ (RocksDB), raft/ (Ratis) and history; only the highest N counts
 * scratch/       snapshots on their way in or out; emptied at every start
 * set-aside/N/   a whole member's folder with a history that was given up; never read or deleted
 * </pre>
 *
 * State and log share a directory so that one rename replaces both.
 */
public final class MemberFolder implements AutoCloseable {
  private static final String VERSION_LINE = "roost metadata folder, format 1";
  private static final String FORMAT = "format";
  private static final String NEW_FORMAT = "format.new";
  private static final String LOCK = "lock";
  private static final String SET_ASIDE = "set-aside";
  private static final String REPLICA = "replica-";

  private final Path root;
  private final FileChannel lock;
  private long generation;

  /** A database and the log that goes with it. */
  public record ReplicaFolder(Path path) {
    public Path state() {
      return path.resolve("state");
    }

    public Path raft() {
      return path.resolve("raft");
    }

    public Path history() {
      return path.resolve("history");
    }
  }

  private MemberFolder(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Opens or creates the folder. One that is refused is left as it was. */
  public static MemberFolder open(Path folder, Collection<String> members) throws IOException {
    Path root = Files.createDirectories(folder.toAbsolutePath());
    List<String> format = List.of(VERSION_LINE, "members " + String.join(",", members));
    checkFormat(root, format);
    FileChannel lock =
        FileChannel.open(root.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(lock)) {
        throw refusal(root, "is in use by another metadata node. Stop that node first");
      }
      MemberFolder opened = new MemberFolder(root, lock);
      opened.prepare(format);
      return opened;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private static boolean tryLock(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }

  private static void checkFormat(Path root, List<String> expected) throws IOException {
    if (!Files.exists(root.resolve(FORMAT))) {
      if (!replicas(root).isEmpty()) {
        throw refusal(root, "has lost its format file. Empty it, and the leader will refill it");
      }
      return;
    }
    List<String> found =
        new String(Files.readAllBytes(root.resolve(FORMAT)), UTF_8).lines().toList();
    if (found.size() != expected.size() || !found.getFirst().equals(VERSION_LINE)) {
      throw refusal(
          root,
          "has a format that this Roost does not know: it reads only '%s'. Run the Roost that wrote it"
              .formatted(VERSION_LINE));
    }
    if (!found.equals(expected)) {
      throw refusal(
          root,
          "was made for the %s, not the %s. Addresses may change, but names must stay"
              .formatted(found.getLast(), expected.getLast()));
    }
  }

  private static RoostException refusal(Path root, String why) {
    return new RoostException(
        ErrorCode.INVALID, "The folder %s %s. Nothing was changed.".formatted(root, why));
  }

  private void prepare(List<String> format) throws IOException {
    if (!Files.exists(root.resolve(FORMAT))) {
      Syncs.sync(Files.write(root.resolve(NEW_FORMAT), format));
      Files.move(root.resolve(NEW_FORMAT), root.resolve(FORMAT), StandardCopyOption.ATOMIC_MOVE);
      Syncs.syncWithParents(root);
    }
    Trees.delete(scratch());
    Files.createDirectory(scratch());
    List<Path> replicas = replicas(root);
    generation = replicas.stream().mapToLong(MemberFolder::generationOf).max().orElse(1);
    Files.createDirectories(current().state());
    Syncs.sync(current().path());
    Syncs.sync(root);
    for (Path replica : replicas) {
      if (generationOf(replica) < generation) {
        Trees.delete(replica);
      }
    }
  }

  private static List<Path> replicas(Path root) throws IOException {
    return Trees.list(root).stream()
        .filter(path -> path.getFileName().toString().matches(REPLICA + "[0-9]{1,18}"))
        .toList();
  }

  private static long generationOf(Path replica) {
    return Long.parseLong(replica.getFileName().toString().substring(REPLICA.length()));
  }

  public Path scratch() {
    return root.resolve("scratch");
  }

  public synchronized ReplicaFolder current() {
    return new ReplicaFolder(root.resolve(REPLICA + generation));
  }

  /** Keeps the current replica, whose log must be closed, in hard links. Returns where. */
  public synchronized Path setAside(RocksStore state) throws IOException {
    Path staged = scratch().resolve(SET_ASIDE);
    ReplicaFolder copy =
        new ReplicaFolder(Files.createDirectories(staged.resolve(REPLICA + generation)));
    Files.copy(root.resolve(FORMAT), staged.resolve(FORMAT));
    state.flush();
    state.checkpoint(copy.state());
    for (Path part : Trees.list(current().path())) {
      if (!part.equals(current().state())) {
        linkInto(copy.path(), part);
      }
    }
    Syncs.syncTree(staged);
    Path kept = Files.createDirectories(root.resolve(SET_ASIDE)).resolve(Long.toString(generation));
    // A crash may have cut an earlier try short of its promotion.
    Trees.delete(kept);
    Syncs.syncWithParents(Files.move(staged, kept, StandardCopyOption.ATOMIC_MOVE));
    return kept;
  }

  private static void linkInto(Path folder, Path original) throws IOException {
    Path link = folder.resolve(original.getFileName());
    if (Files.isDirectory(original)) {
      Files.createDirectory(link);
      for (Path child : Trees.list(original)) {
        linkInto(link, child);
      }
    } else {
      Files.createLink(link, original);
    }
  }

  /** Makes a replica from the scratch space the current one, durably and in one step. */
  public synchronized void promote(ReplicaFolder staged) throws IOException {
    Syncs.syncTree(staged.path());
    Files.move(
        staged.path(), root.resolve(REPLICA + (generation + 1)), StandardCopyOption.ATOMIC_MOVE);
    generation++;
    Syncs.sync(root);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
