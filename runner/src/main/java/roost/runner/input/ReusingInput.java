package roost.runner.input;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import roost.api.Bytes;
import roost.api.InputFormat.Sink;
import roost.api.ReusableFormat;
import roost.api.Split;
import roost.runner.attempt.Attempt;
import roost.wire.proto.InputSplit;

/**
 * Replays the cells that are kept, and decodes and keeps the others. The mapper gets the same cells
 * in the same order either way, also when the job has turned reuse off.
 */
final class ReusingInput<R> implements TaskInput<R> {
  /** A task that decodes for less gains nothing from reuse, and would feel the cost of keeping. */
  private static final double BRIEF_NANOS = 1e9;

  /** Unless it is so slow that this many bytes would take that long. */
  private static final long SLOW_BYTES = 50 << 20;

  /** About what comes from the disk with a task's first byte. */
  private static final long FIRST_BYTES = 1 << 20;

  /** Keeping this much of a whole job costs too little to notice, so small inputs are covered. */
  private static final long ALWAYS_KEPT_BYTES = 256 << 20;

  private final Attempt attempt;
  private final ReusableFormat<R> format;
  private final boolean enabled;
  private final List<Cell> cells;
  private final KeptCells kept;
  private final PackSender sender;
  private final FileHead head = new FileHead();
  private final long bytesToDecode;
  private long bytesDecoded;
  private long nanosDecoding;

  ReusingInput(Attempt attempt, ReusableFormat<R> format) {
    this.attempt = attempt;
    this.format = format;
    enabled = !attempt.job().setup().getJob().getSpec().getNoReuse();
    cells = Cell.ofAll(attempt.splits(), format.splittable());
    String form = ReusableFormat.formOf(format);
    sender =
        new PackSender(
            attempt.machine(), attempt.launch().getLocationsList(), form, attempt.context()::log);
    kept = new KeptCells(attempt.machine(), attempt.progress(), attempt.context()::log);
    if (enabled) {
      kept.find(form, cells);
    }
    bytesToDecode =
        IntStream.range(0, cells.size())
            .filter(this::needsBytes)
            .mapToLong(i -> cells.get(i).bytes())
            .sum();
  }

  @Override
  public List<InputSplit> splits() {
    return cells.stream().map(Cell::split).toList();
  }

  @Override
  public boolean needsBytes(int index) {
    return !kept.has(index);
  }

  @Override
  public void read(int index, Split stored, Sink<R> records) throws IOException {
    Split split = head.around(stored);
    Cell cell = cells.get(index);
    Bytes content = kept.read(index);
    if (content != null) {
      CellContent.replay(content, format.codec(split), records);
      attempt.usage().setReusedInput(attempt.usage().getReusedInput() + cell.bytes());
    } else {
      long start = System.nanoTime();
      if (enabled && sender.wants(cell) && isWorthKeeping(stored)) {
        decodeAndKeep(cell, split, records);
      } else {
        format.read(split, records);
      }
      bytesDecoded += cell.bytes();
      nanosDecoding += System.nanoTime() - start;
    }
    if (index == cells.size() - 1) {
      sender.flush();
      if (sender.wasRefused()) {
        attempt.leaveUnkept(format);
      }
    }
  }

  private boolean isWorthKeeping(Split next) throws IOException {
    if (bytesToDecode <= ALWAYS_KEPT_BYTES / attempt.job().setup().getMaps()) {
      return true;
    }
    long nanos = bytesDecoded > 0 ? nanosDecoding : nanosToFirstByte(next);
    double nanosPerByte = (double) nanos / (double) Math.max(bytesDecoded, FIRST_BYTES);
    return nanosPerByte * (double) Math.max(bytesToDecode, SLOW_BYTES) >= BRIEF_NANOS;
  }

  private static long nanosToFirstByte(Split split) throws IOException {
    long start = System.nanoTime();
    split.read(split.start(), new byte[1], 0, 1);
    return System.nanoTime() - start;
  }

  private void decodeAndKeep(Cell cell, Split split, Sink<R> records) throws IOException {
    Optional<ByteString> content = CellContent.record(format, split, records);
    // The format may have caught a failed read, or the order to stop.
    attempt.faults().check();
    attempt.progress().step();
    content.ifPresent(bytes -> sender.add(cell, bytes));
  }
}
