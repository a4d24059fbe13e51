package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import roost.wire.Frames;
import roost.wire.proto.Boundaries;
import roost.wire.proto.FileData;
import roost.wire.proto.JobRecord;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;

/**
 * The tasks that sample a job's keys, and the way from their keys to range boundaries.
 *
 * @param hits for each window of each task in turn, how often it was drawn
 */
public record Sample(List<PlannedTask> tasks, List<Integer> hits) {
  static final Sample NONE = new Sample(List.of(), List.of());

  /** A prefix of a key divides keys too, and keeps the job's record small. */
  private static final int MOST_KEY_BYTES = 256;

  /** All keys are held and sorted on the leader. */
  private static final int MOST_KEYS = 400_000;

  /** More than a task's windows cost, so that the check starts before them. */
  private static final long CHECK_COST = 4 << 20;

  private record WeightedKey(ByteString key, double weight) {}

  /**
   * The first task runs the job's check, and all maps wait for it. So it gets no window, and runs
   * where the largest of the job's files is stored. See journal/table-reading.md.
   */
  static Sample ofCheck(JobRecord job) {
    if (job.getSpec().getReferencesCount() == 0) {
      return NONE;
    }
    return job.getStagedList().stream()
        .filter(file -> !file.getPath().equals(job.getSpec().getJar()))
        .map(NamedFile::getData)
        .filter(file -> file.getExtentsCount() > 0)
        .max(Comparator.comparingLong(FileData::getSize))
        .map(
            file ->
                PlannedTask.withoutInput(
                    Frames.group(file.getExtents(0).getBlock()), CHECK_COST + file.getSize()))
        .map(task -> new Sample(List.of(task), List.of()))
        .orElse(NONE);
  }

  static Sample join(List<Sample> parts) {
    return new Sample(
        parts.stream().flatMap(part -> part.tasks.stream()).toList(),
        parts.stream().flatMap(part -> part.hits.stream()).toList());
  }

  public int keysPerWindow() {
    return Math.ceilDiv(MOST_KEYS, Math.max(1, hits.size()));
  }

  /**
   * Cuts the sampled keys into ranges of even weight. Each window stands for as many input bytes,
   * and weighs what those give as output. Equal boundaries collapse, so there may be fewer ranges.
   *
   * @param results one for each task, in order
   */
  public Boundaries boundaries(List<TaskResult> results, int reduces) {
    List<WeightedKey> keys = weigh(results);
    keys.sort(
        Comparator.comparing(WeightedKey::key, ByteString.unsignedLexicographicalComparator()));
    double weightLeft = keys.stream().mapToDouble(WeightedKey::weight).sum();
    Boundaries.Builder boundaries = Boundaries.newBuilder();
    double inRange = 0;
    ByteString previous = ByteString.EMPTY;
    for (WeightedKey each : keys) {
      int rangesLeft = reduces - boundaries.getKeysCount();
      boolean full = inRange > 0 && inRange + each.weight / 2 >= weightLeft / rangesLeft;
      if (rangesLeft > 1 && full && !each.key.equals(previous)) {
        boundaries.addKeys(each.key);
        weightLeft -= inRange;
        inRange = 0;
      }
      inRange += each.weight;
      previous = each.key;
    }
    return boundaries.build();
  }

  private List<WeightedKey> weigh(List<TaskResult> results) {
    List<WeightedKey> weighted = new ArrayList<>();
    Iterator<Integer> windows = hits.iterator();
    for (TaskResult result : results) {
      Iterator<ByteString> keys = result.getSampledKeysList().iterator();
      for (int split = 0; split < result.getKeysPerSplitCount(); split++) {
        int count = result.getKeysPerSplit(split);
        double output = split < result.getOutputPerByteCount() ? result.getOutputPerByte(split) : 1;
        double weight = windows.next() * output / count;
        for (int i = 0; i < count; i++) {
          ByteString key = keys.next();
          weighted.add(
              new WeightedKey(key.substring(0, Math.min(key.size(), MOST_KEY_BYTES)), weight));
        }
      }
    }
    return weighted;
  }
}
