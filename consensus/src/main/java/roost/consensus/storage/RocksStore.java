package roost.consensus.storage;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Filter;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.View;
import roost.folders.Trees;

/**
 * The state in RocksDB. It has no write-ahead log of its own: the Raft log is one, and a crash
 * leaves the whole batches up to some flush. Open snapshots keep the database open after {@link
 * #close}. One thread writes; any may read.
 */
public final class RocksStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
  private static final long MIB = 1 << 20;

  private final Cache cache = new LRUCache(cacheBytes(machineBytes()));
  private final Filter filter = new BloomFilter(10);
  private final Options options = options(cache, filter);
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final Lease lease = new Lease(this::free);
  private final RocksDB db;
  private final Path suspicion;
  private final Path spill;
  private final Consumer<Throwable> onUnreadable;
  private volatile @Nullable Path obsolete;

  private interface Call {
    void run() throws RocksDBException;
  }

  /** Unpacks RocksDB's native code into a folder of ours, since a killed JVM would leave it. */
  public static synchronized void loadLibrary(Path scratch) throws IOException {
    Path unpacked = Files.createTempDirectory(scratch, "native");
    NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
    RocksDB.loadLibrary();
    Trees.delete(unpacked);
  }

  public RocksStore(Path directory) throws IOException {
    this(directory, _ -> {});
  }

  /**
   * A database in which damage was once suspected opens only if all of it can be read.
   *
   * @param onUnreadable told before the reader is
   */
  public RocksStore(Path directory, Consumer<Throwable> onUnreadable) throws IOException {
    this.onUnreadable = onUnreadable;
    suspicion = directory.resolve("suspect");
    spill = directory.resolve("spill");
    try {
      if (Files.exists(spill)) {
        Trees.delete(spill);
      }

      // RocksDB takes a folder without CURRENT for a new one, and deletes the tables in it.
      db = RocksDB.open(options.setCreateIfMissing(!hasTables(directory)), directory.toString());
    } catch (RocksDBException | IOException e) {
      freeOptions();
      throw cannotOpen(directory, e);
    }
    if (Files.exists(suspicion)) {
      try {
        db.verifyChecksum();
        Files.delete(suspicion);
      } catch (RocksDBException | IOException e) {
        close();
        throw cannotOpen(directory, e);
      }
    }
  }

  /** With the heap and the write buffers, it stays within the quarter that a worker leaves. */
  static long cacheBytes(long machineBytes) {
    return Math.max(768 * MIB, machineBytes / 8);
  }

  private static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  private static boolean hasTables(Path directory) throws IOException {
    return Files.exists(directory)
        && Trees.list(directory).stream().anyMatch(file -> file.toString().endsWith(".sst"));
  }

  private static IOException cannotOpen(Path directory, Exception cause) {
    return new IOException(
        "Cannot open the database in %s: %s. If it is damaged, empty the node's folder."
            .formatted(directory, cause.getMessage()),
        cause);
  }

  /** Whether a database could not be opened because its disk is full. */
  public static boolean lackedSpace(Exception failure) {
    return failure.getCause() instanceof RocksDBException cause
        && cause.getStatus() != null
        && cause.getStatus().getSubCode() == Status.SubCode.NoSpace;
  }

  /** Indexes and filters are cut up and kept in the cache, so the cache bounds them too. */
  private static Options options(Cache cache, Filter filter) {
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setBlockSize(8 << 10)
            .setFilterPolicy(filter)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    return new Options()
        .setTableFormatConfig(tables)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(64 * MIB)
        .setMaxWriteBufferNumber(4)
        // Every new name is first looked up, and missed.
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(0.05)
        .setMaxBackgroundJobs(4)
        .setBytesPerSync(MIB)
        .setAllowFAllocate(false)
        .setStatsDumpPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(MIB)
        .setKeepLogFileNum(2);
  }

  public View.Snapshot snapshot() {
    lease.retain();
    return new RocksSnapshot(db, lease, this::unreadable);
  }

  /** Writes a transaction's changes in one batch. */
  public void commit(BufferedTransaction transaction) {
    use(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            transaction.addTo(
                (key, value) -> {
                  if (value == null) {
                    batch.delete(key);
                  } else {
                    batch.put(key, value);
                  }
                });
            db.write(unlogged, batch);
          }
        });
  }

  Spill beginSpill() {
    return new Spill(this, spill);
  }

  /** Writes a transaction's changes, of which there must be some, to a file for {@link #ingest}. */
  void writeTable(BufferedTransaction transaction, Path file) {
    use(
        () -> {
          try (EnvOptions files = new EnvOptions();
              SstFileWriter table = new SstFileWriter(files, options)) {
            table.open(file.toString());
            transaction.addTo(
                (key, value) -> {
                  if (value == null) {
                    table.delete(key);
                  } else {
                    table.put(key, value);
                  }
                });
            table.finish();
          }
        });
  }

  /** Copies these tables in, all or none. A later one's rows win. */
  void ingest(List<Path> tables) {
    use(
        () -> {
          try (IngestExternalFileOptions copying = new IngestExternalFileOptions()) {
            db.ingestExternalFile(tables.stream().map(Path::toString).toList(), copying);
          }
        });
  }

  /** Returns once everything committed before the call is on disk. */
  public void flush() {
    use(
        () -> {
          try (FlushOptions waiting = new FlushOptions().setWaitForFlush(true)) {
            db.flush(waiting);
          }
        });
  }

  /**
   * Makes a copy of the database, of hard links, in a directory that must not exist yet. It gets
   * our list of tables, which RocksDB reads only as it opens, so damage there first shows here.
   */
  public void checkpoint(Path directory) {
    AtomicLong written = new AtomicLong();
    use(
        () -> {
          written.set(db.getLatestSequenceNumber());
          try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(directory.toString());
          }
        });
    use(
        () -> {
          try (RocksDB copy = RocksDB.openReadOnly(options, directory.toString())) {
            // Some damage passes for a torn end, and leaves an older state.
            if (copy.getLatestSequenceNumber() < written.get()) {
              throw new RocksDBException("its MANIFEST ends early");
            }
          }
        },
        this::unreadable);
  }

  /** Reads every block, and throws if one is damaged. */
  public void verify() {
    use(db::verifyChecksum, this::unreadable);
  }

  private void use(Call call) {
    use(call, this::failure);
  }

  private void use(Call call, Function<RocksDBException, UncheckedIOException> failure) {
    lease.retain();
    try {
      call.run();
    } catch (RocksDBException e) {
      throw failure.apply(e);
    } finally {
      lease.release();
    }
  }

  private UncheckedIOException unreadable(RocksDBException e) {
    UncheckedIOException failure = failure(e);
    onUnreadable.accept(failure);
    return failure;
  }

  private UncheckedIOException failure(RocksDBException e) {
    if (mayShowDamage(e.getStatus())) {
      try {
        Files.write(suspicion, new byte[0]);
      } catch (IOException unrecorded) {
        e.addSuppressed(unrecorded);
      }
    }
    String message = "The metadata database failed: " + e.getMessage();
    return new UncheckedIOException(message, new IOException(message, e));
  }

  /** A bad sector is an error of I/O, and fails no checksum. */
  private static boolean mayShowDamage(@Nullable Status status) {
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || (status.getCode() == Status.Code.IOError
                && status.getSubCode() != Status.SubCode.NoSpace));
  }

  /** Closes the store, and deletes a directory once the last reader has gone. */
  public void closeAndDelete(Path directory) {
    obsolete = directory;
    close();
  }

  @Override
  public void close() {
    lease.close();
  }

  private void free() {
    db.close();
    freeOptions();
    Path directory = obsolete;
    if (directory != null) {
      try {
        Trees.delete(directory);
      } catch (IOException e) {
        LOG.warn("Cannot delete {}; the next start will: {}", directory, e.toString());
      }
    }
  }

  private void freeOptions() {
    unlogged.close();
    options.close();
    filter.close();
    cache.close();
  }
}
