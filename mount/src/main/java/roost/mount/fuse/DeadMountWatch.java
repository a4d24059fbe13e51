package roost.mount.fuse;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/**
 * A process that outlives this one, and unmounts a folder that it left dead.
 *
 * <p>libfuse's {@code auto_unmount} does that only if opening the folder gives ENOTCONN. A call
 * that comes while a killed process still holds the device gets ECONNABORTED.
 */
final class DeadMountWatch {
  /**
   * Its input ends with this process. The folder may have a newer mount by then, which answers
   * {@code statfs} even during an outage.
   */
  private static final String SCRIPT =
      "read -r _; stat -f -- \"$1\" || exec fusermount3 -uz -- \"$1\"";

  private final Process process;

  DeadMountWatch(Path folder) throws IOException {
    process =
        new ProcessBuilder("setsid", "sh", "-c", SCRIPT, "roost-mount-watch", folder.toString())
            .directory(new File("/"))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
  }

  void cancel() {
    process.destroy();
  }
}
