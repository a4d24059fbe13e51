package roost.shuffle.task;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.SectionPiece;
import roost.wire.rpc.Exchange;

/** The bytes of the section that a worker sends in answer to a {@link ReadPartition}. */
public final class SectionInput extends InputStream {
  /** Hears of each piece and each sign of life. */
  public interface Listener {
    void reached(double fraction) throws IOException;
  }

  private final Exchange worker;
  private final Listener listener;
  private long expected = 1;
  private long received;
  private boolean ended;

  public SectionInput(Exchange worker, Listener listener) {
    this.worker = worker;
    this.listener = listener;
  }

  /** What the section's checksums are bound to. */
  public static long identityOf(ReadPartition request) {
    return request.getDigest() + request.getPartition();
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    while (!ended && worker.payloadBytes() == 0) {
      SectionPiece piece = worker.receive(SectionPiece.parser());
      ended = piece.getLast();
      expected = Math.max(expected, piece.getExpectedBytes());
      listener.reached(Math.min(1, (double) received / (double) expected));
    }
    if (ended) {
      worker.finish();
      return -1;
    }
    int count = Math.min(length, worker.payloadBytes());
    worker.readPayload(ByteBuffer.wrap(into, offset, count));
    received += count;
    return count;
  }
}
