package roost.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Split;

/**
 * Reads plain, gzip or BGZF text in chunks of whole lines, for parsers that work in place. However
 * a file is split, each line is in exactly one split. Every line ends with a newline; carriage
 * returns are kept, and a byte-order mark is dropped.
 *
 * <p>One thread uses an instance for file after file: {@link #open}, then {@link #next} until
 * false.
 */
public final class LineChunks implements AutoCloseable {
  /** Drops what a parser doesn't need from a very long line, so that it takes less memory. */
  @FunctionalInterface
  public interface Shortener {
    /**
     * Rewrites the start of a line in place, and returns its new length. It is called again as more
     * of the line is read.
     */
    int shorten(byte[] text, int length);
  }

  /** The array has at least this many bytes, of any value, after a chunk. */
  public static final int PADDING = 256;

  public static final int MAX_LINE_BYTES = 256 << 20;

  /** Shorter lines are cheaper to hold than to shorten. See journal/vcf-decoding.md. */
  private static final int LONG_LINE_BYTES = 24 << 20;

  private static final int SHOWN_BYTES = 40;

  /** Small enough that a chunk is still in the core's cache when it is parsed. */
  private static final int USUAL_CAPACITY = 1 << 18;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private static final Queue<LineChunks> IDLE = new ArrayBlockingQueue<>(16);

  private final SourceOpener opener = new SourceOpener();
  private byte[] text = new byte[USUAL_CAPACITY + PADDING];
  private @Nullable TextSource source;
  private @Nullable Shortener shortener;

  /** The source of the last split, once that has given all its lines. */
  private @Nullable TextSource finished;

  private long splitEnd;
  private String path = "";
  private int start;
  private int end;
  private int filled;
  private int readBytes;
  private boolean inForeignLine;
  private boolean atFileStart;
  private boolean judgeDecoded;
  private boolean newlineAdded;
  private boolean closed;

  /** Takes an idle instance if there is one, so that a small file or task costs no buffers. */
  public static LineChunks borrow() {
    LineChunks idle = IDLE.poll();
    LineChunks chunks = idle == null ? new LineChunks() : idle;
    chunks.closed = false;
    return chunks;
  }

  public void shortenWith(Shortener shortener) {
    this.shortener = shortener;
  }

  /**
   * Like {@link #open(Split)}, for a caller to whom a path always means the same file. If the split
   * follows the last one, the line that crossed their border is not read again.
   */
  public void openNext(Split split) throws IOException {
    TextSource last = finished;
    finished = null;
    if (last != null
        && split.start() == splitEnd
        && split.path().equals(path)
        && last.resume(split)) {
      startOver(false);
      newlineAdded = false;
      source = last;
    } else {
      open(split);
    }
    splitEnd = split.end();
  }

  private void startOver(boolean atTop) {
    start = 0;
    end = 0;
    filled = 0;
    atFileStart = atTop;
    inForeignLine = !atTop;
    finished = null;
    splitEnd = -1;
  }

  /** Starts on the split's lines. */
  public void open(Split split) throws IOException {
    open(split, split.start(), split.end());
  }

  /** The same, and also decodes bzip2, xz and zstd. Refuses what it knows to be no text. */
  public void openAnyCompression(Split split) throws IOException {
    openAnyCompression(split, split.start(), split.end());
  }

  public void openAnyCompression(Split file, long from, long to) throws IOException {
    open(file, from, Math.min(to, file.fileSize()), USUAL_CAPACITY, true);
  }

  /** Starts on the lines of another range of the same file. */
  public void open(Split split, long from, long to) throws IOException {
    open(split, from, Math.min(to, split.fileSize()), USUAL_CAPACITY, false);
  }

  /** Starts at the top of the split's file, in small reads, for a caller that wants a header. */
  public void openTop(Split split) throws IOException {
    open(split, 0, split.fileSize(), TextSource.MIN_ROOM, false);
  }

  private void open(Split split, long from, long to, int bytesPerRead, boolean anyCompression)
      throws IOException {
    readBytes = bytesPerRead;
    path = split.path();
    startOver(from == 0);
    newlineAdded = false;
    source = opener.open(split, from, to, text, readBytes, anyCompression);
    judgeDecoded = anyCompression && !(source instanceof PlainSource);
  }

  /** Moves to the next chunk, which overwrites the last. */
  public boolean next() throws IOException {
    start = end;
    while (source != null && start == end) {
      readMore(source);
    }
    if (atFileStart && judgeDecoded) {
      NotText.refuseDecoded(path, text, newlineAdded ? filled - 1 : filled);
    }
    if (atFileStart
        && end - start > 3
        && Arrays.equals(text, start, start + 3, BYTE_ORDER_MARK, 0, 3)) {
      start += 3;
    }
    atFileStart = false;
    return start < end;
  }

  public byte[] array() {
    return text;
  }

  public int start() {
    return start;
  }

  /** The index after the chunk's last newline. */
  public int end() {
    return end;
  }

  /** Whether this chunk is the file's last line, and the file has no newline after it. */
  public boolean newlineAdded() {
    return newlineAdded;
  }

  private void readMore(TextSource from) throws IOException {
    boolean pastSplit = from.pastSplit();
    if (pastSplit && inForeignLine) {
      finished = from;
      source = null;
      return;
    }
    makeRoom();
    int fresh = filled;
    int read = from.read(text, fresh, Math.min(readBytes, capacity() - fresh));
    if (read < 0) {
      finished = from;
      source = null;
      if (filled > start) {
        text[filled++] = '\n';
        newlineAdded = true;
        end = filled;
      }
      return;
    }
    filled += read;
    if (pastSplit) {
      int newline = ByteSearch.first(text, fresh, filled, '\n');
      if (newline < filled) {
        end = newline + 1;
        finished = from;
        source = null;
      }
      return;
    }
    if (inForeignLine) {
      int newline = ByteSearch.first(text, fresh, filled, '\n');
      inForeignLine = newline == filled;
      start = Math.min(newline + 1, filled);
      end = start;
    }
    int newline = ByteSearch.last(text, fresh, filled, '\n');
    if (newline >= fresh) {
      end = newline + 1;
    }
  }

  /** Moves the unfinished line to the front, and grows the array if that line is long. */
  private void makeRoom() throws BadInputException {
    if (start > 0) {
      filled -= start;
      System.arraycopy(text, start, text, 0, filled);
      start = 0;
      end = 0;
    }
    if (capacity() - filled >= TextSource.MIN_ROOM) {
      return;
    }
    if (shortener != null && filled >= LONG_LINE_BYTES) {
      filled = shortener.shorten(text, filled);
      if (filled <= capacity() / 2) {
        return;
      }
    }
    if (capacity() > MAX_LINE_BYTES) {
      String shown = new String(text, 0, SHOWN_BYTES, UTF_8).replaceAll("\\p{Cntrl}", " ");
      throw UnreadableText.in(
          path,
          "the line that starts '%s' is over %d MiB long".formatted(shown, MAX_LINE_BYTES >> 20),
          "Check that it is a text file.");
    }
    int grown =
        2 * capacity() < MAX_LINE_BYTES ? 2 * capacity() : MAX_LINE_BYTES + TextSource.MIN_ROOM;
    text = Arrays.copyOf(text, grown + PADDING);
  }

  private int capacity() {
    return text.length - PADDING;
  }

  /** Leaves the instance for {@link #borrow}, so it must not be used again. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    shortener = null;
    finished = null;
    source = null;
    opener.endFile();
    if (capacity() > USUAL_CAPACITY || !IDLE.offer(this)) {
      opener.close();
    }
  }
}
