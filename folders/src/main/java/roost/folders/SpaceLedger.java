package roost.folders;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import roost.wire.SpaceUses;
import roost.wire.proto.SpaceStatement;
import roost.wire.proto.SpaceUse;

/**
 * Who holds the space of one worker's disks, and what gives way when some is wanted. Thread-safe.
 * Most methods ask a disk, and so may hang with it. See journal/space-ledger.md.
 *
 * <p>The shuffle, staging and repair ask before they write. New blocks and tasks' own files don't,
 * so {@link #watch} keeps a margin free for them.
 */
public final class SpaceLedger {
  /** The margin is this much of a disk, or a sixteenth of a small one. */
  public static final long MARGIN_BYTES = 1L << 30;

  private static final int LOW_SHARE = 8;

  /** XFS takes a write in steps of 4 MiB, and refuses one that doesn't fit. */
  private static final long LEAST_USABLE_BYTES = 5 << 20;

  /** A task may take this long to fail after a disk was full. */
  private static final long LOW_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long JUST_NOW_NANOS = Duration.ofSeconds(3).toNanos();

  /** What can be made again, in the order in which it gives way. */
  public enum Kind {
    /** Cached chunks, and staged copies that no job uses. */
    CACHE,
    /** Kept output that no job uses. */
    KEPT,
    /** It is no part of the room, and gives way only to {@link #shedInUse}. */
    KEPT_IN_USE
  }

  /** The size of a disk, and how much of it is free. */
  public record Gauge(long totalBytes, long freeBytes) {
    /** The folder need not exist yet. */
    public static Gauge of(Path folder) {
      File place = Room.nearestExisting(folder).toFile();
      return new Gauge(place.getTotalSpace(), place.getUsableSpace());
    }

    public long marginBytes() {
      return Math.min(MARGIN_BYTES, totalBytes / 16);
    }

    public boolean isLow() {
      return freeBytes < totalBytes / LOW_SHARE;
    }

    /** Whether it may refuse a write. A folder that has just been removed has a disk of no size. */
    public boolean isFull() {
      return totalBytes > 0 && freeBytes < Math.max(LEAST_USABLE_BYTES, marginBytes() / 16);
    }

    /** What is free beyond the margin. */
    public long spareBytes() {
      return freeBytes - marginBytes();
    }
  }

  private record Account(Kind kind, ToLongFunction<Path> bytesOn, Predicate<Path> giveWay) {}

  /** A file system. It mostly has one of the worker's folders. */
  private static final class Volume {
    final List<Path> disks;
    final AtomicLong reserved = new AtomicLong();

    /** The free bytes that a refused reservation needs. */
    final AtomicLong wanted = new AtomicLong();

    volatile long keptGaveWayAt = System.nanoTime() - JUST_NOW_NANOS;
    private long leastFree = Long.MAX_VALUE;
    private long leastAt;

    Volume(List<Path> disks) {
      this.disks = disks;
    }

    /** Returns the least that has been free of late. */
    synchronized long note(long free) {
      if (free <= leastFree || System.nanoTime() - leastAt > LOW_NANOS) {
        leastFree = free;
        leastAt = System.nanoTime();
      }
      return leastFree;
    }
  }

  /** Bytes that nobody else is given, until they are written or this is closed. */
  public static final class Reservation implements AutoCloseable {
    private final Volume volume;
    private long bytes;

    private Reservation(Volume volume, long bytes) {
      this.volume = volume;
      this.bytes = bytes;
    }

    public synchronized void written(long more) {
      long used = Math.min(bytes, more);
      bytes -= used;
      volume.reserved.addAndGet(-used);
    }

    @Override
    public void close() {
      written(Long.MAX_VALUE);
    }
  }

  private final Map<Path, Volume> byDisk = new LinkedHashMap<>();
  private final List<Volume> volumes;
  private final Function<Path, Gauge> gauges;
  private final List<Account> accounts = new CopyOnWriteArrayList<>();
  private volatile Map<Long, SpaceUse> jobs = Map.of();

  /** For folders that each have a disk to themselves. */
  public SpaceLedger(List<Path> disks, Function<Path, Gauge> gauges) {
    this(disks, disks, gauges);
  }

  private SpaceLedger(List<Path> disks, List<?> fileSystems, Function<Path, Gauge> gauges) {
    this.gauges = gauges;
    Map<Object, Volume> found = new LinkedHashMap<>();
    for (int i = 0; i < disks.size(); i++) {
      Volume volume =
          found.computeIfAbsent(fileSystems.get(i), any -> new Volume(new ArrayList<>()));
      volume.disks.add(disks.get(i));
      byDisk.put(disks.get(i), volume);
    }
    volumes = List.copyOf(found.values());
  }

  public static SpaceLedger of(List<Path> disks) throws IOException {
    return of(disks, disk -> disk.toFile().getUsableSpace());
  }

  /** Folders that share a file system count once. */
  public static SpaceLedger of(List<Path> disks, ToLongFunction<Path> freeBytes)
      throws IOException {
    List<FileStore> fileSystems = new ArrayList<>();
    for (Path disk : disks) {
      fileSystems.add(Files.getFileStore(disk));
    }
    return new SpaceLedger(
        disks,
        fileSystems,
        disk -> new Gauge(disk.toFile().getTotalSpace(), freeBytes.applyAsLong(disk)));
  }

  public List<Path> disks() {
    return List.copyOf(byDisk.keySet());
  }

  /**
   * Enters something that can give way.
   *
   * @param giveWay removes some of it from a disk, and says whether it did
   */
  public void open(Kind kind, ToLongFunction<Path> bytesOn, Predicate<Path> giveWay) {
    accounts.add(new Account(kind, bytesOn, giveWay));
  }

  /** Replaces what running jobs are known to hold. */
  public void book(Map<Long, SpaceUse> byJob) {
    jobs = Map.copyOf(byJob);
  }

  /** What is reserved doesn't count as free. */
  public Gauge gauge(Path disk) {
    Gauge gauge = gauges.apply(disk);
    return new Gauge(gauge.totalBytes, gauge.freeBytes - volumeOf(disk).reserved.get());
  }

  /** One for each file system, as it measures itself. */
  public List<Gauge> measure() {
    return volumes.stream().map(volume -> gauges.apply(volume.disks.get(0))).toList();
  }

  /** What is free on a disk, or would give way. */
  public long room(Path disk) {
    return gauge(disk).freeBytes + evictableBytes(volumeOf(disk).disks);
  }

  public long evictableBytes() {
    return evictableBytes(disks());
  }

  private long evictableBytes(List<Path> disks) {
    return bytes(Kind.CACHE, disks) + bytes(Kind.KEPT, disks);
  }

  public long bytes(Kind kind) {
    return bytes(kind, disks());
  }

  private long bytes(Kind kind, List<Path> disks) {
    return accounts.stream()
        .filter(account -> account.kind == kind)
        .mapToLong(account -> disks.stream().mapToLong(account.bytesOn).sum())
        .sum();
  }

  /** Like {@link #evictUntil}, but evicts nothing if all of it would not do. */
  public boolean makeRoom(Path disk, long bytes) {
    return gauge(disk).freeBytes >= bytes || (room(disk) >= bytes && evictUntil(disk, bytes));
  }

  /** Evicts until so much is free, and says whether it is. */
  public boolean evictUntil(Path disk, long freeBytes) {
    Volume volume = volumeOf(disk);
    while (gauge(disk).freeBytes < freeBytes) {
      if (!evict(Kind.CACHE, volume) && !evict(Kind.KEPT, volume)) {
        // Another thread may have evicted the last.
        return gauge(disk).freeBytes >= freeBytes;
      }
    }
    return true;
  }

  private boolean evict(Kind kind, Volume volume) {
    boolean evicted =
        accounts.stream()
            .anyMatch(
                account -> account.kind == kind && volume.disks.stream().anyMatch(account.giveWay));
    if (evicted && kind == Kind.KEPT) {
      volume.keptGaveWayAt = System.nanoTime();
    }
    return evicted;
  }

  /** The last resort: a running job gives up something that it must then make again. */
  public boolean shedInUse(Path disk) {
    return evict(Kind.KEPT_IN_USE, volumeOf(disk));
  }

  /**
   * Sets bytes aside if that leaves so many free. It waits for no eviction: after a refusal, {@link
   * #watch} makes the room for the next try.
   */
  public Optional<Reservation> reserve(Path disk, long bytes, long leaving) {
    Volume volume = volumeOf(disk);
    long free = gauges.apply(disk).freeBytes;
    if (volume.reserved.addAndGet(bytes) <= free - leaving || bytes + leaving == 0) {
      return Optional.of(new Reservation(volume, bytes));
    }
    volume.reserved.addAndGet(-bytes);
    volume.wanted.set(bytes + leaving);
    return Optional.empty();
  }

  /** Keeps the margin free, and notes how low each disk runs. Call it many times a second. */
  public void watch() {
    for (Volume volume : volumes) {
      Path disk = volume.disks.get(0);
      Gauge gauge = gauges.apply(disk);
      volume.note(gauge.freeBytes);
      if (gauge.spareBytes() < 0) {
        evictUntil(disk, gauge.marginBytes());
      }
      if (volume.wanted.get() > 0) {
        makeRoom(disk, volume.wanted.getAndSet(0));
      }
    }
  }

  /**
   * What has come back to a disk that was nearly full a moment ago, as when a task removes its
   * files. 0 if none was: one that stood still with room to spare has refused no write.
   */
  public long returnedBytes() {
    long most = 0;
    for (Volume volume : volumes) {
      Gauge gauge = gauges.apply(volume.disks.get(0));
      long least = volume.note(gauge.freeBytes);
      long returned = gauge.freeBytes - least;
      if (least < Math.min(gauge.totalBytes / LOW_SHARE, returned)) {
        most = Math.max(most, returned);
      }
    }
    return most;
  }

  /**
   * For a task that wrote faster than {@link #watch} evicts: frees so much on each disk. Returns
   * whether kept output has gone, now or just before.
   */
  public boolean catchUp(long bytes) {
    disks().forEach(disk -> evictUntil(disk, bytes));
    return volumes.stream()
        .anyMatch(volume -> System.nanoTime() - volume.keptGaveWayAt < JUST_NOW_NANOS);
  }

  /** For the scheduler. */
  public SpaceStatement statement() {
    SpaceStatement.Builder all = SpaceStatement.newBuilder().putAllJobs(jobs);
    for (Volume volume : volumes) {
      Gauge gauge = gauge(volume.disks.get(0));
      long room = Math.max(0, gauge.freeBytes + evictableBytes(volume.disks));
      all.setRoomBytes(all.getRoomBytes() + room)
          .setRoomiestBytes(Math.max(all.getRoomiestBytes(), room))
          .setShuffleRoomBytes(all.getShuffleRoomBytes() + Math.max(0, room - gauge.marginBytes()));
    }
    return all.build();
  }

  /** All that is not blocks. It asks no disk. */
  public SpaceUse use() {
    return SpaceUses.sum(jobs.values()).toBuilder()
        .setKeptBytes(bytes(Kind.KEPT) + bytes(Kind.KEPT_IN_USE))
        .setCacheBytes(bytes(Kind.CACHE))
        .build();
  }

  private Volume volumeOf(Path disk) {
    return Objects.requireNonNull(byDisk.get(disk));
  }
}
