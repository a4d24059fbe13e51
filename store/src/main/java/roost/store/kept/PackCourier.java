package roost.store.kept;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.disk.Site;
import roost.wire.KeptFile;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptPack;
import roost.wire.proto.Traffic;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;

/**
 * Passes new packs along their group's holders, so that any of those can run the next job's task.
 * Rack mates come first, so a pack crosses racks once. A holder that can't be reached goes without.
 */
final class PackCourier {
  private static final Logger LOG = LoggerFactory.getLogger(PackCourier.class);
  private static final int MOST_PARCELS = 100_000;
  private static final Duration TO_ASK = Duration.ofSeconds(2);
  private static final Duration TO_SEND = Duration.ofMinutes(1);

  private record Parcel(KeptFile file, List<WorkerInfo> holders) {
    List<WorkerInfo> later() {
      return holders.subList(1, holders.size());
    }
  }

  private final Site site;
  private final Rpc rpc;
  private final KeptShelf shelf;
  private final Queue<Parcel> parcels = new LinkedBlockingQueue<>(MOST_PARCELS);

  PackCourier(Site site, Rpc rpc, KeptShelf shelf) {
    this.site = site;
    this.rpc = rpc;
    this.shelf = shelf;
  }

  void add(KeptFile file, List<WorkerInfo> holders) {
    List<WorkerInfo> route =
        holders.stream()
            .filter(holder -> !site.is(holder))
            .sorted(Comparator.comparing(holder -> site.isAcrossRacksFrom(holder.getRack())))
            .toList();
    if (!route.isEmpty()) {
      parcels.offer(new Parcel(file, route));
    }
  }

  /** Returns false if there was nothing to send, or its receiver was busy. */
  boolean sendOne() throws IOException {
    Parcel parcel = parcels.poll();
    if (parcel == null) {
      return false;
    }
    try {
      send(parcel);
    } catch (RoostException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        parcels.offer(parcel);
        return false;
      }
      LOG.debug("{} goes without {}", parcel.holders.getFirst().getName(), parcel.file, e);
      add(parcel.file, parcel.later());
    }
    return true;
  }

  private void send(Parcel parcel) throws IOException {
    WorkerInfo to = parcel.holders.getFirst();
    rpc.call(to.getAddress(), StoreMethods.KEEP, KeptPack.getDefaultInstance(), TO_ASK);
    KeptPack pack =
        shelf
            .load(parcel.file)
            .addAllHolders(parcel.later())
            .setRack(site.self().getRack())
            .build();
    if (site.isAcrossRacksFrom(to.getRack())) {
      site.throttle().sendAcrossRacks(Traffic.REPAIR, pack.getSerializedSize());
    }
    rpc.call(to.getAddress(), StoreMethods.KEEP, pack, TO_SEND);
  }
}
