package roost.consensus;

import org.jspecify.annotations.Nullable;

/** Keys and values at one moment, in unsigned bytewise key order. */
public interface View {
  byte @Nullable [] get(byte[] key);

  /** Walks the keys in [from, until). */
  Cursor scan(byte[] from, byte[] until);

  /** Starts before the first key. */
  interface Cursor extends AutoCloseable {
    boolean next();

    byte[] key();

    byte[] value();

    @Override
    void close();
  }

  /** A view that stays as it is until it is closed. Several threads may read it. */
  interface Snapshot extends View, AutoCloseable {
    @Override
    void close();
  }
}
