package roost.mount.fuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The functions of {@code fuse_lowlevel.h} that Roost calls.
 *
 * <p>Linux on x86-64 and AArch64 passes pointers and integers alike, in registers, and a function
 * ignores those that it doesn't declare. So one signature serves them all: each further one would
 * take the JVM tens of milliseconds to link.
 */
final class Libfuse {
  /** libfuse 3.17 changed its file's number. */
  private static final List<String> FILES = List.of("libfuse3.so.3", "libfuse3.so.4");

  private static final int ARGUMENTS = 6;
  private static final MemoryLayout[] WORDS =
      Collections.nCopies(ARGUMENTS, ValueLayout.JAVA_LONG).toArray(MemoryLayout[]::new);
  private static final @Nullable SymbolLookup LIBRARY = load();
  private static final MethodHandle CALL =
      Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(ValueLayout.JAVA_LONG, WORDS));

  /** Of every callback. The first argument is the request. */
  static final FunctionDescriptor CALLBACK = FunctionDescriptor.ofVoid(WORDS);

  enum Function {
    SESSION_NEW("fuse_session_new_versioned", "fuse_session_new"),
    SESSION_MOUNT("fuse_session_mount"),
    SESSION_LOOP("fuse_session_loop_mt_31"),
    SESSION_UNMOUNT("fuse_session_unmount"),
    REPLY_ERROR("fuse_reply_err"),
    REPLY_ENTRY("fuse_reply_entry"),
    REPLY_OPEN("fuse_reply_open"),
    REPLY_BYTES("fuse_reply_buf"),
    REPLY_STATFS("fuse_reply_statfs"),
    DROP_PAGES("fuse_lowlevel_notify_inval_inode"),
    ADD_ENTRY("fuse_add_direntry_plus");

    private final long address;

    Function(String... newestFirst) {
      address = find(newestFirst).address();
    }

    long call(long... arguments) {
      long[] all = Arrays.copyOf(arguments, ARGUMENTS);
      try {
        return (long)
            CALL.invokeExact(
                MemorySegment.ofAddress(address), all[0], all[1], all[2], all[3], all[4], all[5]);
      } catch (Throwable e) {
        throw new IllegalStateException("Cannot call libfuse's " + this, e);
      }
    }
  }

  /** The one function that takes a floating-point number. */
  private static final class ReplyAttributes {
    static final MethodHandle CALL =
        Linker.nativeLinker()
            .downcallHandle(
                find("fuse_reply_attr"),
                FunctionDescriptor.of(
                    JAVA_INT, ValueLayout.JAVA_LONG, ADDRESS, ValueLayout.JAVA_DOUBLE));
  }

  private Libfuse() {}

  static void require() throws IOException {
    if (LIBRARY == null) {
      throw new IOException(
          "This machine lacks libfuse 3. Install the package fuse3, as with `sudo apt install fuse3`.");
    }
    if (!Structs.KNOWS_THIS_MACHINE) {
      throw new IOException("Mounting needs an x86-64 or AArch64 machine.");
    }
  }

  static void replyAttributes(long request, MemorySegment stat, double validSeconds) {
    try {
      var _ = (int) ReplyAttributes.CALL.invokeExact(request, stat, validSeconds);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call libfuse's fuse_reply_attr", e);
    }
  }

  private static @Nullable SymbolLookup load() {
    for (String file : FILES) {
      try {
        return SymbolLookup.libraryLookup(file, Arena.global());
      } catch (IllegalArgumentException absent) {
        // The next may be there.
      }
    }
    return null;
  }

  private static MemorySegment find(String... names) {
    return Arrays.stream(names)
        .flatMap(name -> Optional.ofNullable(LIBRARY).flatMap(all -> all.find(name)).stream())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("libfuse has no " + names[0]));
  }
}
