package roost.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import roost.shuffle.held.HeldPiece;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;
import roost.shuffle.held.Parcel;
import roost.shuffle.held.PieceStore;
import roost.wire.RoostException;
import roost.wire.proto.PieceBatch;
import roost.wire.rpc.Exchange;

/**
 * Puts one stream's pieces into the holdings, output by output. Of an output that is cut short, it
 * keeps the slices that are known to be whole, so a broken stream loses one slice at most.
 */
final class SliceReceiver implements AutoCloseable {
  private final Slices slices;
  private final PieceStore.Space space;
  private final Shelves shelves;
  private final Holdings holdings;
  private final BitSet whole = new BitSet();
  private final List<HeldPiece> pieces = new ArrayList<>();
  private int current = -1;
  private boolean damaged;

  SliceReceiver(Slices slices, PieceStore.Space space, Shelves shelves, Holdings holdings) {
    this.slices = slices;
    this.space = space;
    this.shelves = shelves;
    this.holdings = holdings;
  }

  void receive(PieceBatch batch, Exchange exchange) throws RoostException, InterruptedException {
    for (int i = 0; i < batch.getOutputsCount(); i++) {
      if (batch.getOutputs(i) != current) {
        keepWholeSlices();
        current = batch.getOutputs(i);
        damaged = false;
      }
      if (batch.getPartitions(i) == SliceStreams.END_OF_OUTPUT) {
        endOutput();
      } else {
        byte[] payload = new byte[batch.getLengths(i)];
        exchange.readPayload(ByteBuffer.wrap(payload));
        add(batch.getPartitions(i), batch.getChecksums(i), payload);
      }
    }
  }

  /** The outputs that have not arrived whole. */
  List<OutputId> incomplete() {
    return IntStream.range(0, slices.outputs().size())
        .filter(index -> !whole.get(index))
        .mapToObj(slices.outputs()::get)
        .toList();
  }

  private void add(int partition, int checksum, byte[] payload)
      throws RoostException, InterruptedException {
    HeldPiece piece = new HeldPiece(output().map(), partition, checksum, payload);
    damaged |= !piece.matches(ByteBuffer.wrap(payload));
    if (!damaged) {
      space.hold(piece, shelves.forReceived(partition));
      pieces.add(piece);
    }
  }

  private void endOutput() {
    if (!damaged) {
      holdings.add(new Parcel(output(), slices.partitions(), List.copyOf(pieces)));
      pieces.clear();
      whole.set(current);
    }
  }

  /** Pieces come in partition order, so only the last one's slice may have more to come. */
  private void keepWholeSlices() {
    if (!pieces.isEmpty()) {
      int open = pieces.getLast().partition();
      List<HeldPiece> kept = pieces.stream().filter(piece -> piece.partition() < open).toList();
      holdings.add(new Parcel(output(), slices.partitions().get(0, open), kept));
      space.release(pieces.subList(kept.size(), pieces.size()));
      pieces.clear();
    }
  }

  private OutputId output() {
    return slices.outputs().get(current);
  }

  @Override
  public void close() {
    keepWholeSlices();
  }
}
