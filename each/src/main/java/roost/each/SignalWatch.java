package roost.each;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import roost.throttle.Libc;

/**
 * Learns who sends signals to a process, by tracing its main thread until it ends. Each signal is
 * passed on unchanged. It leaves the process to be collected. Thread-safe.
 */
final class SignalWatch {
  private static final int PTRACE_CONT = 7;
  private static final int PTRACE_GETSIGINFO = 0x4202;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_LISTEN = 0x4208;
  private static final int SIGTRAP = 5;

  private static final int P_PID = 1;

  /** WEXITED, WSTOPPED and WNOWAIT. */
  private static final int PEEK_AT_ANY_CHANGE = 4 | 2 | 0x1000000;

  private static final int CLD_TRAPPED = 4;

  // The size of a siginfo_t, and the places of its fields.
  private static final int INFO_BYTES = 128;
  private static final int CODE_AT = 8;
  private static final int SENDER_AT = 16;
  private static final int STATUS_AT = 24;

  private static final MethodHandle PTRACE =
      Libc.function(
          "ptrace",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private static final MethodHandle WAITID =
      Libc.function("waitid", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);

  interface Listener {
    /**
     * Is called before the process gets the signal.
     *
     * @param sender as the process would see it, or -1 if that was no process
     */
    void heard(int signal, long sender);
  }

  private final int pid;
  private final Listener listener;
  private final Thread tracer;
  private volatile boolean sawItsEnd;

  SignalWatch(long pid, Listener listener) {
    this.pid = (int) pid;
    this.listener = listener;
    tracer = Thread.ofPlatform().daemon().name("signal-watch").start(this::trace);
  }

  /** Until then nobody else may wait for the process, or that would take the news of a signal. */
  boolean hasEnded() {
    return !tracer.isAlive();
  }

  /** False if the machine allows no tracing. */
  boolean sawItsEnd() {
    return sawItsEnd;
  }

  private void trace() {
    if (!ptrace(PTRACE_SEIZE, 0)) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
      while (awaitChange(info)) {
        if (info.get(JAVA_INT, CODE_AT) != CLD_TRAPPED) {
          sawItsEnd = true;
          return;
        }
        int status = info.get(JAVA_INT, STATUS_AT);
        int signal = status & 0xff;
        if (status != signal) {
          // It has been paused, and stays so, or it has been woken.
          var _ = ptrace(signal == SIGTRAP ? PTRACE_CONT : PTRACE_LISTEN, 0);
          continue;
        }
        // The kernel's own signals have positive codes.
        boolean sent =
            ptrace(PTRACE_GETSIGINFO, info.address()) && info.get(JAVA_INT, CODE_AT) <= 0;
        listener.heard(signal, sent ? info.get(JAVA_INT, SENDER_AT) : -1);
        var _ = ptrace(PTRACE_CONT, signal);
      }
    }
  }

  /** False if it is not allowed, or if the process has been killed. */
  private boolean ptrace(int request, long data) {
    try {
      return (long) PTRACE.invokeExact(request, pid, 0L, data) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }

  private boolean awaitChange(MemorySegment info) {
    try {
      return (int) WAITID.invokeExact(P_PID, pid, info, PEEK_AT_ANY_CHANGE) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
  }
}
