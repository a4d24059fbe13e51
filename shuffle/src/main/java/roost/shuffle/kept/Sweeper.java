package roost.shuffle.kept;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.home.Compaction;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.home.Lot;
import roost.shuffle.source.Output;
import roost.shuffle.source.Outputs;
import roost.shuffle.source.Rewrite;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.AskOutputs;
import roost.wire.proto.Bookmark;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptCells;
import roost.wire.proto.LiveOutputs;
import roost.wire.proto.MapInventory;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/**
 * Takes the records of withdrawn files out of a worker's kept shuffles, and merges their files.
 *
 * <p>A source asks the metadata service which of its cells still have a file, and a home asks its
 * sources. Each does so within {@link #LONGEST_PAUSE} and an hour, and a silent source takes one
 * sweep more, so records outlive their file by 13 hours at most. What can't be rewritten is removed
 * whole.
 */
public final class Sweeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
  private static final Duration TICK = Duration.ofSeconds(2);
  private static final Duration LONGEST_PAUSE = Duration.ofHours(3);
  private static final Duration LONGEST_WAIT_FOR_A_JOB = Duration.ofHours(1);
  private static final Duration LONGEST_REST = Duration.ofMinutes(10);

  /** A home then drops what it has from a source, which may no longer be sweeping its own. */
  private static final Duration LONGEST_SILENCE = Duration.ofHours(1);

  /** The pause grows with what a sweep may cost: a rewrite, and a call to each source. */
  private static final long BYTES_PER_SECOND_OF_PAUSE = 1 << 20;

  private static final Duration PAUSE_PER_SOURCE = Duration.ofSeconds(2);

  /** Only a disk that has hung holds an interrupted chore up. */
  private static final Duration PATIENCE_AT_A_STOP = Duration.ofSeconds(5);

  private final KeptShuffles shuffles;
  private final Outputs outputs;
  private final Mirrors mirrors;
  private final MetaClient meta;
  private final long startedMillis = System.currentTimeMillis();
  private final Map<KeptShuffle, Long> sweptAt = new HashMap<>();
  private final Map<String, Long> silentSince = new HashMap<>();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  /** Those whose files could not be rewritten while a job was using them. */
  private final Set<KeptShuffle> awaitingRoom = new HashSet<>();

  /** Those whose segments could not be merged since their last sweep. */
  private final Set<KeptShuffle> unmergeable = new HashSet<>();

  private volatile boolean closed;

  public Sweeper(KeptShuffles shuffles, Outputs outputs, Mirrors mirrors, MetaClient meta) {
    this.mirrors = mirrors;
    this.shuffles = shuffles;
    this.outputs = outputs;
    this.meta = meta;
  }

  public void start() {
    repeat("shuffle-trimmer", shuffles::trim);
    repeat("shuffle-sweeper", this::sweepWhatIsDue);
    repeat("shuffle-mirrors", this::mirrorWhatIsDue);
  }

  /** One that fails is tried again with the next sweep. */
  private void mirrorWhatIsDue() throws IOException {
    for (KeptShuffle shuffle : shuffles.all()) {
      if (!closed && shuffle.mirrorDue.getAndSet(false)) {
        mirrors.send(shuffle);
      }
    }
  }

  private void repeat(String name, IORunnable chore) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .start(
                () -> {
                  try {
                    while (!closed) {
                      attempt(chore);
                      Thread.sleep(TICK);
                    }
                  } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                  }
                }));
  }

  private void attempt(IORunnable chore) {
    try {
      chore.run();
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        LOG.warn("Cannot sweep kept shuffles: {}", e.toString());
      }
    }
  }

  private void sweepWhatIsDue() {
    List<KeptShuffle> all = shuffles.all();
    sweptAt.keySet().retainAll(all);
    awaitingRoom.retainAll(all);
    unmergeable.retainAll(all);
    all.forEach(shuffle -> attempt(() -> sweepIfDue(shuffle)));
  }

  private void sweepIfDue(KeptShuffle shuffle) throws IOException {
    long now = System.nanoTime();
    // One that was loaded has files that may have been withdrawn while the worker was down.
    boolean loaded = shuffle.usedMillis < startedMillis;
    long last = sweptAt.computeIfAbsent(shuffle, _ -> loaded ? now - LONGEST_PAUSE.toNanos() : now);
    long pause = pause(shuffle);
    long longest = LONGEST_WAIT_FOR_A_JOB.toNanos();
    long forJobs =
        shuffle.jobs.get() == 0
            ? 0
            : awaitingRoom.contains(shuffle) ? longest : Math.min(10 * pause, longest);
    if (!closed && now - last >= pause + forJobs) {
      awaitingRoom.remove(shuffle);
      unmergeable.remove(shuffle);
      sweep(shuffle, now - last < pause + longest);
      shuffle.mirrorDue.set(true);
      if (!awaitingRoom.contains(shuffle)) {
        sweptAt.put(shuffle, System.nanoTime());
      }
    }
    if (!closed && isAtRest(shuffle)) {
      tidy(shuffle);
      mergeSmallSegments(shuffle);
    }
  }

  /** Merging is in no hurry, and would take the disk from a job that follows the last at once. */
  private static boolean isAtRest(KeptShuffle shuffle) {
    long unusedSeconds = (System.currentTimeMillis() - shuffle.usedMillis) / 1000;
    return shuffle.jobs.get() == 0
        && unusedSeconds
            >= Math.min(
                LONGEST_REST.toSeconds(), shuffle.folder().bytes() / BYTES_PER_SECOND_OF_PAUSE);
  }

  private static long pause(KeptShuffle shuffle) {
    Duration pause =
        Duration.ofSeconds(shuffle.folder().bytes() / BYTES_PER_SECOND_OF_PAUSE)
            .plus(PAUSE_PER_SOURCE.multipliedBy(1 + shuffle.layout.getKeysCount() / 4));
    return Math.min(pause.toNanos(), LONGEST_PAUSE.toNanos());
  }

  private void sweep(KeptShuffle shuffle, boolean mayWaitForJobs) throws IOException {
    boolean changed = false;
    try {
      // Outputs made from here on may be of files that are newer than what the sweep learns.
      Map<Long, KeptOutput> kept = Map.copyOf(shuffle.liveOutputs());
      LiveBytes live = new LiveBytes(meta);
      for (Map.Entry<Long, KeptOutput> entry : kept.entrySet()) {
        live.load(entry.getValue().bytesByGroup().keySet());
        changed |= sweepInventory(shuffle, entry.getKey(), entry.getValue(), live);
        changed |= sweepOutput(shuffle, entry.getKey(), entry.getValue(), live);
      }
      changed |= cleanSegments(shuffle, mayWaitForJobs);
      for (Lot lot : shuffle.lots().all()) {
        IOSupplier<Boolean> purge = purgeOf(lot);
        try {
          changed |= purge.get();
        } catch (IOException e) {
          // A job would only fill the lot again, and might never get to read it.
          if (mayWaitForJobs && shuffle.jobs.get() > 0 && lacksSpace(e)) {
            awaitingRoom.add(shuffle);
          } else {
            discard(lot, e);
            changed = true;
          }
        }
      }
      changed |= dropIfSpent(shuffle);
    } finally {
      if (changed) {
        shuffles.saveSoon(shuffle);
      }
    }
  }

  /**
   * An emptied inventory spares the next job a whole plan, so it stays until nothing else is left.
   */
  private boolean dropIfSpent(KeptShuffle shuffle) throws IOException {
    if (shuffle.jobs.get() > 0 || shuffle.lots().all().stream().anyMatch(Lot::hasRuns)) {
      return false;
    }
    Map<Long, KeptOutput> kept = Map.copyOf(shuffle.liveOutputs());
    for (KeptOutput output : kept.values()) {
      if (output.coversAFile()) {
        return false;
      }
    }
    kept.keySet().stream().map(outputs::get).filter(Objects::nonNull).forEach(outputs::drop);
    return !kept.isEmpty();
  }

  private static boolean sweepInventory(
      KeptShuffle shuffle, long id, KeptOutput described, LiveBytes live) throws IOException {
    MapInventory before = described.inventory();
    MapInventory after = before == null ? null : live.sift(before);
    if (Objects.equals(before, after)) {
      return false;
    }
    shuffle.kept.computeIfPresent(id, (_, now) -> now.inventory() == null ? now : now.with(after));
    return true;
  }

  private boolean sweepOutput(KeptShuffle shuffle, long id, KeptOutput described, LiveBytes live)
      throws IOException {
    Output output = outputs.get(id);
    BitSet dead = new BitSet();
    described
        .cells(cell -> !live.has(cell))
        .getCellsList()
        .forEach(cell -> dead.set(cell.getNumber()));
    boolean expired =
        shuffle.jobs.get() == 0
            && (described.isUseless()
                || shuffle.usedMillis - described.usedMillis().get()
                    > KeptShuffles.LIFETIME.toMillis());
    if (output == null || (dead.isEmpty() && !expired)) {
      return false;
    }
    KeptCells left = described.cells(live::has);
    if (expired || (left.getCellsCount() == 0 && described.inventory() == null)) {
      outputs.drop(output);
      return true;
    }
    try {
      shuffle.purge(
          output,
          dead,
          KeptOutput.of(
              withInventory(left, described),
              described.isMirror(),
              described.madeMillis(),
              described.usedMillis().get()));
    } catch (IOException e) {
      if (closed) {
        throw e;
      }
      LOG.warn("Dropping map output {}: {}", Long.toHexString(id), e.toString());
      outputs.drop(output);
    }
    return true;
  }

  /** For the sake of its groups, by which maps find it. */
  private static KeptCells withInventory(KeptCells cells, KeptOutput of) {
    MapInventory inventory = of.inventory();
    return inventory == null ? cells : cells.toBuilder().setInventory(inventory).build();
  }

  /** Rewrites the segments with records that must go, and returns whether there were any. */
  private boolean cleanSegments(KeptShuffle shuffle, boolean mayWaitForJobs) {
    boolean any = false;
    for (Optional<Rewrite> next = Rewrite.ofDirty(shuffle.shelf());
        next.isPresent();
        next = Rewrite.ofDirty(shuffle.shelf())) {
      try (Rewrite rewrite = next.get()) {
        run(rewrite, shuffle);
        // The old file stays until the state names the new one.
        shuffle.save();
      } catch (IOException e) {
        if (closed || (mayWaitForJobs && shuffle.jobs.get() > 0 && lacksSpace(e))) {
          awaitingRoom.add(shuffle);
          break;
        }
        LOG.warn("Dropping the map outputs in a segment: {}", e.toString());
        outputs.dropAll(next.get().outputs());
      }
      any = true;
    }
    return any;
  }

  private static void run(Rewrite rewrite, KeptShuffle shuffle) throws IOException {
    try (HomeMemory.Lease _ = shuffle.memory.leaseLargeBuffers(rewrite.memoryBytes())) {
      rewrite.run();
    }
  }

  /** The old files stay until the state names the new one, so a crash meanwhile loses nothing. */
  private void mergeSmallSegments(KeptShuffle shuffle) throws IOException {
    Optional<Rewrite> next =
        unmergeable.contains(shuffle) ? Optional.empty() : Rewrite.ofSmall(shuffle.shelf());
    if (next.isPresent()) {
      try (Rewrite rewrite = next.get()) {
        run(rewrite, shuffle);
        shuffle.save();
      } catch (IOException e) {
        unmergeable.add(shuffle);
        shuffles.saveSoon(shuffle);
        throw e;
      }
    }
  }

  private IOSupplier<Boolean> purgeOf(Lot lot) throws IOException {
    Map<Long, Bookmark> asked = lot.bookmarks();
    Map<String, List<Long>> bySource =
        asked.keySet().stream()
            .collect(
                Collectors.groupingBy(id -> Objects.requireNonNull(asked.get(id)).getSource()));
    Map<String, String> addresses =
        meta.peers().getWorkersList().stream()
            .map(WorkerState::getWorker)
            .collect(Collectors.toMap(WorkerInfo::getName, WorkerInfo::getAddress));
    Map<Long, ByteString> purged = new HashMap<>();
    Set<Long> undecided = new HashSet<>();
    bySource.forEach(
        (source, ids) ->
            ask(source, addresses.get(source), ids)
                .ifPresentOrElse(
                    live -> purged.putAll(live.getPurgedByOutputMap()),
                    () -> undecided.addAll(ids)));
    // Any worker may have a mirror of what its source doesn't vouch for.
    for (Map.Entry<String, String> peer : addresses.entrySet()) {
      List<Long> orphans =
          asked.keySet().stream()
              .filter(
                  id ->
                      !purged.containsKey(id)
                          && Objects.requireNonNull(asked.get(id)).getHasRecords())
              .toList();
      if (orphans.isEmpty()) {
        break;
      }
      ask(peer.getKey(), peer.getValue(), orphans)
          .ifPresent(live -> purged.putAll(live.getPurgedByOutputMap()));
    }
    undecided.removeAll(purged.keySet());
    asked.keySet().removeAll(undecided);
    return () -> Compaction.purge(lot, asked, purged);
  }

  private void tidy(KeptShuffle shuffle) throws IOException {
    for (Lot lot : shuffle.lots().all()) {
      try {
        if (!Compaction.tidy(lot)) {
          continue;
        }
      } catch (IOException e) {
        discard(lot, e);
      }
      shuffles.saveSoon(shuffle);
    }
  }

  private static boolean lacksSpace(IOException failure) {
    return failure instanceof RoostException e && e.code() == ErrorCode.NO_SPACE;
  }

  /** A rewrite that a stop has cut short is no reason to. */
  private void discard(Lot lot, IOException failure) throws IOException {
    if (closed) {
      throw failure;
    }
    LOG.warn("Dropping kept partitions {}: {}", lot.partitions(), failure.toString());
    lot.discard();
  }

  /** Empty while there is hope of an answer later. */
  private Optional<LiveOutputs> ask(String source, @Nullable String address, List<Long> ids) {
    try {
      if (address != null) {
        AskOutputs request = AskOutputs.newBuilder().addAllOutputs(ids).build();
        LiveOutputs answer =
            meta.rpc().call(address, ShuffleMethods.ASK_OUTPUTS, request, Rpc.SILENCE);
        silentSince.remove(source);
        return Optional.of(answer);
      }
    } catch (RoostException e) {
      LOG.debug("Cannot ask {} about its map outputs: {}", source, e.getMessage());
    }
    long silence = System.nanoTime() - silentSince.computeIfAbsent(source, _ -> System.nanoTime());
    return silence > LONGEST_SILENCE.toNanos()
        ? Optional.of(LiveOutputs.getDefaultInstance())
        : Optional.empty();
  }

  /** Cuts its chores short, and waits for them. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join(PATIENCE_AT_A_STOP);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
