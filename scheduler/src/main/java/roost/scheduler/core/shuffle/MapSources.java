package roost.scheduler.core.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Worker;
import roost.wire.MapDigests;
import roost.wire.proto.JobRecord;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.TaskResult;

/**
 * The one output of each map that reducers must read: its digest, and who has it.
 *
 * <p>The job's digest is known from the moment that all maps are done until a rerun gives other
 * bytes. Losing an output does not change it, since the rerun usually gives the same.
 */
public final class MapSources {
  private final long job;
  private final long plan;
  private final boolean inSeries;
  private final long[] digests;
  private final long[] outputs;
  private final long[] logBytes;
  private final @Nullable Worker[] sources;
  private final Map<Worker, SortedSet<Integer>> mapsBySource = new HashMap<>();

  /** The maps whose source has lost them. They stand for as long as no home lacks them. */
  private final BitSet orphans = new BitSet();

  private OptionalLong digest = OptionalLong.empty();
  private boolean changed;

  /** The digest is that of the job's base, and no map's output has been held against it. */
  private boolean recalled;

  private int outputsTaken;

  MapSources(JobRecord job, long plan, int maps) {
    this.job = job.getId();
    this.plan = plan;
    this.inSeries = job.hasKeptInput();
    this.digests = new long[maps];
    this.outputs = new long[maps];
    this.logBytes = new long[maps];
    this.sources = new Worker[maps];
  }

  public OptionalLong digest() {
    return digest;
  }

  /** Takes the digest from an earlier job on the same input, whose records the homes may have. */
  void recall(long earlier) {
    digest = OptionalLong.of(earlier);
    recalled = true;
    changed = true;
  }

  /** Whether the digest is known, and is that of this job's own maps. */
  public boolean isSealed() {
    return digest.isPresent() && !recalled;
  }

  /** Grows whenever a map gets an output. */
  public int outputsTaken() {
    return outputsTaken;
  }

  public long outputOf(int map) {
    return outputs[map];
  }

  /** Whether taking this output would leave the reducers' work standing. */
  boolean agreesWith(int map, long mapDigest) {
    return !isSealed() || digests[map] == mapDigest;
  }

  public void set(int map, TaskResult result, Worker source, long bytes) {
    if (!agreesWith(map, result.getDigest())) {
      digest = OptionalLong.empty();
    }
    clear(map);
    outputsTaken++;
    digests[map] = result.getDigest();
    outputs[map] = result.getOutput();
    logBytes[map] = bytes;
    sources[map] = source;
    mapsBySource.computeIfAbsent(source, _ -> new TreeSet<>()).add(map);
  }

  void clear(int map) {
    orphans.clear(map);
    mapsBySource.getOrDefault(sources[map], new TreeSet<>()).remove(map);
    sources[map] = null;
    changed = true;
  }

  public void orphan(int map) {
    orphans.set(map);
  }

  boolean isOrphan(int map) {
    return orphans.get(map);
  }

  List<Integer> orphans() {
    return orphans.stream().boxed().toList();
  }

  long digestOf(int map) {
    return digests[map];
  }

  /** Who holds this output, or null if it is not the one that counts for the map. */
  @Nullable Worker sourceOf(int map, long output) {
    return map >= 0 && map < outputs.length && outputs[map] == output ? sources[map] : null;
  }

  public List<Integer> mapsOn(Worker worker) {
    return new ArrayList<>(mapsBySource.getOrDefault(worker, new TreeSet<>()));
  }

  /** What the maps that have finished put out. */
  public long logBytes() {
    return Arrays.stream(logBytes).sum();
  }

  /** Fixes the job's digest. Every map must be done. */
  public long seal() {
    // A sum over cells is the same however they are dealt to maps.
    long hash =
        inSeries
            ? Arrays.stream(digests).sum()
            : MapDigests.inOrder(Arrays.stream(digests).boxed().toList());
    recalled = false;
    digest = OptionalLong.of(hash);
    changed = true;
    return hash;
  }

  /** A source's address may have changed. */
  void touch() {
    changed = true;
  }

  /** Whether homes have something new to hear. */
  boolean hasNews() {
    return changed && digest.isPresent();
  }

  MapOutputs publish() {
    changed = false;
    MapOutputs.Builder all =
        MapOutputs.newBuilder().setJob(job).setDigest(digest.orElseThrow()).setPlan(plan);
    if (recalled) {
      return all.setRecalled(true).build();
    }
    Map<Worker, Integer> indexes = new LinkedHashMap<>();
    for (int map = 0; map < digests.length; map++) {
      Worker source = sources[map];
      all.addMapDigests(digests[map]).addOutputs(outputs[map]);
      all.addSources(source == null ? -1 : indexes.computeIfAbsent(source, _ -> indexes.size()));
    }
    indexes.keySet().forEach(worker -> all.addWorkers(worker.info()));
    return all.build();
  }
}
