package roost.mount;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import roost.client.FileReader;
import roost.client.RangeScan;

/**
 * Serves reads at any position of many open files, in bounded memory. Thread-safe.
 *
 * <p>The kernel doesn't say how a program goes through a file. So a read joins the <i>cursor</i>
 * that it continues, or starts one. A cursor fetches only what is asked for, until it has gone
 * straight on for long enough to be worth reading ahead.
 */
public final class Readers {
  /** Each may hold a page of 1 MiB. */
  private static final int MOST_CURSORS = 128;

  private static final int MOST_CURSORS_OF_A_FILE = 8;

  /** Each may hold 32 MiB. */
  private static final int MOST_SCANS = 12;

  private static final long BYTES_BEFORE_A_SCAN = 2 << 20;
  private static final long SCAN_BYTES = 4L << 30;

  /** The kernel's requests overtake one another, and leave out what it has cached. */
  private static final long REACH_BYTES = 512 << 10;

  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The least recently used first. */
  private final SequencedSet<Cursor> cursors = new LinkedHashSet<>();

  private static final class Cursor {
    final StoredFile file;

    // Guarded by the lock of the Readers.
    long next;
    long straightBytes;
    long usedNanos;
    boolean scans;

    // Guarded by the cursor's own lock, which is held while it reads.
    @Nullable FileReader reader;
    @Nullable RangeScan scan;
    long scanEnd;
    boolean closed;

    Cursor(StoredFile file, long position) {
      this.file = file;
      next = position;
    }

    synchronized void read(long position, ByteBuffer into, boolean ahead) throws IOException {
      long end = position + into.remaining();
      if (ahead && !closed && end > scanEnd) {
        endScan();
        scanEnd = Math.min(file.size(), position + SCAN_BYTES);
        scan = file.scan(position, scanEnd);
        reader = scan.reader(0);
      } else if (reader == null) {
        reader = file.reader();
      }
      reader.transferTo(position, end, channelInto(into));
    }

    synchronized void close() {
      closed = true;
      endScan();
    }

    private void endScan() {
      if (scan != null) {
        scan.close();
      }
      scan = null;
      reader = null;
    }
  }

  void read(StoredFile file, long position, ByteBuffer into) throws IOException {
    List<Cursor> dropped = new ArrayList<>();
    Cursor cursor;
    boolean ahead;
    synchronized (this) {
      cursor = continued(file, position, dropped);
      cursor.straightBytes += into.remaining();
      cursor.next = Math.max(cursor.next, position + into.remaining());
      cursor.usedNanos = System.nanoTime();
      cursors.addLast(cursor);
      ahead = cursor.scans || (cursor.straightBytes > BYTES_BEFORE_A_SCAN && hasScanFor(dropped));
      cursor.scans = ahead;
    }
    dropped.forEach(Cursor::close);
    try {
      cursor.read(position, into, ahead);
    } catch (IOException | RuntimeException e) {
      // A scan's page that has failed stays failed.
      synchronized (this) {
        cursors.remove(cursor);
      }
      cursor.close();
      throw e;
    }
  }

  private Cursor continued(StoredFile file, long position, List<Cursor> dropped) {
    Cursor oldest = null;
    int count = 0;
    for (Cursor cursor : cursors.reversed()) {
      if (cursor.file == file) {
        if (Math.abs(position - cursor.next) <= Math.min(REACH_BYTES, cursor.straightBytes)) {
          return cursor;
        }
        oldest = cursor;
        count++;
      }
    }
    if (oldest != null && count == MOST_CURSORS_OF_A_FILE) {
      drop(oldest, dropped);
    } else if (cursors.size() == MOST_CURSORS) {
      drop(cursors.getFirst(), dropped);
    }
    return new Cursor(file, position);
  }

  /** A busy cursor keeps its scan, since one that changed hands would waste what it had read. */
  private boolean hasScanFor(List<Cursor> dropped) {
    List<Cursor> scanning = cursors.stream().filter(cursor -> cursor.scans).toList();
    if (scanning.size() < MOST_SCANS) {
      return true;
    }
    boolean idle = System.nanoTime() - scanning.getFirst().usedNanos > IDLE_NANOS;
    if (idle) {
      drop(scanning.getFirst(), dropped);
    }
    return idle;
  }

  private void drop(Cursor cursor, List<Cursor> dropped) {
    cursors.remove(cursor);
    dropped.add(cursor);
  }

  void close(StoredFile file) {
    List<Cursor> own;
    synchronized (this) {
      own = cursors.stream().filter(cursor -> cursor.file == file).toList();
      own.forEach(cursors::remove);
    }
    own.forEach(Cursor::close);
  }

  private static WritableByteChannel channelInto(ByteBuffer target) {
    return new WritableByteChannel() {
      @Override
      public int write(ByteBuffer bytes) {
        int count = bytes.remaining();
        target.put(bytes);
        return count;
      }

      @Override
      public boolean isOpen() {
        return true;
      }

      @Override
      public void close() {}
    };
  }
}
