package roost.store.reconcile;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Linux's hole punching, which zeroes bytes and frees their pages but keeps every offset. */
final class Holes {
  private static final int O_WRONLY_CLOEXEC = 0x80001;
  private static final int PUNCH_HOLE_KEEP_SIZE = 0x3;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int SEEK_HOLE = 4;
  private static final int EOPNOTSUPP = 95;
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle OPEN = function("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle FALLOCATE =
      function("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);

  private static final MethodHandle LSEEK =
      function("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);

  private Holes() {}

  /** An offset in each range that may have been punched. The file's end counts as a hole. */
  static List<Long> findIn(Path file, List<Range> ranges) throws IOException {
    List<Long> found = new ArrayList<>(PunchRecord.findIn(file, ranges));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int descriptor =
          (int) call(file, OPEN, state, arena.allocateFrom("" + file), O_RDONLY_CLOEXEC);
      try {
        for (Range range : ranges) {
          long hole = call(file, LSEEK, state, descriptor, range.start(), SEEK_HOLE);
          if (hole < range.end()) {
            found.add(hole);
          }
        }
      } finally {
        call(file, CLOSE, state, descriptor);
      }
    }
    return found;
  }

  /** As a {@link PunchRun} does. */
  static void punch(Path file, List<Range> holes, LongConsumer onSuspect) throws IOException {
    long pageBytes = Files.getFileStore(file).getBlockSize();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int descriptor =
          (int) call(file, OPEN, state, arena.allocateFrom("" + file), O_WRONLY_CLOEXEC);
      PunchRun.Puncher puncher =
          hole -> {
            long length = hole.end() - hole.start();
            call(file, FALLOCATE, state, descriptor, PUNCH_HOLE_KEEP_SIZE, hole.start(), length);
          };
      try {
        new PunchRun(pageBytes, puncher, onSuspect).punchAll(holes);
      } finally {
        // Afterwards, since it may need the room.
        PunchRecord.write(file, holes);
        call(file, CLOSE, state, descriptor);
      }
    }
  }

  private static long call(
      Path file, MethodHandle function, MemorySegment state, Object... arguments)
      throws IOException {
    long result;
    try {
      result = ((Number) function.bindTo(state).invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
    if (result < 0) {
      int errno = state.get(JAVA_INT, ERRNO);
      throw new IOException(
          "Cannot punch holes in %s (errno %d), so some deleted bytes stay. %s"
              .formatted(
                  file, errno, errno == EOPNOTSUPP ? "Use ext4 or XFS." : "It is tried again."));
    }
    return result;
  }

  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(result, arguments),
        Linker.Option.captureCallState("errno"));
  }
}
