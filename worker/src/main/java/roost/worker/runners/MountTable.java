package roost.worker.runners;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import roost.throttle.Libc;

/**
 * The worker's mounts, which a confined runner may have as they were at its start. Only the kernel
 * can say whether they have changed: another folder that is mounted in the same place can have the
 * same line in the table.
 *
 * @param changes how often a change has been seen
 */
record MountTable(long changes) {
  private static final Path TABLE = Path.of("/proc/self/mountinfo");
  private static final short POLLPRI = 2;
  private static final MethodHandle POLL =
      Libc.function("poll", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);

  private static int table = -1;
  private static long seen;

  static synchronized MountTable now() {
    if (mayHaveChanged()) {
      seen++;
    }
    return new MountTable(seen);
  }

  /** Since the last call. A failure counts, which at worst costs a new runner. */
  private static boolean mayHaveChanged() {
    try (Arena arena = Arena.ofConfined()) {
      if (table < 0) {
        table = Libc.openToRead(TABLE);
        return true;
      }
      MemorySegment pollFd = arena.allocate(JAVA_INT, 2);
      pollFd.set(JAVA_INT, 0, table);
      pollFd.set(JAVA_SHORT, JAVA_INT.byteSize(), POLLPRI);
      return (int) POLL.invokeExact(pollFd, 1L, 0) != 0;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }
}
