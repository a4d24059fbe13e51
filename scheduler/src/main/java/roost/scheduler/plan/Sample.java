package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import roost.wire.Frames;
import roost.wire.proto.FileData;
import roost.wire.proto.JobRecord;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;

/**
 * The tasks that sample a job's keys, and what each of their keys stands for.
 *
 * @param hits for each window of each task in turn, how often it was drawn
 */
public record Sample(List<PlannedTask> tasks, List<Integer> hits) {
  static final Sample NONE = new Sample(List.of(), List.of());

  /** More than a task's windows cost, so that the check starts before them. */
  private static final long CHECK_COST = 4 << 20;

  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** A window whose keys reach past so many others has no neighbours to be compared with. */
  private static final int MOST_SPANNED = 32;

  /** Its keys are in order. */
  private record Window(List<ByteString> keys, int hits, double output) {
    void addTo(WeightedKeys weighted, double outputPerByte) {
      keys.forEach(key -> weighted.add(key, hits * outputPerByte / keys.size()));
    }
  }

  /** Joins the parts of a job's sample. Its check needs a task, even with nothing to sample. */
  static Sample of(JobRecord job, List<Sample> parts) {
    Sample all = join(Stream.concat(Stream.of(ofCheck(job)), parts.stream()).toList());
    return all.tasks.isEmpty()
        ? new Sample(List.of(PlannedTask.withoutInput(CHECK_COST)), List.of())
        : all;
  }

  /**
   * The first task runs the job's check, and all maps wait for it. So it gets no window, and runs
   * where the largest of the job's files is stored. See journal/table-reading.md.
   */
  private static Sample ofCheck(JobRecord job) {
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

  private static Sample join(List<Sample> parts) {
    return new Sample(
        parts.stream().flatMap(part -> part.tasks.stream()).toList(),
        parts.stream().flatMap(part -> part.hits.stream()).toList());
  }

  public int keysPerWindow() {
    return Math.ceilDiv(WeightedKeys.MOST_KEYS, Math.max(1, hits.size()));
  }

  /**
   * Each window stands for as many input bytes, and weighs what those give as output.
   *
   * @param results one for each task, in order
   */
  public WeightedKeys weigh(List<TaskResult> results) {
    return weigh(results, hits.iterator());
  }

  /** The same for any of the tasks, with each window taken to be drawn once. */
  public static WeightedKeys weighSome(List<TaskResult> results) {
    return weigh(results, Stream.generate(() -> 1).iterator());
  }

  /** About how many bytes of map output a byte of the input gives. */
  public static double outputPerByte(List<TaskResult> results) {
    return results.stream()
        .flatMap(result -> result.getOutputPerByteList().stream())
        .mapToDouble(Float::doubleValue)
        .average()
        .orElse(1);
  }

  private static WeightedKeys weigh(List<TaskResult> results, Iterator<Integer> hits) {
    List<Window> windows = windowsOf(results, hits);
    WeightedKeys weighted = new WeightedKeys();
    List<Window> narrow = new ArrayList<>();
    for (int i = 0; i < windows.size(); i++) {
      Window window = windows.get(i);
      Window later = windows.get(Math.min(i + MOST_SPANNED, windows.size() - 1));
      if (window.hits == 1 && ORDER.compare(window.keys.getLast(), later.keys.getFirst()) < 0) {
        narrow.add(window);
      } else {
        window.addTo(weighted, window.output);
      }
    }
    double[] outputs = Yields.smooth(narrow.stream().mapToDouble(Window::output).toArray());
    for (int i = 0; i < outputs.length; i++) {
      narrow.get(i).addTo(weighted, outputs[i]);
    }
    return weighted;
  }

  /** Those that have keys, by their least. */
  private static List<Window> windowsOf(List<TaskResult> results, Iterator<Integer> hits) {
    List<Window> windows = new ArrayList<>();
    for (TaskResult result : results) {
      int start = 0;
      for (int split = 0; split < result.getKeysPerSplitCount(); split++) {
        int end = start + result.getKeysPerSplit(split);
        List<ByteString> keys = result.getSampledKeysList().subList(start, end);
        double output = split < result.getOutputPerByteCount() ? result.getOutputPerByte(split) : 1;
        windows.add(new Window(keys.stream().sorted(ORDER).toList(), hits.next(), output));
        start = end;
      }
    }
    windows.removeIf(window -> window.keys.isEmpty());
    windows.sort(Comparator.comparing(window -> window.keys.getFirst(), ORDER));
    return windows;
  }
}
