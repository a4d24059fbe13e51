package roost.hadoop;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import roost.client.RoostClient;
import roost.wire.Asker;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * The folder that a file was created in must last until its close, as on HDFS. That is how a task
 * learns that its earlier files were removed. A folder is known by the time when it was made.
 */
record SameFolder(RoostClient client, String path, long madeMillis) implements Asker.Conditions {
  /** Makes the folder if it is missing. */
  static SameFolder as(RoostClient client, String path) throws IOException {
    Long made = madeMillis(client, path);
    if (made == null) {
      client.makeFolder(path);
      made = client.stat(path).savedMillis();
    }
    return new SameFolder(client, path, made);
  }

  @Override
  public void require() throws IOException {
    Long made = madeMillis(client, path);
    if (made == null || made != madeMillis) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          path
              + " was removed, moved or closed to you while a file in it was being written. That file was not saved");
    }
  }

  private static @Nullable Long madeMillis(RoostClient client, String path) throws IOException {
    try {
      return client.stat(path).savedMillis();
    } catch (RoostException e) {
      // Somebody who may only write is not told what is missing.
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DENIED) {
        return null;
      }
      throw e;
    }
  }
}
