package roost.runner.input;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.runner.attempt.Counters;
import roost.wire.proto.CellNotes;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;

/**
 * Notes what a kept pipeline counts and posts for each cell, so that a later job can do the same
 * without reading it. Thread-safe.
 */
public final class CellLedger {
  /** Notes that lie together cost a later job one seek. */
  private static final int MOST_HELD_BYTES = 1 << 20;

  private final KeptCells.Builder cells = KeptCells.newBuilder().setBuild(Build.id());
  private final Map<String, Long> counts = new LinkedHashMap<>();
  private final Set<ByteString> notices = new LinkedHashSet<>();
  private final Map<Integer, CellNotes> held = new LinkedHashMap<>();
  private long heldBytes;

  /** The number that the cell which is being mapped will have. */
  public synchronized int nextNumber() {
    return cells.getCellsCount();
  }

  public synchronized void count(String counter, long amount) {
    if (!counts.containsKey(counter)) {
      Counters.requireRoomInCell(counter, counts.size());
    }
    counts.merge(counter, amount, Long::sum);
  }

  /** Returns whether it is new to the cell. */
  public synchronized boolean post(ByteString notice) {
    return notices.add(notice);
  }

  /** Ends a cell. An empty file has no address, and is mapped in every job. */
  public synchronized void close(Cell cell, List<ByteString> keys, long weight) {
    if (cell.isStored()) {
      CellNotes.Builder notes =
          CellNotes.newBuilder().addAllNotices(notices).addAllKeys(keys).setWeight(weight);
      counts.forEach((name, count) -> notes.addCountersBuilder().setName(name).setValue(count));
      CellNotes whole = notes.build();
      held.put(nextNumber(), whole);
      heldBytes += whole.getSerializedSize();
      cells.addCells(
          KeptCell.newBuilder()
              .setBlock(cell.block())
              .setOffset(cell.offset())
              .setCheck(cell.check())
              .setReading(cell.reading())
              .setBytes(cell.bytes())
              .setNumber(nextNumber()));
    }
    counts.clear();
    notices.clear();
  }

  public synchronized boolean holdsManyNotes() {
    return heldBytes > MOST_HELD_BYTES;
  }

  /** Those of the cells that have ended since the last call, by their numbers. */
  public synchronized Map<Integer, CellNotes> takeNotes() {
    Map<Integer, CellNotes> taken = new LinkedHashMap<>(held);
    held.clear();
    heldBytes = 0;
    return taken;
  }

  public synchronized KeptCells cells() {
    return cells.build();
  }
}
