package roost.client;

import java.io.IOException;
import roost.client.cluster.RoostPaths;
import roost.wire.MetaClient;
import roost.wire.methods.AccessMethods;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.SnapshotInfo;
import roost.wire.proto.SnapshotList;
import roost.wire.proto.TakeSnapshot;

/**
 * Read-only trees that show a folder as it once was. They are read, moved, shared and removed like
 * any other folder. Thread-safe.
 */
public final class Snapshots {
  private final MetaClient meta;

  Snapshots(MetaClient meta) {
    this.meta = meta;
  }

  /** Freezes a folder at a new path, in one step that copies no bytes. */
  public SnapshotInfo take(String source, String path) throws IOException {
    TakeSnapshot.Builder take =
        TakeSnapshot.newBuilder()
            .setSource(RoostPaths.normalize(source))
            .setPath(RoostPaths.normalize(path));
    return meta.mutate(Command.newBuilder().setTakeSnapshot(take)).getSnapshot();
  }

  /** Those that the caller may read or remove, and those of her folders. */
  public SnapshotList list() throws IOException {
    return meta.call(AccessMethods.SNAPSHOTS, Empty.getDefaultInstance());
  }
}
