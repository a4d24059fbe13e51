package roost.formats;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Split;

/**
 * Reads a split's share of a file that has a header and then records of stated lengths.
 *
 * <p>With no index, a split searches for its first record. From there it knows where each starts,
 * and it checks that the next split's search ends at the right one. The first split needs no
 * search, so by induction no record is skipped or made up without an error.
 *
 * <p>One thread uses an instance for split after split.
 */
public final class BinaryRecords implements AutoCloseable {
  /** Knows a format's records well enough that no other bytes of a sound file pass for one. */
  @FunctionalInterface
  public interface Framing {
    /** The length of the record that starts at this offset, or {@link #NONE}. */
    long lengthAt(BinaryRecords bytes, int offset) throws IOException;
  }

  /** Makes the search quick, by passing over what the {@link Framing} would surely refuse. */
  @FunctionalInterface
  public interface Sieve {
    /** How many bytes it may look at, from an index on. */
    int BYTES = 64;

    /** The first index in [from, to) at which a record may start, or else {@code to}. */
    int first(byte[] bytes, int from, int to);
  }

  public static final int NONE = -1;
  public static final int MAX_RECORD_BYTES = 256 << 20;

  /** The array has at least this many bytes, of any value, after those that were read. */
  public static final int PADDING = 256;

  private static final int READ_BYTES = 1 << 18;
  private static final long UNKNOWN = Long.MAX_VALUE / 2;

  private final SourceOpener opener = new SourceOpener();
  private final boolean mayBeGzip;
  private byte[] bytes = new byte[2 * READ_BYTES + PADDING];
  private @Nullable TextSource source;
  private Framing framing = (_, _) -> NONE;
  private Sieve sieve = (_, from, _) -> from;
  private String path = "";
  private int start;
  private int filled;

  /** The index at which the next split's bytes begin. */
  private long border;

  /** Of the record or the header at {@link #start}. It is 0 until a search has found one. */
  private long length;

  /**
   * @param mayBeGzip whether the format allows gzip or BGZF around the whole file
   */
  public BinaryRecords(boolean mayBeGzip) {
    this.mayBeGzip = mayBeGzip;
  }

  /** Starts on the split's records. */
  public void open(Split split, long headerBytes, Framing framing, Sieve sieve) throws IOException {
    this.sieve = sieve;
    this.framing = framing;
    open(split, split.start(), Math.min(split.end(), split.fileSize()));
    length = split.start() == 0 ? headerBytes : 0;
    require(length);
  }

  /**
   * Starts at the top of the split's file, for a caller that wants to {@link #require} a header.
   */
  public void openTop(Split split) throws IOException {
    open(split, 0, split.fileSize());
  }

  private void open(Split split, long from, long to) throws IOException {
    path = split.path();
    start = 0;
    filled = 0;
    border = UNKNOWN;
    source =
        mayBeGzip
            ? opener.open(split, from, to, bytes, READ_BYTES, false)
            : new PlainSource(split, from, to, 0);
  }

  /** Moves to the next record. Once it has returned false, it must not be called again. */
  public boolean next() throws IOException {
    if (!(length == 0 ? findFirst() : leaveRecord())) {
      return false;
    }
    length = soundLengthAt(0);
    require(length);
    return true;
  }

  private boolean findFirst() throws IOException {
    for (; ownsStart(); start++) {
      start = sift(start, border - 1);
      if (framing.lengthAt(this, 0) != NONE) {
        return true;
      }
    }
    return false;
  }

  /** Goes on from an index, but neither past the last nor near the end of what has been read. */
  private int sift(int from, long last) {
    int to = (int) Math.min(last, filled - Sieve.BYTES);
    return from < to ? sieve.first(bytes, from, to) : from;
  }

  private boolean ownsStart() throws IOException {
    boolean atBorder = start == filled && source != null && source.pastSplit();
    return !atBorder && has(1) && start < border;
  }

  /** Returns whether another record starts in this split. */
  private boolean leaveRecord() throws IOException {
    boolean more = has(length + 1);
    if (start + length < border) {
      start += (int) length;
      return more;
    }
    for (int offset = (int) (border - start); offset < length; offset++) {
      offset = sift(start + offset, start + length - 1) - start;
      if (framing.lengthAt(this, offset) != NONE) {
        throw bad("a record seems to start inside another, so it is damaged");
      }
    }
    if (more) {
      soundLengthAt((int) length);
    }
    return false;
  }

  private long soundLengthAt(int offset) throws IOException {
    long found = framing.lengthAt(this, offset);
    if (found == NONE) {
      throw bad("no sound record starts where one should, so it is damaged or was cut short");
    }
    return found;
  }

  /** Brings so many bytes from {@link #start} on into the array, or fails. */
  public void require(long count) throws IOException {
    if (count > MAX_RECORD_BYTES) {
      throw bad(
          "it is damaged, or has a header or a record of over %d MiB"
              .formatted(MAX_RECORD_BYTES >> 20));
    }
    if (!has(count)) {
      throw bad("it ends in the middle of its header or of a record, so it was cut short");
    }
  }

  /** Brings so many bytes from {@link #start} on into the array, if the file has them. */
  public boolean has(long count) throws IOException {
    while (filled - start < count && source != null) {
      readMore(source);
    }
    return filled - start >= count;
  }

  /** An unsigned little-endian number of up to four bytes, or {@link #NONE} past the file's end. */
  public long number(int offset, int size) throws IOException {
    if (!has((long) offset + size)) {
      return NONE;
    }
    return LittleEndian.number(bytes, start + offset, size);
  }

  private void readMore(TextSource from) throws IOException {
    if (bytes.length - PADDING - filled < READ_BYTES) {
      makeRoom();
    }
    if (from.pastSplit()) {
      border = Math.min(border, filled);
    }
    int read = from.read(bytes, filled, READ_BYTES);
    if (read < 0) {
      source = null;
    } else {
      filled += read;
    }
  }

  private void makeRoom() {
    filled -= start;
    border -= start;
    System.arraycopy(bytes, start, bytes, 0, filled);
    start = 0;
    if (bytes.length - PADDING - filled < READ_BYTES) {
      bytes = Arrays.copyOf(bytes, filled + filled / 2 + READ_BYTES + PADDING);
    }
  }

  /** With {@link #start}, it is valid until more bytes are asked for. */
  public byte[] array() {
    return bytes;
  }

  /** The index of the record, from which offsets count. */
  public int start() {
    return start;
  }

  public int length() {
    return (int) length;
  }

  private BadInputException bad(String problem) {
    return UnreadableText.in(path, problem, "Replace it with a good copy.");
  }

  @Override
  public void close() {
    opener.close();
  }
}
