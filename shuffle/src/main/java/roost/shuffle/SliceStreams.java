package roost.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import roost.shuffle.held.HeldPiece;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;
import roost.shuffle.held.Parcel;
import roost.shuffle.held.PieceReader;
import roost.shuffle.held.PieceStore;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.proto.PieceBatch;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;

/**
 * Both ends of a stream of one job's slices between two workers. Each end verifies every piece, and
 * the receiver keeps an output's slices only if it got as many pieces as the sender counted.
 */
final class SliceStreams {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_PIECES = 512;
  private static final int LACKING = -1;

  private final Site site;
  private final PieceStore.Space space;
  private final Holdings holdings;
  private final AtomicLong crossRackBytes = new AtomicLong();

  SliceStreams(Site site, PieceStore.Space space, Holdings holdings) {
    this.site = site;
    this.space = space;
    this.holdings = holdings;
  }

  /** Returns the bytes received from other racks since the last call. */
  long takeCrossRackBytes() {
    return crossRackBytes.getAndSet(0);
  }

  /**
   * Sends the slices, partition by partition as they lie in spills.
   *
   * @return the last batch, for the caller to send once its {@link Pulse} has stopped
   */
  PieceBatch send(Exchange exchange, Slices slices, String peerRack) throws RoostException {
    int[] counts = new int[slices.outputs().size()];
    List<HeldPiece> pieces = new ArrayList<>();
    List<Integer> owners = new ArrayList<>();
    for (int partition : slices.partitions().stream().toArray()) {
      for (int output = 0; output < counts.length; output++) {
        List<HeldPiece> slice = holdings.slice(slices.outputs().get(output), partition);
        if (slice == null) {
          counts[output] = LACKING;
          continue;
        }
        for (HeldPiece piece : slice) {
          pieces.add(piece);
          owners.add(output);
        }
      }
    }

    PieceReader reader = site.store().reader(pieces);
    Batch batch = new Batch(exchange, crossesRacks(peerRack));
    for (int i = 0; i < pieces.size(); i++) {
      int output = owners.get(i);
      if (counts[output] != LACKING) {
        ByteBuffer payload = reader.read(i);
        if (payload == null) {
          holdings.discard(slices.outputs().get(output), pieces.get(i));
          counts[output] = LACKING;
        } else {
          batch.add(output, pieces.get(i), payload);
          counts[output]++;
        }
      }
    }
    batch.flush();
    PieceBatch.Builder last = PieceBatch.newBuilder().setLast(true);
    for (int count : counts) {
      last.addPieceCounts(count);
    }
    return last.build();
  }

  /** Receives the slices into the holdings, and returns the outputs that did not arrive whole. */
  List<OutputId> receive(Exchange exchange, Slices slices, String peerRack)
      throws RoostException, InterruptedException {
    List<List<HeldPiece>> received = new ArrayList<>();
    slices.outputs().forEach(_ -> received.add(new ArrayList<>()));
    try {
      PieceBatch batch = exchange.receive(PieceBatch.parser());
      for (; !batch.getLast(); batch = exchange.receive(PieceBatch.parser())) {
        receiveBatch(exchange, batch, slices, received, crossesRacks(peerRack));
      }
      List<OutputId> failed = new ArrayList<>();
      for (int i = 0; i < received.size(); i++) {
        OutputId output = slices.outputs().get(i);
        if (batch.getPieceCounts(i) == received.get(i).size()) {
          List<HeldPiece> whole = List.copyOf(received.set(i, List.of()));
          holdings.add(new Parcel(output, slices.partitions(), whole));
        } else {
          failed.add(output);
        }
      }
      return failed;
    } finally {
      received.forEach(space::release);
    }
  }

  private void receiveBatch(
      Exchange exchange,
      PieceBatch batch,
      Slices slices,
      List<List<HeldPiece>> received,
      boolean acrossRacks)
      throws RoostException, InterruptedException {
    int bytes = exchange.payloadBytes();
    for (int i = 0; i < batch.getOutputsCount(); i++) {
      byte[] payload = new byte[batch.getLengths(i)];
      exchange.readPayload(ByteBuffer.wrap(payload));
      int map = slices.outputs().get(batch.getOutputs(i)).map();
      HeldPiece piece = new HeldPiece(map, batch.getPartitions(i), batch.getChecksums(i), payload);
      // A bad piece is left out, and so its output's count falls short.
      if (piece.matches(ByteBuffer.wrap(payload))) {
        space.hold(piece);
        received.get(batch.getOutputs(i)).add(piece);
      }
    }
    if (acrossRacks && bytes > 0) {
      crossRackBytes.addAndGet(bytes);
      site.throttle().receiveAcrossRacks(Traffic.FOREGROUND, bytes);
    }
  }

  private boolean crossesRacks(String peerRack) {
    return Throttle.crossesRacks(site.self().getRack(), peerRack);
  }

  /** Gathers small pieces into one write. */
  private final class Batch {
    private final Exchange exchange;
    private final boolean acrossRacks;
    private final PieceBatch.Builder header = PieceBatch.newBuilder();
    private final List<ByteBuffer> payloads = new ArrayList<>();
    private int bytes;

    Batch(Exchange exchange, boolean acrossRacks) {
      this.exchange = exchange;
      this.acrossRacks = acrossRacks;
    }

    void add(int output, HeldPiece piece, ByteBuffer payload) throws RoostException {
      header.addOutputs(output).addPartitions(piece.partition());
      header.addLengths(piece.length()).addChecksums(piece.checksum());
      payloads.add(payload);
      bytes += piece.length();
      if (bytes >= BATCH_BYTES || payloads.size() == BATCH_PIECES) {
        flush();
      }
    }

    void flush() throws RoostException {
      if (payloads.isEmpty()) {
        return;
      }
      if (acrossRacks) {
        site.throttle().sendAcrossRacks(Traffic.FOREGROUND, bytes);
      }
      exchange.send(header.build(), payloads.toArray(ByteBuffer[]::new));
      header.clear();
      payloads.clear();
      bytes = 0;
    }
  }
}
