package roost.consensus.storage;

import java.io.UncheckedIOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import roost.consensus.View;

/** A RocksDB snapshot. Its cursors stay usable until they are closed themselves. */
final class RocksSnapshot implements View.Snapshot {
  private final RocksDB db;
  private final org.rocksdb.Snapshot moment;
  private final ReadOptions reading;
  private final Lease lease;
  private final Function<RocksDBException, UncheckedIOException> failure;

  /** Takes over one share of the database's lease. */
  RocksSnapshot(
      RocksDB db, Lease database, Function<RocksDBException, UncheckedIOException> failure) {
    this.failure = failure;
    this.db = db;
    moment = db.getSnapshot();
    reading = new ReadOptions().setSnapshot(moment);
    lease =
        new Lease(
            () -> {
              reading.close();
              db.releaseSnapshot(moment);
              database.release();
            });
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    lease.retain();
    try {
      return db.get(reading, key);
    } catch (RocksDBException e) {
      throw failure.apply(e);
    } finally {
      lease.release();
    }
  }

  @Override
  public Cursor scan(byte[] from, byte[] until) {
    lease.retain();
    return new RocksCursor(from, until);
  }

  @Override
  public void close() {
    lease.close();
  }

  private final class RocksCursor implements Cursor {
    private final Slice end;
    private final ReadOptions bounded;
    private final RocksIterator iterator;
    private boolean started;
    private boolean onKey;

    RocksCursor(byte[] from, byte[] until) {
      end = new Slice(until);
      bounded = new ReadOptions().setSnapshot(moment).setIterateUpperBound(end);
      iterator = db.newIterator(bounded);
      iterator.seek(from);
    }

    @Override
    public boolean next() {
      if (started && !onKey) {
        return false;
      }
      if (started) {
        iterator.next();
      }
      started = true;
      onKey = iterator.isValid();
      if (!onKey) {
        try {
          iterator.status();
        } catch (RocksDBException e) {
          throw failure.apply(e);
        }
      }
      return onKey;
    }

    @Override
    public byte[] key() {
      return positioned().key();
    }

    @Override
    public byte[] value() {
      return positioned().value();
    }

    private RocksIterator positioned() {
      if (!onKey) {
        throw new IllegalStateException("The cursor is not on a key");
      }
      return iterator;
    }

    @Override
    public void close() {
      started = true;
      onKey = false;
      if (iterator.isOwningHandle()) {
        iterator.close();
        bounded.close();
        end.close();
        lease.release();
      }
    }
  }
}
