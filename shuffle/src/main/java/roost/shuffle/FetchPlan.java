package roost.shuffle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import roost.shuffle.held.OutputId;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.WorkerInfo;

/**
 * Decides what one job fetches next, and from whom. Does no I/O, and is not thread-safe.
 *
 * <p>A source is asked once for all that is wanted from it, and has one request at a time. A source
 * that failed rests, unless the scheduler names the sources anew.
 */
final class FetchPlan {
  private static final long REST_NANOS = 2_000_000_000L;

  record Fetch(WorkerInfo source, Slices slices) {}

  private final BiFunction<OutputId, BitSet, BitSet> lacking;
  private final Random random;
  private final BitSet wanted = new BitSet();
  private final Map<WorkerInfo, List<OutputId>> outputsBySource = new LinkedHashMap<>();
  private final SequencedSet<WorkerInfo> unexamined = new LinkedHashSet<>();
  private final Set<WorkerInfo> busy = new HashSet<>();
  private final Map<WorkerInfo, Long> failedAtNanos = new HashMap<>();

  /** {@code lacking} says which of some partitions of an output still have to be fetched. */
  FetchPlan(BiFunction<OutputId, BitSet, BitSet> lacking, Random random) {
    this.lacking = lacking;
    this.random = random;
  }

  void sources(MapOutputs outputs) {
    outputsBySource.clear();
    failedAtNanos.clear();
    for (int map = 0; map < outputs.getSourcesCount(); map++) {
      if (outputs.getSources(map) >= 0) {
        outputsBySource
            .computeIfAbsent(outputs.getWorkers(outputs.getSources(map)), _ -> new ArrayList<>())
            .add(new OutputId(map, outputs.getMapDigests(map)));
      }
    }
    reexamine();
  }

  /** Returns whether any of the partitions is new. */
  boolean want(BitSet partitions) {
    int before = wanted.cardinality();
    wanted.or(partitions);
    boolean more = wanted.cardinality() > before;
    if (more) {
      reexamine();
    }
    return more;
  }

  BitSet wanted() {
    return (BitSet) wanted.clone();
  }

  /** Looks at every source again, in an order of its own so that workers don't all start at one. */
  void reexamine() {
    List<WorkerInfo> sources = new ArrayList<>(outputsBySource.keySet());
    Collections.shuffle(sources, random);
    unexamined.addAll(sources);
  }

  boolean names(WorkerInfo source) {
    return outputsBySource.containsKey(source);
  }

  /** Returns a fetch to carry out and then pass to {@link #ended}, or null if none is due. */
  @Nullable Fetch next(long nowNanos) {
    while (!unexamined.isEmpty()) {
      WorkerInfo source = unexamined.removeFirst();
      Long failedAt = failedAtNanos.get(source);
      boolean resting = failedAt != null && nowNanos - failedAt < REST_NANOS;
      Slices slices = resting || busy.contains(source) ? null : lackingFrom(source);
      if (slices != null) {
        busy.add(source);
        return new Fetch(source, slices);
      }
    }
    return null;
  }

  /** Returns the maps to report: those that failed, if this source is still the one named. */
  List<Integer> ended(Fetch fetch, List<OutputId> failed, long nowNanos) {
    busy.remove(fetch.source());
    unexamined.add(fetch.source());
    List<Integer> missing =
        outputsOf(fetch.source()).stream()
            .filter(Set.copyOf(failed)::contains)
            .map(OutputId::map)
            .toList();
    if (!missing.isEmpty()) {
      failedAtNanos.put(fetch.source(), nowNanos);
    }
    return missing;
  }

  /** Outputs nearly always lack the same partitions. Those that don't get a later request. */
  private @Nullable Slices lackingFrom(WorkerInfo source) {
    Map<BitSet, List<OutputId>> byLack = new LinkedHashMap<>();
    for (OutputId output : outputsOf(source)) {
      BitSet partitions = lacking.apply(output, wanted);
      if (!partitions.isEmpty()) {
        byLack.computeIfAbsent(partitions, _ -> new ArrayList<>()).add(output);
      }
    }
    if (byLack.isEmpty()) {
      return null;
    }
    // At random, so that outputs that keep failing can't hide the others.
    BitSet partitions = List.copyOf(byLack.keySet()).get(random.nextInt(byLack.size()));
    return new Slices(byLack.getOrDefault(partitions, List.of()), partitions);
  }

  private List<OutputId> outputsOf(WorkerInfo source) {
    return outputsBySource.getOrDefault(source, List.of());
  }
}
