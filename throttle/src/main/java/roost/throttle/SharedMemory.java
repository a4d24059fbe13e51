package roost.throttle;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * A file in memory for a worker's budgets. On a disk they would hang with it. It has no name and
 * can't shrink, since a shorter file would crash the processes that have it mapped.
 *
 * <p>It stays open until the process ends, so its path never comes to lead to another file.
 *
 * @param path where this process and its unconfined children can open it
 */
public record SharedMemory(Path path) {
  private static final int MFD_CLOEXEC_AND_ALLOW_SEALING = 3;
  private static final int F_ADD_SEALS = 1033;
  private static final int F_SEAL_SEAL_AND_SHRINK = 3;

  public static SharedMemory create() throws IOException {
    int descriptor = openSealed();
    if (descriptor < 0) {
      throw new IOException("Linux refused the shared memory for the disks' queues (memfd_create)");
    }
    return new SharedMemory(Path.of("/proc/self/fd").toRealPath().resolve("" + descriptor));
  }

  private static int openSealed() {
    MethodHandle create = Libc.function("memfd_create", JAVA_INT, ADDRESS, JAVA_INT);
    MethodHandle control =
        Libc.function(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int)
              create.invokeExact(
                  arena.allocateFrom("roost-devices"), MFD_CLOEXEC_AND_ALLOW_SEALING);
      int sealed = (int) control.invokeExact(descriptor, F_ADD_SEALS, F_SEAL_SEAL_AND_SHRINK);
      return sealed < 0 ? sealed : descriptor;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }
}
