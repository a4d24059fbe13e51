package roost.throttle;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static roost.throttle.Libc.function;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Moves ranges of files between a disk and Linux's page cache. Java's own reads and writes then
 * only copy, so nothing here can change a byte, and a failure is left for them to find. Each call
 * opens the file for itself, and blocks.
 */
final class PageCache {
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;
  private static final int FADV_RANDOM = 1;
  private static final int FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

  private static final MethodHandle PAGE_SIZE = function("getpagesize", JAVA_INT);
  private static final MethodHandle MMAP =
      function("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = function("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MINCORE =
      function("mincore", JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS);
  private static final MethodHandle PREADV =
      function("preadv", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG);
  private static final MethodHandle FADVISE =
      function("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SYNC_RANGE =
      function("sync_file_range", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private static final int PAGE_BYTES = pageBytes();

  /** Linux may keep this much of a file as one unit, and drops only whole units. */
  private static final int LARGEST_FOLIO_BYTES = 2 << 20;

  /** Where loads put the bytes that nobody looks at. Small, so that it stays in a core's cache. */
  private static final MemorySegment SINK = Arena.global().allocate(128 << 10);

  private static final int MOST_VECTORS = 1024;

  private interface Call {
    boolean on(int descriptor, Arena arena) throws Throwable;
  }

  private PageCache() {}

  /** Whether reading the range needs no disk. */
  static boolean holds(Path file, long start, long end) {
    long first = start - start % PAGE_BYTES;
    long length = end - first;
    return withFile(
        file,
        false,
        (descriptor, arena) -> {
          long address =
              (long) MMAP.invokeExact(0L, length, PROT_READ, MAP_SHARED, descriptor, first);
          if (address == MAP_FAILED) {
            return false;
          }
          MemorySegment resident = arena.allocate(Math.ceilDiv(length, PAGE_BYTES));
          boolean all = (int) MINCORE.invokeExact(address, length, resident) == 0;
          int _ = (int) MUNMAP.invokeExact(address, length);
          for (long page = 0; all && page < resident.byteSize(); page++) {
            all = (resident.get(JAVA_BYTE, page) & 1) != 0;
          }
          return all;
        });
  }

  /**
   * Reads exactly this range, in requests as large as the device takes. Left to itself, Linux reads
   * up to twice its read-ahead beyond it, and cuts mere advice into small requests.
   */
  static void load(Path file, long start, long end) {
    withFile(
        file,
        false,
        (descriptor, arena) -> {
          int _ = (int) FADVISE.invokeExact(descriptor, 0L, 0L, FADV_RANDOM);
          MemorySegment vectors = arena.allocate(JAVA_LONG, 2 * MOST_VECTORS);
          long read = 1;
          for (long at = start; at < end && read > 0; at += read) {
            int count = 0;
            for (long to = at; to < end && count < MOST_VECTORS; to += SINK.byteSize(), count++) {
              vectors.setAtIndex(JAVA_LONG, 2L * count, SINK.address());
              vectors.setAtIndex(JAVA_LONG, 2L * count + 1, Math.min(SINK.byteSize(), end - to));
            }
            read = (long) PREADV.invokeExact(descriptor, vectors, count, at);
          }
          return true;
        });
  }

  /** Writes the range to the disk, but not the file's length: only a sync makes it durable. */
  static void writeBack(Path file, long start, long end) throws IOException {
    Call write =
        (descriptor, _) ->
            0
                == (int)
                    SYNC_RANGE.invokeExact(
                        descriptor, start, end - start, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    if (!withFile(file, true, write)) {
      throw new IOException("The disk failed to write " + file + " at byte " + start);
    }
  }

  /** Frees the pages that were loaded for this range, but for a last one that it only begins. */
  static void drop(Path file, long start, long end) {
    long first = start - start % PAGE_BYTES;
    long length = end - end % PAGE_BYTES - first;
    // A length of 0 would mean the rest of the file.
    if (length > 0) {
      withFile(
          file,
          false,
          (descriptor, _) ->
              0 == (int) FADVISE.invokeExact(descriptor, first, length, FADV_DONTNEED));
    }
  }

  /** As {@link #drop}, for a range that was written straight after the bytes before it. */
  static void dropWritten(Path file, long start, long end) {
    drop(file, start - start % LARGEST_FOLIO_BYTES, end);
  }

  /** The first native calls take a tenth of a second to link, which no task should wait for. */
  static void warmUp() {
    Path zeros = Path.of("/dev/zero");
    var _ = holds(zeros, 0, 1);
    load(zeros, 0, 1);
  }

  private static boolean withFile(Path file, boolean ifAbsent, Call call) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = Libc.openToRead(file);
      if (descriptor < 0) {
        return ifAbsent;
      }
      try {
        return call.on(descriptor, arena);
      } finally {
        Libc.close(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }

  private static int pageBytes() {
    try {
      return (int) PAGE_SIZE.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }
}
