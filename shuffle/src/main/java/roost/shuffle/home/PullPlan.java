package roost.shuffle.home;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.shuffle.records.BitSets;
import roost.wire.MapDigests;
import roost.wire.proto.Bookmark;
import roost.wire.proto.Claim;
import roost.wire.proto.LogCursor;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.Outline;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.Pulled;
import roost.wire.proto.WantedOutput;

/**
 * Decides what one lot asks of which source, and when it has everything. It does no I/O and has no
 * clock. Not thread-safe.
 *
 * <p>While maps run, it follows the log of every mapper. When they are done, the scheduler sends an
 * {@link Outline}, and the lot follows the logs to their ends. Usually it then has one output of
 * each map, and their digests fit the outline. Otherwise it has the scheduler name the outputs that
 * count, and asks for what is lacking by name. A source has one pull at a time, so no slice is sent
 * twice, and is given up only for silence or for its own word, never for being slow.
 */
public final class PullPlan {
  /**
   * A full link drops packets, and some streams are always waiting to send theirs again. See
   * journal/sort-on-full-links.md.
   */
  public static final int LANES = 12;

  /**
   * A refill from many sources waits for their seeks, not for its link. So it splits each lane into
   * this many, for pulls that are as much smaller. See journal/segments.md.
   */
  static final int NARROW_PER_LANE = 4;

  private static final long WORTH_ASKING_AGAIN_BYTES = 64 << 10;
  private static final long REPORT_AGAIN = Duration.ofSeconds(1).toNanos();
  static final int MOST_NAMED = 2000;

  /**
   * A pull to make. With nothing wanted by name, it follows the source's log.
   *
   * @param probe the last pull of this source failed, so this one should hold up no other
   * @param narrow see {@link #NARROW_PER_LANE}
   */
  public record Order(
      String source, LogCursor cursor, List<WantedOutput> wanted, boolean probe, boolean narrow) {}

  private static final class Source {
    LogCursor cursor = LogCursor.getDefaultInstance();
    final Set<Long> lacking = new HashSet<>();

    /** By output, the maps that wait for it. */
    final Map<Long, Set<Integer>> needs = new LinkedHashMap<>();

    boolean inAHurry;

    /** Whether the last message said that the source's log has no more. */
    boolean atLogsEnd;

    /** Whether the pull under way began after the outline came, and follows the log. */
    boolean finishing;

    long reportDue;
  }

  private final LongFunction<Bookmark> bookmarks;
  private final boolean takesClaims;
  private final Rounds rounds;
  private final Map<String, Source> sources = new HashMap<>();

  /** Encoded, since as objects their claims would take eight times the memory. */
  private final Map<Long, ByteString> ends = new HashMap<>();

  private final Map<Integer, List<Long>> outputsByMap = new HashMap<>();

  /** The sources about which there may be something to report. */
  private final Set<String> suspects = new TreeSet<>();

  private final Set<Long> mirrors = new HashSet<>();
  private final BitSet unsettled = new BitSet();

  /** The maps to look at again. */
  private final BitSet stale = new BitSet();

  /** The mappers whose logs have not been followed to their ends since the outline came. */
  private final Set<String> unfinished = new HashSet<>();

  private boolean wantsList;
  private Selection selection = new Selection();
  private @Nullable MapOutputs named;

  /**
   * Starts with no mappers.
   *
   * @param takesClaims false for the notices, which each map posts afresh
   * @param seed differs between homes, so that they don't all turn to one source at once
   */
  public PullPlan(LongFunction<Bookmark> bookmarks, boolean takesClaims, int seed) {
    this.bookmarks = bookmarks;
    this.takesClaims = takesClaims;
    rounds = new Rounds(seed);
  }

  private Source source(String name, long now) {
    return sources.computeIfAbsent(
        name,
        _ -> {
          Source source = new Source();
          source.reportDue = now;
          return source;
        });
  }

  public void mappers(Set<String> names, long now) {
    rounds.list(names, now);
    wantsList |= !names.containsAll(unfinished);
    names.forEach(name -> review(name, now));
    sources.keySet().stream().filter(name -> !names.contains(name)).forEach(suspects::add);
  }

  public void name(MapOutputs outputs, long now) {
    MapOutputs before = named;
    named = outputs;
    if (before == null
        || before.getDigest() != outputs.getDigest()
        || before.getPlan() != outputs.getPlan()) {
      startOver();
      rounds.resume(now);
      wantsList = false;
      unfinished.clear();
      unfinished.addAll(rounds.listed());
      unfinished.forEach(name -> review(name, now).finishing = false);
    } else {
      forgetNeeds();
    }
    // A lot that goes by the list stops following the logs, so a new scheduler's outline won't do.
    wantsList |= !outputs.hasOutline();
  }

  /** Looks at every map again, since the lot may have lost an output. */
  public void startOver() {
    selection = new Selection();
    unsettled.clear();
    unsettled.set(
        0, named == null ? 0 : Math.max(named.getMapDigestsCount(), named.getOutline().getMaps()));
    forgetNeeds();
  }

  private void forgetNeeds() {
    sources.values().forEach(source -> source.needs.clear());
    stale.or(unsettled);
  }

  private void forgetNeeds(Source source) {
    source.needs.values().forEach(maps -> maps.forEach(stale::set));
    source.needs.clear();
  }

  /** Null until the lot has an output of every map, and all that those adopted. */
  public @Nullable Selection selection(long digest) {
    return named != null && named.getDigest() == digest && unsettled.isEmpty() ? selection : null;
  }

  /** Whether the outline is not enough, and the scheduler must name each map's output. */
  public boolean wantsList() {
    return goesByOutline() && (wantsList || unfinished.isEmpty());
  }

  /** The few sources for which alone the lot has been waiting for a while, if it is so. */
  public List<String> lastSources(long now) {
    return named == null || unsettled.isEmpty() ? List.of() : rounds.last(now);
  }

  private boolean goesByOutline() {
    return named != null && named.hasOutline() && !unsettled.isEmpty();
  }

  /** A pull that may start now, which must then be {@link #ended}. */
  public @Nullable Order next(long now) {
    assess(now);
    boolean narrow = named != null && rounds.listed().size() > LANES * NARROW_PER_LANE;
    int lanes = narrow ? LANES * NARROW_PER_LANE : LANES;
    for (String name = rounds.next(lanes, now); name != null; name = rounds.next(lanes, now)) {
      Source source = source(name, now);
      List<WantedOutput> wanted =
          askable(source)
              .limit(MOST_NAMED)
              .map(output -> restOf(output, bookmarks.apply(output)))
              .toList();
      source.finishing = goesByOutline() && unfinished.contains(name);
      if (named == null || source.finishing || !wanted.isEmpty()) {
        return new Order(name, source.cursor, wanted, rounds.isFailing(name), narrow);
      }
      rounds.passOver(name, now);
    }
    return null;
  }

  /** How long nothing new will be due, unless a pull ends. */
  public long idleNanos(long now) {
    return rounds.idleNanos(now);
  }

  private Stream<Long> askable(Source source) {
    return source.needs.entrySet().stream()
        .filter(need -> need.getValue().stream().anyMatch(unsettled::get))
        .map(Map.Entry::getKey)
        .filter(output -> !source.lacking.contains(output));
  }

  static WantedOutput restOf(long output, Bookmark bookmark) {
    return WantedOutput.newBuilder()
        .setOutput(output)
        .setFromBatch(bookmark.getNextBatch())
        .build();
  }

  /** There may be something new to ask of the source, or to say about it. */
  private Source review(String name, long now) {
    rounds.want(name, now);
    suspects.add(name);
    return source(name, now);
  }

  /** Takes note of a message, once the lot has been given what it brought. */
  public void received(Order pull, Pulled message, long now) {
    Source source = source(pull.source, now);
    if (message.hasCursor()) {
      source.cursor = message.getCursor();
    }
    source.inAHurry = message.getHurry();
    source.atLogsEnd = message.hasLast() && !message.getLast() && !message.getHurry();
    if (message.hasLacking() && source.lacking.add(message.getOutput())) {
      source.reportDue = now;
    }
    // A claimed output is of another job, whose maps are not this one's.
    if (message.hasEnd()
        && (pull.wanted.isEmpty() || isNamed(message.getOutput(), message.getEnd()))
        && ends.put(message.getOutput(), message.getEnd().toByteString()) == null) {
      outputsByMap
          .computeIfAbsent(message.getEnd().getMap(), _ -> new ArrayList<>())
          .add(message.getOutput());
      // The number comes from a job's runner.
      if (message.getEnd().getMap() >= 0 && unsettled.get(message.getEnd().getMap())) {
        stale.set(message.getEnd().getMap());
      }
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
    boolean hasMore = (named != null && !source.finishing) || bytes >= WORTH_ASKING_AGAIN_BYTES;
    if (source.finishing && source.atLogsEnd) {
      unfinished.remove(pull.source);
    }
    source.atLogsEnd = false;
    if (!answered) {
      wantsList = true;
      rounds.failed(pull.source, now);
    } else if (source.inAHurry) {
      rounds.hurry(pull.source, now);
      // By name, only the shared pass is in a hurry, and that has nothing more just now.
      rounds.answered(pull.source, hasMore && pull.wanted.isEmpty(), now);
    } else {
      rounds.answered(pull.source, hasMore || source.finishing, now);
    }
    forgetNeeds(source);
  }

  private void assess(long now) {
    MapOutputs outputs = named;
    if (outputs == null || stale.isEmpty()) {
      return;
    }
    if (outputs.hasOutline()) {
      stale.clear();
      settleAll(outputs.getOutline());
      return;
    }
    stale.and(unsettled);
    int[] maps = stale.stream().toArray();
    stale.clear();
    for (int map : maps) {
      if (settle(map, outputs.getMapDigests(map))) {
        unsettled.clear(map);
      } else if (outputs.getSources(map) >= 0) {
        String source = outputs.getWorkers(outputs.getSources(map)).getName();
        addNeeds(map, source, outputs.getOutputs(map), now);
      }
    }
  }

  /** Once every map has an end, takes the latest of each if their digests are the outline's. */
  private void settleAll(Outline outline) {
    if (outputsByMap.size() < outline.getMaps() || wantsList) {
      return;
    }
    List<Long> digests =
        IntStream.range(0, outline.getMaps())
            .mapToObj(outputsByMap::get)
            .filter(Objects::nonNull)
            .map(ofMap -> endOf(ofMap.getLast()).getDigest())
            .toList();
    if (digests.size() == outline.getMaps() && MapDigests.inOrder(digests) == outline.getCheck()) {
      for (int map : unsettled.stream().toArray()) {
        unsettled.set(map, !settle(map, digests.get(map)));
      }
    }
    wantsList = !unsettled.isEmpty();
  }

  private boolean settle(int map, long digest) {
    for (long output : outputsByMap.getOrDefault(map, List.of())) {
      OutputEnd end = endOf(output);
      if (end.getDigest() == digest
          && bookmarks.apply(output).getWhole()
          && claims(end).stream().allMatch(this::has)) {
        selection.add(output, claims(end));
        return true;
      }
    }
    return false;
  }

  private OutputEnd endOf(long output) {
    try {
      return OutputEnd.parseFrom(Objects.requireNonNull(ends.get(output)));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("It was encoded here", e);
    }
  }

  private List<Claim> claims(OutputEnd end) {
    return takesClaims ? end.getClaimsList() : List.of();
  }

  private boolean has(Claim claim) {
    return Selection.covers(
        bookmarks.apply(claim.getOutput()), BitSets.ofRanges(claim.getCellsList()));
  }

  private void addNeeds(int map, String source, long output, long now) {
    if (!ends.containsKey(output) || !bookmarks.apply(output).getWhole()) {
      need(source, output, map, now);
      return;
    }
    for (Claim claim : claims(endOf(output))) {
      if (!has(claim)) {
        need(claim.getSource(), claim.getOutput(), map, now);
        if (claim.getMirror()) {
          mirrors.add(claim.getOutput());
        }
        if (bookmarks.apply(claim.getOutput()).getWhole()) {
          // The cells were purged here, so asking again would not bring them back.
          source(claim.getSource(), now).lacking.add(claim.getOutput());
        }
      }
    }
  }

  private void need(String name, long output, int map, long now) {
    review(name, now).needs.computeIfAbsent(output, _ -> new TreeSet<>()).add(map);
  }

  /** What the scheduler should hear now. */
  public List<OutputsMissing.Builder> missing(long now) {
    List<OutputsMissing.Builder> reports = new ArrayList<>();
    MapOutputs outputs = named;
    if (outputs == null) {
      return reports;
    }
    assess(now);
    for (String name : List.copyOf(suspects)) {
      Source source = source(name, now);
      boolean unreachable = rounds.isUnreachable(name, now);
      boolean troubled = unreachable || !source.lacking.isEmpty();
      if (source.needs.isEmpty() || (!troubled && !rounds.isFailing(name))) {
        suspects.remove(name);
      } else if (troubled && now - source.reportDue >= 0) {
        OutputsMissing.Builder report = report(source, unreachable, outputs).setSource(name);
        if (report.getMapsCount() > 0) {
          source.reportDue = now + REPORT_AGAIN;
          reports.add(report);
          // Another job that shares the lot may bring them from elsewhere.
          forgetNeeds(source);
        }
      }
    }
    return reports;
  }

  private OutputsMissing.Builder report(Source source, boolean unreachable, MapOutputs outputs) {
    OutputsMissing.Builder report =
        OutputsMissing.newBuilder()
            .setUnreachable(unreachable)
            .setOnlyMirrors(!unreachable && mirrors.containsAll(source.lacking));
    source.needs.entrySet().stream()
        .filter(need -> unreachable || source.lacking.contains(need.getKey()))
        .flatMap(need -> need.getValue().stream())
        .filter(unsettled::get)
        .distinct()
        .forEach(map -> report.addMaps(map).addOutputs(outputs.getOutputs(map)));
    return report;
  }
}
