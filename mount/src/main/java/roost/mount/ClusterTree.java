package roost.mount;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import roost.client.ReadMeter;
import roost.client.RoostClient;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.mount.fuse.Tree;
import roost.wire.Frames;
import roost.wire.proto.Entry;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.ListRequest;
import roost.wire.proto.StatReply;

/** All that one client may see. It keeps nothing, so each open is checked and audited. */
public final class ClusterTree implements Tree {
  private final RoostClient client;
  private final Namespace names;
  private final Readers readers = new Readers();
  private final ReadMeter meter = new ReadMeter();

  public ClusterTree(RoostClient client) {
    this.client = client;
    names = new Namespace(client.meta());
  }

  @Override
  public Node find(String path) throws IOException {
    return nodeOf(names.look(path).getEntry());
  }

  @Override
  public List<Node> list(String folder, String afterName, int most) throws IOException {
    ListRequest request =
        ListRequest.newBuilder()
            .setPath(folder)
            .setWithExtents(true)
            .setFrom(afterName)
            .setMostEntries(most)
            .build();
    String before = RoostPaths.child(folder, afterName);
    List<Node> page = new ArrayList<>();
    try (EntryStream entries = new EntryStream(client.meta(), request)) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        if (!entry.getPath().equals(before)) {
          page.add(nodeOf(entry));
        }
      }
    }
    return page;
  }

  @Override
  public String stampOf(String folder) throws IOException {
    Entry entry = names.look(folder).getEntry();
    return entry.getSavedMillis() + ":" + entry.getMovedMillis();
  }

  @Override
  public Optional<Content> open(Node file) throws IOException {
    StatReply found = names.stat(file.path());
    FileData data = found.getEntry().getData();
    return nodeOf(found.getEntry()).equals(file)
        ? Optional.of(new StoredFile(readers, client, data, found.getLocationsList(), meter))
        : Optional.empty();
  }

  private static Node nodeOf(Entry entry) {
    if (entry.getFolder()) {
      return Node.folder(entry.getPath(), entry.getSavedMillis());
    }
    FileData data = entry.getData();
    Extent first = Frames.firstExtent(data);
    // Tools compare an index's time with its file's, and a put saves files in any order.
    long modified =
        data.hasSourceModifiedNanos()
            ? Math.floorDiv(data.getSourceModifiedNanos(), 1_000_000)
            : entry.getSavedMillis();
    return new Node(
        entry.getPath(),
        false,
        data.getSize(),
        modified,
        first.getBlock() + ":" + first.getOffset());
  }
}
