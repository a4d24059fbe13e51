package roost.shuffle.home;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import roost.shuffle.records.BitSets;
import roost.wire.proto.Claim;
import roost.wire.proto.LogCursor;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.Pulled;
import roost.wire.proto.Receipt;
import roost.wire.proto.WantedOutput;

/**
 * Decides what one lot asks of which source, and when it has everything. It does no I/O and has no
 * clock. Not thread-safe.
 *
 * <p>While maps run, it follows the log of every mapper. Once the scheduler has named the outputs
 * that count, it asks for what is lacking by name. A source has one pull at a time, so no slice is
 * sent twice, and is given up only for silence or for its own word, never for being slow.
 */
public final class PullPlan {
  /**
   * A full link drops packets, and some streams are always waiting to send theirs again. See
   * journal/sort-on-full-links.md.
   */
  public static final int LANES = 12;

  private static final long MILLIS = 1_000_000;

  /** A source that had little is asked again once each has had this long, or after the least. */
  private static final long PAUSE_PER_SOURCE = 8 * MILLIS;

  private static final long LEAST_PAUSE = 40 * MILLIS;
  private static final long WORTH_ASKING_AGAIN_BYTES = 64 << 10;
  private static final long RETRY = 500 * MILLIS;
  private static final long UNREACHABLE_AFTER = 1000 * MILLIS;
  private static final long REPORT_AGAIN = 1000 * MILLIS;
  private static final int MOST_NAMED = 2000;

  /**
   * A pull to make. With nothing wanted by name, it follows the source's log.
   *
   * @param probe the last pull of this source failed, so this one should hold up no other
   */
  public record Order(String source, LogCursor cursor, List<WantedOutput> wanted, boolean probe) {}

  private static final class Source {
    LogCursor cursor = LogCursor.getDefaultInstance();
    final Set<Long> lacking = new HashSet<>();
    boolean listed;
    boolean busy;
    int failures;
    long failingSince;
    long due;
    long reportDue;
  }

  private final LongFunction<Receipt> receipts;
  private final boolean takesClaims;
  private final Comparator<String> order;
  private final Map<String, Source> sources;
  private final Map<Long, OutputEnd> ends = new HashMap<>();
  private final Map<Integer, List<Long>> outputsByMap = new HashMap<>();

  /** By source and output, the maps that wait for it. */
  private final Map<String, Map<Long, List<Integer>>> needs;

  private final Set<Long> mirrors = new HashSet<>();
  private final BitSet unsettled = new BitSet();
  private Selection selection = new Selection();
  private @Nullable MapOutputs named;
  private boolean stale;
  private int listed;
  private int lanesInUse;

  /**
   * Starts with no mappers.
   *
   * @param takesClaims false for the notices, which each map posts afresh
   * @param seed differs between homes, so that they don't all turn to one source at once
   */
  public PullPlan(LongFunction<Receipt> receipts, boolean takesClaims, int seed) {
    this.receipts = receipts;
    this.takesClaims = takesClaims;
    order =
        Comparator.<String>comparingInt(
                name -> Integer.reverse((name.hashCode() + seed) * 0x9E3779B1) * (2 * seed + 1))
            .thenComparing(Comparator.naturalOrder());
    sources = new TreeMap<>(order);
    needs = new TreeMap<>(order);
  }

  private Source source(String name, long now) {
    return sources.computeIfAbsent(
        name,
        _ -> {
          Source source = new Source();
          source.due = now;
          source.reportDue = now;
          return source;
        });
  }

  public void mappers(Set<String> names, long now) {
    names.forEach(name -> source(name, now));
    sources.forEach((name, source) -> source.listed = names.contains(name));
    listed = names.size();
  }

  public void name(MapOutputs outputs, long now) {
    boolean changed = named == null || named.getDigest() != outputs.getDigest();
    named = outputs;
    if (changed) {
      startOver();
      sources.values().forEach(source -> source.due = source.failures == 0 ? now : source.due);
    }
    stale = true;
  }

  /** Looks at every map again, since the lot may have lost an output. */
  public void startOver() {
    selection = new Selection();
    unsettled.clear();
    unsettled.set(0, named == null ? 0 : named.getMapDigestsCount());
    stale = true;
  }

  /** Null until the lot has an output of every map, and all that those adopted. */
  public @Nullable Selection selection(long digest) {
    return named != null && named.getDigest() == digest && unsettled.isEmpty() ? selection : null;
  }

  /** A pull that may start now, which must then be {@link #ended}. */
  public @Nullable Order next(long now) {
    if (named == null) {
      return follow(now);
    }
    Order pull = askByName(now);
    if (pull == null && stale && (lanesInUse < LANES || needs.isEmpty())) {
      assess(named, now);
      pull = askByName(now);
    }
    return pull;
  }

  /** How long nothing new will be due, unless a pull ends. */
  public long idleNanos(long now) {
    return sources.entrySet().stream()
        .filter(entry -> named == null || needs.containsKey(entry.getKey()))
        .map(Map.Entry::getValue)
        .filter(source -> source.listed && !source.busy && source.due - now > 0)
        .mapToLong(source -> source.due - now)
        .min()
        .orElse(RETRY);
  }

  private boolean mayAsk(Source source, long now) {
    return source.listed
        && !source.busy
        && now - source.due >= 0
        && (source.failures > 0 || lanesInUse < LANES);
  }

  private @Nullable Order follow(long now) {
    return sources.entrySet().stream()
        .filter(entry -> mayAsk(entry.getValue(), now))
        .min(Comparator.comparingLong(entry -> entry.getValue().due - now))
        .map(entry -> begin(entry.getKey(), entry.getValue(), List.of()))
        .orElse(null);
  }

  private @Nullable Order askByName(long now) {
    for (Map.Entry<String, Map<Long, List<Integer>>> need : needs.entrySet()) {
      Source source = source(need.getKey(), now);
      if (mayAsk(source, now)) {
        List<WantedOutput> wanted =
            need.getValue().keySet().stream()
                .filter(output -> !source.lacking.contains(output))
                .limit(MOST_NAMED)
                .map(
                    output ->
                        WantedOutput.newBuilder()
                            .setOutput(output)
                            .setFromBatch(receipts.apply(output).getNextBatch())
                            .build())
                .toList();
        if (!wanted.isEmpty()) {
          return begin(need.getKey(), source, wanted);
        }
      }
    }
    return null;
  }

  private Order begin(String name, Source source, List<WantedOutput> wanted) {
    source.busy = true;
    lanesInUse += source.failures == 0 ? 1 : 0;
    return new Order(name, source.cursor, wanted, source.failures > 0);
  }

  /** Takes note of a message, once the lot has been given what it brought. */
  public void received(Order pull, Pulled message, long now) {
    Source source = source(pull.source, now);
    if (message.hasCursor()) {
      source.cursor = message.getCursor();
    }
    if (message.hasLacking() && source.lacking.add(message.getOutput())) {
      source.reportDue = now;
    }
    // A claimed output is of another job, whose maps are not this one's.
    if (message.hasEnd()
        && (pull.wanted.isEmpty() || isNamed(message.getOutput(), message.getEnd()))
        && ends.put(message.getOutput(), message.getEnd()) == null) {
      outputsByMap
          .computeIfAbsent(message.getEnd().getMap(), _ -> new ArrayList<>())
          .add(message.getOutput());
    }
  }

  private boolean isNamed(long output, OutputEnd end) {
    return named != null
        && end.getMap() < named.getOutputsCount()
        && named.getOutputs(end.getMap()) == output;
  }

  /** A pull that broke off after it had brought something counts as answered. */
  public void ended(Order pull, boolean answered, long bytes, long now) {
    Source source = source(pull.source, now);
    source.busy = false;
    lanesInUse -= pull.probe ? 0 : 1;
    if (answered) {
      source.failures = 0;
      boolean more = named != null || bytes >= WORTH_ASKING_AGAIN_BYTES;
      source.due = now + (more ? 0 : Math.max(LEAST_PAUSE, listed * PAUSE_PER_SOURCE));
    } else {
      source.failingSince = source.failures++ == 0 ? now : source.failingSince;
      source.due = now + (source.failures == 1 ? 0 : RETRY);
    }
    needs.remove(pull.source);
    stale = true;
  }

  private void assess(MapOutputs outputs, long now) {
    stale = false;
    needs.clear();
    for (int map = unsettled.nextSetBit(0); map >= 0; map = unsettled.nextSetBit(map + 1)) {
      if (settle(map, outputs.getMapDigests(map))) {
        unsettled.clear(map);
      } else if (outputs.getSources(map) >= 0) {
        String source = outputs.getWorkers(outputs.getSources(map)).getName();
        addNeeds(map, source, outputs.getOutputs(map), now);
      }
    }
  }

  private boolean settle(int map, long digest) {
    for (long output : outputsByMap.getOrDefault(map, List.of())) {
      OutputEnd end = Objects.requireNonNull(ends.get(output));
      if (end.getDigest() == digest
          && receipts.apply(output).getWhole()
          && claims(end).stream().allMatch(this::has)) {
        selection.add(output, claims(end));
        return true;
      }
    }
    return false;
  }

  private List<Claim> claims(OutputEnd end) {
    return takesClaims ? end.getClaimsList() : List.of();
  }

  private boolean has(Claim claim) {
    return Selection.covers(
        receipts.apply(claim.getOutput()), BitSets.ofRanges(claim.getCellsList()));
  }

  private void addNeeds(int map, String source, long output, long now) {
    OutputEnd end = ends.get(output);
    if (end == null || !receipts.apply(output).getWhole()) {
      need(source, output, map);
      return;
    }
    for (Claim claim : claims(end)) {
      if (!has(claim)) {
        need(claim.getSource(), claim.getOutput(), map);
        if (claim.getMirror()) {
          mirrors.add(claim.getOutput());
        }
        if (receipts.apply(claim.getOutput()).getWhole()) {
          // The cells were purged here, so asking again would not bring them back.
          source(claim.getSource(), now).lacking.add(claim.getOutput());
        }
      }
    }
  }

  private void need(String source, long output, int map) {
    needs
        .computeIfAbsent(source, _ -> new LinkedHashMap<>())
        .computeIfAbsent(output, _ -> new ArrayList<>())
        .add(map);
  }

  /** What the scheduler should hear now. */
  public List<OutputsMissing.Builder> missing(long now) {
    List<OutputsMissing.Builder> reports = new ArrayList<>();
    MapOutputs outputs = named;
    if (outputs == null) {
      return reports;
    }
    needs.forEach(
        (name, mapsByOutput) -> {
          Source source = source(name, now);
          boolean unreachable =
              !source.listed
                  || (source.failures > 1 && now - source.failingSince >= UNREACHABLE_AFTER);
          if (now - source.reportDue < 0 || (!unreachable && source.lacking.isEmpty())) {
            return;
          }
          OutputsMissing.Builder report =
              OutputsMissing.newBuilder().setSource(name).setUnreachable(unreachable);
          mapsByOutput.entrySet().stream()
              .filter(need -> unreachable || source.lacking.contains(need.getKey()))
              .flatMap(need -> need.getValue().stream())
              .distinct()
              .forEach(map -> report.addMaps(map).addOutputs(outputs.getOutputs(map)));
          if (report.getMapsCount() > 0) {
            source.reportDue = now + REPORT_AGAIN;
            reports.add(report.setOnlyMirrors(!unreachable && mirrors.containsAll(source.lacking)));
          }
        });
    return reports;
  }
}
