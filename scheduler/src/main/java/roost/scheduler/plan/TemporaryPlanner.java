package roost.scheduler.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;

/**
 * Plans a stage that reads temporary files. Where those lie depends on which workers wrote them,
 * and so on failures. So they are cut in name order and by their sizes alone, and groups decide
 * only where a task had best run. See journal/stages.md.
 */
final class TemporaryPlanner {
  /** In place of the groups from which other plans guess the cluster's size. */
  private static final long BYTES_FOR_A_GROUP = 512 << 20;

  private static final int MOST_GROUPS = 16_000;

  /** So few always fit one launch, however many extents they have. */
  private static final int MOST_FILES_IN_A_MAP = 64;

  private final boolean splittable;
  private final long share;
  private final @Nullable Sampler sampler;
  private final Spool spool;
  private final List<PlannedTask> maps = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private long files;
  private long bytesCut;

  // The open map.
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<Integer, Long> bytesByGroup = new HashMap<>();
  private long cost;

  private TemporaryPlanner(boolean splittable, long share, @Nullable Sampler sampler, Spool spool) {
    this.splittable = splittable;
    this.share = share;
    this.sampler = sampler;
    this.spool = spool;
  }

  static Plan plan(JobRecord job, Planner.Input input, Planner.MapCount mapCount, Spool spool)
      throws IOException {
    JobSpec spec = job.getSpec();
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    input.walk(inOrder(file -> sizes.accept(file.getData().getSize())));
    long bytes = sizes.getSum();
    long cost = Piece.costOf(bytes, sizes.getCount());
    int groups = Math.clamp(bytes / BYTES_FOR_A_GROUP, 1, MOST_GROUPS);
    int maps = mapCount.of(groups, cost);
    ReduceShape shape = ReduceShape.of(spec, groups, bytes);
    Sampler sampler =
        Planner.needsBoundaries(job, shape.parts())
            ? new Sampler(spec.getSplittable(), bytes, shape.partitions())
            : null;
    TemporaryPlanner planner =
        new TemporaryPlanner(spec.getSplittable(), Math.max(1, cost / maps), sampler, spool);
    input.walk(inOrder(planner::add));
    planner.endMap();
    Planner.checkMaps(planner.maps.size());
    spool.flush();
    Sample sample = sampler == null ? Sample.NONE : Sample.of(job, planner.samples);
    return new Plan(planner.maps, shape, sample, 1, List.of(), spool);
  }

  /** A map has a range of one file, or whole small ones, as most files lie on one worker. */
  private void add(NamedFile file) {
    List<Extent> extents = file.getData().getExtentsList();
    Piece whole =
        Piece.of(
            file, files++, extents.isEmpty() ? Extent.getDefaultInstance() : extents.getFirst());
    long size = whole.bytes();
    long cuts =
        splittable ? Math.clamp((whole.cost() + share / 2) / share, 1, Math.max(1, size)) : 1;
    for (long cut = 0; cut < cuts; cut++) {
      Piece piece = whole.range(edge(size, cut, cuts), edge(size, cut + 1, cuts));
      if (cuts > 1 || pieces.size() == MOST_FILES_IN_A_MAP || cost + piece.cost() / 2 > share) {
        endMap();
      }
      pieces.add(piece);
      cost += piece.cost();
      weigh(extents, piece);
    }
  }

  private static long edge(long size, long cut, long cuts) {
    return size / cuts * cut + Math.min(cut, size % cuts);
  }

  private void weigh(List<Extent> extents, Piece piece) {
    long start = 0;
    for (Extent extent : extents) {
      long end = start + extent.getLength();
      long overlap = Math.min(end, piece.end()) - Math.max(start, piece.start());
      if (overlap > 0) {
        bytesByGroup.merge(Frames.group(extent.getBlock()), overlap, Long::sum);
      }
      start = end;
    }
  }

  private void endMap() {
    int group =
        bytesByGroup.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(PlannedTask.NO_GROUP);
    try {
      maps.addAll(new TaskCutter(group, splittable, spool).cutEvenly(pieces, 1));
      if (sampler != null && !pieces.isEmpty()) {
        samples.add(sampler.sample(group, pieces, bytesCut, spool));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    bytesCut += pieces.stream().mapToLong(Piece::bytes).sum();
    pieces.clear();
    bytesByGroup.clear();
    cost = 0;
  }

  private static FileSink inOrder(Consumer<NamedFile> reader) {
    return () ->
        new FileSink.Collector() {
          private final List<NamedFile> stretch = new ArrayList<>();

          @Override
          public void add(NamedFile file) {
            stretch.add(file);
          }

          @Override
          public void add(byte[] path, long block, long offset, long length) {
            throw new UnsupportedOperationException("Temporary files are walked one by one");
          }

          @Override
          public Runnable finish() {
            return () -> stretch.forEach(reader);
          }
        };
  }
}
