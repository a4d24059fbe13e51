package roost.consensus.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import roost.consensus.storage.MemberFolder;
import roost.folders.Syncs;
import roost.folders.Trees;

/**
 * Ratis's files. It syncs their bytes but never their names, and takes any damage at their end for
 * a torn write. Both are made up for here.
 */
final class LogFolder {
  static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

  private static final String TERM_FILE = "raft-meta";
  private static final String MEMBERS_FILE = "raft-meta.conf";
  private static final long NONE = Long.MAX_VALUE;

  private final MemberFolder.ReplicaFolder replica;
  private final Path group;
  private final Path directory;
  private volatile List<Path> syncedNames = List.of();
  private final SyncMark mark;
  private long marked;
  private long truncatedFrom = NONE;

  LogFolder(MemberFolder.ReplicaFolder replica) {
    this.replica = replica;
    group = replica.raft().resolve(GROUP.getUuid().toString());
    directory = group.resolve("current");
    mark = new SyncMark(replica.path().resolve("synced"));
  }

  /** Leaves a log that is whole and on disk, for Ratis to open. Throws if an entry is lost. */
  synchronized void prepare(long applied) throws IOException {
    Files.createDirectories(replica.raft());
    List<Segment> segments = Files.exists(directory) ? Segment.allIn(directory) : List.of();
    OptionalLong synced = mark.read();
    for (Segment segment : segments) {
      if (segment.last() > synced.orElse(-1)) {
        segment.writeAfresh(replica.path().resolve("segment.new"));
      }
    }
    marked = LogCheck.keepWholeRun(segments, applied, synced.orElse(closedUpTo(segments)));
    // It has no checksum, and only repeats the names that Ratis is given.
    Files.deleteIfExists(directory.resolve(MEMBERS_FILE));
    if (!segments.isEmpty()) {
      sync();
    }
    mark.create(marked);
  }

  private static long closedUpTo(List<Segment> segments) {
    return segments.stream()
        .mapToLong(segment -> segment.isOpen() ? segment.first() - 1 : segment.last())
        .max()
        .orElse(-1);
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

  /** Comes before the truncation, which a crash may leave in any state. */
  synchronized void markTruncation(long from) throws IOException {
    truncatedFrom = Math.min(truncatedFrom, from);
    if (marked >= from) {
      marked = from - 1;
      mark.update(marked);
    }
  }

  /** Comes after Ratis has synced the entry, and before anyone is told so. */
  synchronized void markSynced(long index) throws IOException {
    if (index <= marked) {
      return;
    }
    // A truncation may have deleted a segment and made another of the same name.
    if (index >= truncatedFrom) {
      sync();
      truncatedFrom = NONE;
    }
    mark.update(index);
    marked = index;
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
