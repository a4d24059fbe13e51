package roost.meta.node;

import java.util.concurrent.Semaphore;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Reply;

/**
 * Takes commits of many files to the log. Some are rehearsed while others are applied, and the rest
 * queue outside the log, so that reads and other commands wait only for a few thousand names. See
 * journal/analysts-first.md. Thread-safe.
 */
final class BulkLane {
  private static final int FEW_FILES = 16;

  /** Enough for the next commit to be replicated while one is applied. */
  private static final int FILES_AT_EACH_STEP = 4096;

  private final Proposer proposer;
  private final Semaphore roomToRehearse = new Semaphore(FILES_AT_EACH_STEP, true);
  private final Semaphore roomInLog = new Semaphore(FILES_AT_EACH_STEP, true);

  BulkLane(Proposer proposer) {
    this.proposer = proposer;
  }

  static boolean takes(Command command) {
    return command.getCreateFiles().getFilesCount() > FEW_FILES;
  }

  Reply commit(Command.Builder command) throws RoostException, InterruptedException {
    int files = Math.min(command.getCreateFiles().getFilesCount(), FILES_AT_EACH_STEP);
    Proposer.Ready ready;
    roomToRehearse.acquire(files);
    try {
      proposer.log().awaitFollowers();
      ready = proposer.prepare(command);
      roomInLog.acquire(files);
    } finally {
      roomToRehearse.release(files);
    }
    try {
      return Proposer.await(ready.log(_ -> {}));
    } finally {
      roomInLog.release(files);
    }
  }
}
