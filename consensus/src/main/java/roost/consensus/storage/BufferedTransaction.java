package roost.consensus.storage;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import roost.consensus.Transaction;
import roost.consensus.View;

/** Changes kept in memory, over a view. */
public final class BufferedTransaction implements Transaction {
  /** A node of the map, an Optional and two arrays' headers. */
  private static final int HEAP_BYTES_OF_A_ROW = 96;

  /** Takes changes in the order of their keys. */
  interface Sink {
    void accept(byte[] key, byte @Nullable [] value) throws RocksDBException;
  }

  private final View base;
  private final Runnable onStep;

  /** An empty value is a deletion. */
  private final NavigableMap<byte[], Optional<byte[]>> changes =
      new TreeMap<>(Arrays::compareUnsigned);

  private long heapBytes;

  public BufferedTransaction(View base) {
    this(base, () -> {});
  }

  /** {@code onStep} runs for each key that is read or changed. */
  public BufferedTransaction(View base, Runnable onStep) {
    this.base = base;
    this.onStep = onStep;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    onStep.run();
    Optional<byte[]> change = changes.get(key);
    return change == null ? base.get(key) : change.map(byte[]::clone).orElse(null);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    change(key, Optional.of(value.clone()));
  }

  @Override
  public void delete(byte[] key) {
    change(key, Optional.empty());
  }

  private void change(byte[] key, Optional<byte[]> value) {
    onStep.run();
    Optional<byte[]> earlier = changes.put(key.clone(), value);
    heapBytes +=
        length(value) + (earlier == null ? HEAP_BYTES_OF_A_ROW + key.length : -length(earlier));
  }

  private static int length(Optional<byte[]> value) {
    return value.isPresent() ? value.get().length : 0;
  }

  /** About what the changes take. */
  public long heapBytes() {
    return heapBytes;
  }

  @Override
  public void rollBack() {
    changes.clear();
    heapBytes = 0;
  }

  @Override
  public Cursor scan(byte[] from, byte[] until) {
    return new MergingCursor(from, until);
  }

  void addTo(Sink sink) throws RocksDBException {
    for (Map.Entry<byte[], Optional<byte[]>> change : changes.entrySet()) {
      onStep.run();
      sink.accept(change.getKey(), change.getValue().orElse(null));
    }
  }

  private final class MergingCursor implements Cursor {
    private final Cursor stored;
    private final byte[] until;
    private byte @Nullable [] nextStoredKey;
    private byte[] key;
    private byte @Nullable [] value;
    private boolean started;

    MergingCursor(byte[] from, byte[] until) {
      this.stored = base.scan(from, until);
      this.until = until;
      this.key = from;
      advanceStored();
    }

    private void advanceStored() {
      nextStoredKey = stored.next() ? stored.key() : null;
    }

    @Override
    public boolean next() {
      value = null;
      while (value == null) {
        onStep.run();
        Map.Entry<byte[], Optional<byte[]>> change =
            started ? changes.higherEntry(key) : changes.ceilingEntry(key);
        started = true;
        if (change != null && comesNext(change.getKey())) {
          key = change.getKey();
          value = change.getValue().map(byte[]::clone).orElse(null);
        } else if (nextStoredKey != null) {
          key = nextStoredKey;
          value = stored.value();
        } else {
          return false;
        }
        if (Arrays.equals(key, nextStoredKey)) {
          advanceStored();
        }
      }
      return true;
    }

    private boolean comesNext(byte[] changed) {
      return nextStoredKey == null
          ? Arrays.compareUnsigned(changed, until) < 0
          : Arrays.compareUnsigned(changed, nextStoredKey) <= 0;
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
    public void close() {
      stored.close();
    }
  }
}
