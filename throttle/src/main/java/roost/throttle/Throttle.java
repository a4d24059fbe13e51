package roost.throttle;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Traffic;

/**
 * A worker's I/O scheduler: every byte of its disk and of its rack's uplink is charged here.
 * Thread-safe, and shared with other processes through mapped files.
 *
 * <p>Between racks the sender charges before it sends, and the receiver after it has received, so
 * that in a stream the two waits overlap. The {@code book} methods don't wait: they return when the
 * access ends, so that one thread can keep several devices busy and then {@link #awaitTime} the
 * latest. An interrupt ends a wait early, and stays set.
 */
public final class Throttle {
  public static final Throttle NONE = new Throttle(null, null, null);

  private static final int FILE_BYTES = 4096;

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

  private final @Nullable Budget disk;
  private final @Nullable Budget outbound;
  private final @Nullable Budget inbound;

  private Throttle(@Nullable Budget disk, @Nullable Budget outbound, @Nullable Budget inbound) {
    this.disk = disk;
    this.outbound = outbound;
    this.inbound = inbound;
  }

  /** For a worker: makes the budget files if need be, and sets their limits. */
  public static Throttle create(Path diskFile, @Nullable Path uplinkFile, Limits limits)
      throws IOException {
    allocate(diskFile);
    if (uplinkFile != null) {
      allocate(uplinkFile);
    }
    Throttle throttle = open(diskFile, uplinkFile);
    configure(throttle.disk, limits.diskMibS(), limits.seekMillis());
    configure(throttle.outbound, limits.uplinkMibS(), 0);
    configure(throttle.inbound, limits.uplinkMibS(), 0);
    return throttle;
  }

  /** For a runner: shares the budgets that its worker has created. */
  public static Throttle open(Path diskFile, @Nullable Path uplinkFile) throws IOException {
    Budget disk = new Budget(map(diskFile));
    if (uplinkFile == null) {
      return new Throttle(disk, null, null);
    }
    ByteBuffer uplink = map(uplinkFile);
    return new Throttle(
        disk, new Budget(uplink), new Budget(uplink.slice(Budget.BYTES, Budget.BYTES)));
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
    return disk == null ? now : disk.bookAccess(traffic, fileId, offset, bytes, now);
  }

  public long bookSend(Traffic traffic, long bytes) {
    return bookTransfer(outbound, traffic, bytes);
  }

  public long bookReceive(Traffic traffic, long bytes) {
    return bookTransfer(inbound, traffic, bytes);
  }

  /** Whether foreground work wants the disk, so that work that can wait should. */
  public boolean diskIsWanted() {
    return disk != null && disk.isWanted(System.nanoTime());
  }

  /** A running total of what foreground work has read and written. */
  public long foregroundDiskBytes() {
    return disk == null ? 0 : disk.foregroundBytes();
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

  /** Writes only an unused byte: others may be using the file, and a full disk must fail here. */
  private static void allocate(Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(1), FILE_BYTES - 1);
    }
  }

  private static ByteBuffer map(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }
  }
}
