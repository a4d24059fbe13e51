package roost.wire;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Makes threads for the modules that also run on Java 17. None keeps a process alive. */
public final class Threads {
  /** Before this release, a virtual thread that waits in a synchronized block holds its carrier. */
  private static final int FIRST_JAVA_WITHOUT_PINNING = 24;

  private static final boolean VIRTUAL = Runtime.version().feature() >= FIRST_JAVA_WITHOUT_PINNING;
  private static final ThreadFactory LIGHT = VIRTUAL ? virtual() : daemons("roost");

  /** Starting a platform thread takes as long as reading a small file. */
  private static final Executor STARTER =
      VIRTUAL ? work -> LIGHT.newThread(work).start() : Executors.newCachedThreadPool(LIGHT);

  private static final Class<?> LIGHT_CLASS = LIGHT.newThread(() -> {}).getClass();

  private Threads() {}

  public static boolean currentIsVirtual() {
    return VIRTUAL && LIGHT_CLASS.isInstance(Thread.currentThread());
  }

  /** A virtual thread, or a platform thread on an older Java. */
  public static Thread unstarted(Runnable work) {
    return LIGHT.newThread(work);
  }

  /** Runs the work on such a thread, which may be an idle one. */
  public static void start(Runnable work) {
    STARTER.execute(work);
  }

  /** Runs all at once, and waits until all have ended. An interrupt is passed on, and stays set. */
  public static void runAll(List<Runnable> works) {
    List<Thread> threads = works.stream().map(Threads::unstarted).toList();
    threads.forEach(Thread::start);
    boolean interrupted = false;
    for (Thread thread : threads) {
      while (thread.isAlive()) {
        try {
          thread.join();
        } catch (InterruptedException e) {
          interrupted = true;
          threads.forEach(Thread::interrupt);
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Platform threads of this name. */
  public static ThreadFactory daemons(String name) {
    return work -> daemon(name, work);
  }

  public static void startDaemon(String name, Runnable work) {
    daemon(name, work).start();
  }

  private static Thread daemon(String name, Runnable work) {
    Thread thread = new Thread(work, name);
    thread.setDaemon(true);
    return thread;
  }

  private static ThreadFactory virtual() {
    try {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      return (ThreadFactory)
          Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This Java should have virtual threads", e);
    }
  }
}
