package roost.shuffle.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import roost.api.Bytes;

/** Walks sorted records key by key, and streams each key's values. */
public final class KeyGroups<V> implements Iterable<V> {
  private final RecordCursor records;
  private final Function<Bytes, V> decode;
  private final Values values = new Values();
  private final Bytes key = new Bytes();
  private final Bytes keyCopy = new Bytes();
  private final Bytes keyView = new Bytes();
  private final Bytes value = new Bytes();
  private boolean begun;
  private int origin;
  private boolean taken = true;
  private boolean ended;
  private boolean inGroup;
  private boolean walked;

  public KeyGroups(RecordCursor records, Function<Bytes, V> decode) {
    this.records = records;
    this.decode = decode;
  }

  /** Moves to the next key, past any values that were not read. */
  public boolean nextKey() throws IOException {
    while (hasValue()) {
      taken = true;
    }
    if (ended) {
      return false;
    }
    Keys.copy(records.key, key);
    begun = true;
    origin = records.origin;
    inGroup = true;
    walked = false;
    return true;
  }

  /** Of the value that was returned last, or of the key's first. */
  public Origin origin() {
    return records.origins().get(origin);
  }

  /** Valid until the next key. It is a copy, which the caller may change. */
  public Bytes key() {
    Keys.copy(key, keyCopy);
    return keyView.set(keyCopy.array(), 0, key.length());
  }

  @Override
  public Iterator<V> iterator() {
    if (walked) {
      throw new IllegalStateException("A key's values are streamed, and can be walked only once");
    }
    walked = true;
    return values;
  }

  private boolean hasValue() throws IOException {
    if (taken) {
      taken = false;
      ended = !records.next();
      inGroup = !ended && begun && Keys.equal(records.key, key);
    }
    return inGroup;
  }

  private final class Values implements Iterator<V> {
    @Override
    public boolean hasNext() {
      try {
        return hasValue();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public V next() {
      if (!hasNext()) {
        throw new NoSuchElementException("The key has no more values");
      }
      taken = true;
      origin = records.origin;
      Bytes current = records.value;
      return decode.apply(value.set(current.array(), current.offset(), current.length()));
    }
  }
}
