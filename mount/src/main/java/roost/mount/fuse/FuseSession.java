package roost.mount.fuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static roost.mount.fuse.Libfuse.Function.DROP_PAGES;
import static roost.mount.fuse.Libfuse.Function.SESSION_LOOP;
import static roost.mount.fuse.Libfuse.Function.SESSION_MOUNT;
import static roost.mount.fuse.Libfuse.Function.SESSION_NEW;
import static roost.mount.fuse.Libfuse.Function.SESSION_UNMOUNT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * One mount, which lasts at most as long as its process.
 *
 * <p>That process must never use the mount itself. If it were killed during such a request, it
 * would wait for its own answer for ever.
 */
public final class FuseSession {
  private static final Path DEVICE = Path.of("/dev/fuse");
  private static final String OPTIONS = "ro,fsname=roost,subtype=roost";
  private static final int OPERATIONS = 42;

  private final long session;
  private final Runnable removal;
  private final AtomicBoolean unmounted = new AtomicBoolean();

  private FuseSession(long session, Runnable removal) {
    this.session = session;
    this.removal = removal;
  }

  /**
   * Mounts a tree on a local folder. Programs that use it wait for {@link #serve}.
   *
   * @param failures hears why a program got EIO
   */
  public static FuseSession mount(Tree tree, Path folder, Consumer<Throwable> failures)
      throws IOException {
    Libfuse.require();
    if (!Files.isWritable(DEVICE)) {
      throw new IOException(
          Files.exists(DEVICE)
              ? "You may not open /dev/fuse. Ask an admin to give it the usual mode, 666."
              : "This machine has no /dev/fuse. Install the package fuse3, and run `sudo modprobe fuse`. A container must be given the device.");
    }
    Operations operations = new Operations(tree, Structs.Owner.ofThisProcess(), failures);
    DeadMountWatch watch = new DeadMountWatch(folder);
    long session = start(operations, List.of("roost", "-o", OPTIONS), folder.toString());
    String device = MountPoint.deviceAt(folder);
    Runnable removal =
        () -> {
          // libfuse goes by the path, which after a lazy unmount may be another mount's.
          if (MountPoint.deviceAt(folder).equals(device)) {
            SESSION_UNMOUNT.call(session);
          }
          watch.cancel();
        };
    FuseSession mounted = new FuseSession(session, removal);
    Thread.ofPlatform().daemon().name("mount-pages").start(() -> mounted.sweep(operations.pages()));
    return mounted;
  }

  /** An adopted mount needs none of this: its job ends when it loses a right. */
  private void sweep(CachedPages pages) {
    while (!unmounted.get()) {
      LockSupport.parkNanos(CachedPages.BETWEEN_SWEEPS.toNanos());
      pages.sweep(inode -> DROP_PAGES.call(session, inode, 0, 0));
    }
  }

  /** Takes over a mount that the root of a user namespace has made, by its open device. */
  public static FuseSession adopt(Tree tree, int descriptor, Consumer<Throwable> failures)
      throws IOException {
    Libfuse.require();
    Operations operations = new Operations(tree, Structs.Owner.ROOT, failures);
    return new FuseSession(start(operations, List.of("roost"), "/dev/fd/" + descriptor), () -> {});
  }

  private static long start(Operations operations, List<String> arguments, String place)
      throws IOException {
    Arena arena = Arena.global();
    MemorySegment callbacks = arena.allocate(ADDRESS, OPERATIONS);
    for (Operations.Kind kind : Operations.Kind.values()) {
      callbacks.setAtIndex(ADDRESS, kind.place, callback(operations, kind));
    }
    // An older library takes the version for the user's data, which nothing reads.
    long session =
        SESSION_NEW.call(
            Structs.arguments(arena, arguments).address(),
            callbacks.address(),
            callbacks.byteSize(),
            arena.allocateFrom(JAVA_INT, 3, 17, 0, 0).address());
    if (session == 0
        || (int) SESSION_MOUNT.call(session, arena.allocateFrom(place).address()) != 0) {
      throw new IOException(
          "Cannot mount on %s. It must be a folder that you may write, and the package fuse3 must be installed."
              .formatted(place));
    }
    return session;
  }

  private static MemorySegment callback(Operations operations, Operations.Kind kind) {
    MethodType words = Libfuse.CALLBACK.toMethodType();
    int last = words.parameterCount() - 1;
    MethodType type =
        words.dropParameterTypes(last, last + 1).insertParameterTypes(0, Operations.Kind.class);
    try {
      MethodHandle serve = MethodHandles.lookup().bind(operations, "serve", type).bindTo(kind);
      return Linker.nativeLinker()
          .upcallStub(
              MethodHandles.dropArguments(serve, last, long.class),
              Libfuse.CALLBACK,
              Arena.global());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Operations.serve has another signature", e);
    }
  }

  /** Answers requests, on the library's threads, until the folder is unmounted. */
  public void serve() throws IOException {
    int result = (int) SESSION_LOOP.call(session, 0);
    if (result != 0 && !unmounted.get()) {
      throw new IOException("The kernel's connection to the mount broke, with error " + -result);
    }
  }

  /** For a process that is about to end. Files that are still open then give errors. */
  public void unmount() {
    if (!unmounted.getAndSet(true)) {
      removal.run();
    }
  }
}
