package roost.consensus.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import roost.consensus.View;

/**
 * The changes of one transaction that the heap has no room for, as sorted tables on disk. A copy of
 * the database, of hard links, takes each table as it comes, and serves the transaction's reads.
 * The database itself takes them all in one step, or none. One thread uses it.
 */
final class Spill implements AutoCloseable {
  private final RocksStore store;
  private final Path folder;
  private final RocksStore copy;
  private final List<Path> tables = new ArrayList<>();

  /** Cursors may still be open on the earlier ones. */
  private final List<View.Snapshot> views = new ArrayList<>();

  Spill(RocksStore store, Path folder) {
    this.store = store;
    this.folder = folder;
    try {
      Path state = Files.createDirectory(folder).resolve("state");
      store.checkpoint(state);
      copy = new RocksStore(state);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes what a transaction has in memory, and returns the state with all its changes so far. */
  View add(BufferedTransaction changes) {
    Path table = folder.resolve(tables.size() + ".sst");
    store.writeTable(changes, table);
    tables.add(table);
    copy.ingest(List.of(table));
    views.add(copy.snapshot());
    return views.getLast();
  }

  void commit() {
    store.ingest(tables);
  }

  @Override
  public void close() {
    views.forEach(View.Snapshot::close);
    copy.closeAndDelete(folder);
  }
}
