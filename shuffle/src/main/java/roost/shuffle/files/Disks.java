package roost.shuffle.files;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import roost.folders.WorkerFolder;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Traffic;

/** A worker's disks, and the room on them for map output. Thread-safe. */
public final class Disks {
  /** Map output leaves this much of a disk, or a sixteenth of a small one, to files. */
  private static final long RESERVE_BYTES = 1L << 30;

  /** Kept shuffles give way below this much, or a quarter of a small disk. */
  private static final long CROWDED_BYTES = 4L << 30;

  final FileChanges changes = new FileChanges();

  private final List<Path> roots;
  private final Throttle throttle;
  private final Function<Path, Room> rooms;
  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong turns = new AtomicLong();
  private volatile BooleanSupplier evict = () -> false;
  private volatile BooleanSupplier lastResort = () -> false;

  /** The size of a disk, and how much of it is free. */
  public record Room(long totalBytes, long freeBytes) {
    static Room of(Path root) {
      File file = root.toFile();
      return new Room(file.getTotalSpace(), file.getUsableSpace());
    }
  }

  public Disks(List<Path> roots, Throttle throttle) {
    this(roots, throttle, Room::of);
  }

  public Disks(List<Path> roots, Throttle throttle, Function<Path, Room> rooms) {
    this.rooms = rooms;
    this.roots = List.copyOf(roots);
    this.throttle = throttle;
  }

  /**
   * Sets what frees some space, and says whether it did.
   *
   * @param lastResort only for what a job waits for, and only once every disk is full
   */
  public void whenFull(BooleanSupplier evict, BooleanSupplier lastResort) {
    this.evict = evict;
    this.lastResort = lastResort;
  }

  public List<Path> roots() {
    return roots;
  }

  /** A folder on each disk. */
  public ShuffleFolder folder(UnaryOperator<Path> placeOnDisk) {
    return new ShuffleFolder(this, roots.stream().map(placeOnDisk).toList());
  }

  public boolean crowded() {
    return IntStream.range(0, roots.size()).allMatch(this::isCrowded);
  }

  boolean isCrowded(int disk) {
    Room room = rooms.apply(roots.get(disk));
    return room.freeBytes < Math.min(CROWDED_BYTES, room.totalBytes / 4);
  }

  /** Whether no disk could take this much map output, once what has been removed is gone. */
  public boolean allLack(long bytes) {
    BooleanSupplier lacking =
        () -> IntStream.range(0, roots.size()).noneMatch(disk -> hasRoom(disk, bytes));
    if (lacking.getAsBoolean()) {
      changes.awaitAll();
    }
    return lacking.getAsBoolean();
  }

  /** Waits until the free space shows what has been removed. */
  public void settle() {
    changes.awaitAll();
  }

  /** Waits for the files that are being made or removed, and lets nothing change any more. */
  public void close() {
    changes.close();
  }

  /** False on the bare mount point of a disk that has gone, where no sweep would ever look. */
  boolean isMounted(int disk) {
    return Files.exists(roots.get(disk).resolve(WorkerFolder.IDENTITY));
  }

  /** A running total of reads and appends, each of which may cost a seek. */
  public long requests() {
    return requests.get();
  }

  void countRequest() {
    requests.incrementAndGet();
  }

  Throttle throttle() {
    return throttle;
  }

  /** Disks take turns, except for full ones, and for crowded ones while others are not. */
  int choose() {
    int first = Math.floorMod(turns.getAndIncrement(), roots.size());
    return firstFrom(first, disk -> !isCrowded(disk))
        .orElseGet(() -> firstFrom(first, amongTheRoomiest()).orElse(first));
  }

  /** Several, since files that grow at once may not all fit on the very roomiest. */
  private IntPredicate amongTheRoomiest() {
    long most =
        IntStream.range(0, roots.size())
            .filter(this::isMounted)
            .mapToLong(this::spareBytes)
            .max()
            .orElse(0);
    return disk -> hasRoom(disk, Math.clamp(most / 2, 0, RESERVE_BYTES));
  }

  private OptionalInt firstFrom(int first, IntPredicate suits) {
    return IntStream.range(0, roots.size())
        .map(step -> (first + step) % roots.size())
        .filter(disk -> isMounted(disk) && suits.test(disk))
        .findFirst();
  }

  void requireRoom(int disk, long bytes, Traffic traffic) throws RoostException {
    while (!hasRoom(disk, bytes)) {
      if (!evict.getAsBoolean()
          && !(traffic == Traffic.FOREGROUND && allLack(bytes) && lastResort.getAsBoolean())
          && !hasRoom(disk, bytes)) {
        throw new RoostException(
            ErrorCode.NO_SPACE, "No space is left for map output on " + roots.get(disk));
      }
    }
  }

  private boolean hasRoom(int disk, long bytes) {
    return spareBytes(disk) >= bytes;
  }

  private long spareBytes(int disk) {
    Room room = rooms.apply(roots.get(disk));
    return room.freeBytes - Math.min(RESERVE_BYTES, room.totalBytes / 16);
  }
}
