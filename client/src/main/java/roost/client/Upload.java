package roost.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import roost.wire.proto.Command;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Reply;

/**
 * Writes files that have no names until one command commits them all. Files that are written one
 * after another lie side by side, and share a sync. Each stream may have its own thread.
 */
public interface Upload extends AutoCloseable {
  /** Starts a file. Its path only labels it in {@link #finish}. An aborted file is left out. */
  RoostOutputStream create(String path) throws IOException;

  /**
   * Waits until every file is synced on three machines. All streams must have been closed.
   *
   * @return the files, in the order of their creation
   */
  List<NamedFile> finish() throws IOException;

  /**
   * Finishes, and applies the command that names the files. If a block was sealed meanwhile, its
   * bytes are written again elsewhere and the command is built anew.
   */
  Reply commit(Function<List<NamedFile>, Command.Builder> command) throws IOException;

  /** The bytes that crossed from one rack to another so far, on all hops of their pipelines. */
  long crossRackBytes();

  /** How long the cluster has had no room for its bytes. Any thread may ask. */
  Duration roomWait();

  /** Lets the cluster reclaim whatever has not been committed. */
  @Override
  void close();
}
