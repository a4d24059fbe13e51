package roost.runner.input;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;

/**
 * Notes what a kept pipeline counts and posts for each cell, so that a later job can do the same
 * without reading it. Thread-safe.
 */
public final class CellLedger {
  private final KeptCells.Builder cells = KeptCells.newBuilder().setBuild(Build.id());
  private final Map<String, Integer> counterIndexes = new HashMap<>();
  private final Map<Integer, Long> counts = new LinkedHashMap<>();
  private final Set<ByteString> notices = new LinkedHashSet<>();

  /** The number that the cell which is being mapped will have. */
  public synchronized int nextNumber() {
    return cells.getCellsCount();
  }

  public synchronized void count(String counter, long amount) {
    int index =
        counterIndexes.computeIfAbsent(
            counter, _ -> cells.addCounters(counter).getCountersCount() - 1);
    counts.merge(index, amount, Long::sum);
  }

  /** Returns whether it is new to the cell. */
  public synchronized boolean post(ByteString notice) {
    return notices.add(notice);
  }

  /** Ends a cell. An empty file has no address, and is mapped in every job. */
  public synchronized void close(Cell cell, List<ByteString> keys, long weight) {
    if (cell.isStored()) {
      cells.addCells(
          KeptCell.newBuilder()
              .setBlock(cell.block())
              .setOffset(cell.offset())
              .setCheck(cell.check())
              .setBytes(cell.bytes())
              .setNumber(nextNumber())
              .addAllCounters(counts.keySet())
              .addAllCounts(counts.values())
              .addAllNotices(notices)
              .addAllKeys(keys)
              .setWeight(weight));
    }
    counts.clear();
    notices.clear();
  }

  public synchronized KeptCells cells(Map<Integer, Long> digestsByNumber) {
    for (KeptCell.Builder cell : cells.getCellsBuilderList()) {
      cell.setDigest(digestsByNumber.getOrDefault(cell.getNumber(), 0L));
    }
    return cells.build();
  }
}
