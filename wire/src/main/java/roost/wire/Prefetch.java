package roost.wire;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Tells Linux which bytes of a file are about to be read. */
public final class Prefetch {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int FADV_WILLNEED = 3;

  /** Linux cuts longer advice down to the device's largest request or its read-ahead. */
  private static final long ADVICE_BYTES = 512 << 10;

  private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);
  private static final MethodHandle FADVISE =
      function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private Prefetch() {}

  /**
   * Starts reading exactly this range into the page cache. Otherwise Linux guesses, and reads up to
   * twice the device's read-ahead beyond it. A failure is left for the read to find.
   */
  public static void start(Path file, long start, long end) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom("" + file), O_RDONLY_CLOEXEC);
      if (descriptor >= 0) {
        for (long at = start; at < end; at += ADVICE_BYTES) {
          long length = Math.min(ADVICE_BYTES, end - at);
          int _ = (int) FADVISE.invokeExact(descriptor, at, length, FADV_WILLNEED);
        }
        int _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }

  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
