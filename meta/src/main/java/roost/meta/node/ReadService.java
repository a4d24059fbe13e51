package roost.meta.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.blocks.Catalog;
import roost.meta.jobs.Timelines;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderTotals;
import roost.meta.namespace.Occupancy;
import roost.meta.namespace.TrashListing;
import roost.meta.namespace.Tree;
import roost.meta.stored.Link;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.WatchMethods;
import roost.wire.proto.Entry;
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
  private static final int PAGE_BYTES = 256 << 10;
  private static final int ENTRIES_TO_BROWSE = 100;

  private final ReplicatedLog log;
  private final UnaryOperator<GroupLocation> hints;

  ReadService(ReplicatedLog log, UnaryOperator<GroupLocation> hints) {
    this.log = log;
    this.hints = hints;
  }

  void serveOn(RpcServer server) {
    server.handle(MetaMethods.STAT, this::stat);
    server.handle(MetaMethods.OCCUPANTS, this::occupants);
    server.stream(MetaMethods.LIST, this::list);
    server.handle(MetaMethods.LOCATE, this::locate);
    server.handle(MetaMethods.REMOVED, this::removed);
    server.handle(WatchMethods.FOLDER, this::folder);
    server.handle(WatchMethods.TIMELINE, this::timeline);
  }

  private FolderPage folder(FolderRequest request) throws IOException {
    FolderPage.Builder page = FolderPage.newBuilder();
    Tree.Visitor fill =
        (path, link) -> {
          if (page.getEntriesCount() < ENTRIES_TO_BROWSE) {
            page.addEntries(entry(path, link, false));
          } else {
            page.setNext(path.substring(path.lastIndexOf('/') + 1));
          }
        };
    try (View.Snapshot snapshot = log.readLatest()) {
      Tree.current(snapshot)
          .page(FilePath.parse(request.getPath()), request.getFrom(), ENTRIES_TO_BROWSE + 1, fill);
    }
    return page.build();
  }

  private RemovedPage removed(RemovedRequest request) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      return TrashListing.page(snapshot, request);
    }
  }

  private Timeline timeline(TimelineRequest request) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      return Timelines.read(snapshot, request);
    }
  }

  private StatReply stat(StatRequest request) throws RoostException {
    FilePath path = FilePath.parse(request.getPath());
    try (View.Snapshot snapshot = log.readLatest()) {
      Link link = Tree.current(snapshot).get(path);
      Entry entry = withTotals(snapshot, link, entry(path.toString(), link, true));
      return StatReply.newBuilder()
          .setEntry(entry)
          .addAllLocations(locateNew(snapshot, entry, new HashSet<>()))
          .build();
    }
  }

  private Occupants occupants(Paths request) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      Occupancy occupancy = new Occupancy(Tree.current(snapshot));
      Occupants.Builder reply = Occupants.newBuilder();
      for (int i = 0; i < request.getPathsCount(); i++) {
        Occupancy.Holder holder = occupancy.of(FilePath.parse(request.getPaths(i)));
        if (holder != null) {
          reply.putEntries(i, entry(holder.path().toString(), holder.link(), false));
        }
      }
      return reply.build();
    }
  }

  private void list(ListRequest request, Exchange exchange) throws IOException {
    FilePath path = FilePath.parse(request.getPath());
    try (View.Snapshot snapshot = log.readLatest()) {
      Pager pager = new Pager(snapshot, request, exchange);
      Tree tree = Tree.current(snapshot);
      if (request.getMostEntries() > 0) {
        tree.page(path, request.getFrom(), request.getMostEntries(), pager);
      } else {
        tree.walk(path, request.getRecursive(), pager);
      }
      exchange.send(pager.page.setLast(true).build());
    }
  }

  private Locations locate(LocateRequest request) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      Locations.Builder reply = Locations.newBuilder();
      for (int group : request.getGroupsList()) {
        reply.addLocations(locate(snapshot, group));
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
            .setSavedMillis(link.getSavedMillis());
    if (link.hasFile()) {
      FileData file = link.getFile();
      entry.setData(withExtents ? file : file.toBuilder().clearExtents().build());
    }
    return entry.build();
  }

  private static Entry withTotals(View view, Link link, Entry entry) {
    return link.hasFile()
        ? entry
        : FolderTotals.of(view, link)
            .map(all -> entry.toBuilder().setTotals(all).build())
            .orElse(entry);
  }

  private final class Pager implements Tree.Visitor {
    private final View view;
    private final ListRequest request;
    private final Exchange exchange;
    private final Set<Integer> located = new HashSet<>();
    private final ListPage.Builder page = ListPage.newBuilder();
    private long pageBytes;

    Pager(View view, ListRequest request, Exchange exchange) {
      this.view = view;
      this.request = request;
      this.exchange = exchange;
    }

    @Override
    public void visit(String path, Link link) throws RoostException {
      Entry plain = entry(path, link, request.getWithExtents());
      Entry entry = request.getWithTotals() ? withTotals(view, link, plain) : plain;
      page.addEntries(entry).addAllLocations(locateNew(view, entry, located));
      pageBytes += entry.getSerializedSize();
      if (pageBytes >= PAGE_BYTES) {
        exchange.send(page.build());
        page.clear();
        pageBytes = 0;
      }
    }
  }
}
