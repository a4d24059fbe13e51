package roost.runner.input;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import roost.api.ReusableFormat;
import roost.api.Split;
import roost.client.FileReader;
import roost.client.ReadMeter;
import roost.runner.attempt.ClusterFaults;
import roost.runner.attempt.Machine;
import roost.runner.attempt.Progress;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.InputSplit;
import roost.wire.proto.KeptPack;

/**
 * One pass over a finished map's input, which keeps the cells that this machine lacks. It reads
 * only while the worker is idle. No job pins those files any more, so any of them may be gone.
 */
final class FollowUp {
  /** A map's input. */
  record Leftover(
      ReusableFormat<?> format, List<InputSplit> splits, List<GroupLocation> locations) {}

  private static final int BYTES_BETWEEN_QUESTIONS = 1 << 20;
  private static final KeptPack QUESTION = KeptPack.newBuilder().setFromRunner(true).build();
  private static final Duration WHILE_BUSY = Duration.ofSeconds(1);

  /** The worker writes its backlog before it answers. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Machine machine;
  private final Progress progress;
  private final Leftover leftover;
  private final String form;
  private final PackSender sender;
  private final FileHead head = new FileHead();

  /** Set once the worker wants no more. */
  private final ClusterFaults refusal = new ClusterFaults();

  private long bytesSinceQuestion;

  FollowUp(Machine machine, Progress progress, Leftover leftover) {
    this.machine = machine;
    this.progress = progress;
    this.leftover = leftover;
    form = ReusableFormat.formOf(leftover.format);
    sender = new PackSender(machine, leftover.locations, form, System.err::println);
  }

  /** Returns false if a job filled the backlog meanwhile, so that another pass is needed. */
  boolean run() throws IOException {
    awaitIdle();
    List<Cell> cells = Cell.ofAll(leftover.splits, leftover.format.splittable());
    KeptCells kept = new KeptCells(machine, progress, _ -> {});
    kept.find(form, cells);
    FileReader reader = null;
    long opened = -1;
    long unreadable = -1;
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      long file = cell.split().getFileIndex();
      if (!kept.has(i) && file != unreadable && sender.wants(cell) && isStillHere(cell)) {
        if (reader == null || file != opened) {
          reader = open(cell);
          opened = file;
        }
        try {
          keep(cell, reader);
        } catch (IOException | RuntimeException e) {
          refusal.check();
          unreadable = file;
        }
      }
    }
    sender.flush();
    return !sender.wasRefused();
  }

  private boolean isStillHere(Cell cell) {
    return Files.exists(machine.folder().block(cell.block()));
  }

  private FileReader open(Cell cell) {
    return machine
        .client()
        .reader(cell.split().getFile().getData(), leftover.locations, new ReadMeter(), false);
  }

  private void keep(Cell cell, FileReader reader) throws IOException {
    ClusterFaults faults = new ClusterFaults();
    Split split = new StoredSplit(cell.split(), reader::read, faults, this::beforeRead);
    Optional<ByteString> content = CellContent.record(leftover.format, head.around(split), _ -> {});
    // The format may have caught a failed read.
    faults.check();
    refusal.check();
    content.ifPresent(bytes -> sender.add(cell, bytes));
  }

  private void beforeRead(long position, int bytes) throws IOException {
    bytesSinceQuestion += bytes;
    if (bytesSinceQuestion >= BYTES_BETWEEN_QUESTIONS) {
      refusal.run(this::awaitIdle);
      bytesSinceQuestion = 0;
    }
  }

  private void awaitIdle() throws IOException {
    try {
      while (!isIdle()) {
        Thread.sleep(WHILE_BUSY);
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("Interrupted while the worker was busy");
    }
  }

  private boolean isIdle() throws RoostException {
    progress.advance();
    try {
      machine.rpc().call(machine.workerAddress(), StoreMethods.KEEP, QUESTION, PATIENCE);
      return true;
    } catch (RoostException e) {
      if (e.code() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return false;
    }
  }
}
