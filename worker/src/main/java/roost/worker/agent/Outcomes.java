package roost.worker.agent;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;

/** What a new scheduler must be told of one job's ended attempts. Not thread-safe. */
public final class Outcomes {
  /** Far longer than a live scheduler takes to log a result, which commits its blocks. */
  private static final int KEEP_BLOCKS_SECONDS = 120;

  private final List<TaskResult> mapOutputs = new ArrayList<>();
  private final Map<AttemptId, AttemptEnded> toRepeat = new LinkedHashMap<>();
  private final List<AttemptEnded> unsent = new ArrayList<>();
  private final Map<Long, Integer> keepSecondsByBlock = new LinkedHashMap<>();

  /** Notes an end. {@code shuffled} says that its output is held by the shuffle. */
  public void add(AttemptEnded ended, boolean shuffled) {
    unsent.add(ended);
    if (!ended.hasResult()) {
      return;
    }
    TaskResult result = ended.getResult();
    if (shuffled) {
      mapOutputs.add(result.toBuilder().setUsage(ended.getUsage()).build());
    }
    if (!shuffled || result.getFilesCount() > 0) {
      // A scheduler may die before it logs a result. The usage is left out, so as to count once.
      toRepeat.put(ended.getAttempt(), ended.toBuilder().clearUsage().clearLog().build());
    }
    for (NamedFile file : result.getFilesList()) {
      for (Extent extent : file.getData().getExtentsList()) {
        keepSecondsByBlock.put(extent.getBlock(), KEEP_BLOCKS_SECONDS);
      }
    }
  }

  public List<TaskResult> mapOutputs() {
    return mapOutputs;
  }

  /** Returns the ends that no session has been given. */
  public List<AttemptEnded> takeUnsent() {
    List<AttemptEnded> ends = List.copyOf(unsent);
    unsent.clear();
    return ends;
  }

  /** Returns the ends that a new session would be given. */
  public List<AttemptEnded> forNewSession() {
    Map<AttemptId, AttemptEnded> ends = new LinkedHashMap<>(toRepeat);
    unsent.forEach(ended -> ends.put(ended.getAttempt(), ended));
    return List.copyOf(ends.values());
  }

  public Set<Long> blocksToKeep() {
    return new LinkedHashSet<>(keepSecondsByBlock.keySet());
  }

  /** Call for each second with a scheduler attached. */
  public void age() {
    keepSecondsByBlock.replaceAll((_, seconds) -> seconds - 1);
    keepSecondsByBlock.values().removeIf(seconds -> seconds == 0);
  }
}
