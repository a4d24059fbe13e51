package roost.each;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.stream.ProcessFamily;
import roost.stream.Supervisors;
import roost.throttle.Libc;

/**
 * Learns how a run's processes end once their parents are gone, which no script can. Linux makes
 * them children of this process. Thread-safe.
 *
 * <p>Scripts kill their own helpers, and nothing tells who sent a signal. A crash always counts.
 * Any other signal counts only if the orphan was seen before it came, and a request to stop only if
 * the program had ended by then.
 */
final class Orphans {
  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int WNOHANG = 1;
  private static final int SIGPIPE = 13;

  /** HUP, INT and TERM. */
  private static final Set<Integer> REQUESTS_TO_STOP = Set.of(1, 2, 15);

  /** ILL, TRAP, ABRT, BUS, FPE, SEGV, XCPU, XFSZ and SYS, which no script sends. */
  private static final Set<Integer> CRASHES = Set.of(4, 5, 6, 7, 8, 11, 24, 25, 31);

  /** A process that handles its script's signal shows no trace of it while it tidies up. */
  private static final long TIDYING_NANOS = Duration.ofSeconds(3).toNanos();

  private static final MethodHandle PRCTL =
      Libc.function(
          "prctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private static final MethodHandle WAITPID =
      Libc.function("waitpid", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);

  /** With its status as a shell gives it. */
  record Killed(String program, int status) {}

  /** An orphan when it was first seen. Both sets of signals have signal 1 in their lowest bit. */
  private record Sighting(long nanos, long pending, long handled) {
    static final Sighting DISMISSED = new Sighting(0, -1, 0);

    static Sighting of(long pid) {
      try {
        List<String> status = Files.readAllLines(Path.of("/proc/" + pid + "/status"), ISO_8859_1);
        return ProcessFamily.isExiting(pid)
            ? DISMISSED
            : new Sighting(
                System.nanoTime(),
                signals(status, "ShdPnd:") | signals(status, "SigPnd:"),
                signals(status, "SigCgt:"));
      } catch (IOException gone) {
        return DISMISSED;
      }
    }

    private static long signals(List<String> status, String name) throws IOException {
      return Long.parseUnsignedLong(field(status, name), 16);
    }

    private static String field(List<String> status, String name) throws IOException {
      return status.stream()
          .filter(line -> line.startsWith(name))
          .map(line -> line.substring(name.length()).strip())
          .findFirst()
          .orElseThrow(IOException::new);
    }

    boolean mayHaveHad(int signal) {
      long had = pending | (System.nanoTime() - nanos < TIDYING_NANOS ? handled : 0);
      return (had >>> (signal - 1) & 1) != 0;
    }
  }

  private final ProcessFamily family;
  private final Map<Long, Sighting> seen = new HashMap<>();
  private final Map<Long, Sighting> seenAfterProgram = new HashMap<>();
  private @Nullable Killed killed;

  /** Make it before the family can have any. */
  Orphans(ProcessFamily family) {
    this.family = family;
    try {
      int _ = (int) PRCTL.invokeExact(PR_SET_CHILD_SUBREAPER, 1L);
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }

  /** Notes the new ones and collects those that have ended. Returns whether it found any. */
  synchronized boolean look() {
    Map<Long, String> programs = family.adopted();
    programs.keySet().forEach(pid -> seen.computeIfAbsent(pid, Sighting::of));
    if (!programs.isEmpty() && !family.leaderRunsAJob()) {
      programs.keySet().forEach(pid -> seenAfterProgram.computeIfAbsent(pid, Sighting::of));
    }
    programs.forEach(
        (pid, program) -> collect(pid).ifPresent(status -> noteEnd(pid, program, status)));
    return !programs.isEmpty();
  }

  /** SIGPIPE only says that its reader had enough. */
  private void noteEnd(long pid, String program, int status) {
    int signal = Supervisors.signalOf(status);
    Sighting first =
        (REQUESTS_TO_STOP.contains(signal) ? seenAfterProgram : seen)
            .getOrDefault(pid, Sighting.DISMISSED);
    seen.remove(pid);
    seenAfterProgram.remove(pid);
    boolean counts =
        CRASHES.contains(signal) || (signal != 0 && signal != SIGPIPE && !first.mayHaveHad(signal));
    if (killed == null && counts) {
      killed = new Killed(program, status);
    }
  }

  /** Kills a process without counting that. */
  synchronized void dismiss(ProcessHandle process) {
    seen.put(process.pid(), Sighting.DISMISSED);
    process.destroyForcibly();
  }

  /** The first that a signal has ended since the last call. */
  synchronized Optional<Killed> takeKilled() {
    Optional<Killed> first = Optional.ofNullable(killed);
    killed = null;
    seen.clear();
    seenAfterProgram.clear();
    return first;
  }

  private static OptionalInt collect(long pid) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(JAVA_INT);
      if ((int) WAITPID.invokeExact((int) pid, result, WNOHANG) <= 0) {
        return OptionalInt.empty();
      }
      int status = result.get(JAVA_INT, 0);
      int signal = status & 0x7f;
      return OptionalInt.of(signal == 0 ? status >> 8 : Supervisors.SIGNALLED + signal);
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }
}
