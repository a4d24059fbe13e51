package roost.shuffle.records;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;

/** The keys from one up to, but without, another. Either end may be open. */
public record KeyRange(@Nullable Bytes from, @Nullable Bytes to) {
  public static final KeyRange ALL = new KeyRange(null, null);

  public static KeyRange of(@Nullable ByteString from, @Nullable ByteString to) {
    return new KeyRange(
        from == null ? null : Bytes.of(from.toByteArray()),
        to == null ? null : Bytes.of(to.toByteArray()));
  }

  public boolean startsAfter(Bytes key) {
    return from != null && Keys.compare(key, from) < 0;
  }

  public boolean endsBefore(Bytes key) {
    return to != null && Keys.compare(key, to) >= 0;
  }

  boolean contains(Bytes key) {
    return !startsAfter(key) && !endsBefore(key);
  }
}
