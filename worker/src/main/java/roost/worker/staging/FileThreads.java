package roost.worker.staging;

import java.util.concurrent.ThreadFactory;

/**
 * Threads for work that calls a disk. A virtual one would keep its carrier while the disk hangs,
 * and a few of those stop every connection of the worker.
 */
public final class FileThreads {
  public static final ThreadFactory FACTORY =
      Thread.ofPlatform().daemon().name("files-", 0).factory();

  private FileThreads() {}

  public static Thread start(Runnable work) {
    Thread thread = FACTORY.newThread(work);
    thread.start();
    return thread;
  }
}
