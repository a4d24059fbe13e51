package roost.runner.task;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import roost.api.Bytes;

/** Keeps evenly spaced keys from a stream of unknown length. */
final class KeySample {
  static final int KEYS = 32;

  // The start of a key is as good a boundary as all of it, unless many keys share that much.
  private static final int MOST_KEY_BYTES = 1024;

  private List<ByteString> kept = new ArrayList<>();
  private long seen;
  private long stride = 1;

  void add(Bytes key) {
    if (seen++ % stride != 0) {
      return;
    }
    kept.add(
        ByteString.copyFrom(key.array(), key.offset(), Math.min(key.length(), MOST_KEY_BYTES)));
    if (kept.size() == 2 * KEYS) {
      kept = keys();
      stride *= 2;
    }
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  List<ByteString> keys() {
    int count = Math.min(KEYS, kept.size());
    List<ByteString> keys = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      keys.add(kept.get(i * kept.size() / count));
    }
    return keys;
  }
}
