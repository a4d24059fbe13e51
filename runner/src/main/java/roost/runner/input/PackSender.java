package roost.runner.input;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.wire.Frames;
import roost.wire.KeptFile;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptPack;
import roost.wire.proto.WorkerInfo;

/** Gathers a task's newly decoded cells into packs, and hands those to its worker's memory. */
final class PackSender {
  private static final int PACK_BYTES = 4 << 20;
  private static final int MOST_CELLS = 1 << 16;
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Attempt attempt;
  private final String form;

  /** For each group that this worker holds. */
  private final Map<Integer, List<WorkerInfo>> holders = new HashMap<>();

  private final KeptPack.Builder pack = KeptPack.newBuilder();
  private long bytes;

  PackSender(Attempt attempt, String form) {
    this.attempt = attempt;
    this.form = form;
    for (GroupLocation location : attempt.launch().getLocationsList()) {
      List<WorkerInfo> workers = location.getHoldersList();
      if (workers.stream()
          .anyMatch(w -> w.getAddress().equals(attempt.machine().workerAddress()))) {
        holders.put(location.getGroup(), workers);
      }
    }
  }

  /** Cells are kept only beside their blocks. */
  boolean wants(Cell cell) {
    return holders.containsKey(Frames.group(cell.block()));
  }

  void add(Cell cell, ByteString content) {
    if (cell.block() != pack.getIndexOrBuilder().getBlock()
        || bytes >= PACK_BYTES
        || pack.getContentsCount() == MOST_CELLS) {
      flush();
    }
    pack.getIndexBuilder()
        .setForm(form)
        .setBlock(cell.block())
        .addCells(
            KeptCell.newBuilder()
                .setOffset(cell.offset())
                .setSource(cell.source())
                .setLength(content.size())
                .setChecksum(KeptFile.checksum(content)));
    pack.addContents(content).setSourceBytes(pack.getSourceBytes() + cell.bytes());
    bytes += content.size();
  }

  void flush() {
    List<WorkerInfo> workers = holders.get(Frames.group(pack.getIndex().getBlock()));
    if (workers != null) {
      Machine machine = attempt.machine();
      try {
        machine
            .rpc()
            .call(
                machine.workerAddress(),
                StoreMethods.KEEP,
                pack.addAllHolders(workers).build(),
                PATIENCE);
      } catch (IOException e) {
        attempt.context().log("This task's decoded input is not kept: " + e.getMessage());
        holders.clear();
      }
    }
    pack.clear();
    bytes = 0;
  }
}
