package roost.client.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import roost.client.cluster.Pause;
import roost.client.read.PagePool;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Turns;

/**
 * The lane of a stream, of which a program may keep any number open. One that gets no page keeps
 * less than a frame between calls, and borrows a page to sync each whole one. That loan ends with
 * the call, so no stream waits for what the program does with another. For one thread at a time.
 */
final class StreamLane {
  /** Longer than a write takes to fail by itself. */
  private static final Duration LONGEST_STALL = Duration.ofMinutes(3);

  private static final Turns LOANS =
      new Turns((int) Math.max(4, PagePool.AMPLE_PAGES / 4), () -> false);

  private final Lane lane;

  /** The bytes after the last whole frame, while the lane has no page. */
  private ByteArrayOutputStream rest = new ByteArrayOutputStream(0);

  StreamLane(Lane lane) {
    this.lane = lane;
  }

  void write(ByteBuffer bytes) throws IOException {
    if (lane.tryTakePage()) {
      writeRest();
      lane.write(bytes);
    } else if (bytes.remaining() < Frames.DATA_BYTES - rest.size()) {
      rest.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    } else {
      try (Turns.Turn loan = awaitLoan()) {
        writeRest();
        lane.write(bytes);
        rest.writeBytes(lane.givePagesBack());
        loan.succeeded();
      }
    }
  }

  /** See {@link Lane#endFile}. */
  Draft endFile() throws IOException {
    if (rest.size() == 0 || lane.tryTakePage()) {
      writeRest();
      return lane.endFile();
    }
    try (Turns.Turn loan = awaitLoan()) {
      writeRest();
      Draft file = lane.endFile();
      lane.sync();
      loan.succeeded();
      return file;
    }
  }

  /** Ends a file that nobody wants. */
  void dropFile() {
    rest = new ByteArrayOutputStream(0);
    lane.endFile();
  }

  void sync() throws IOException {
    lane.sync();
  }

  void close() {
    lane.close();
  }

  private void writeRest() throws IOException {
    if (rest.size() > 0) {
      lane.write(ByteBuffer.wrap(rest.toByteArray()));
      rest = new ByteArrayOutputStream(0);
    }
  }

  private static Turns.Turn awaitLoan() throws IOException {
    try {
      return LOANS
          .take(stalled -> stalled > LONGEST_STALL.toNanos())
          .orElseThrow(StreamLane::stalled);
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }

  private static RoostException stalled() {
    return new RoostException(
        ErrorCode.UNAVAILABLE,
        "The write waited behind others of this process, of which none has succeeded for %d s. Run `roost status`."
            .formatted(LONGEST_STALL.toSeconds()));
  }
}
