package roost.throttle;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Traffic;

/**
 * A worker's I/O scheduler: every byte of its disks and of its rack's uplink is charged here.
 * Thread-safe, and shared with other processes through mapped files.
 *
 * <p>Each disk has a budget of its own. A throttle charges the first, and {@link #on} the others.
 *
 * <p>Between racks the sender charges before it sends, and the receiver after it has received, so
 * that in a stream the two waits overlap. The {@code book} methods don't wait: they return when the
 * access ends, so that one thread can keep several devices busy and then {@link #awaitTime} the
 * latest. An interrupt ends a wait early, and stays set.
 */
public final class Throttle {
  public static final Throttle NONE = new Throttle(Map.of(), null, null, null, false);

  /** Streams are charged this much at a time, as read-ahead and write-back would move them. */
  public static final int UNIT_BYTES = 4 << 20;

  private static final int LEAST_UNIT_BYTES = 256 << 10;
  private static final int FILE_BYTES = 4096;

  /** A file begins with the two directions of an uplink. Disks follow. */
  private static final int FIRST_DISK = 2;

  /** Each limit is off at 0. */
  public record Limits(double diskMibS, double seekMillis, double uplinkMibS) {
    public static final Limits OFF = new Limits(0, 0, 0);

    public Limits {
      if (!(diskMibS >= 0 && seekMillis >= 0 && uplinkMibS >= 0)) {
        throw new IllegalArgumentException(
            "Limits must be 0 (off) or more, but are: disk %s MiB/s, seek %s ms, uplink %s MiB/s"
                .formatted(diskMibS, seekMillis, uplinkMibS));
      }
    }
  }

  private final Map<Path, Budget> disks;
  private final @Nullable Budget disk;
  private final @Nullable Budget outbound;
  private final @Nullable Budget inbound;
  private final boolean yields;

  private Throttle(
      Map<Path, Budget> disks,
      @Nullable Budget disk,
      @Nullable Budget outbound,
      @Nullable Budget inbound,
      boolean yields) {
    this.disks = disks;
    this.disk = disk;
    this.outbound = outbound;
    this.inbound = inbound;
    this.yields = yields;
  }

  /** For a worker: makes the budget files if need be, and sets their limits. */
  public static Throttle create(
      Path ownFile, List<Path> disks, @Nullable Path uplinkFile, Limits limits) throws IOException {
    allocate(ownFile, fileBytes(disks));
    if (uplinkFile != null) {
      allocate(uplinkFile, FILE_BYTES);
    }
    Throttle throttle = open(ownFile, disks, uplinkFile);
    throttle
        .disks
        .values()
        .forEach(disk -> configure(disk, limits.diskMibS(), limits.seekMillis()));
    configure(throttle.outbound, limits.uplinkMibS(), 0);
    configure(throttle.inbound, limits.uplinkMibS(), 0);
    return throttle;
  }

  /**
   * For a runner: shares the budgets that its worker has created.
   *
   * @param uplinkFile if there is none, the worker knows only its own part of the uplink's traffic
   */
  public static Throttle open(Path ownFile, List<Path> disks, @Nullable Path uplinkFile)
      throws IOException {
    ByteBuffer own = map(ownFile, fileBytes(disks));
    Map<Path, Budget> budgets = new HashMap<>();
    for (int i = 0; i < disks.size(); i++) {
      budgets.put(disks.get(i), budget(own, FIRST_DISK + i, RepairPace.ofDisk()));
    }
    ByteBuffer uplink = uplinkFile == null ? own : map(uplinkFile, FILE_BYTES);
    return new Throttle(
        budgets,
        budgets.get(disks.getFirst()),
        budget(uplink, 0, RepairPace.ofUplink()),
        budget(uplink, 1, RepairPace.ofUplink()),
        false);
  }

  /** The same budgets, for work that can wait: all that it does on a disk counts as repair. */
  public Throttle yielding() {
    return new Throttle(disks, disk, outbound, inbound, true);
  }

  /** The throttle of the disk on which this file or folder lies. */
  public Throttle on(Path path) {
    for (Map.Entry<Path, Budget> other : disks.entrySet()) {
      if (other.getValue() != disk && path.startsWith(other.getKey())) {
        return new Throttle(disks, other.getValue(), outbound, inbound, yields);
      }
    }
    return this;
  }

  /**
   * Waits for a read or write of the disk.
   *
   * @param fileId a block's id, or any number that stands for another file
   */
  public void disk(Traffic traffic, long fileId, long offset, long bytes) {
    awaitTime(bookDisk(traffic, fileId, offset, bytes));
  }

  public void sendAcrossRacks(Traffic traffic, long bytes) {
    awaitTime(bookSend(traffic, bytes));
  }

  public void receiveAcrossRacks(Traffic traffic, long bytes) {
    awaitTime(bookReceive(traffic, bytes));
  }

  public long bookDisk(Traffic traffic, long fileId, long offset, long bytes) {
    long now = System.nanoTime();
    Traffic kind = yields ? Traffic.REPAIR : traffic;
    return disk == null ? now : disk.bookAccess(kind, fileId, offset, bytes, now);
  }

  /** How much a stream on this disk should book at a time. */
  public int unitBytes(Traffic traffic) {
    return disk == null || traffic == Traffic.FOREGROUND
        ? UNIT_BYTES
        : (int) Math.clamp(disk.repairUnitBytes(), LEAST_UNIT_BYTES, UNIT_BYTES);
  }

  public long bookSend(Traffic traffic, long bytes) {
    return bookTransfer(outbound, traffic, bytes);
  }

  public long bookReceive(Traffic traffic, long bytes) {
    return bookTransfer(inbound, traffic, bytes);
  }

  /** Whether foreground work wants any disk, so that work that can wait should. */
  public boolean diskIsWanted() {
    return disks.values().stream().anyMatch(budget -> budget.isWanted(System.nanoTime()));
  }

  /** A running total of what foreground work has read and written, on all disks. */
  public long foregroundDiskBytes() {
    return disks.values().stream().mapToLong(Budget::foregroundBytes).sum();
  }

  /** Waits until {@link System#nanoTime} reaches the end of a booking. */
  public static void awaitTime(long end) {
    for (long left = end - System.nanoTime();
        left > 0 && !Thread.currentThread().isInterrupted();
        left = end - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  /** Whether bytes between these racks pass uplinks. An empty label is outside the cluster. */
  public static boolean crossesRacks(String rack, String otherRack) {
    return !rack.isEmpty() && !otherRack.isEmpty() && !rack.equals(otherRack);
  }

  private static long bookTransfer(@Nullable Budget budget, Traffic traffic, long bytes) {
    long now = System.nanoTime();
    return budget == null ? now : budget.bookTransfer(traffic, bytes, now);
  }

  private static void configure(@Nullable Budget budget, double mibPerSecond, double seekMillis) {
    if (budget != null) {
      budget.configure(mibPerSecond, seekMillis, System.nanoTime());
    }
  }

  private static Budget budget(ByteBuffer file, int index, RepairPace pace) {
    return new Budget(
        file.slice(index * Budget.BYTES, Budget.BYTES), pace, System::currentTimeMillis);
  }

  private static int fileBytes(List<Path> disks) {
    return (FIRST_DISK + disks.size()) * Budget.BYTES;
  }

  /** Writes only an unused byte: others may be using the file, and a full disk must fail here. */
  private static void allocate(Path file, int bytes) throws IOException {
    Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(1), bytes - 1);
    }
  }

  private static ByteBuffer map(Path file, int bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
    }
  }
}
