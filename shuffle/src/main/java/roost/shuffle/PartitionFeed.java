package roost.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import roost.shuffle.held.HeldPiece;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;
import roost.shuffle.held.OutputPieces;
import roost.shuffle.held.PieceReader;
import roost.wire.RoostException;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.Piece;
import roost.wire.rpc.Exchange;

/**
 * Gives one reducer each map's slice once, and an end mark after the last. Slices go in the order
 * in which they came here, which is that of the spills. In map order each would cost a seek, and a
 * missing map would hold up all later ones.
 */
final class PartitionFeed {
  private final int partition;
  private final Site site;
  private final Holdings holdings;
  private final Fetcher fetcher;
  private final Exchange runner;
  private final BitSet mapsTaken = new BitSet();
  private int changesSeen;

  PartitionFeed(int partition, Site site, Holdings holdings, Fetcher fetcher, Exchange runner) {
    this.partition = partition;
    this.site = site;
    this.holdings = holdings;
    this.fetcher = fetcher;
    this.runner = runner;
  }

  void run(long digest) throws RoostException, InterruptedException {
    try (Pulse pulse = Pulse.start(runner, Piece.getDefaultInstance())) {
      MapOutputs outputs = fetcher.outputs(digest);
      while (mapsTaken.cardinality() < outputs.getMapDigestsCount()) {
        fetcher.awaitChange(digest, changesSeen, pulse);
        send(takeNewSlices(outputs));
      }
    }
    runner.send(Piece.newBuilder().setLast(true).setDigest(digest).build());
  }

  private List<OutputPieces> takeNewSlices(MapOutputs named) {
    List<OutputPieces> slices = new ArrayList<>();
    for (OutputId output : holdings.changesAfter(changesSeen)) {
      changesSeen++;
      int map = output.map();
      boolean wanted =
          !mapsTaken.get(map)
              && map < named.getMapDigestsCount()
              && named.getMapDigests(map) == output.digest();
      List<HeldPiece> slice = wanted ? holdings.slice(output, partition) : null;
      if (slice != null) {
        mapsTaken.set(map);
        slices.add(new OutputPieces(output, slice));
      }
    }
    slices.sort(OutputPieces.AS_SPILLED);
    return slices;
  }

  private void send(List<OutputPieces> slices) throws RoostException {
    try (PieceReader reader = site.store().reader(slices)) {
      int first = 0;
      for (OutputPieces slice : slices) {
        send(slice, reader, first);
        first += slice.pieces().size();
      }
    }
  }

  private void send(OutputPieces slice, PieceReader reader, int first) throws RoostException {
    for (int i = 0; i < slice.pieces().size(); i++) {
      HeldPiece piece = slice.pieces().get(i);
      ByteBuffer payload = reader.read(first + i);
      if (payload == null) {
        holdings.discard(slice.output(), piece);
        fetcher.holdingsChanged();
        // The reducer can't give back the start of a slice.
        if (i > 0) {
          throw site.damaged(piece);
        }
        mapsTaken.clear(piece.map());
        return;
      }
      Piece.Builder header = Piece.newBuilder().setMap(piece.map()).setPartition(partition);
      runner.sendSoon(header.setChecksum(piece.checksum()).build(), payload);
    }
  }
}
