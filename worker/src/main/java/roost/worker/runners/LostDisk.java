package roost.worker.runners;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import roost.folders.Presence;

/**
 * A disk that the worker does without. It may still be readable, hang, or be mounted again while a
 * runner lives. Thread-safe.
 */
public final class LostDisk {
  private static final int LOOK_UP_SECONDS = 5;

  private final Path folder;
  private final Optional<Path> mount;
  private volatile boolean hasHung;

  /** {@code mount} is where it was last mounted, if that is known. */
  public LostDisk(Path folder, Optional<Path> mount) {
    this.folder = folder;
    this.mount = mount.filter(point -> point.getParent() != null);
  }

  /**
   * What to hide from a runner that starts now. The mount point is best: a cover there needs no
   * answer from the disk, lets it be unmounted, and stays on top of a later mount.
   */
  Path cover() {
    if (!hasHung) {
      FutureTask<Path> lookUp = new FutureTask<>(this::lookUp);
      Thread.ofPlatform().daemon().start(lookUp);
      try {
        return lookUp.get(LOOK_UP_SECONDS, TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        hasHung = true;
      } catch (ExecutionException unreadable) {
        // It may be readable again later.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    return mount.orElse(folder);
  }

  private Path lookUp() throws IOException {
    // What a bare mount point shows now says nothing of what a mount will bring.
    if (mount.isPresent() && !Path.of(Presence.mountPointOf(mount.get())).equals(mount.get())) {
      return mount.get();
    }
    Path real = folder.toFile().getCanonicalFile().toPath();
    return mount.filter(point -> real.startsWith(point) && holdsOnly(real, point)).orElse(real);
  }

  /** Otherwise jobs may need what else is there. */
  static boolean holdsOnly(Path inner, Path outer) {
    Path reached = outer;
    for (int depth = outer.getNameCount(); depth < inner.getNameCount(); depth++) {
      File[] beside = reached.toFile().listFiles();
      reached = reached.resolve(inner.getName(depth));
      File wanted = reached.toFile();
      if (beside != null
          && Arrays.stream(beside)
              .anyMatch(file -> !file.equals(wanted) && !file.getName().equals("lost+found"))) {
        return false;
      }
    }
    return true;
  }
}
