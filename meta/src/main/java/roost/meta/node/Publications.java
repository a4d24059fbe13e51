package roost.meta.node;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.blocks.Catalog;
import roost.meta.jobs.JobRecords;
import roost.meta.leader.Controller;
import roost.meta.namespace.OpenUploads;
import roost.meta.rules.Published;
import roost.wire.RoostException;
import roost.wire.proto.BlockIds;
import roost.wire.proto.CompleteUpload;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.FileData;

/**
 * Holds back the commands that acknowledge bytes which were committed earlier, until those have
 * three copies again. See journal/bugs/acknowledged-on-dead-holders.md. Thread-safe.
 */
final class Publications {
  /** A job that waits keeps its space, which may be the very room that repair lacks. */
  private static final Duration LONGEST_WAIT_FOR_ROOM = Duration.ofMinutes(2);

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  private record Output(Set<Long> blocks, long hopefulMillis, long askedMillis) {}

  private final Term term;
  private final ReplicatedLog log;

  /** By run. A scheduler asks again and again, and its output may have millions of files. */
  private final Map<Long, Output> waiting = new ConcurrentHashMap<>();

  Publications(Term term, ReplicatedLog log) {
    this.term = term;
    this.log = log;
  }

  /**
   * Why a command can't be logged yet. New files have their own check, {@link Proposer.Entrance}.
   */
  Optional<Failure> obstacleTo(Published published) throws IOException {
    return switch (published) {
      case Published.Nothing _, Published.NewFiles _ -> Optional.empty();
      case Published.JobOutput(long run) -> obstacleToSuccess(run);
      case Published.Upload(CompleteUpload request) -> {
        requireCopies(request);
        yield Optional.empty();
      }
    };
  }

  /** The refusal makes a client ask again, for as long as its patience lasts. */
  private void requireCopies(CompleteUpload request) throws RoostException {
    Set<Long> blocks = new HashSet<>();
    boolean doubtful;
    boolean secure;
    try (View.Snapshot snapshot = log.readLatest()) {
      List<FileData> parts = OpenUploads.joinedBy(request, snapshot);
      parts.forEach(part -> addBlocks(part, blocks));
      // In this order, since the reports that count the copies may have shown a loss.
      secure = term.call(leader -> leader.secure(blocks));
      doubtful =
          !parts.isEmpty() && request.getUpload() <= term.losses().lastDoubtfulUpload(snapshot);
    }
    if (doubtful) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "The metadata was restored or recovered while this upload was open. Begin it again");
    }
    if (!secure) {
      throw heldBack("Some parts of the upload", blocks);
    }
  }

  /** For a repeated write, which has found too few copies of the saved file. */
  Empty requireCopies(BlockIds request) throws RoostException, InterruptedException {
    // Its sender may have met a death that this leader has yet to notice.
    term.awaitFreshReports();
    Set<Long> blocks = new HashSet<>(request.getBlocksList());
    try (View.Snapshot snapshot = log.readLatest()) {
      Catalog catalog = new Catalog(snapshot);
      blocks.removeIf(block -> !catalog.hasLiveBytes(block));
    }
    if (!term.call(leader -> leader.secure(blocks))) {
      throw heldBack("Some bytes of the saved file", blocks);
    }
    return Empty.getDefaultInstance();
  }

  private RoostException heldBack(String subject, Set<Long> blocks) {
    String why = term.call(leader -> leader.whyInsecure(blocks));
    return RoostException.heldBack(subject + " have fewer than three copies. " + why);
  }

  /** Its code is UNAVAILABLE while the job should wait. */
  private Optional<Failure> obstacleToSuccess(long run) throws IOException {
    long now = term.call(Controller::nowMillis);
    waiting.values().removeIf(each -> now - each.askedMillis > LONGEST_PAUSE.toMillis());
    Output known = waiting.remove(run);
    Set<Long> blocks = known == null ? blocksOfOutput(run) : known.blocks;
    if (term.call(leader -> leader.secure(blocks))) {
      return Optional.empty();
    }
    long hopeful =
        known == null || term.call(Controller::roomNeeds).isEmpty() ? now : known.hopefulMillis;
    if (now - hopeful > LONGEST_WAIT_FOR_ROOM.toMillis()) {
      return obstacle(
          ErrorCode.NO_SPACE,
          "The job's output has lost copies, and there is no room to repair it. Free some space, and run it again");
    }
    waiting.put(run, new Output(blocks, hopeful, term.call(Controller::nowMillis)));
    return obstacle(
        ErrorCode.UNAVAILABLE,
        "The output has lost copies, and waits for three. "
            + term.call(leader -> leader.whyInsecure(blocks)));
  }

  private static Optional<Failure> obstacle(ErrorCode code, String message) {
    return Optional.of(new RoostException(code, message).failure());
  }

  private Set<Long> blocksOfOutput(long run) throws IOException {
    Set<Long> blocks = new HashSet<>();
    try (View.Snapshot snapshot = log.readLocal()) {
      new JobRecords(snapshot).readOutput(run, file -> addBlocks(file, blocks));
    }
    return blocks;
  }

  private static void addBlocks(FileData file, Set<Long> blocks) {
    file.getExtentsList().forEach(extent -> blocks.add(extent.getBlock()));
  }
}
