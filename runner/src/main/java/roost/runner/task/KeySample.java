package roost.runner.task;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import roost.api.Bytes;

/** Keeps evenly spaced keys from a stream of unknown length, and weighs the stream. */
final class KeySample {
  static final int KEYS = 32;

  /** A heavy stream keeps more, so that a job of one file can be cut into many pieces. */
  private static final int WEIGHT_PER_KEY = 16 << 10;

  private static final int MOST_KEYS = 2048;
  // The start of a key is as good a boundary as all of it, unless many keys share that much.
  private static final int MOST_KEY_BYTES = 256;

  /** What a record costs its reducer besides its bytes, as so many bytes. */
  private static final int BYTES_PER_RECORD = 24;

  /** The keys kept are those whose place in the stream agrees with this in the stride's bits. */
  private final long phase;

  private final List<ByteString> kept = new ArrayList<>();
  private long seen;
  private long stride = 1;
  private long weight;

  /** Streams that have the same keys give different ones for different phases. */
  KeySample(long phase) {
    this.phase = phase;
  }

  void add(Bytes key, Bytes value) {
    weight += (long) BYTES_PER_RECORD + key.length() + value.length();
    if (((seen++ ^ phase) & (stride - 1)) == 0) {
      kept.add(
          ByteString.copyFrom(key.array(), key.offset(), Math.min(key.length(), MOST_KEY_BYTES)));
      thinTo(Math.max(KEYS, keysForWeight()));
    }
  }

  private void thinTo(int most) {
    for (; kept.size() > most; stride *= 2) {
      int count = 0;
      for (int i = (phase & stride) == 0 ? 0 : 1; i < kept.size(); i += 2) {
        kept.set(count++, kept.get(i));
      }
      kept.subList(count, kept.size()).clear();
    }
  }

  int keysForWeight() {
    return (int) Math.min(weight / WEIGHT_PER_KEY, MOST_KEYS);
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  /** About what the records cost their reducers, in bytes. */
  long weight() {
    return weight;
  }

  /** Over half of {@code most}, if the stream had as many. */
  List<ByteString> keys(int most) {
    thinTo(most);
    return List.copyOf(kept);
  }
}
