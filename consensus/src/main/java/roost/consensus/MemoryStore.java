package roost.consensus;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state's stand-in for tests and simulation. It is its own transaction: changes
 * reach new snapshots at {@link #commit}. One thread writes, and any may take and read snapshots.
 * Old values are kept for ever, which makes a snapshot free.
 */
public final class MemoryStore implements Transaction {
  private static final class Version {
    final long commit;
    final byte @Nullable [] value;
    final @Nullable Version older;

    Version(long commit, byte @Nullable [] value, @Nullable Version older) {
      this.commit = commit;
      this.value = value;
      this.older = older;
    }
  }

  private final NavigableMap<byte[], Version> versions =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final NavigableMap<byte[], Version> changed =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final View uncommitted = new At(Long.MAX_VALUE);
  private final AtomicLong commits = new AtomicLong();

  /** Applies one command as the log would, and returns its reply. */
  public byte[] apply(StateMachine machine, long term, long index, byte[] command) {
    byte[] reply = machine.apply(term, index, command, this);
    commit();
    machine.applied();
    return reply;
  }

  public void commit() {
    changed.clear();
    commits.incrementAndGet();
  }

  public View.Snapshot snapshot() {
    return new At(commits.get());
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return uncommitted.get(key);
  }

  @Override
  public Cursor scan(byte[] from, byte[] until) {
    return uncommitted.scan(from, until);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    change(key.clone(), value.clone());
  }

  @Override
  public void delete(byte[] key) {
    change(key.clone(), null);
  }

  private void change(byte[] key, byte @Nullable [] value) {
    Version earlier = changed.get(key);
    Version version =
        new Version(commits.get() + 1, value, earlier == null ? versions.get(key) : earlier.older);
    changed.put(key, version);
    versions.put(key, version);
  }

  @Override
  public void rollBack() {
    changed.forEach(
        (key, version) -> {
          if (version.older == null) {
            versions.remove(key);
          } else {
            versions.put(key, version.older);
          }
        });
    changed.clear();
  }

  private final class At implements View.Snapshot {
    private final long commit;

    At(long commit) {
      this.commit = commit;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return visible(versions.get(key));
    }

    private byte @Nullable [] visible(@Nullable Version newest) {
      Version version = newest;
      while (version != null && version.commit > commit) {
        version = version.older;
      }
      return version == null || version.value == null ? null : version.value.clone();
    }

    @Override
    public Cursor scan(byte[] from, byte[] until) {
      byte[] end = Arrays.compareUnsigned(from, until) < 0 ? until : from;
      Iterator<Map.Entry<byte[], Version>> entries =
          versions.subMap(from, end).entrySet().iterator();
      return new Cursor() {
        private byte[] key = from;
        private byte @Nullable [] value;

        @Override
        public boolean next() {
          value = null;
          while (value == null && entries.hasNext()) {
            Map.Entry<byte[], Version> entry = entries.next();
            key = entry.getKey();
            value = visible(entry.getValue());
          }
          return value != null;
        }

        @Override
        public byte[] key() {
          return key.clone();
        }

        @Override
        public byte[] value() {
          return Objects.requireNonNull(value, "the cursor is not on a key");
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void close() {}
  }
}
