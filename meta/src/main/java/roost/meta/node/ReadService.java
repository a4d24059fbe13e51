package roost.meta.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.access.Rotations;
import roost.meta.access.Withdrawals;
import roost.meta.audit.Deeds;
import roost.meta.blocks.Catalog;
import roost.meta.cluster.Clusters;
import roost.meta.jobs.Provenances;
import roost.meta.jobs.Timelines;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderTotals;
import roost.meta.namespace.Occupancy;
import roost.meta.namespace.PurgeMarks;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Sight;
import roost.meta.namespace.Snapshots;
import roost.meta.namespace.TrashListing;
import roost.meta.namespace.Tree;
import roost.meta.reads.ReadRecorder;
import roost.meta.stored.ClusterRecord;
import roost.meta.stored.Link;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.access.AnalystIdentity;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.access.Tickets;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.WatchMethods;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.FolderPage;
import roost.wire.proto.FolderRequest;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.ListPage;
import roost.wire.proto.ListRequest;
import roost.wire.proto.LocateRequest;
import roost.wire.proto.Locations;
import roost.wire.proto.Occupants;
import roost.wire.proto.Paths;
import roost.wire.proto.ReadRight;
import roost.wire.proto.RemovedPage;
import roost.wire.proto.RemovedRequest;
import roost.wire.proto.StatReply;
import roost.wire.proto.StatRequest;
import roost.wire.proto.Timeline;
import roost.wire.proto.TimelineRequest;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** The linearizable reads that any member serves, each from one snapshot. */
final class ReadService {
  private static final int ENTRIES_TO_BROWSE = 100;

  private final ReplicatedLog log;
  private final UnaryOperator<GroupLocation> hints;
  private final Credential secret;
  private final ReadRecorder recorder;
  private final LongWork longWork;

  ReadService(
      ReplicatedLog log,
      UnaryOperator<GroupLocation> hints,
      Credential secret,
      ReadRecorder recorder,
      LongWork longWork) {
    this.longWork = longWork;
    this.secret = secret;
    this.recorder = recorder;
    this.log = log;
    this.hints = hints;
  }

  void serveOn(RpcServer server) {
    server.handleWithCaller(MetaMethods.STAT, this::stat);
    server.handleWithCaller(MetaMethods.OCCUPANTS, this::occupants);
    server.streamWithCaller(
        MetaMethods.LIST, caller -> (request, exchange) -> list(request, caller, exchange));
    server.handle(MetaMethods.LOCATE, this::locate);
    server.handleWithCaller(MetaMethods.REMOVED, this::removed);
    server.handleWithCaller(WatchMethods.FOLDER, this::folder);
    server.handleWithCaller(WatchMethods.TIMELINE, this::timeline);
  }

  private FolderPage folder(FolderRequest request, Caller caller) throws IOException {
    FolderPage.Builder page = FolderPage.newBuilder();
    try (View.Snapshot snapshot = log.readLatest()) {
      Sight.Visitor fill =
          (child, link, right) -> {
            if (page.getEntriesCount() < ENTRIES_TO_BROWSE) {
              Entry.Builder entry = entry(child, link, false).toBuilder();
              if (link.getSnapshot() != 0 && right.clearance().maySee()) {
                new Snapshots(snapshot).around(link).ifPresent(entry::setSnapshot);
              }
              page.addEntries(entry);
            } else {
              page.setNext(child.substring(child.lastIndexOf('/') + 1));
            }
          };
      FilePath path = FilePath.parse(request.getPath());
      Sight sight = sight(snapshot, caller);
      Link top = enter(sight, path, caller, "list").link();
      recorder.note(caller, deed(snapshot, "list", path, top).setShallow(true));
      sight.page(path, request.getFrom(), ENTRIES_TO_BROWSE + 1, fill);
    }
    return page.build();
  }

  private RemovedPage removed(RemovedRequest request, Caller caller)
      throws IOException, InterruptedException {
    try (View.Snapshot snapshot = log.readLatest()) {
      recorder.note(
          caller, Deeds.deed("list", request.getPath()).setDetail("the trash").setShallow(true));
      return longWork.inTurn(
          caller, () -> TrashListing.page(snapshot, request, Rights.of(snapshot, caller.owner())));
    }
  }

  private Timeline timeline(TimelineRequest request, Caller caller)
      throws IOException, InterruptedException {
    try (View.Snapshot snapshot = log.readLatest()) {
      return longWork.inTurn(caller, () -> Timelines.read(snapshot, request));
    }
  }

  private StatReply stat(StatRequest request, Caller caller) throws RoostException {
    FilePath path = FilePath.parse(request.getPath());
    try (View.Snapshot snapshot = log.readLatest()) {
      Rights rights = Rights.of(snapshot, caller.owner());
      Rights.Step step =
          enter(
              new Sight(snapshot, rights),
              path,
              caller,
              request.getOnlyLooking() ? "list" : "read");
      Entry entry =
          withTotals(snapshot, step.link(), step, entry(path.toString(), step.link(), true));
      if (request.getOnlyLooking() && step.clearance().read()) {
        Entry.Builder described = entry.toBuilder();
        new Snapshots(snapshot).around(step.link()).ifPresent(described::setSnapshot);
        Provenances.of(snapshot, step.link()).ifPresent(described::setProvenance);
        entry = described.build();
      }
      if (step.link().hasFile() && !request.getOnlyLooking()) {
        recorder.note(caller, deed(snapshot, "read", path, step.link()).setShallow(true));
        entry =
            caller.needsTickets()
                ? new Issuer(snapshot, rights, caller).withTickets(entry, step.link(), step)
                : entry;
      }
      return StatReply.newBuilder()
          .setEntry(entry)
          .addAllLocations(locateNew(snapshot, entry, new HashSet<>()))
          .build();
    }
  }

  private Occupants occupants(Paths request, Caller caller) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      Occupancy occupancy = new Occupancy(Tree.current(snapshot));
      Rights rights = Rights.of(snapshot, caller.owner());
      boolean readsAll = rights.readsEverything();
      Occupants.Builder reply = Occupants.newBuilder().setMarksPurges(true);
      ClusterRecord cluster = Clusters.read(snapshot);
      reply.setLogIndex(cluster.getLastIndex()).setFormat(cluster.getFormat());
      if (cluster.getFormat() >= 8) {
        reply.setTaggedSinceMillis(cluster.getFormat8SinceMillis());
      }
      PurgeMarks marks = new PurgeMarks(snapshot);
      FilePath top =
          request.getPurgedBelow().isEmpty() ? null : FilePath.parse(request.getPurgedBelow());
      for (int i = 0; i < request.getPathsCount(); i++) {
        FilePath path = FilePath.parse(request.getPaths(i));
        Occupancy.Holder holder = occupancy.of(path);
        boolean readable =
            holder != null && (readsAll || rights.reach(path).last().clearance().read());
        if (!readable) {
          // Only writers ask, and this spares them an upload that would be refused.
          try {
            rights.requireWritable(path);
          } catch (RoostException e) {
            throw recorded(e, caller, "write", path);
          }
        }
        if (holder == null
            && top != null
            && i < request.getSourcesCount()
            && marks.cover(path, request.getSources(i), top)) {
          reply.addPurged(i);
        }
        if (holder != null
            && readable
            && request.getSince() != 0
            && holder.link().getBorn() > request.getSince()) {
          reply.putCameSince(i, TrashListing.has(snapshot, holder.link().getBorn()));
        }
        if (holder != null) {
          String taken = holder.path().toString();
          reply.putEntries(
              i,
              readable
                  ? entry(taken, holder.link(), false)
                  : Entry.newBuilder()
                      .setPath(taken)
                      .setFolder(holder.link().hasFolder())
                      .setRestricted(true)
                      .build());
        }
      }
      return reply.build();
    }
  }

  /** What is read through a snapshot concerns its source too. */
  private static AuditEntry.Builder deed(View view, String action, FilePath path, Link link)
      throws RoostException {
    AuditEntry.Builder deed = Deeds.deed(action, path.toString());
    return Snapshots.idOf(link) == 0
        ? deed
        : deed.addAllPaths(new Snapshots(view).originalsOf(path));
  }

  private Rights.Step enter(Sight sight, FilePath path, Caller caller, String action)
      throws RoostException {
    try {
      return sight.get(path);
    } catch (RoostException e) {
      throw recorded(e, caller, action, path);
    }
  }

  private RoostException recorded(
      RoostException failure, Caller caller, String action, FilePath path) throws RoostException {
    if (failure.code() == ErrorCode.DENIED) {
      recorder.note(caller, Deeds.deed(action, path.toString()).setShallow(true).setRefused(true));
    }
    return failure;
  }

  /** Gives one caller the tickets for files that she may read. */
  private final class Issuer {
    private final Rights rights;
    private final Tickets tickets;
    private final long checked;

    Issuer(View view, Rights rights, Caller caller) {
      this.rights = rights;
      tickets = new Tickets(secret, caller.identity());
      checked = Tickets.validFrom(Withdrawals.read(view));
    }

    Entry withTickets(Entry entry, Link file, Rights.Step right) throws RoostException {
      ReadRight basis = right.readRight(entry.getOwner()).setChecked(checked).build();
      basis = rights.withPlace(basis, FilePath.parse(entry.getPath()).parent(), file);
      return entry.toBuilder().setData(tickets.forFile(entry.getData(), basis)).build();
    }
  }

  private static Sight sight(View view, Caller caller) throws RoostException {
    return new Sight(view, Rights.of(view, caller.owner()));
  }

  private void list(ListRequest request, Caller caller, Exchange exchange) throws IOException {
    FilePath path = FilePath.parse(request.getPath());
    try (View.Snapshot snapshot = log.readLatest();
        ListingTurns turns =
            new ListingTurns(
                longWork, caller, () -> exchange.send(ListPage.getDefaultInstance()))) {
      // This member may have heard of a rotation only as it caught up.
      AnalystIdentity.refuseIfReplaced(
          caller.identity(), owner -> Rotations.serialOf(snapshot, owner));
      Rights rights = Rights.of(snapshot, caller.owner());
      Pager pager = new Pager(snapshot, rights, request, caller, exchange, turns);
      Sight sight = new Sight(snapshot, rights);
      String action = request.getToRead() ? "read" : "list";
      Rights.Step top = enter(sight, path, caller, action);
      boolean whole = top.clearance().read();
      boolean deep = request.getRecursive() || request.getToRead();
      recorder.note(
          caller,
          deed(snapshot, whole ? action : "list", path, top.link()).setShallow(!whole || !deep));
      // Of a folder that she may not read, the trail names only the parts that she gets.
      Sight.Visitor visitor =
          (below, link, right) -> {
            if (request.getToRead() && request.getRecursive()) {
              requireOpenIfSnapshot(below, link, right, caller);
            }
            boolean entered = link.hasFile() ? request.getToRead() : request.getRecursive();
            boolean covered = whole && link.getSnapshot() == 0;
            if (!covered && entered && right.clearance().read() && right.link().equals(link)) {
              recorder.note(caller, deed(snapshot, action, FilePath.parse(below), link));
            }
            pager.visit(below, link, right);
          };
      if (request.getMostEntries() > 0) {
        sight.page(path, request.getFrom(), request.getMostEntries(), visitor);
      } else {
        sight.walk(path, request.getRecursive(), visitor);
      }
      pager.send(true);
    }
  }

  /** The walk doesn't enter a closed one, so a copy would have an empty folder in its place. */
  private void requireOpenIfSnapshot(String path, Link link, Rights.Step right, Caller caller)
      throws RoostException {
    if (link.getSnapshot() != 0 && !right.clearance().read()) {
      RoostException closed =
          new RoostException(
              ErrorCode.DENIED,
              "%s is a snapshot whose source is not shared with %s. Ask its owner, or name the other entries of its folder"
                  .formatted(path, caller.owner()));
      throw recorded(closed, caller, "read", FilePath.parse(path));
    }
  }

  private Locations locate(LocateRequest request) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      Locations.Builder reply = Locations.newBuilder();
      for (int group : request.getGroupsList()) {
        GroupLocation location = locate(snapshot, group);
        reply.addLocations(request.getKnowsStandIns() ? location : GroupParts.asHolders(location));
      }
      return reply.build();
    }
  }

  private GroupLocation locate(View view, int group) throws RoostException {
    return hints.apply(new Catalog(view).locate(group));
  }

  private List<GroupLocation> locateNew(View view, Entry entry, Set<Integer> known)
      throws RoostException {
    List<GroupLocation> locations = new ArrayList<>();
    for (Extent extent : entry.getData().getExtentsList()) {
      if (known.add(Frames.group(extent.getBlock()))) {
        locations.add(locate(view, Frames.group(extent.getBlock())));
      }
    }
    return locations;
  }

  private static Entry entry(String path, Link link, boolean withExtents) {
    Entry.Builder entry =
        Entry.newBuilder()
            .setPath(path)
            .setFolder(link.hasFolder())
            .setKind(link.getKind())
            .setOwner(link.getOwner())
            .setSavedMillis(link.getSavedMillis())
            .setMovedMillis(link.getMovedMillis())
            .setSharedMillis(link.getSharedMillis());
    if (link.hasFile()) {
      FileData file = link.getFile();
      entry.setData(withExtents ? file : file.toBuilder().clearExtents().build());
    }
    return entry.build();
  }

  private static Entry withTotals(View view, Link link, Rights.Step right, Entry entry) {
    if (!right.clearance().read() && !right.clearance().isRoot()) {
      return entry.toBuilder().setRestricted(true).build();
    }
    return link.hasFile()
        ? entry
        : FolderTotals.shown(view, link)
            .map(all -> entry.toBuilder().setTotals(all).build())
            .orElse(entry);
  }

  private final class Pager implements Sight.Visitor {
    private final View view;
    private final ListRequest request;
    private final Exchange exchange;
    private final ListingTurns turns;
    private final @Nullable Issuer issuer;
    private final Set<Integer> located = new HashSet<>();
    private final ListPage.Builder page = ListPage.newBuilder();
    private long pageBytes;

    Pager(
        View view,
        Rights rights,
        ListRequest request,
        Caller caller,
        Exchange exchange,
        ListingTurns turns) {
      this.turns = turns;
      issuer =
          request.getToRead() && caller.needsTickets() ? new Issuer(view, rights, caller) : null;
      this.view = view;
      this.request = request;
      this.exchange = exchange;
    }

    @Override
    public void visit(String path, Link link, Rights.Step right) throws RoostException {
      turns.beforeEntry();
      Entry plain = entry(path, link, request.getWithExtents());
      boolean closed = link.getSnapshot() != 0 && !right.clearance().read();
      Entry entry =
          request.getWithTotals() || closed ? withTotals(view, link, right, plain) : plain;
      if (issuer != null && link.hasFile()) {
        entry = issuer.withTickets(entry, link, right);
      }
      List<GroupLocation> locations = locateNew(view, entry, located);
      page.addEntries(entry).addAllLocations(locations);
      pageBytes += entry.getSerializedSize();
      for (GroupLocation location : locations) {
        pageBytes += location.getSerializedSize();
      }
      if (turns.isFull(pageBytes)) {
        send(false);
      }
    }

    void send(boolean last) throws RoostException {
      turns.endTurn();
      exchange.send(page.setLast(last).build());
      page.clear();
      pageBytes = 0;
      turns.pageIsSent();
    }
  }
}
