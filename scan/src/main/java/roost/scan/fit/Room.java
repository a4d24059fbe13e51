package roost.scan.fit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import roost.api.TaskContext;
import roost.scan.rows.RowWriter;

/** Lets only as many of a machine's tasks hold large arrays as its heap has room for. */
final class Room {
  /** Work that waits for no other task. */
  @FunctionalInterface
  interface Work {
    void run() throws IOException;
  }

  private static final int MIB_BITS = 20;

  static final long BYTES = Runtime.getRuntime().maxMemory() / 3;

  private final int all = (int) (BYTES >> MIB_BITS);
  private final Semaphore free = new Semaphore(all, true);

  private Room() {}

  /** Work that needs more than there is runs alone. */
  static void with(long bytes, TaskContext context, Work work) throws IOException {
    Room room = context.shared(Room.class, Room::new);
    int needed = Math.clamp(bytes >> MIB_BITS, 0, room.all);
    try {
      while (!room.free.tryAcquire(needed, 1, TimeUnit.SECONDS)) {
        context.status("Waiting for the memory that other tasks of this job hold");
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException("Interrupted while waiting for memory");
    }
    try {
      work.run();
    } finally {
      room.free.release(needed);
    }
  }

  /** For long loops. */
  static Runnable progressOf(TaskContext context) {
    return () -> RowWriter.progress(context);
  }
}
