package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Receipts;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Extent;
import roost.wire.proto.WriteAck;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteReceipt;
import roost.wire.proto.WriteRequest;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** A writer's side of one session, without any of the client's retries. */
final class Session implements AutoCloseable {
  static final WriteStep LAST = WriteStep.newBuilder().setLast(true).build();

  final Exchange exchange;
  final WriteGrant grant;
  private final List<Long> shortFrameEnds = new ArrayList<>();
  private long receiptStart;
  private long end;

  Session(Rpc rpc, String head) throws RoostException {
    this(rpc, head, WriteRequest.getDefaultInstance());
  }

  Session(Rpc rpc, String head, WriteRequest request) throws RoostException {
    exchange = rpc.open(head, StoreMethods.WRITE, request, TestCluster.TIMEOUT);
    grant = exchange.receive(WriteGrant.parser());
    end = grant.getOffset();
    receiptStart = end;
  }

  Extent next(int length) {
    return Extent.newBuilder().setBlock(grant.getBlock()).setOffset(end).setLength(length).build();
  }

  Extent send(int length) throws RoostException {
    Extent extent = next(length);
    byte[] frames = TestCluster.frames(extent);
    exchange.send(WriteStep.getDefaultInstance(), ByteBuffer.wrap(frames));
    end += frames.length;
    if (length % Frames.DATA_BYTES != 0) {
      shortFrameEnds.add(end);
    }
    return extent;
  }

  WriteAck sync() throws RoostException {
    exchange.send(WriteStep.newBuilder().setSync(true).build());
    receiptStart = shortFrameEnds.isEmpty() ? receiptStart : end;
    shortFrameEnds.clear();
    return nextAck(exchange);
  }

  void finish() throws RoostException {
    exchange.send(LAST);
    WriteReceipt receipt =
        new Receipts(Credential.parse(TestCluster.SECRET))
            .issue(grant.getBlock(), receiptStart, end, shortFrameEnds);
    assertThat(nextAck(exchange))
        .isEqualTo(WriteAck.newBuilder().setSyncedOffset(end).setReceipt(receipt).build());
    exchange.finish();
  }

  static WriteAck nextAck(Exchange exchange) throws RoostException {
    WriteAck ack;
    do {
      ack = exchange.receive(WriteAck.parser());
    } while (ack.getAlive());
    return ack;
  }

  @Override
  public void close() {
    exchange.close();
  }
}
