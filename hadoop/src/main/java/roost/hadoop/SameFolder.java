package roost.hadoop;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;
import roost.wire.Asker;
import roost.wire.RoostException;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FolderKind;
import roost.wire.proto.Removed;

/**
 * The folder that a file was created in must last until its close, as on HDFS. That is how a task
 * learns that its earlier files were removed. A folder is known by the time when it was made.
 */
record SameFolder(RoostClient client, String path, Entry first) implements Asker.Conditions {
  private static final int MOST_TRIES = 20;

  interface LookUp<T> {
    @Nullable T find() throws IOException;
  }

  interface Maker {
    void make() throws IOException;
  }

  /** Makes the folder if it is missing. */
  static Asker writerIn(RoostClient client, String path) throws IOException {
    Entry folder = findOrMake(path, () -> find(client, path), () -> client.makeFolder(path));
    return Asker.CALLER.onlyIf(
        new SameFolder(client, path, folder.toBuilder().clearTotals().build()));
  }

  /** Somebody may remove the folder between its making and its look-up. */
  static <T> T findOrMake(String path, LookUp<T> lookUp, Maker maker) throws IOException {
    T folder = lookUp.find();
    for (int tries = 0; folder == null; tries++) {
      if (tries == MOST_TRIES) {
        throw new RoostException(ErrorCode.NOT_FOUND, path + " is removed as soon as it is made");
      }
      maker.make();
      folder = lookUp.find();
    }
    return folder;
  }

  @Override
  public void require() throws IOException {
    Entry folder = find(client, path);
    boolean same = folder != null && folder.getSavedMillis() == first.getSavedMillis();
    if (!same && !wentOnlyWithItsLastObject()) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          path
              + " was removed, moved or closed to you while a file in it was being written. That file was not saved");
    }
  }

  /** A folder without a key goes with its last object. The trash tells how it went. */
  private boolean wentOnlyWithItsLastObject() throws IOException {
    if (first.getKind() == FolderKind.MARKED) {
      return false;
    }
    long came = Math.max(first.getSavedMillis(), first.getMovedMillis());
    List<Removed> removals = new ArrayList<>();
    client
        .trash()
        .listAll(
            path,
            removed -> {
              if (removed.getPart().getPath().equals(path) && removed.getRemovedMillis() > came) {
                removals.add(removed);
              }
            });
    return !removals.isEmpty() && removals.stream().allMatch(Removed::getByKey);
  }

  private static @Nullable Entry find(RoostClient client, String path) throws IOException {
    try {
      return new Namespace(client.meta()).look(path).getEntry();
    } catch (RoostException e) {
      // Somebody who may only write is not told what is missing.
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DENIED) {
        return null;
      }
      throw e;
    }
  }
}
