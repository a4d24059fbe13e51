package roost.cli.files;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import roost.client.tree.UnfinishedFiles;
import roost.throttle.Libc;

/**
 * Finds writers that hide their descriptors, as the server of scp does. Without {@link
 * IgnoreMarks}, it asks for a read lease, which Linux refuses a file's owner while anybody has it
 * open for writing. A lease fails another program's non-blocking open at that instant. Thread-safe.
 */
public final class HiddenWriters implements UnfinishedFiles.Probe {
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGWINCH = 28;
  private static final int EAGAIN = 11;

  /** NFS and SMB refuse in the same way whenever their server has delegated nothing. */
  private static final Set<String> LOCAL_TYPES =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  private final Map<Object, Boolean> localDevices = new ConcurrentHashMap<>();

  /** Linked at the first use, which many commands never reach. */
  private static final class Native {
    static final MethodHandle FCNTL =
        Libc.function(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.captureCallState("errno"),
            Linker.Option.firstVariadicArg(2));
    static final long ERRNO_OFFSET =
        Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
  }

  @Override
  public boolean hasWriter(Path file) throws IOException {
    int descriptor = Libc.openToRead(file);
    if (descriptor < 0) {
      return false;
    }
    try {
      Optional<Boolean> marked = IgnoreMarks.showWriter(descriptor);
      return marked.isPresent() ? marked.get() : isLocal(file) && refusesLease(descriptor);
    } finally {
      Libc.close(descriptor);
    }
  }

  @Override
  public boolean isLocal(Path file) throws IOException {
    Object device = Files.getAttribute(file, "unix:dev");
    Boolean local = localDevices.get(device);
    if (local == null) {
      try {
        local = LOCAL_TYPES.contains(Files.getFileStore(file).type());
      } catch (IOException mountIsUnknown) {
        local = false;
      }
      localDevices.put(device, local);
    }
    return local;
  }

  /** The close ends a lease that was granted. */
  private static boolean refusesLease(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      // A writer who comes during the lease would otherwise end this process with SIGIO.
      return (int) Native.FCNTL.invokeExact(state, descriptor, F_SETSIG, SIGWINCH) == 0
          && (int) Native.FCNTL.invokeExact(state, descriptor, F_SETLEASE, F_RDLCK) < 0
          && state.get(JAVA_INT, Native.ERRNO_OFFSET) == EAGAIN;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }
}
