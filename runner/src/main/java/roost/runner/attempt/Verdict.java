package roost.runner.attempt;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.client.read.UnreadableFrame;
import roost.folders.SpaceLedger;
import roost.wire.FullDisk;
import roost.wire.RoostException;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.ErrorCode;

/** Decides who is to blame for a failed attempt, which decides whether it is tried again. */
final class Verdict {
  private static final int MOST_MESSAGE_CHARS = 8000;
  private static final int MOST_REFUSAL_CHARS = 1 << 20;
  private static final int MOST_CAUSES = 20;

  private Verdict() {}

  /**
   * A cluster fault outranks the rest, since it may be what made the input look bad.
   *
   * @param place what the task was reading, or empty
   */
  static AttemptFailure of(Throwable error, @Nullable IOException clusterFault, String place) {
    if (clusterFault != null && isInterrupt(clusterFault)) {
      // An attempt that was killed gets no verdict.
      return failure(
          Blame.TASK,
          "The job's code left its thread interrupted, which stopped its reading or writing: "
              + describe(clusterFault));
    }
    if (clusterFault instanceof RoostException refusal && refusal.code() == ErrorCode.DENIED) {
      // An import may have saved other files.
      String message = refusal.failure().getMessage().replaceAll(" Nothing was changed\\.?", "");
      return failure(Blame.INPUT, message).toBuilder().setDenied(true).build();
    }
    if (clusterFault instanceof InventoryMissing) {
      return failure(Blame.INVENTORY, String.valueOf(clusterFault.getMessage()));
    }
    if (clusterFault != null) {
      Blame blame =
          switch (clusterFault instanceof RoostException e ? e.code() : ErrorCode.INTERNAL) {
            // What the cluster calls invalid, it would refuse for ever.
            case INVALID -> Blame.TASK;
            default -> lacksSpace(clusterFault) ? Blame.SPACE : Blame.CLUSTER;
          };
      return failure(blame, describe(clusterFault)).toBuilder()
          .setNoRoomForBlocks(
              blame == Blame.SPACE
                  && clusterFault instanceof RoostException e
                  && e.code() == ErrorCode.UNAVAILABLE)
          .setUnreadable(find(clusterFault, UnreadableFrame.class) != null)
          .build();
    }
    BadInputException badInput = find(error, BadInputException.class);
    if (badInput != null) {
      // A finisher's may name every bad file. The scheduler shortens any other.
      return AttemptFailure.newBuilder()
          .setBlame(Blame.INPUT)
          .setMessage(LogTail.shorten(String.valueOf(badInput.getMessage()), MOST_REFUSAL_CHARS))
          .build();
    }
    return failure(
        Blame.TASK, describe(error) + (place.isEmpty() ? "" : "\nIt was reading " + place));
  }

  /**
   * Finds a lack of space behind what looks like the task's own fault. A command only exits, and
   * the system's words may be of a disk that is not the worker's. If none is full any more, the
   * worker's ledger decides.
   *
   * @param usedFolder whether the attempt has made its work folder, on the first of the disks
   */
  static AttemptFailure inViewOf(
      List<SpaceLedger.Gauge> disks, boolean usedFolder, AttemptFailure failure, Throwable error) {
    if (failure.getBlame() != Blame.TASK) {
      return failure;
    }
    boolean saidSo = lacksSpace(error) || FullDisk.isNamedIn(failure.getMessage());
    if (saidSo
        ? disks.stream().anyMatch(SpaceLedger.Gauge::isFull)
        : usedFolder && disks.getFirst().isFull()) {
      return failure.toBuilder().setBlame(Blame.SPACE).build();
    }
    return saidSo ? failure.toBuilder().setUnprovenBytes(0).build() : failure;
  }

  /** A socket's time-out is an InterruptedIOException too, but of a subclass. */
  private static boolean isInterrupt(IOException fault) {
    return fault.getClass() == InterruptedIOException.class
        || fault instanceof ClosedByInterruptException;
  }

  private static boolean metFullDisk(Throwable error) {
    return causes(error)
        .filter(IOException.class::isInstance)
        .map(cause -> cause instanceof FileSystemException e ? e.getReason() : cause.getMessage())
        .anyMatch(FullDisk::is);
  }

  private static boolean lacksSpace(Throwable fault) {
    return metFullDisk(fault)
        || causes(fault)
            .anyMatch(cause -> cause instanceof RoostException e && e.code() == ErrorCode.NO_SPACE);
  }

  static AttemptFailure failure(Blame blame, String message) {
    return AttemptFailure.newBuilder()
        .setBlame(blame)
        .setMessage(LogTail.shorten(message, MOST_MESSAGE_CHARS))
        .build();
  }

  /**
   * A lack of memory may have hit any other thread as well. A class that failed to initialise, if
   * only because its attempt was stopped, is never tried again.
   */
  static @Nullable Error fatalToTheJvm(Throwable error) {
    Error outOfMemory = find(error, OutOfMemoryError.class);
    return outOfMemory != null ? outOfMemory : find(error, ExceptionInInitializerError.class);
  }

  private static <T extends Throwable> @Nullable T find(Throwable error, Class<T> type) {
    return causes(error).filter(type::isInstance).map(type::cast).findFirst().orElse(null);
  }

  /** Begins with the error itself. */
  private static Stream<Throwable> causes(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause).limit(MOST_CAUSES);
  }

  /** Whether the message is all that there is to say: a plain IOException's is meant for people. */
  static boolean speaksForItself(Throwable error) {
    return error.getClass() == IOException.class
        && error.getMessage() != null
        && error.getCause() == null;
  }

  private static String describe(Throwable error) {
    Throwable shown = error instanceof UncheckedIOException wrapper ? wrapper.getCause() : error;
    return shown != null && speaksForItself(shown) ? "" + shown.getMessage() : "" + shown;
  }
}
