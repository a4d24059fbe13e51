package roost.cli.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import roost.throttle.Libc;

/**
 * Asks fanotify whether a file is open for writing, which disturbs no other program. Linux accepts
 * a mark that ignores such a file but doesn't keep it, so its removal fails. It needs only the
 * right to read, from Linux 5.13 on. Thread-safe.
 */
final class IgnoreMarks {
  private static final int FAN_CLOEXEC_REPORT_FID = 0x201;
  private static final int FAN_MARK_ADD = 1;
  private static final int FAN_MARK_REMOVE = 2;
  private static final int FAN_MARK_IGNORED_MASK = 0x20;
  private static final long FAN_MODIFY = 2;

  private static final MethodHandle MARK =
      Libc.function("fanotify_mark", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, ADDRESS);

  /** Negative if the kernel refuses. */
  private static final int GROUP = newGroup();

  private IgnoreMarks() {}

  /** Empty if the kernel or the file system has no such marks. */
  static synchronized Optional<Boolean> showWriter(int descriptor) {
    return GROUP >= 0 && change(FAN_MARK_ADD, descriptor)
        ? Optional.of(!change(FAN_MARK_REMOVE, descriptor))
        : Optional.empty();
  }

  private static boolean change(int action, int descriptor) {
    try {
      int flags = action | FAN_MARK_IGNORED_MASK;
      return (int) MARK.invokeExact(GROUP, flags, FAN_MODIFY, descriptor, MemorySegment.NULL) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }

  private static int newGroup() {
    try {
      MethodHandle init = Libc.function("fanotify_init", JAVA_INT, JAVA_INT, JAVA_INT);
      return (int) init.invokeExact(FAN_CLOEXEC_REPORT_FID, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }
}
