package roost.runner.attempt;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.TaskContext;

/**
 * The values that some of a job's attempts share. Any of them may change a value after it is built,
 * so what one has read, all have. Thread-safe.
 */
final class SharedValues {
  /** Whether one of them has called {@link TaskContext#open}. */
  volatile boolean openedFiles;

  @SuppressWarnings("UnusedVariable") // It keeps them from the collector.
  private @Nullable Map<Class<?>, Once> pinned = new ConcurrentHashMap<>();

  /** They refer to each other, so they go all at once. */
  private SoftReference<Map<Class<?>, Once>> loose = new SoftReference<>(pinned);

  Object get(Class<?> type, TaskContext.Builder<?> builder) throws IOException {
    return byType().computeIfAbsent(type, _ -> new Once()).get(builder);
  }

  /** Unless they are pinned, they give way when the heap is short, and are built again. */
  synchronized void pin(boolean stay) {
    pinned = stay ? byType() : null;
  }

  private synchronized Map<Class<?>, Once> byType() {
    Map<Class<?>, Once> values = loose.get();
    if (values == null) {
      values = new ConcurrentHashMap<>();
      loose = new SoftReference<>(values);
    }
    return values;
  }

  /** Remembers only bad input. Other failures may be the building attempt's own, such as a kill. */
  private static final class Once {
    private final ReentrantLock building = new ReentrantLock();
    private @Nullable Object value;
    private @Nullable BadInputException badInput;

    Object get(TaskContext.Builder<?> builder) throws IOException {
      try {
        building.lockInterruptibly();
      } catch (InterruptedException e) {
        throw new InterruptedIOException("Interrupted while another task built a shared value");
      }
      try {
        if (badInput != null) {
          throw badInput;
        }
        if (value == null) {
          value = builder.build();
        }
        return value;
      } catch (BadInputException e) {
        badInput = e;
        throw e;
      } finally {
        building.unlock();
      }
    }
  }
}
