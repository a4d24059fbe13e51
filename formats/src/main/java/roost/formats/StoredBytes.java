package roost.formats;

import java.io.IOException;
import roost.api.BadInputException;
import roost.api.Split;

/** A sliding window on the bytes of a compressed file. */
final class StoredBytes {
  static final int CAPACITY = 1 << 18;

  /** Outside the split, where only a header or the rest of a line is wanted. */
  private static final int LEAST_READ = 1 << 16;

  private Split split;
  private final byte[] window;
  private long windowStart;
  private int filled;

  /** The window starts with the file's first {@code filled} bytes in it. */
  StoredBytes(Split split, byte[] window, int filled) {
    this.split = split;
    this.window = window;
    this.filled = filled;
  }

  /** Goes on in another split of the same file. */
  void use(Split next) {
    split = next;
  }

  long size() {
    return split.fileSize();
  }

  byte[] array() {
    return window;
  }

  /** Brings a range into {@link #array} and returns its index there, valid until the next call. */
  int load(long position, int length) throws IOException {
    if (position + length > size()) {
      throw bad("it ends in the middle of compressed data, so it was cut short");
    }
    long index = position - windowStart;
    if (index >= 0 && index + length <= filled) {
      return (int) index;
    }
    int kept = 0;
    if (index >= 0 && index < filled) {
      kept = filled - (int) index;
      System.arraycopy(window, (int) index, window, 0, kept);
    }
    long ahead = position >= split.start() ? split.end() - position : 0;
    long goal = Math.clamp(Math.max(length, ahead), LEAST_READ, window.length);
    int wanted = (int) Math.min(goal, size() - position) - kept;
    filled = kept + split.read(position + kept, window, kept, wanted);
    windowStart = position;
    return 0;
  }

  /** How many bytes the window holds from a loaded position on. */
  int loadedFrom(long position) {
    return (int) (windowStart + filled - position);
  }

  /** A little-endian number of up to four bytes. */
  int number(long position, int bytes) throws IOException {
    int index = load(position, bytes);
    int number = 0;
    for (int i = 0; i < bytes; i++) {
      number |= (window[index + i] & 0xFF) << (8 * i);
    }
    return number;
  }

  BadInputException bad(String cause) {
    return UnreadableText.in(split.path(), cause, "Replace it with a good copy.");
  }
}
