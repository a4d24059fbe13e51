package roost.api;

/**
 * One job's view of a heap that it may share with other jobs. All amounts are in bytes, and change
 * as tasks come and go. No result may depend on them. Any thread may use it while a task runs.
 *
 * @see TaskContext#reserve
 */
public interface JobHeap {
  /** One that never runs short. */
  JobHeap AMPLE =
      new JobHeap() {
        @Override
        public long free() {
          return Long.MAX_VALUE / 1024;
        }

        @Override
        public long spare() {
          return free();
        }

        @Override
        public void hold(long bytes) {}
      };

  /** The most that all jobs can reserve and hold in a JVM with this much heap. */
  static long capacityOf(long heapBytes) {
    // A collector stalls in a heap that is full, and the JVM has objects of its own.
    return heapBytes / 10 * 9 - (10 << 20);
  }

  /** What no job has reserved or holds. */
  long free();

  /** This job's part of that, for buffers that last only for a step of its work. */
  long spare();

  /** Holds so much beyond the job's reservation, at once. A negative amount gives it back. */
  void hold(long bytes);
}
