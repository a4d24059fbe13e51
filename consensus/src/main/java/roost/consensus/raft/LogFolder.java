package roost.consensus.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.protocol.RaftGroupId;
import roost.consensus.storage.MemberFolder;
import roost.folders.Syncs;
import roost.folders.Trees;

/** Ratis's files. It syncs their bytes but never their names, so that is done here. */
final class LogFolder {
  static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

  private static final String TERM_FILE = "raft-meta";

  private final MemberFolder.ReplicaFolder replica;
  private final Path group;
  private final Path directory;
  private volatile List<Path> syncedNames = List.of();
  private final AtomicBoolean truncated = new AtomicBoolean();

  LogFolder(MemberFolder.ReplicaFolder replica) {
    this.replica = replica;
    group = replica.raft().resolve(GROUP.getUuid().toString());
    directory = group.resolve("current");
  }

  /** Syncs every directory that Ratis has made, and the one that holds them. */
  void syncPath() throws IOException {
    for (Path made : List.of(directory, group, replica.raft(), replica.path())) {
      Syncs.sync(made);
    }
  }

  void sync() throws IOException {
    Syncs.sync(directory);
  }

  /** Called before each flush of the log. A listing costs far less than a sync. */
  void syncNewSegments() throws IOException {
    List<Path> names = Trees.list(directory);
    if (!names.equals(syncedNames)) {
      sync();
      syncedNames = names;
    }
  }

  /** A truncation may delete a segment and make another of the same name. */
  void noteTruncation() {
    truncated.set(true);
  }

  void syncTruncation() throws IOException {
    if (truncated.getAndSet(false)) {
      sync();
    }
  }

  long bytes() throws IOException {
    long bytes = 0;
    for (Path file : Trees.list(directory)) {
      bytes += Files.size(file);
    }
    return bytes;
  }

  /** Starts an empty log that keeps this one's term and vote. */
  void copyTermTo(LogFolder empty) throws IOException {
    Files.copy(
        directory.resolve(TERM_FILE), Files.createDirectories(empty.directory).resolve(TERM_FILE));
  }
}
