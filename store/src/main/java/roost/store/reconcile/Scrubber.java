package roost.store.reconcile;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.disk.LocalWorker;
import roost.store.read.ReadService.DamageListener;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.BlockState;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Manifest;
import roost.wire.proto.Traffic;

/**
 * Verifies every live frame in turn, to find damage in data that nobody reads. It only raises
 * suspicions: the group's keeper checks them against a fresh manifest.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final int STRIDE_BYTES = 16 * Frames.FULL_BYTES;

  /** 16 MiB/s, or a day and a half for 2 TB. */
  private static final long NANOS_PER_BYTE = 60;

  /** Keeps it to a fifth of a slow disk. */
  private static final int REST_PER_WORK = 4;

  /** On a disk that is never idle it still reads a stride this often. */
  private static final int LONGEST_YIELD_SECONDS = 30;

  private final ReconcileContext context;
  private final LocalWorker localWorker;
  private final Verifier verifier;
  private final DamageListener damage;
  private final Path cursorFile;
  private final DiskDemand demand;

  Scrubber(ReconcileContext context, Verifier verifier, DamageListener damage) {
    this.context = context;
    this.verifier = verifier;
    this.damage = damage;
    localWorker = context.localWorker();
    cursorFile = localWorker.folder().scrubCursor();
    demand = new DiskDemand(localWorker.throttle(), STRIDE_BYTES / 2);
  }

  /** Goes on from where the last run stopped, to the last block. */
  void finishPass() throws IOException, InterruptedException {
    long cursor = loadCursor();
    for (int group : GroupFolder.groupsIn(localWorker)) {
      if (group >= Frames.group(cursor)) {
        scrubGroup(group, cursor);
      }
    }
    saveCursor(0);
  }

  private void scrubGroup(int group, long cursor) throws IOException, InterruptedException {
    yieldToOthers();
    Manifest manifest;
    try {
      manifest = context.manifest(group);
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return;
      }
      throw e;
    }
    if (!localWorker.holds(manifest.getLocation())) {
      return;
    }
    for (BlockState state : manifest.getBlocksList()) {
      if (state.getBlock() > cursor) {
        for (Range range : Range.live(state)) {
          scrubRange(state.getBlock(), range);
        }
        saveCursor(state.getBlock());
      }
    }
  }

  private void scrubRange(long block, Range range) throws IOException, InterruptedException {
    for (long position = range.start(); position < range.end(); ) {
      yieldToOthers();
      long began = System.nanoTime();
      long good =
          verifier.advance(
              localWorker.blockFile(block),
              block,
              position,
              range.end(),
              STRIDE_BYTES,
              Traffic.REPAIR);
      if (good == position) {
        damage.suspect(block, position);
        return;
      }
      demand.noteOwnRead(good - position);
      long work = System.nanoTime() - began;
      Thread.sleep(
          Duration.ofNanos(Math.max(REST_PER_WORK * work, NANOS_PER_BYTE * (good - position))));
      position = good;
    }
  }

  private void yieldToOthers() throws InterruptedException {
    for (int waited = 0; waited < LONGEST_YIELD_SECONDS && isDiskNeeded(); waited++) {
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private boolean isDiskNeeded() {
    return demand.isPresent(System.nanoTime()) || !context.slots().isIdle();
  }

  /** The cursor is a hint, never synced: losing it only starts the pass again. */
  private long loadCursor() {
    try {
      return Long.parseLong(localWorker.disk().call(() -> Files.readString(cursorFile)));
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }

  private void saveCursor(long block) {
    try {
      localWorker.disk().run(() -> Files.writeString(cursorFile, Long.toString(block)));
    } catch (IOException e) {
      LOG.debug("Cannot save the scrubber's place: {}", e.toString());
    }
  }
}
