package roost.scheduler.core;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsPushed;

/**
 * The one output of each map that reducers must read: its digest, and who has it.
 *
 * <p>The job's digest is known from the moment that all maps are done until a rerun gives other
 * bytes. Losing an output does not change it, since the rerun usually gives the same.
 */
final class MapSources {
  private record Output(int map, long digest) {}

  private final long job;
  private final long[] digests;
  private final @Nullable Worker[] sources;
  private final Map<Worker, SortedSet<Integer>> mapsBySource = new HashMap<>();

  /** For each worker, its outputs that have a second copy, and who stands in for it, in order. */
  private final Map<Worker, Map<Output, List<String>>> pushed = new HashMap<>();

  /** The maps whose source is only the mate of a lost worker. */
  private final BitSet inherited = new BitSet();

  private OptionalLong digest = OptionalLong.empty();
  private boolean changed;

  MapSources(long job, int maps) {
    this.job = job;
    this.digests = new long[maps];
    this.sources = new Worker[maps];
  }

  OptionalLong digest() {
    return digest;
  }

  /** Whether taking this output would leave the reducers' work standing. */
  boolean agreesWith(int map, long mapDigest) {
    return digest.isEmpty() || digests[map] == mapDigest;
  }

  void set(int map, long mapDigest, Worker source) {
    if (!agreesWith(map, mapDigest)) {
      digest = OptionalLong.empty();
    }
    clear(map);
    digests[map] = mapDigest;
    sources[map] = source;
    mapsBySource.computeIfAbsent(source, _ -> new TreeSet<>()).add(map);
  }

  /** Should the mate be lost too, the map passes to those that were named after it. */
  void bequeath(int map, Worker mate) {
    List<String> heirs = heirsOf(map);
    pushed
        .computeIfAbsent(mate, _ -> new HashMap<>())
        .put(
            new Output(map, digests[map]),
            heirs.subList(Math.max(1, heirs.indexOf(mate.name()) + 1), heirs.size()));
    set(map, digests[map], mate);
    inherited.set(map);
  }

  boolean isInherited(int map) {
    return inherited.get(map);
  }

  void clear(int map) {
    inherited.clear(map);
    mapsBySource.getOrDefault(sources[map], new TreeSet<>()).remove(map);
    sources[map] = null;
    changed = true;
  }

  long digestOf(int map) {
    return digests[map];
  }

  @Nullable Worker sourceOf(int map) {
    return sources[map];
  }

  List<Integer> mapsOn(Worker worker) {
    return new ArrayList<>(mapsBySource.getOrDefault(worker, new TreeSet<>()));
  }

  void notePushed(Worker worker, OutputsPushed event) {
    List<String> heirs =
        event.getSecondMate().isEmpty()
            ? List.of(event.getMate())
            : List.of(event.getMate(), event.getSecondMate());
    Map<Output, List<String>> mates = pushed.computeIfAbsent(worker, _ -> new HashMap<>());
    for (int i = 0; i < event.getMapsCount(); i++) {
      mates.put(new Output(event.getMaps(i), event.getDigests(i)), heirs);
    }
  }

  /** The mates that its source named, or none if the map's output has no second copy. */
  List<String> heirsOf(int map) {
    return pushed
        .getOrDefault(sources[map], Map.of())
        .getOrDefault(new Output(map, digests[map]), List.of());
  }

  /** Fixes the job's digest. Every map must be done. */
  long seal() {
    long hash = digests.length;
    for (long each : digests) {
      // Each step is a bijection, so a change in any one map always changes the result.
      hash = (Long.rotateLeft(hash, 27) ^ each) * 0x9e3779b97f4a7c15L;
    }
    digest = OptionalLong.of(hash);
    changed = true;
    return hash;
  }

  /** A source's address may have changed. */
  void touch() {
    changed = true;
  }

  /** Whether reducers have something new to hear. */
  boolean hasNews() {
    return changed && digest.isPresent();
  }

  MapOutputs publish() {
    changed = false;
    MapOutputs.Builder outputs =
        MapOutputs.newBuilder().setJob(job).setDigest(digest.orElseThrow());
    Map<Worker, Integer> indexes = new LinkedHashMap<>();
    for (int map = 0; map < digests.length; map++) {
      Worker source = sources[map];
      outputs.addMapDigests(digests[map]);
      outputs.addSources(
          source == null ? -1 : indexes.computeIfAbsent(source, _ -> indexes.size()));
    }
    indexes.keySet().forEach(worker -> outputs.addWorkers(worker.info()));
    return outputs.build();
  }
}
