package roost.client.read;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.RangeScan;
import roost.client.ReadMeter;
import roost.client.cluster.Pause;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.rpc.Turns;

/** Reads for one purpose, which share their knowledge of locations and a meter. Thread-safe. */
public final class ReadScope {
  private static final long SMALL_FILE_BYTES = 8 << 20;
  private static final int MOST_ROUNDS = 4;
  private static final long PAUSE_MILLIS = 300;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final BlockReader blocks;
  private final Map<Integer, GroupLocation> locations = new ConcurrentHashMap<>();
  private final ReadMeter meter;
  private final List<Extent> cacheable;
  private final boolean shared;
  private final boolean prefersCache;

  /** For bytes that are read once. Groups that {@code known} lacks are looked up. */
  public ReadScope(BlockReader blocks, List<GroupLocation> known, ReadMeter meter) {
    this(blocks, known, meter, FileData.getDefaultInstance(), false);
  }

  /**
   * For one file, which the rack may cache if it turns hot.
   *
   * @param shared whether it is known that many readers want it
   */
  public ReadScope(
      BlockReader blocks,
      List<GroupLocation> known,
      ReadMeter meter,
      FileData file,
      boolean shared) {
    this.blocks = blocks;
    this.meter = meter;
    this.cacheable = file.getExtentsList();
    this.shared = shared;
    prefersCache = shared && file.getSize() > SMALL_FILE_BYTES;
    for (GroupLocation location : known) {
      locations.put(location.getGroup(), location);
    }
  }

  public FileReader reader(FileData data) {
    return new ExtentReader(data, this, new Object(), (block, offset) -> null);
  }

  public RangeScan scan(List<FileRange> ranges) {
    return new ReadAhead(this, ranges);
  }

  ReadMeter meter() {
    return meter;
  }

  boolean hasDisks() {
    return blocks.disks() > 0;
  }

  boolean shared() {
    return shared;
  }

  /** Whether even a holder should read through its rack's cache, to spare its disk. */
  boolean prefersCache() {
    return prefersCache;
  }

  /** The extent that a cache should know this run by, or null if the run is not worth caching. */
  @Nullable Extent cacheableExtent(long block, Page.Run run) {
    for (Extent extent : cacheable) {
      if (extent.getBlock() == block
          && extent.getOffset() <= run.start()
          && run.end() <= Frames.storedEnd(extent)) {
        return extent;
      }
    }
    return null;
  }

  int sweepPages() {
    return blocks.sweepSize().pages();
  }

  int sweepsForDisks() {
    return blocks.sweepSize().sweepsFor(blocks.disks());
  }

  boolean hasSeveralDisks() {
    return blocks.disks() > 1;
  }

  /** Fills ascending pages of one block. When no holder delivers, asks where the group is now. */
  void load(List<Page> pages, LoadTurns.Kind kind) throws IOException {
    int group = Frames.group(pages.get(0).block);
    GroupLocation location = locations.get(group);
    boolean sweeps = kind != LoadTurns.Kind.LOOK;
    long start = 0;
    for (int round = 1; ; round++) {
      if (location == null || round > 1) {
        location = blocks.locate(group);
        locations.put(group, location);
      }
      Turns.Turn turn = blocks.turns().await(kind);
      start = round == 1 ? System.nanoTime() : start;
      try (turn) {
        pages.forEach(page -> page.makeRoom(sweeps));
        blocks.load(pages, location, this, sweeps ? blocks.sweepSize() : null);
        turn.succeeded();
        return;
      } catch (RoostException e) {
        boolean tired = round > 1 && System.nanoTime() - start > PATIENCE_NANOS;
        if (e.code() != ErrorCode.UNAVAILABLE || round == MOST_ROUNDS || tired) {
          throw e;
        }
        Pause.millis((round - 1) * PAUSE_MILLIS);
      }
    }
  }
}
