package roost.runner.input;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import roost.runner.attempt.Machine;
import roost.wire.Checksums;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptPack;
import roost.wire.proto.WorkerInfo;

/** Gathers a task's newly decoded cells into packs, and hands those to its worker's memory. */
final class PackSender {
  private static final int PACK_BYTES = 4 << 20;
  private static final int MOST_CELLS = 1 << 16;
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Machine machine;
  private final Consumer<String> log;
  private final String form;

  /** For each group that this worker holds. */
  private final Map<Integer, List<WorkerInfo>> holders = new HashMap<>();

  private final KeptPack.Builder pack = KeptPack.newBuilder();
  private long bytes;
  private boolean refused;

  PackSender(Machine machine, List<GroupLocation> locations, String form, Consumer<String> log) {
    this.machine = machine;
    this.form = form;
    this.log = log;
    for (GroupLocation location : locations) {
      List<WorkerInfo> workers = location.getHoldersList();
      if (workers.stream().anyMatch(w -> w.getAddress().equals(machine.workerAddress()))) {
        holders.put(location.getGroup(), workers);
      }
    }
  }

  /** Cells are kept only beside their blocks. */
  boolean wants(Cell cell) {
    return holders.containsKey(Frames.group(cell.block()));
  }

  /** Whether the worker had no room for a pack. No more cells are wanted then. */
  boolean wasRefused() {
    return refused;
  }

  void add(Cell cell, ByteString content) {
    if (cell.block() != pack.getIndexOrBuilder().getBlock()
        || bytes + content.size() > PACK_BYTES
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
                .setChecksum(Checksums.of(content)));
    pack.addContents(content);
    bytes += content.size();
  }

  void flush() {
    List<WorkerInfo> workers = holders.get(Frames.group(pack.getIndex().getBlock()));
    if (workers != null) {
      try {
        machine
            .rpc()
            .call(
                machine.workerAddress(),
                StoreMethods.KEEP,
                pack.addAllHolders(workers).setFromRunner(true).build(),
                PATIENCE);
      } catch (RoostException e) {
        refused = e.code() == ErrorCode.UNAVAILABLE;
        if (!refused) {
          log.accept("This task's decoded input is not kept: " + e.getMessage());
        }
        holders.clear();
      }
    }
    pack.clear();
    bytes = 0;
  }
}
