package roost.consensus.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import roost.folders.Syncs;
import roost.folders.Trees;

/**
 * One file of a log that Ratis has not opened yet.
 *
 * @param last the index that its name ends with, or {@link #OPEN}
 */
record Segment(Path file, long first, long last) {
  private static final long OPEN = Long.MAX_VALUE;
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  /** In the log's order. */
  static List<Segment> allIn(Path directory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : Trees.list(directory)) {
      Matcher name = NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        long last = name.group(2) == null ? OPEN : Long.parseLong(name.group(2));
        segments.add(new Segment(file, Long.parseLong(name.group(1)), last));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::first));
    return segments;
  }

  boolean isOpen() {
    return last == OPEN;
  }

  /** The index of the last entry before the end or any damage. */
  long lastReadable() throws IOException {
    if (Files.size(file) == 0) {
      return first - 1;
    }
    int entries =
        LogSegment.readSegmentFile(
            file.toFile(),
            LogSegmentPath.matchLogSegment(file).getStartEnd(),
            SizeInBytes.valueOf(RatisSettings.MAX_ENTRY_BYTES),
            CorruptionPolicy.WARN_AND_RETURN,
            null,
            null);
    return first + entries - 1;
  }

  /**
   * Puts on disk whatever a read gives now. After a failed write, Linux keeps the new bytes in its
   * cache as if they were written, and no later sync says otherwise.
   */
  void writeAfresh(Path draft) throws IOException {
    // Not Files.copy, which may share the old blocks.
    Syncs.sync(Files.write(draft, Files.readAllBytes(file)));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Completes a truncation that has cut the file, but not renamed it. */
  void endAt(long index) throws IOException {
    if (index < first) {
      Files.delete(file);
    } else if (!isOpen() && index < last) {
      Files.move(file, file.resolveSibling("log_%s-%s".formatted(first, index)));
    }
  }
}
