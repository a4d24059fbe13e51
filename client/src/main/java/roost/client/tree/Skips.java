package roost.client.tree;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import roost.client.Progress;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * The local files that a put leaves out. One doesn't stop the rest, but fails the put at its end.
 */
final class Skips {
  private final Progress progress;
  private long count;
  private String first = "";

  Skips(Progress progress) {
    this.progress = progress;
  }

  static String reason(IOException failure) {
    if (failure instanceof AccessDeniedException) {
      return "permission denied";
    }
    if (failure instanceof NoSuchFileException) {
      return "it is gone, or is a link to nothing";
    }
    if (failure instanceof FileSystemException e && e.getReason() != null) {
      return e.getReason();
    }
    return String.valueOf(failure.getMessage());
  }

  void add(Path file, String reason) {
    add(file.toString(), reason);
  }

  synchronized void add(String file, String reason) {
    String problem = file + ": " + reason;
    first = count++ == 0 ? problem : first;
    progress.skipped(problem);
  }

  synchronized boolean any() {
    return count > 0;
  }

  synchronized void failIfAny() throws RoostException {
    if (any()) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "Left out %d local file(s), the first being %s. Fix them, and put again with --resume."
              .formatted(count, first));
    }
  }
}
