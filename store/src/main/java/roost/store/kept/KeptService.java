package roost.store.kept;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import roost.store.disk.Site;
import roost.wire.Frames;
import roost.wire.KeptFile;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptPack;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** Takes packs from runners and other workers, and decides when they get the disk and how much. */
public final class KeptService {
  private static final double SHARE_OF_BLOCKS = 0.15;
  private static final long LEAST_LIMIT = 16 << 20;

  /** More than blocks can fill between two looks at the free space. */
  private static final long LEAVE_FREE = 4L << 30;

  /** Far more than passes between two questions of a runner that has cells left to decode. */
  private static final long RUNNER_FIRST_NANOS = Duration.ofSeconds(3).toNanos();

  /** Each report costs the metadata service a manifest. */
  private static final long BETWEEN_REPORTS_NANOS = Duration.ofSeconds(10).toNanos();

  private final Site site;
  private final IntConsumer onNewFile;
  private final PackBacklog backlog = new PackBacklog();
  private final KeptShelf shelf;
  private final PackCourier courier;
  private final ReentrantLock writing = new ReentrantLock();
  private final Set<Integer> unreportedGroups = new HashSet<>();
  private long reportDueAt = System.nanoTime();
  private volatile boolean idle;
  private volatile long limit;
  private volatile long copiesWelcomeAt = System.nanoTime();

  /** The size of the last pack, if that did not fit within the limit. */
  private volatile long turnedAwayBytes;

  /** {@code onNewFile} takes its group, whose source may have been deleted in the meantime. */
  public KeptService(Site site, Rpc rpc, IntConsumer onNewFile) {
    this.site = site;
    this.onNewFile = onNewFile;
    shelf = new KeptShelf(site);
    courier = new PackCourier(site, rpc, shelf);
  }

  public void serveOn(RpcServer server) {
    server.handle(StoreMethods.KEEP, this::accept);
  }

  /** Whether the worker has had no job for a while. */
  public void setIdle(boolean idle) {
    this.idle = idle;
  }

  /** What could be given back. */
  public long bytes() {
    return shelf.bytes();
  }

  /** Catches up with the files that others have removed. */
  public void count() throws IOException {
    shelf.count();
  }

  /** Gives back whatever would crowd out blocks. */
  public void fitTo(long blockBytes, long freeBytes, long diskBytes) throws IOException {
    long room = Math.max(0, shelf.bytes() + freeBytes - Math.min(LEAVE_FREE, diskBytes / 4));
    limit = Math.min(room, Math.max(LEAST_LIMIT, (long) (SHARE_OF_BLOCKS * blockBytes)));
    if (shelf.bytes() > room) {
      shelf.evict(shelf.bytes() - room, _ -> true);
    }
  }

  private Empty accept(KeptPack pack) throws IOException {
    if (pack.getContentsCount() == 0) {
      checkReadyFor(pack.getFromRunner());
    } else if (pack.getFromRunner()) {
      busyUnless(backlog.offer(pack, System.nanoTime()));
    } else {
      if (site.isAcrossRacksFrom(pack.getRack())) {
        site.throttle().receiveAcrossRacks(Traffic.REPAIR, pack.getSerializedSize());
      }
      busyUnless(idle && backlog.offer(pack, System.nanoTime()));
      write();
    }
    return Empty.getDefaultInstance();
  }

  /** Cells that no holder has yet come before copies, for the disk and for the space. */
  private void checkReadyFor(boolean runner) throws IOException {
    if (runner) {
      // This paces the runner, and shows it all that is kept.
      write();
      copiesWelcomeAt = System.nanoTime() + RUNNER_FIRST_NANOS;
    }
    busyUnless(idle && !backlog.isFull() && (runner || System.nanoTime() - copiesWelcomeAt >= 0));
    if (turnedAwayBytes > 0 && shelf.bytes() + turnedAwayBytes > limit) {
      throw new RoostException(ErrorCode.INVALID, site.self().getName() + " may keep no more");
    }
  }

  private void busyUnless(boolean ready) throws RoostException {
    if (!ready) {
      throw new RoostException(ErrorCode.UNAVAILABLE, site.self().getName() + " is busy");
    }
  }

  /** Writes the packs that are due. */
  public void write() throws IOException {
    writing.lock();
    try {
      reportNewFiles();
      writeWhatIsDue();
    } finally {
      writing.unlock();
    }
  }

  private void reportNewFiles() {
    if (!unreportedGroups.isEmpty() && System.nanoTime() - reportDueAt >= 0) {
      unreportedGroups.forEach(onNewFile::accept);
      unreportedGroups.clear();
      reportDueAt = System.nanoTime() + BETWEEN_REPORTS_NANOS;
    }
  }

  private void writeWhatIsDue() throws IOException {
    KeptPack pack;
    while ((pack = backlog.take(idle, System.nanoTime())) != null) {
      boolean fits = makeRoom(pack);
      turnedAwayBytes = fits ? 0 : pack.getSerializedSize();
      if (fits) {
        Optional<KeptFile> file = shelf.add(pack, idle ? Traffic.REPAIR : Traffic.FOREGROUND);
        if (file.isPresent()) {
          unreportedGroups.add(Frames.group(file.get().block()));
          courier.add(file.get(), pack.getHoldersList());
        }
      }
    }
  }

  /** Only other forms give way, or an input that is too large to keep would churn every night. */
  private boolean makeRoom(KeptPack pack) throws IOException {
    int form = pack.getIndex().getForm().hashCode();
    long excess = shelf.bytes() + pack.getSerializedSize() - limit;
    if (excess > 0) {
      shelf.evict(excess, file -> file.form() != form);
    }
    return shelf.bytes() + pack.getSerializedSize() <= limit;
  }

  /** Passes packs on to other holders, for as long as there is nothing else to do. */
  public void spread() throws IOException {
    boolean more = true;
    while (more && idle && !Thread.currentThread().isInterrupted()) {
      more = courier.sendOne();
    }
  }
}
