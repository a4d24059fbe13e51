package roost.scheduler.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;
import roost.wire.proto.FileStart;
import roost.wire.proto.InputSplit;

/** A job's tasks. Closing it frees its scratch file, after which splits can't be read. */
public final class Plan implements AutoCloseable {
  private final List<PlannedTask> maps;
  private final ReduceShape shape;
  private final Sample sample;
  private final double keyShare;
  private final List<FileStart> probes;
  private final Spool spool;
  private final long fingerprint;
  private final Map<Integer, List<PlannedTask>> mapsByFileStarts = new HashMap<>();

  Plan(
      List<PlannedTask> maps,
      ReduceShape shape,
      Sample sample,
      double keyShare,
      List<FileStart> probes,
      Spool spool) {
    this.probes = probes;
    this.keyShare = keyShare;
    this.maps = List.copyOf(maps);
    this.shape = shape;
    this.sample = sample;
    this.spool = spool;
    long hash = shape.parts();
    for (PlannedTask map : maps) {
      hash = (hash * 31 + map.cost()) * 0x9e3779b97f4a7c15L + map.label().hashCode();
      for (int group : map.starts().groups()) {
        mapsByFileStarts.computeIfAbsent(group, _ -> new ArrayList<>()).add(map);
      }
    }
    this.fingerprint = hash;
  }

  /** Stands in for the plan of a job that could not be planned. */
  public static Plan empty() {
    return new Plan(
        List.of(),
        ReduceShape.withoutInput(0),
        Sample.NONE,
        1,
        List.of(),
        new Spool(Path.of(""), 0));
  }

  public List<PlannedTask> maps() {
    return maps;
  }

  /** Before any part is cut into pieces. */
  public int reduces() {
    return shape.parts();
  }

  public ReduceShape shape() {
    return shape;
  }

  /** The share of their cells' keys that a kept pipeline's maps give, to cut its parts from. */
  public double keyShare() {
    return keyShare;
  }

  /** For a kept pipeline: files that each stand for an equal share of the input. */
  public List<FileStart> probes() {
    return probes;
  }

  /** Tells plans apart that cut the input differently. */
  public long fingerprint() {
    return fingerprint;
  }

  /** Has no tasks unless the job still needs range boundaries. */
  public Sample sample() {
    return sample;
  }

  /**
   * A split of the input file that starts at this address, or null if there is none. An empty file
   * has block -1, and its rank as the offset. This may read the scratch folder.
   */
  public @Nullable InputSplit findFile(long block, long offset) throws IOException {
    for (PlannedTask map : mapsByFileStarts.getOrDefault(Frames.group(block), List.of())) {
      InputSplit split = map.findFile(block, offset);
      if (split != null) {
        return split;
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
