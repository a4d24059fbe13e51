package roost.client.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.client.ReadMeter;
import roost.client.cluster.Pause;
import roost.folders.WorkerFolder;
import roost.throttle.FileWork;
import roost.throttle.QueuedFile;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.DamageReport;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Locality;
import roost.wire.proto.Traffic;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;

/**
 * Reads this worker's block files directly. Each sweep opens its own channel, so an interrupt
 * closes nobody else's, and a file that repair has replaced is never read again.
 *
 * @param folder null for a runner that is kept from the block files, and reads through its worker
 */
public record LocalBlocks(
    Rpc rpc, WorkerInfo worker, @Nullable WorkerFolder folder, Throttle throttle) {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  /** Returns false if another copy is needed, because this worker has none or a bad one. */
  boolean load(
      List<Page> pages, GroupLocation location, ReadMeter meter, @Nullable SweepSize sweeps)
      throws IOException {
    if (folder == null || !holds(location)) {
      return false;
    }
    long block = pages.get(0).block;
    long reached = pages.get(0).start;
    long bytes = 0;
    Path path = folder.block(block);
    QueuedFile queued = new QueuedFile(path, block, throttle, FileWork.Threads.CALLERS);
    try (FileChannel file = FileChannel.open(path);
        QueuedFile.Loaded loaded =
            queued.load(Traffic.FOREGROUND, reached, pages.get(pages.size() - 1).end())) {
      if (sweeps != null && loaded.cameFromDisk()) {
        sweeps.cameFromDisk(queued.unitBytes());
      } else if (sweeps != null) {
        sweeps.cameFromMemory();
      }
      for (Page page : pages) {
        reached = page.start;
        fill(page, file);
        for (Page.Run run : page.runs) {
          ByteBuffer frames = page.slice(run);
          for (reached = run.start(); reached < run.end(); ) {
            int at = (int) (reached - run.start());
            reached += Frames.HEADER_BYTES + Frames.verify(frames, at, block, reached);
          }
          bytes += run.length();
        }
      }
    } catch (IOException e) {
      Pause.failIfInterrupted();
      if (!location.getIncompleteList().contains(worker.getName())) {
        reportDamage(block, reached);
      }
      return false;
    }
    meter.add(Locality.newBuilder().setLocal(bytes).build());
    return true;
  }

  private boolean holds(GroupLocation location) {
    for (WorkerInfo holder : location.getHoldersList()) {
      if (holder.getName().equals(worker.getName())) {
        return true;
      }
    }
    return false;
  }

  private static void fill(Page page, FileChannel file) throws IOException {
    for (ByteBuffer into = page.buffer.slice(0, page.length()); into.hasRemaining(); ) {
      if (file.read(into, page.start + into.position()) < 0) {
        throw new RoostException(ErrorCode.CORRUPT, "The block file is too short");
      }
    }
  }

  private void reportDamage(long block, long offset) {
    DamageReport report = DamageReport.newBuilder().setBlock(block).setOffset(offset).build();
    try {
      rpc.call(worker.getAddress(), StoreMethods.REPORT_DAMAGE, report, REPORT_TIMEOUT);
    } catch (RoostException ignored) {
      // The read goes on from another copy, and the worker's scrubber finds the damage itself.
    }
  }
}
