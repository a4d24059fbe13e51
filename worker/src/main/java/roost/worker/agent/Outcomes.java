package roost.worker.agent;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptId;
import roost.wire.proto.EndsOffer;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;

/**
 * What the scheduler, or a new one, must be told of one job's ended attempts. Large ends wait here
 * until it admits them. Not thread-safe.
 */
public final class Outcomes {
  /** Far longer than a live scheduler takes to log a result, which commits its blocks. */
  private static final int KEEP_BLOCKS_SECONDS = 120;

  private static final int MOST_UNASKED_BYTES = 32 << 10;
  private static final int BYTES_FOR_AN_OFFER = 1 << 20;
  private static final int MOST_UNABRIDGED_BYTES = 64 << 10;

  private final Map<AttemptId, HeldMap> heldMaps = new LinkedHashMap<>();
  private long unabridgedBytes;
  private long heldMapsBytes;

  /** Those that no session has been given. */
  private final Map<AttemptId, AttemptEnded> unsent = new LinkedHashMap<>();

  /** Results that a scheduler may yet lose before it has logged them. */
  private final Map<AttemptId, AttemptEnded> toRepeat = new LinkedHashMap<>();

  private final Map<Long, Integer> keepSecondsByBlock = new LinkedHashMap<>();

  // What this session is owed: ends not yet looked at, those that wait, and those on offer.
  private final SequencedSet<AttemptId> fresh = new LinkedHashSet<>();
  private final SequencedSet<AttemptId> withheld = new LinkedHashSet<>();
  private final List<AttemptEnded> offered = new ArrayList<>();

  /** Notes an end. {@code shuffled} says that its output is held by the shuffle. */
  public void add(AttemptEnded end, boolean shuffled) {
    add(end, shuffled, Long.MAX_VALUE);
  }

  /**
   * The same, but a map's record is kept only if it fits in {@code roomBytes}. A map without one is
   * missing from the next attach, and so may run again.
   */
  void add(AttemptEnded end, boolean shuffled, long roomBytes) {
    // Nothing reads the note of a map that has reduces.
    AttemptEnded ended =
        shuffled && end.hasResult()
            ? end.toBuilder().setResult(end.getResult().toBuilder().clearNote()).build()
            : end;
    unsent.put(ended.getAttempt(), ended);
    fresh.add(ended.getAttempt());
    if (!ended.hasResult()) {
      return;
    }
    TaskResult result = ended.getResult();
    if (shuffled) {
      TaskResult held = result.toBuilder().setUsage(ended.getUsage()).build();
      unabridgedBytes += held.getSerializedSize();
      HeldMap map =
          unabridgedBytes > MOST_UNABRIDGED_BYTES ? HeldMap.abridged(held) : HeldMap.whole(held);
      if (map.heapBytes() <= roomBytes) {
        heldMaps.put(ended.getAttempt(), map);
        heldMapsBytes += map.heapBytes();
      }
    }
    if (!shuffled || result.getFilesCount() > 0) {
      // The usage is left out, so as to count once.
      toRepeat.put(ended.getAttempt(), ended.toBuilder().clearUsage().clearLog().build());
    }
    for (NamedFile file : result.getFilesList()) {
      for (Extent extent : file.getData().getExtentsList()) {
        keepSecondsByBlock.put(extent.getBlock(), KEEP_BLOCKS_SECONDS);
      }
    }
  }

  /** About what its maps' records take of the heap. */
  long heldMapsBytes() {
    return heldMapsBytes;
  }

  /** The attempt's result is in the log, or can never count. */
  public void settle(AttemptId attempt) {
    toRepeat.remove(attempt);
  }

  /** {@code holdsOutput} says whether the shuffle still has a map's output. */
  public void describe(Attach.Builder state, LongPredicate holdsOutput) {
    state.addAllRunning(owed());
    heldMaps.values().stream()
        .map(HeldMap::listed)
        .filter(map -> holdsOutput.test(map.getOutput()))
        .forEach(state::addHeldMaps);
  }

  private Set<AttemptId> owed() {
    Set<AttemptId> owed = new LinkedHashSet<>(toRepeat.keySet());
    owed.addAll(unsent.keySet());
    return owed;
  }

  public void beginSession() {
    offered.clear();
    withheld.clear();
    fresh.clear();
    fresh.addAll(owed());
    heldMaps.forEach(
        (attempt, map) -> {
          if (map.listed().getAbridged() && !fresh.contains(attempt)) {
            withheld.add(attempt);
          }
        });
  }

  /** Returns the small ends that the session lacks, and an offer of others unless one stands. */
  public List<WorkerEvent> takeEvents() {
    List<WorkerEvent> events = new ArrayList<>();
    while (!fresh.isEmpty()) {
      AttemptEnded ended = find(fresh.removeFirst());
      if (ended != null && ended.getSerializedSize() <= MOST_UNASKED_BYTES) {
        events.add(send(ended));
      } else if (ended != null) {
        withheld.add(ended.getAttempt());
      }
    }
    if (offered.isEmpty()) {
      long bytes = prepareOffer();
      if (bytes > 0) {
        events.add(offer(offered.getFirst().getAttempt().getJob(), bytes));
      }
    }
    return events;
  }

  /** Returns the ends that were on offer, and the next offer. */
  public List<WorkerEvent> takeAdmitted(long job) {
    List<WorkerEvent> events = new ArrayList<>();
    offered.forEach(ended -> events.add(send(ended)));
    offered.clear();
    events.add(offer(job, prepareOffer()));
    return events;
  }

  private long prepareOffer() {
    long bytes = 0;
    while (!withheld.isEmpty() && bytes < BYTES_FOR_AN_OFFER) {
      AttemptEnded ended = find(withheld.removeFirst());
      if (ended != null) {
        offered.add(ended);
        bytes += ended.getSerializedSize();
      }
    }
    return bytes;
  }

  private @Nullable AttemptEnded find(AttemptId attempt) {
    AttemptEnded ended = unsent.containsKey(attempt) ? unsent.get(attempt) : toRepeat.get(attempt);
    HeldMap map = heldMaps.get(attempt);
    return ended == null && map != null && map.listed().getAbridged() ? map.end() : ended;
  }

  private WorkerEvent send(AttemptEnded ended) {
    unsent.remove(ended.getAttempt());
    return WorkerEvent.newBuilder().setEnded(ended).build();
  }

  private static WorkerEvent offer(long job, long bytes) {
    return WorkerEvent.newBuilder()
        .setOffer(EndsOffer.newBuilder().setJob(job).setBytes(bytes))
        .build();
  }

  public Set<Long> blocksToKeep() {
    return new LinkedHashSet<>(keepSecondsByBlock.keySet());
  }

  /** Call for each second with a scheduler attached. The time for which ends wait doesn't count. */
  public void age() {
    if (offered.isEmpty()) {
      keepSecondsByBlock.replaceAll((_, seconds) -> seconds - 1);
      keepSecondsByBlock.values().removeIf(seconds -> seconds == 0);
    }
  }
}
