package roost.consensus.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every setting in which we differ from Ratis's defaults. */
final class RatisSettings {
  static final int MAX_COMMAND_BYTES = 32 << 20;
  static final int MOST_PROPOSALS = 4096;
  static final int MOST_PROPOSED_BYTES = 2 * MAX_COMMAND_BYTES;

  static final int MAX_ENTRY_BYTES = MAX_COMMAND_BYTES + 1024;

  private RatisSettings() {}

  static RaftProperties of(Path storage, Limits limits) {
    RaftProperties settings = new RaftProperties();
    RaftConfigKeys.Rpc.setType(settings, new Transport.Type());
    RaftServerConfigKeys.setStorageDir(settings, List.of(storage.toFile()));

    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(1000));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(1500));
    // A leader that stepped down may have the only log that can win, so it must stand again soon.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, millis(2000));
    // Ratis would close itself after a pause of 60 s. Nothing here trusts a clock, so none harms.
    RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(36_500, TimeUnit.DAYS));

    // Proposer's limits come first. These are only a backstop, with room for rounding.
    RaftServerConfigKeys.Write.setElementLimit(settings, 2 * MOST_PROPOSALS);
    RaftServerConfigKeys.Write.setByteLimit(settings, SizeInBytes.valueOf("16GB"));
    // A full queue would hold the server's lock, so a leader with a hung disk could not step down.
    Log.setQueueElementLimit(settings, 4 * MOST_PROPOSALS);
    Log.setQueueByteLimit(settings, SizeInBytes.valueOf(4L * MOST_PROPOSED_BYTES));

    // No call id is ever sent twice: retries are the state machine's business.
    RaftServerConfigKeys.RetryCache.setExpiryTime(settings, millis(100));

    Log.Appender.setBufferByteLimit(settings, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.setWriteBufferSize(settings, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 8L));
    Log.setSegmentSizeMax(settings, SizeInBytes.valueOf(limits.segmentBytes()));
    Log.setPreallocatedSize(settings, SizeInBytes.ONE_MB);
    Log.setSegmentCacheNumMax(settings, 3);
    Log.setSegmentCacheSizeMax(settings, SizeInBytes.valueOf("64MB"));
    // A crash can tear the last write. Ratis then cuts the log there, if LogCheck agrees.
    Log.setCorruptionPolicy(settings, Log.CorruptionPolicy.WARN_AND_RETURN);
    Log.setForceSyncNum(settings, 1024);
    Log.setAppendEntriesComposeEnabled(settings, false);
    // A logged commit index costs a second sync per commit, and no start trusts its folder anyway.
    Log.setLogMetadataEnabled(settings, false);

    // Ratis asks after every batch, and Trimmer says when.
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(settings, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(settings, 1);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(settings, false);
    Log.setPurgeUptoSnapshotIndex(settings, true);
    Log.setPurgeGap(settings, 1);
    return settings;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
