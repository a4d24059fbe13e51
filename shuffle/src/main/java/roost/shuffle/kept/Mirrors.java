package roost.shuffle.kept;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.records.Batch;
import roost.shuffle.source.LogReader;
import roost.shuffle.source.Output;
import roost.shuffle.source.Outputs;
import roost.shuffle.streams.Payloads;
import roost.throttle.Throttle;
import roost.wire.Mates;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.AskOutputs;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptCells;
import roost.wire.proto.MirrorOffer;
import roost.wire.proto.MirrorPart;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.Traffic;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * Copies to a mate what only this worker has of its kept outputs: their cells, and the slices of
 * which it is both source and home. After its death a later job then decodes nothing on its
 * critical path. That is one part in as many as there are workers. See journal/kept-runs.md.
 */
public final class Mirrors {
  /** Either side may wait for a disk on which this is background work. */
  private static final Duration LONGEST_STALL = Duration.ofMinutes(10);

  private static final int MATES_TO_TRY = 3;

  private final WorkerInfo self;
  private final KeptShuffles shuffles;
  private final Outputs outputs;
  private final MetaClient meta;
  private final Throttle throttle;

  public Mirrors(
      WorkerInfo self, KeptShuffles shuffles, Outputs outputs, MetaClient meta, Throttle throttle) {
    this.self = self;
    this.shuffles = shuffles;
    this.outputs = outputs;
    this.meta = meta;
    this.throttle = throttle;
  }

  /** Offers every output to the first mate that has room, and sends those that it lacks. */
  void send(KeptShuffle shuffle) throws IOException {
    Map<Long, KeptOutput> own = new HashMap<>(shuffle.liveOutputs());
    own.values().removeIf(output -> output.isMirror() || output.isUseless());
    for (Iterator<WorkerInfo> mates = (own.isEmpty() ? List.<WorkerInfo>of() : mates()).iterator();
        mates.hasNext(); ) {
      try {
        send(shuffle, own, mates.next());
        return;
      } catch (RoostException e) {
        // A mate that refuses in mid-stream may just hang up.
        if (!mates.hasNext()
            || e.code() == ErrorCode.NOT_FOUND
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  private void send(KeptShuffle shuffle, Map<Long, KeptOutput> own, WorkerInfo mate)
      throws IOException {
    Set<Integer> partitions = new TreeSet<>(Set.of(shuffle.notes));
    shuffle.lots().all().forEach(lot -> partitions.addAll(lot.partitions()));
    MirrorOffer offer =
        MirrorOffer.newBuilder()
            .setForm(shuffle.form)
            .setLayout(shuffle.layout)
            .addAllPartitions(partitions)
            .addAllOutputs(own.keySet())
            .build();
    try (Exchange exchange =
        meta.rpc().open(mate.getAddress(), ShuffleMethods.MIRROR, offer, Rpc.SILENCE)) {
      exchange.timeout(Rpc.SILENCE, LONGEST_STALL);
      for (long id : exchange.receive(AskOutputs.parser()).getOutputsList()) {
        send(id, Objects.requireNonNull(own.get(id)), partitions, mate, exchange);
      }
      exchange.send(MirrorPart.getDefaultInstance());
      exchange.receive(Empty.parser());
      exchange.finish();
    }
  }

  private List<WorkerInfo> mates() throws IOException {
    return Mates.of(self, meta.peers().getWorkersList().stream().map(WorkerState::getWorker))
        .limit(MATES_TO_TRY)
        .toList();
  }

  private void send(
      long id, KeptOutput described, Set<Integer> partitions, WorkerInfo mate, Exchange exchange)
      throws IOException {
    Output output = outputs.get(id);
    if (output == null) {
      throw gone(id);
    }
    OutputEnd end = Objects.requireNonNull(output.end());
    ByteString cells = described.encoded();
    Payloads.send(
        exchange,
        MirrorPart.newBuilder()
            .setOutput(id)
            .setEnd(end)
            .setLargestBatchBytes(output.largestBatchBytes())
            .setBytes(cells.size())
            .build(),
        cells.asReadOnlyByteBuffer());
    LogReader.Announcer announcer =
        slices -> {
          // After a purge, they may lack cells that the mate has been promised.
          if (!end.equals(output.end())) {
            throw gone(id);
          }
          if (Throttle.crossesRacks(self.getRack(), mate.getRack())) {
            throttle.sendAcrossRacks(Traffic.REPAIR, Batch.bytesOf(slices));
          }
          return MirrorPart.newBuilder().setSlices(slices).build();
        };
    if (!LogReader.sendAll(output, partitions, exchange, announcer)) {
      throw gone(id);
    }
  }

  private static RoostException gone(long output) {
    return new RoostException(
        ErrorCode.NOT_FOUND, "Map output %x has just been dropped or purged".formatted(output));
  }

  public void receive(MirrorOffer offer, Exchange source) throws IOException {
    source.timeout(LONGEST_STALL, LONGEST_STALL);
    List<Long> lacking =
        offer.getOutputsList().stream()
            .filter(
                id ->
                    Optional.ofNullable(outputs.get(id))
                        .filter(held -> held.has(offer.getPartitionsList()))
                        .isEmpty())
            .toList();
    source.send(AskOutputs.newBuilder().addAllOutputs(lacking).build());
    MirrorPart part = source.receive(MirrorPart.parser());
    if (part.hasEnd()) {
      KeptShuffle shuffle = shuffles.acquire(offer.getForm(), offer.getLayout());
      try {
        for (; part.hasEnd(); part = source.receive(MirrorPart.parser())) {
          try (HomeMemory.Lease _ = shuffle.memory.leaseLargeBuffers(part.getLargestBatchBytes())) {
            receive(part, Set.copyOf(offer.getPartitionsList()), shuffle, source);
          }
        }
      } finally {
        shuffles.release(shuffle);
      }
    }
    source.send(Empty.getDefaultInstance());
  }

  private void receive(
      MirrorPart head, Set<Integer> partitions, KeptShuffle shuffle, Exchange source)
      throws IOException {
    KeptCells cells = KeptCells.parseFrom(Payloads.receive(source, head.getBytes()));
    Output mirror =
        outputs.mirror(
            head.getOutput(),
            shuffle.shelf(),
            partitions,
            head.getEnd(),
            number -> {
              BatchIndex index = source.receive(MirrorPart.parser()).getSlices();
              Batch batch =
                  new Batch(
                      head.getOutput(),
                      number,
                      index,
                      Payloads.receive(source, Batch.bytesOf(index)));
              batch.verify();
              return batch;
            });
    long now = System.currentTimeMillis();
    shuffle.addMirror(mirror, KeptOutput.of(cells, true, now, now));
  }
}
