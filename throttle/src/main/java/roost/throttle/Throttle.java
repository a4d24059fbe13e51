package roost.throttle;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import roost.wire.RackBudget;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.Traffic;

/**
 * A worker's I/O scheduler: every byte of its disks and of its rack's uplink is charged here.
 * Thread-safe, and shared with other processes through mapped files.
 *
 * <p>Each disk has a queue and a budget of its own. A throttle stands for the first, and {@link
 * #on} for the others. Files reach the queue through {@link DiskFile} and {@link QueuedFile}.
 *
 * <p>Between racks the sender charges before it sends, and the receiver after it has received, so
 * that in a stream the two waits overlap. The {@code book} methods don't wait: they return when the
 * access ends, so that one thread can keep several devices busy and then {@link #awaitTime} the
 * latest. An interrupt ends a wait early, and stays set.
 */
public final class Throttle implements RackBudget {
  public static final Throttle NONE = new Throttle(Map.of(), null, null, null);

  /** A turn this long spends a twentieth of a disk on its seek (journal/disk-queue.md). */
  private static final long TURN_NANOS = 200_000_000;

  /** A sync makes about three writes, and each may wait for a piece. */
  private static final long PIECE_NANOS = 20_000_000;

  private static final int LEAST_UNIT_BYTES = Device.SHORT_BYTES;
  private static final int UNIT_BYTES_AT_UNKNOWN_SPEED = 4 << 20;
  private static final int MOST_UNIT_BYTES = 32 << 20;

  private static final int FILE_BYTES = 4096;

  /** A file begins with the two directions of an uplink. Disks follow. */
  private static final int FIRST_DISK = 2 * Uplink.BYTES;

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

  private final Map<Path, Device> disks;
  private final @Nullable Device disk;
  private final @Nullable Uplink outbound;
  private final @Nullable Uplink inbound;

  private Throttle(
      Map<Path, Device> disks,
      @Nullable Device disk,
      @Nullable Uplink outbound,
      @Nullable Uplink inbound) {
    this.disks = disks;
    this.disk = disk;
    this.outbound = outbound;
    this.inbound = inbound;
  }

  /**
   * For a worker: makes the budget files if need be, and forgets an earlier start's bookings.
   *
   * @param pageCacheBytes how much of a long scan may stay in the page cache
   */
  public static Throttle create(
      Path ownFile, List<Path> disks, @Nullable Path uplinkFile, Limits limits, long pageCacheBytes)
      throws IOException {
    allocate(ownFile, fileBytes(disks));
    if (uplinkFile != null) {
      allocate(uplinkFile, FILE_BYTES);
    }
    Throttle throttle = open(ownFile, disks, uplinkFile, limits);
    for (Device disk : throttle.disks.values()) {
      disk.reset(pageCacheBytes / disks.size());
    }
    configure(throttle.outbound, limits);
    configure(throttle.inbound, limits);
    return throttle;
  }

  /**
   * For a runner: shares the budgets that its worker has created.
   *
   * @param uplinkFile if there is none, the worker knows only its own part of the uplink's traffic
   */
  public static Throttle open(
      Path ownFile, List<Path> disks, @Nullable Path uplinkFile, Limits limits) throws IOException {
    ByteBuffer own = map(ownFile, fileBytes(disks));
    Map<Path, Device> devices = new HashMap<>();
    for (int i = 0; i < disks.size(); i++) {
      devices.put(
          disks.get(i), new Device(own.slice(FIRST_DISK + i * Device.BYTES, Device.BYTES), limits));
    }
    ByteBuffer uplink = uplinkFile == null ? own : map(uplinkFile, FILE_BYTES);
    Thread.ofPlatform().daemon().name("native-warm-up").start(PageCache::warmUp);
    return new Throttle(
        devices,
        devices.get(disks.getFirst()),
        uplink(uplink, 0, limits),
        uplink(uplink, 1, limits));
  }

  /** The throttle of the disk on which this file or folder lies. */
  public Throttle on(Path path) {
    for (Map.Entry<Path, Device> other : disks.entrySet()) {
      if (other.getValue() != disk && path.startsWith(other.getKey())) {
        return new Throttle(disks, other.getValue(), outbound, inbound);
      }
    }
    return this;
  }

  /**
   * Runs a request in its turn of the disk's queue, and charges the time that it takes.
   *
   * @param fileId a block's id, or any number that stands for another file
   */
  public void inTurn(Traffic traffic, long fileId, long offset, long bytes, FileWork request)
      throws IOException {
    if (disk == null) {
      request.run();
    } else {
      disk.serve(traffic, fileId, offset, bytes, request);
    }
  }

  /**
   * Waits for a test budget alone, for a read or write that takes no turn.
   *
   * @param fileId a block's id, or any number that stands for another file
   */
  public void disk(Traffic traffic, long fileId, long offset, long bytes) {
    awaitTime(bookDisk(traffic, fileId, offset, bytes));
  }

  @Override
  public void sendAcrossRacks(Traffic traffic, long bytes) {
    awaitTime(bookSend(traffic, bytes));
  }

  @Override
  public void receiveAcrossRacks(Traffic traffic, long bytes) {
    awaitTime(bookReceive(traffic, bytes));
  }

  public long bookDisk(Traffic traffic, long fileId, long offset, long bytes) {
    long now = System.nanoTime();
    return disk == null ? now : disk.book(traffic, fileId, offset, bytes);
  }

  /** How much a stream on this disk should move in one turn. */
  public int unitBytes() {
    long bytes = disk == null ? 0 : disk.bytesIn(TURN_NANOS);
    return bytes == 0
        ? UNIT_BYTES_AT_UNKNOWN_SPEED
        : Math.clamp(bytes, LEAST_UNIT_BYTES, MOST_UNIT_BYTES);
  }

  /** How much of a write-back the disk should have before it at once. */
  int pieceBytes() {
    return Math.clamp(
        disk == null ? 0 : disk.bytesIn(PIECE_NANOS), Device.PIECE_BYTES, MOST_UNIT_BYTES);
  }

  /** How much this disk moves in so long, or 0 before it has been measured. */
  public long bytesIn(Duration time) {
    return disk == null ? 0 : disk.bytesIn(time.toNanos());
  }

  /** As {@link #inTurn}, for a write-back. */
  void inWriteTurn(Traffic traffic, long fileId, long offset, long bytes, FileWork request)
      throws IOException {
    if (disk == null) {
      request.run();
    } else {
      disk.serveWrite(traffic, fileId, offset, bytes, request);
    }
  }

  boolean isLimited() {
    return disk != null && disk.isLimited();
  }

  /** Counts bytes that a job has read from the disk, and returns whether they may stay cached. */
  boolean mayCache(long bytes) {
    return disk == null || disk.mayCache(bytes);
  }

  public long bookSend(Traffic traffic, long bytes) {
    return bookTransfer(outbound, traffic, bytes);
  }

  public long bookReceive(Traffic traffic, long bytes) {
    return bookTransfer(inbound, traffic, bytes);
  }

  public void reportLinks(Heartbeat.Builder report) {
    if (outbound != null && inbound != null) {
      report.setOutbound(outbound.use()).setInbound(inbound.use());
    }
  }

  /** Holds repair to the leader's grants. */
  public void obey(HeartbeatReply reply) {
    if (outbound != null && inbound != null) {
      outbound.grantRepair(reply.getRepairOutbound());
      inbound.grantRepair(reply.getRepairInbound());
    }
  }

  /** Whether foreground work wants this disk, so that work that can wait should. */
  public boolean diskIsWanted() {
    return disk != null && disk.isWanted();
  }

  /** A running total of what has been read and written on this disk. */
  public long diskBytes() {
    return disk == null ? 0 : disk.bytes();
  }

  /** This disk's bytes a second in the large requests since the last call, or 0 if it had none. */
  public long takeDiskSpeed() {
    return disk == null ? 0 : disk.takeSpeed();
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
    return RackBudget.crossesRacks(rack, otherRack);
  }

  private static long bookTransfer(@Nullable Uplink uplink, Traffic traffic, long bytes) {
    long now = System.nanoTime();
    return uplink == null ? now : uplink.book(traffic, bytes, now);
  }

  private static void configure(@Nullable Uplink uplink, Limits limits) {
    if (uplink != null) {
      uplink.configure(limits.uplinkMibS(), System.nanoTime());
    }
  }

  private static Uplink uplink(ByteBuffer file, int direction, Limits limits) {
    Uplink uplink =
        new Uplink(file.slice(direction * Uplink.BYTES, Uplink.BYTES), System::currentTimeMillis);
    uplink.limit(limits.uplinkMibS());
    return uplink;
  }

  private static int fileBytes(List<Path> disks) {
    return FIRST_DISK + disks.size() * Device.BYTES;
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
