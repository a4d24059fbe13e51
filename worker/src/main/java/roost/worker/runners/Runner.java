package roost.worker.runners;

import org.jspecify.annotations.Nullable;
import roost.wire.proto.AttemptId;
import roost.wire.proto.RunnerOrder;
import roost.wire.proto.WorkerEvent;

/** A process that runs attempts. No method waits. */
public interface Runner {
  /**
   * Whose code a runner is started for.
   *
   * @param seesWorker whether it is shown the worker's blocks, and all else in its folders
   * @param analyst null for Roost's own
   * @param mountsInputs whether it gets a FUSE mount, in which to show programs their files
   */
  record Code(boolean seesWorker, @Nullable String analyst, boolean mountsInputs) {
    public static final Code ROOSTS = new Code(true, null, false);
    public static final Code IMPORTS = new Code(false, null, false);
  }

  long id();

  /** Whether it has come up. Orders may be sent before. */
  boolean attached();

  /** How much of the memory for all runners it and its programs have taken, where 1 is all. */
  double memoryShare();

  /** Whether something was mounted or unmounted since its start that it may not see. */
  default boolean missesMounts() {
    return false;
  }

  /** Whether a disk that was too full for its folder has room now. */
  default boolean missesADisk() {
    return false;
  }

  /** Whether it has temporary folders that go with it, in place of the machine's. */
  default boolean hasOwnTemporaryFolders() {
    return false;
  }

  /** Whether its tasks may have left a file there, a System V object or a process. */
  default boolean holdsLeftovers() {
    return false;
  }

  /** The attempt because of which it has said that it will exit. */
  default @Nullable AttemptId spoiledBy() {
    return null;
  }

  /**
   * Whether it ended as a signal from outside makes it, such as the kernel's for lack of memory.
   */
  default boolean wasSignalled() {
    return false;
  }

  void send(RunnerOrder order);

  /** Ends it, with every process that it started. */
  void kill();

  /** Hears from runners, on any thread. */
  interface Listener {
    void onEvent(Runner runner, WorkerEvent event);

    /** The last call for a runner. {@code output} is the end of its stdout and stderr. */
    void onExit(Runner runner, String cause, String output);
  }
}
