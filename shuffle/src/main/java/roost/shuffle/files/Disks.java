package roost.shuffle.files;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Traffic;

/** A worker's disks, and the room on them for map output. Thread-safe. */
public final class Disks {
  /** New files avoid a disk with less than this free, or a quarter of a small one. */
  private static final long CROWDED_BYTES = 4L << 30;

  final FileChanges changes = new FileChanges();

  private final List<Path> roots;
  private final Throttle throttle;
  private final SpaceLedger ledger;
  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong turns = new AtomicLong();

  public Disks(SpaceLedger ledger, Throttle throttle) {
    this.ledger = ledger;
    this.roots = ledger.disks();
    this.throttle = throttle;
  }

  public SpaceLedger ledger() {
    return ledger;
  }

  public List<Path> roots() {
    return roots;
  }

  /** A folder on each disk. */
  public ShuffleFolder folder(UnaryOperator<Path> placeOnDisk) {
    return new ShuffleFolder(this, roots.stream().map(placeOnDisk).toList());
  }

  private boolean isCrowded(int disk) {
    SpaceLedger.Gauge gauge = ledger.gauge(roots.get(disk));
    return gauge.freeBytes() < Math.min(CROWDED_BYTES, gauge.totalBytes() / 4);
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
    return disk -> hasRoom(disk, Math.clamp(most / 2, 0, SpaceLedger.MARGIN_BYTES));
  }

  private OptionalInt firstFrom(int first, IntPredicate suits) {
    return IntStream.range(0, roots.size())
        .map(step -> (first + step) % roots.size())
        .filter(disk -> isMounted(disk) && suits.test(disk))
        .findFirst();
  }

  void requireRoom(int disk, long bytes, Traffic traffic) throws RoostException {
    while (!hasRoom(disk, bytes)) {
      Path root = roots.get(disk);
      if (!ledger.evictUntil(root, bytes + ledger.gauge(root).marginBytes())
          && !(traffic == Traffic.FOREGROUND && allLack(bytes) && ledger.shedInUse(root))
          && !hasRoom(disk, bytes)) {
        throw new RoostException(ErrorCode.NO_SPACE, "No space is left for map output on " + root);
      }
    }
  }

  private boolean hasRoom(int disk, long bytes) {
    return spareBytes(disk) >= bytes;
  }

  private long spareBytes(int disk) {
    return ledger.gauge(roots.get(disk)).spareBytes();
  }
}
