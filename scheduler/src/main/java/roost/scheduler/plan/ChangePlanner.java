package roost.scheduler.plan;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import roost.wire.MapInputs;
import roost.wire.proto.Carry;
import roost.wire.proto.Generation;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.KeptInput;
import roost.wire.proto.KeptMap;
import roost.wire.proto.MapInput;

/**
 * Plans a job from its {@link Base}, with work for what has changed and none for any other file.
 * The base's maps run again on their inventories, less what has gone, and new maps read what has
 * come. See journal/catalogue.md.
 */
public final class ChangePlanner {
  /** Each map is sent the paths that may concern it. Beyond this, a whole plan sends less. */
  private static final long MOST_CHARS_OF_GONE_PATHS = 256 << 20;

  private static final long MOST_CHARS_FOR_A_MAP = 2 << 20;

  /** Running the maps now and then renews what they use, which would otherwise expire. */
  private static final long LONGEST_RECALL_MILLIS = Duration.ofDays(7).toMillis();

  private final JobRecord job;
  private final Base base;
  private final List<String> goneAnywhere = new ArrayList<>();
  private final Map<Integer, List<String>> goneByGroup = new HashMap<>();

  private ChangePlanner(JobRecord job, Base base) {
    this.job = job;
    this.base = base;
    for (Base.Gone gone : base.gone()) {
      if (gone.groups().isEmpty()) {
        goneAnywhere.add(gone.path());
      }
      gone.groups()
          .forEach(
              group -> goneByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(gone.path()));
    }
  }

  /**
   * Plans the whole input instead if so much has changed that another kept shuffle may suit better.
   *
   * @param whole also walked later, if a task asks for a file that nothing else can find
   */
  public static Plan plan(Planner planner, JobRecord job, Base base, Planner.Input whole)
      throws IOException {
    Plan added = planner.plan(onlyForMaps(job), base.added());
    Plan plan =
        new ChangePlanner(job, base).extend(added, () -> planner.plan(onlyForMaps(job), whole));
    if (plan != null) {
      return plan;
    }
    added.close();
    return planner.plan(job, whole);
  }

  /** Gets neither a sample nor probes. */
  private static JobRecord onlyForMaps(JobRecord job) {
    return job.toBuilder()
        .setSpec(job.getSpec().toBuilder().clearKeptForm().clearRangePartitioned())
        .build();
  }

  private @Nullable Plan extend(Plan added, Plan.Maker whole) {
    JobSpec spec = job.getSpec();
    KeptInput input = job.getKeptInput();
    Generation generation = base.generation();
    MapInput before =
        MapInputs.sum(generation.getMapsList().stream().map(KeptMap::getInput).toList());
    long cost = input.getBytes() + input.getFiles() * Piece.FILE_COST;
    // A group whose last file has gone still counts. The maps' results show if that mattered.
    Set<Integer> groups = groupsOf(generation.getMapsList());
    added.maps().stream()
        .map(PlannedTask::group)
        .filter(group -> group != PlannedTask.NO_GROUP)
        .forEach(groups::add);
    ReduceShape shape = ReduceShape.of(spec, groups.size(), input.getBytes());
    // Carried maps have little to do, and every home hears of each, so one for a group is enough.
    int wanted =
        spec.hasMaps()
            ? spec.getMaps()
            : Planner.defaultMaps(groups.size() / Planner.MAPS_PER_GROUP, cost);
    List<List<KeptMap>> carried = merged(cost / wanted);
    if (2 * added.maps().stream().mapToLong(PlannedTask::cost).sum() > cost
        || 2 * cost < costOf(before)
        || shape.parts() == 0
        || shape.partitions() > 2 * generation.getPartitionsWanted()
        || sendsTooMuch(carried)) {
      return null;
    }
    double keyShare =
        WeightedKeys.shareOfCellKeys(input.getFiles(), input.getBytes(), shape.partitions());
    List<PlannedTask> maps = new ArrayList<>();
    added.maps().forEach(map -> maps.add(map.carrying(Carry::getDefaultInstance)));
    carried.forEach(earlier -> maps.add(task(earlier)));
    boolean needsUpkeep =
        spec.getKeyRangesCount() == 0
            && (before.getLeansOnMirrors()
                || job.getSubmittedMillis() - generation.getMillis() > LONGEST_RECALL_MILLIS);
    GenerationSummary summary = base.summary();
    boolean sameSize =
        before.getFiles() == input.getFiles() && before.getBytes() == input.getBytes();
    boolean recalls =
        summary != null && sameSize && summary.getKeyShare() == keyShare && !needsUpkeep;
    Plan.Start start =
        new Plan.Start(
            generation.getLayout(),
            generation.getPartitionsWanted(),
            before,
            recalls ? WeightedKeys.within(spec, requireNonNull(summary)) : null);
    Sample check =
        Planner.needsBoundaries(job, shape.parts()) ? Sample.of(job, List.of()) : Sample.NONE;
    return new Plan(maps, shape, check, keyShare, start, added, whole);
  }

  /** Those in which the maps have stored bytes. */
  public static Set<Integer> groupsOf(List<KeptMap> maps) {
    return maps.stream()
        .filter(map -> map.getInput().getBytes() > 0)
        .map(KeptMap::getGroup)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Each night adds small maps, which join others of their group. */
  private List<List<KeptMap>> merged(long usualCost) {
    List<List<KeptMap>> tasks = new ArrayList<>();
    List<KeptMap> open = new ArrayList<>();
    long cost = 0;
    long files = 0;
    Comparator<KeptMap> order =
        Comparator.comparingInt(KeptMap::getGroup).thenComparingLong(map -> costOf(map.getInput()));
    for (KeptMap map : base.generation().getMapsList().stream().sorted(order).toList()) {
      cost += costOf(map.getInput());
      files += map.getInput().getFiles();
      if (open.isEmpty()
          || open.getFirst().getGroup() != map.getGroup()
          || cost > usualCost + usualCost / 2
          || files > TaskCutter.MOST_FILES) {
        open = new ArrayList<>();
        tasks.add(open);
        cost = costOf(map.getInput());
        files = map.getInput().getFiles();
      }
      open.add(map);
    }
    return tasks;
  }

  private boolean sendsTooMuch(List<List<KeptMap>> carried) {
    long anywhere = charsOf(goneAnywhere);
    LongSummaryStatistics chars =
        carried.stream()
            .mapToLong(maps -> anywhere + charsOf(goneFrom(maps.getFirst().getGroup())))
            .summaryStatistics();
    return chars.getSum() > MOST_CHARS_OF_GONE_PATHS || chars.getMax() > MOST_CHARS_FOR_A_MAP;
  }

  private static long charsOf(List<String> paths) {
    return paths.stream().mapToLong(String::length).sum();
  }

  private List<String> goneFrom(int group) {
    return goneByGroup.getOrDefault(group, List.of());
  }

  private PlannedTask task(List<KeptMap> earlier) {
    int group = earlier.getFirst().getGroup();
    MapInput input = MapInputs.sum(earlier.stream().map(KeptMap::getInput).toList());
    Carry carry =
        Carry.newBuilder()
            .addAllOutputs(earlier.stream().map(KeptMap::getOutput).toList())
            .addAllGroups(input.getGroupsList())
            .build();
    List<String> anywhere = goneAnywhere;
    List<String> own = goneFrom(group);
    String label =
        "%,d files that job %d had too".formatted(input.getFiles(), base.generation().getId());
    return new PlannedTask(group, new FileStarts(), costOf(input), label, () -> ByteString.EMPTY)
        .carrying(() -> carry.toBuilder().addAllGone(anywhere).addAllGone(own).build());
  }

  private static long costOf(MapInput input) {
    return input.getBytes() + Math.max(1, input.getFiles()) * Piece.FILE_COST;
  }
}
