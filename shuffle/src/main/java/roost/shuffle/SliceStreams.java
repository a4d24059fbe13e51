package roost.shuffle;

import com.google.protobuf.Message;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import roost.shuffle.held.HeldPiece;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;
import roost.shuffle.held.OutputPieces;
import roost.shuffle.held.PieceReader;
import roost.shuffle.held.PieceStore;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.PieceBatch;
import roost.wire.proto.Traffic;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Method;

/** Both ends of a stream of one job's slices between two workers. Each end verifies every piece. */
final class SliceStreams {
  /** In place of a partition: all of the output's pieces have been sent. */
  static final int END_OF_OUTPUT = -1;

  /** A live sender is never silent for this long, since it has a {@link Pulse}. */
  static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(3);

  private static final int HOMES_PER_TIMEOUT = 128;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_PIECES = 512;

  private final long job;
  private final Site site;
  private final PieceStore.Space space;
  private final Shelves shelves;
  private final Holdings holdings;
  private final AtomicLong crossRackBytes = new AtomicLong();
  private volatile Duration patience = SOURCE_TIMEOUT;

  SliceStreams(long job, Site site, PieceStore.Space space, Shelves shelves, Holdings holdings) {
    this.job = job;
    this.site = site;
    this.space = space;
    this.shelves = shelves;
    this.holdings = holdings;
  }

  /**
   * Among many homes a silent peer is probably busy with the others. Giving up on it would waste a
   * handshake, and send them all on to the next. The scheduler finds the dead by itself.
   */
  void shareAmong(int homes) {
    patience = SOURCE_TIMEOUT.multipliedBy(1 + homes / HOMES_PER_TIMEOUT);
  }

  /** Returns the bytes received from other racks since the last call. */
  long takeCrossRackBytes() {
    return crossRackBytes.getAndSet(0);
  }

  /**
   * Sends the outputs of which it has all these slices, in the order in which they lie in spills.
   *
   * @return the last batch, for the caller to send once its {@link Pulse} has stopped
   */
  PieceBatch send(Exchange exchange, Slices slices, String peerRack) throws RoostException {
    Map<OutputId, Integer> indexes = new HashMap<>();
    List<OutputPieces> held = new ArrayList<>();
    for (int index = 0; index < slices.outputs().size(); index++) {
      OutputPieces pieces = holdings.slices(slices.outputs().get(index), slices.partitions());
      if (pieces != null) {
        indexes.put(pieces.output(), index);
        held.add(pieces);
      }
    }
    held.sort(OutputPieces.AS_SPILLED);

    Batch batch = new Batch(exchange, crossesRacks(peerRack));
    try (PieceReader reader = site.store().reader(held)) {
      int first = 0;
      for (OutputPieces pieces : held) {
        send(pieces, Objects.requireNonNull(indexes.get(pieces.output())), reader, first, batch);
        first += pieces.pieces().size();
      }
    }
    batch.flush();
    return PieceBatch.newBuilder().setLast(true).build();
  }

  private void send(OutputPieces held, int index, PieceReader reader, int first, Batch batch)
      throws RoostException {
    for (int i = 0; i < held.pieces().size(); i++) {
      HeldPiece piece = held.pieces().get(i);
      ByteBuffer payload = reader.read(first + i);
      if (payload == null) {
        holdings.discard(held.output(), piece);
        return;
      }
      batch.add(index, piece, payload);
    }
    batch.endOutput(index);
  }

  /** Asks a peer for slices, and then does as {@link #receive}. */
  List<OutputId> fetch(WorkerInfo peer, Slices slices) throws RoostException, InterruptedException {
    return ask(peer, ShuffleMethods.FETCH, slices.toMessage(job, site.self().getRack()), slices);
  }

  /** The same, with any request that the peer answers by sending these slices. */
  <Q extends Message> List<OutputId> ask(
      WorkerInfo peer, Method<Q, ?> method, Q request, Slices slices)
      throws RoostException, InterruptedException {
    try (Exchange exchange =
        site.rpc().openPatiently(peer.getAddress(), method, request, patience)) {
      List<OutputId> failed = receive(exchange, slices, peer.getRack());
      exchange.finish();
      return failed;
    }
  }

  /** Receives the slices into the holdings, and returns the outputs that did not arrive whole. */
  List<OutputId> receive(Exchange exchange, Slices slices, String peerRack)
      throws RoostException, InterruptedException {
    try (SliceReceiver receiver = new SliceReceiver(slices, space, shelves, holdings)) {
      PieceBatch batch = exchange.receive(PieceBatch.parser());
      for (; !batch.getLast(); batch = exchange.receive(PieceBatch.parser())) {
        int bytes = exchange.payloadBytes();
        receiver.receive(batch, exchange);
        if (bytes > 0 && crossesRacks(peerRack)) {
          crossRackBytes.addAndGet(bytes);
          site.throttle().receiveAcrossRacks(Traffic.FOREGROUND, bytes);
        }
      }
      return receiver.incomplete();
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

    void endOutput(int output) {
      header.addOutputs(output).addPartitions(END_OF_OUTPUT).addLengths(0).addChecksums(0);
    }

    void flush() throws RoostException {
      if (header.getOutputsCount() == 0) {
        return;
      }
      if (acrossRacks && bytes > 0) {
        site.throttle().sendAcrossRacks(Traffic.FOREGROUND, bytes);
      }
      exchange.send(header.build(), payloads.toArray(ByteBuffer[]::new));
      header.clear();
      payloads.clear();
      bytes = 0;
    }
  }
}
