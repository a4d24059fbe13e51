package roost.store.reconcile;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.WorkerFolder;
import roost.store.disk.LocalWorker;
import roost.store.read.ReadService.DamageListener;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.proto.BlockState;
import roost.wire.proto.DiskReport;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Manifest;
import roost.wire.proto.Traffic;

/**
 * Verifies every live frame of one disk in turn, to find damage in data that nobody reads. It only
 * raises suspicions: the group's keeper checks them against a fresh manifest.
 *
 * <p>It works while the disk is idle. Only when its {@link ScrubPass pass} is behind does it read
 * beside jobs, within repair's share of the disk.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** A job's request may wait for one stride. */
  private static final int MOST_STRIDE_BYTES = 8 << 20;

  private static final int BYTES_THAT_ARE_DEMAND = 512 << 10;

  /** 16 MiB/s while it is on schedule, or a day and a half for 2 TB. */
  private static final long NANOS_PER_BYTE = 60;

  /** Keeps it to a fifth of an idle disk. */
  private static final int REST_PER_WORK = 4;

  /** On a disk that is never idle it still reads a stride this often. */
  private static final int LONGEST_YIELD_SECONDS = 30;

  private final ReconcileContext context;
  private final LocalWorker localWorker;
  private final Path disk;
  private final Throttle throttle;
  private final Verifier verifier;
  private final DamageListener damage;
  private final DiskDemand demand;
  private volatile ScrubPass pass = new ScrubPass(0, System.currentTimeMillis());
  private volatile double done;

  Scrubber(ReconcileContext context, Path disk, Verifier verifier, DamageListener damage) {
    this.context = context;
    this.disk = disk;
    this.verifier = verifier;
    this.damage = damage;
    localWorker = context.localWorker();
    throttle = localWorker.throttle().on(disk);
    demand = new DiskDemand(throttle, BYTES_THAT_ARE_DEMAND);
  }

  public Path disk() {
    return disk;
  }

  /** Touches no disk. */
  public DiskReport.Builder report() {
    return DiskReport.newBuilder()
        .setFolder(disk.toString())
        .setScrubbed((float) done)
        .setScrubAgeSeconds(Math.max(0, System.currentTimeMillis() - pass.sinceMillis()) / 1000);
  }

  /**
   * Goes on from where the last run stopped, to the last block. Blocks that arrive meanwhile were
   * verified as they came, and wait for the next pass.
   */
  public void finishPass() throws IOException, InterruptedException {
    save(load());
    NavigableMap<Long, Long> lengths = listBlocks();
    double allBytes = Math.max(1, sum(lengths));
    done = sum(lengths.headMap(pass.lastBlock(), true)) / allBytes;
    int group = 0;
    Map<Long, BlockState> states = Map.of();
    for (Map.Entry<Long, Long> file : lengths.tailMap(pass.lastBlock(), false).entrySet()) {
      long block = file.getKey();
      if (Frames.group(block) != group) {
        group = Frames.group(block);
        states = heldBlocksOf(group);
      }
      for (Range range : Range.live(states.getOrDefault(block, BlockState.getDefaultInstance()))) {
        scrubRange(block, range);
      }
      done = Math.min(1, done + file.getValue() / allBytes);
      save(pass.past(block));
    }
    save(new ScrubPass(0, System.currentTimeMillis()));
    done = 0;
  }

  private NavigableMap<Long, Long> listBlocks() throws IOException {
    NavigableMap<Long, Long> lengths = new TreeMap<>();
    for (int group : GroupFolder.groupsIn(localWorker)) {
      try {
        new GroupFolder(localWorker, group)
            .list(disk)
            .forEach((block, copy) -> lengths.put(block, copy.length()));
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        LOG.warn("Cannot list group {} on {}: {}", group, disk, e.toString());
        // Its keeper then stops counting the copy.
        damage.suspect(Frames.blockId(group, 0), 0);
      }
    }
    return lengths;
  }

  private static long sum(Map<Long, Long> lengths) {
    return lengths.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Those that this worker keeps as a holder or a stand-in. */
  private Map<Long, BlockState> heldBlocksOf(int group) throws IOException, InterruptedException {
    Map<Long, BlockState> states = new HashMap<>();
    try {
      Manifest manifest = context.manifest(group);
      for (BlockState state : manifest.getBlocksList()) {
        if (GroupParts.sourcesOf(state.getBlock(), manifest.getLocation()).stream()
            .anyMatch(localWorker::is)) {
          states.put(state.getBlock(), state);
        }
      }
    } catch (RoostException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    return states;
  }

  private void scrubRange(long block, Range range) throws IOException, InterruptedException {
    for (long position = range.start(); position < range.end(); ) {
      yieldToOthers();
      long began = System.nanoTime();
      long good =
          verifier.advance(
              WorkerFolder.block(disk, block),
              block,
              position,
              range.end(),
              Math.min(throttle.unitBytes(), MOST_STRIDE_BYTES),
              Traffic.REPAIR);
      if (good == position) {
        damage.suspect(block, position);
        return;
      }
      demand.noteOwnRead(good - position);
      if (!isBehind()) {
        long work = System.nanoTime() - began;
        Thread.sleep(
            Duration.ofNanos(Math.max(REST_PER_WORK * work, NANOS_PER_BYTE * (good - position))));
      }
      position = good;
    }
  }

  private void yieldToOthers() throws InterruptedException {
    for (int waited = 0; waited < LONGEST_YIELD_SECONDS && mustYield(); waited++) {
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private boolean mustYield() {
    return (demand.isPresent(System.nanoTime()) && !isBehind()) || !context.slots().isIdle();
  }

  private boolean isBehind() {
    return pass.isBehind(done, System.currentTimeMillis());
  }

  /** The file is a hint, never synced: losing it only starts the pass again. */
  private ScrubPass load() {
    try {
      String text = localWorker.disk().call(() -> Files.readString(WorkerFolder.scrubCursor(disk)));
      return ScrubPass.parse(text, System.currentTimeMillis());
    } catch (IOException e) {
      return pass;
    }
  }

  private void save(ScrubPass latest) {
    pass = latest;
    try {
      localWorker
          .disk()
          .run(() -> Files.writeString(WorkerFolder.scrubCursor(disk), latest.text()));
    } catch (IOException e) {
      LOG.debug("Cannot save the scrubber's place: {}", e.toString());
    }
  }
}
