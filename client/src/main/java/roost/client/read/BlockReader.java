package roost.client.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Workers;
import roost.client.read.HolderReader.Source;
import roost.folders.WorkerFolder;
import roost.wire.MetaClient;
import roost.wire.RackBudget;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.LocateRequest;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.ReadTicket;
import roost.wire.proto.StatReply;
import roost.wire.proto.WorkerInfo;

/** Chooses where bytes come from: the local disk, the client's own worker, or the holders. */
public final class BlockReader {

  private static final Duration OWN_WORKER_PATIENCE = Duration.ofSeconds(1);

  /** Tasks that gave up on a busy cache would all fall upon the three holders. */
  private static final Duration CACHE_PATIENCE = Duration.ofSeconds(25);

  private final MetaClient meta;
  private final Workers workers;
  private final @Nullable LocalBlocks local;
  private final HolderReader holders;
  private final SweepSize sweepSize = new SweepSize();
  private final LoadTurns turns = new LoadTurns();

  public BlockReader(MetaClient meta, Workers workers, @Nullable LocalBlocks local) {
    this.meta = meta;
    this.workers = workers;
    this.local = local;
    holders = new HolderReader(meta.rpc(), local == null ? RackBudget.UNLIMITED : local.throttle());
  }

  public void requireCopies(StatReply file) throws IOException {
    new CopyProof(holders, meta).require(file);
  }

  LoadTurns turns() {
    return turns;
  }

  SweepSize sweepSize() {
    return sweepSize;
  }

  /** How many disks of its own this reader has. */
  int disks() {
    WorkerFolder folder = local == null ? null : local.folder();
    return folder == null ? 0 : folder.disks().size();
  }

  GroupLocation locate(int group) throws IOException {
    LocateRequest request =
        LocateRequest.newBuilder().setKnowsStandIns(true).addGroups(group).build();
    List<GroupLocation> found = meta.call(MetaMethods.LOCATE, request).getLocationsList();
    if (found.isEmpty()) {
      throw new RoostException(
          ErrorCode.NOT_FOUND, "Placement group " + group + " is gone. Was the file removed?");
    }
    return found.get(0);
  }

  /** The sweep's size follows from where a scan's bytes come from, so other reads pass null. */
  void load(List<Page> pages, GroupLocation location, ReadScope scope, @Nullable SweepSize sweeps)
      throws IOException {
    if (local != null
        && !scope.prefersCache()
        && local.load(pages, location, scope.meter(), sweeps)) {
      return;
    }
    ReadRequest.Builder request = ReadRequest.newBuilder().setBlock(pages.get(0).block);
    WorkerInfo own = workers.own();
    if (own != null) {
      request.setRack(own.getRack()).setMachine(own.getMachine());
      request.setLocation(location).setShared(scope.shared());
    }
    // Gaps may be holes, which a holder would take for damage.
    List<Page.Run> runs = new ArrayList<>();
    for (Page page : pages) {
      for (Page.Run run : page.runs) {
        Page.append(runs, run);
      }
    }
    for (Page.Run run : runs) {
      Extent extent = scope.cacheableExtent(request.getBlock(), run);
      if (extent == null) {
        request.clearExtent();
      } else {
        request.setExtent(extent);
      }
      request.clearTickets().addAllTickets(tickets(pages, run));
      ReadRequest range = request.setOffset(run.start()).setStoredLength(run.length()).build();
      holders.read(
          range,
          sources(range, location, own),
          (frames, offset, cameFrom) -> {
            scatter(frames, offset, pages);
            scope.meter().add(cameFrom);
          });
    }
    if (sweeps != null) {
      sweeps.cameFromNetwork();
    }
  }

  private static Set<ReadTicket> tickets(List<Page> pages, Page.Run run) {
    Set<ReadTicket> needed = new LinkedHashSet<>();
    for (Page page : pages) {
      if (page.start < run.end() && run.start() < page.end()) {
        page.tickets.stream()
            .filter(ticket -> ticket.getStart() < run.end() && run.start() < ticket.getEnd())
            .forEach(needed::add);
      }
    }
    return needed;
  }

  private List<Source> sources(
      ReadRequest range, GroupLocation location, @Nullable WorkerInfo own) {
    List<Source> sources = new ArrayList<>(holders.nearestFirst(range, location));
    if (own != null && (local != null || !holders.doubts(own))) {
      boolean cached = local != null || range.getShared();
      sources.add(
          0, new Source(own, StoreMethods.FETCH, cached ? CACHE_PATIENCE : OWN_WORKER_PATIENCE));
    }
    return sources;
  }

  private static void scatter(ByteBuffer frames, long offset, List<Page> pages) {
    for (Page page : pages) {
      long from = Math.max(offset, page.start);
      long to = Math.min(offset + frames.remaining(), page.end());
      if (from < to) {
        int at = frames.position() + (int) (from - offset);
        page.buffer.put((int) (from - page.start), frames, at, (int) (to - from));
      }
    }
  }
}
