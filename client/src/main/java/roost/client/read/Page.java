package roost.client.read;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import roost.wire.proto.FileData;
import roost.wire.proto.ReadTicket;

/** A stretch of a block that fits one buffer: runs of whole frames, with small gaps between. */
final class Page {
  /** Reading through a gap of this size costs less than a seek on any disk. */
  static final int LONGEST_GAP = 64 << 10;

  private static final ByteBuffer UNLOADED = ByteBuffer.allocate(0);

  /** A stored range of whole frames. */
  record Run(long start, long end) {
    int length() {
      return (int) (end - start);
    }
  }

  final long block;
  final long start;
  final List<Run> runs = new ArrayList<>(1);

  /** Those of the files in it. */
  final Set<ReadTicket> tickets = new LinkedHashSet<>();

  /** Holds the block's byte {@link #start} at index 0. */
  ByteBuffer buffer = UNLOADED;

  Page(long block, long start, long end) {
    this.block = block;
    this.start = start;
    runs.add(new Run(start, end));
  }

  /** Adds a run to an ascending list, joining it to the last one if they touch. */
  static void append(List<Run> runs, Run run) {
    boolean touches = !runs.isEmpty() && runs.get(runs.size() - 1).end() == run.start();
    runs.add(touches ? new Run(runs.remove(runs.size() - 1).start(), run.end()) : run);
  }

  void addTicket(FileData file, int extent) {
    tickets.addAll(ticketsOf(file, extent));
  }

  static List<ReadTicket> ticketsOf(FileData file, int extent) {
    return extent < file.getTicketsCount() ? List.of(file.getTickets(extent)) : List.of();
  }

  long end() {
    return runs.get(runs.size() - 1).end();
  }

  int length() {
    return (int) (end() - start);
  }

  /** Whether one sweep of the disk goes on from this page to the given place. */
  boolean leadsTo(long otherBlock, long offset) {
    return otherBlock == block && offset >= end() && offset - end() <= LONGEST_GAP;
  }

  boolean holds(long otherBlock, long offset) {
    if (otherBlock != block || offset >= end()) {
      return false;
    }
    int low = 0;
    for (int high = runs.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (offset < runs.get(middle).end()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return offset >= runs.get(low).start();
  }

  /** Takes a buffer, unless it has one: from the pool, or one of its own size from the heap. */
  void makeRoom(boolean pooled) {
    if (buffer.capacity() == 0) {
      buffer = pooled ? PagePool.take() : ByteBuffer.allocate(length());
    }
  }

  /** For a page whose buffer came from the pool, if it has got one. */
  void release() {
    if (buffer.capacity() > 0) {
      PagePool.giveBack(buffer);
    }
    buffer = UNLOADED;
  }

  ByteBuffer slice(Run run) {
    return buffer.slice((int) (run.start() - start), run.length());
  }
}
