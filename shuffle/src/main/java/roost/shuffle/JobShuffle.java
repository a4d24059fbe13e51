package roost.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import roost.shuffle.held.HeldPiece;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;
import roost.shuffle.held.Parcel;
import roost.shuffle.held.PieceStore;
import roost.wire.RoostException;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.Piece;
import roost.wire.proto.PushOffer;
import roost.wire.proto.PushReply;
import roost.wire.proto.SliceSet;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.Exchange;

/** One job's shuffle on one worker. Thread-safe, and its public methods don't wait for I/O. */
public final class JobShuffle implements AutoCloseable {
  private final Site site;
  private final PieceStore.Space space;
  private final Shelves shelves = new Shelves();
  private final Holdings holdings;
  private final SliceStreams streams;
  private final Fetcher fetcher;
  private final Pusher pusher;
  private final RackRelay relay;
  private final Runnable onClose;
  private volatile BitSet allPartitions = new BitSet();
  private volatile BitSet homedHere = new BitSet();

  JobShuffle(long job, Site site, Consumer<WorkerEvent> scheduler, Runnable onClose) {
    this.site = site;
    this.onClose = onClose;
    space = site.store().newSpace();
    holdings = new Holdings(space);
    streams = new SliceStreams(job, site, space, shelves, holdings);
    fetcher = new Fetcher(job, holdings, streams, scheduler, this::askRelays);
    relay = new RackRelay(job, site, holdings, streams, fetcher);
    pusher = new Pusher(job, site, streams, scheduler);
  }

  public void setUp(JobSetup setup) {
    BitSet all = new BitSet();
    all.set(0, setup.getReduces());
    allPartitions = all;
    Homes homes = Homes.of(setup.getHomesList(), site.self());
    homedHere = homes.here();
    shelves.arrange(homes, setup.getReduces());
    streams.shareAmong(setup.getHomesCount());
    fetcher.homes(homes);
    pusher.homes(homes);
    relay.homes(setup.getHomesList());
  }

  /** Tells a new scheduler which outputs have been pushed. */
  public void reportAgain() {
    pusher.reportAgain();
  }

  public void sources(MapOutputs outputs) {
    pusher.mapsDone();
    fetcher.sources(outputs);
    relay.sources(outputs);
  }

  /** Starts to fetch a partition, and with it all the others whose home is here. */
  public void expect(int partition) {
    BitSet partitions = (BitSet) homedHere.clone();
    partitions.set(partition);
    fetcher.want(partitions);
  }

  public List<Integer> homePartitions() {
    return homedHere.stream().boxed().toList();
  }

  /** Whether all of a map's output is here. */
  public boolean holds(int map, long digest) {
    return holdings.lacking(new OutputId(map, digest), allPartitions).isEmpty();
  }

  /** Returns the bytes received from other racks since the last call. */
  public long takeCrossRackBytes() {
    return streams.takeCrossRackBytes();
  }

  private void askRelays(MapOutputs outputs, BitSet partitions) {
    relay.ask(outputs, partitions);
  }

  RackRelay relay() {
    return relay;
  }

  SliceStreams streams() {
    return streams;
  }

  /** Takes a map's output from its runner. */
  void put(int map, Exchange runner) throws RoostException, InterruptedException {
    List<HeldPiece> pieces = new ArrayList<>();
    try {
      Piece header = runner.receive(Piece.parser());
      for (; !header.getLast(); header = runner.receive(Piece.parser())) {
        byte[] payload = runner.readPayload();
        HeldPiece piece = new HeldPiece(map, header.getPartition(), header.getChecksum(), payload);
        check(piece, payload, pieces.isEmpty() ? 0 : pieces.getLast().partition());
        space.hold(piece, shelves.forMade(piece.partition()));
        pieces.add(piece);
      }
      OutputId output = new OutputId(map, header.getDigest());
      holdings.add(new Parcel(output, allPartitions, List.copyOf(pieces)));
      long bytes = pieces.stream().mapToLong(HeldPiece::length).sum();
      pieces.clear();
      pusher.made(output, bytes, allPartitions.length());
    } finally {
      space.release(pieces);
    }
    runner.send(Empty.getDefaultInstance());
    fetcher.holdingsChanged();
  }

  private void check(HeldPiece piece, byte[] payload, int lowestPartition) throws RoostException {
    if (piece.partition() < lowestPartition || !allPartitions.get(piece.partition())) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Map %d sent partition %d out of order or range"
              .formatted(piece.map(), piece.partition()));
    }
    if (!piece.matches(ByteBuffer.wrap(payload))) {
      throw site.damaged(piece);
    }
  }

  /** Takes what it lacks of the slices that a peer offers. */
  void acceptPush(PushOffer offer, Exchange peer) throws RoostException, InterruptedException {
    peer.timeout(SliceStreams.SOURCE_TIMEOUT);
    List<OutputId> failed;
    try (Pulse _ = Pulse.start(peer, PushReply.getDefaultInstance())) {
      site.pushesIn().acquire();
      try {
        failed = receivePush(offer.getSlices(), peer);
      } finally {
        site.pushesIn().release();
      }
    }
    if (!offer.getWard().isEmpty()) {
      pusher.guard(offer.getWard(), Slices.from(offer.getSlices()));
    }
    SliceSet reply = new Slices(failed, new BitSet()).toMessage(offer.getSlices().getJob(), "");
    peer.send(PushReply.newBuilder().setFailed(reply).build());
  }

  private List<OutputId> receivePush(SliceSet offered, Exchange peer)
      throws RoostException, InterruptedException {
    Slices wanted = fetcher.claim(Slices.from(offered));
    List<OutputId> failed = wanted.outputs();
    try {
      peer.send(PushReply.newBuilder().setWanted(wanted.toMessage(offered.getJob(), "")).build());
      failed = streams.receive(peer, wanted, offered.getRack());
      return failed;
    } finally {
      fetcher.pushEnded(wanted, failed.isEmpty());
    }
  }

  /** Gives a reducer its input. */
  void read(int partition, long digest, Exchange runner)
      throws RoostException, InterruptedException {
    expect(partition);
    new PartitionFeed(partition, site, holdings, fetcher, runner).run(digest);
  }

  /** Drops all that is held for the job, and ends its streams. */
  @Override
  public void close() {
    onClose.run();
    fetcher.close();
    pusher.close();
    Thread.startVirtualThread(space::close);
  }
}
