package roost.each;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The versions of a job's {@link InstalledPrograms}. Only a later {@code --resume} needs them, and
 * the search touches files that the job may not. So it has a thread of its own, and is given up if
 * it fails or stands still. See journal/versions-of-programs.md.
 */
final class ProgramVersions {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Patience is counted in these, so a pause of the machine uses up little. */
  private static final long LOOK_EVERY_MILLIS = 100;

  private volatile boolean moved;
  private volatile boolean givenUp;

  private ProgramVersions() {}

  /** A text that changes with any of them, or empty if they can't be told. */
  static Optional<String> of(
      List<String> texts, Collection<Path> shipped, Duration patience, Runnable progress)
      throws InterruptedIOException {
    ProgramVersions versions = new ProgramVersions();
    FutureTask<String> search = new FutureTask<>(() -> versions.search(texts, shipped));
    Thread.ofPlatform().daemon().name("program-versions").start(search);
    try {
      return versions.await(search, patience, progress);
    } catch (InterruptedException e) {
      throw new InterruptedIOException("Interrupted while looking for the job's programs");
    } finally {
      versions.givenUp = true;
    }
  }

  private Optional<String> await(FutureTask<String> search, Duration patience, Runnable progress)
      throws InterruptedException {
    for (long still = 0; still < patience.toMillis(); ) {
      moved = false;
      try {
        return Optional.of(search.get(LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS));
      } catch (ExecutionException unreadable) {
        break;
      } catch (TimeoutException searching) {
        still = moved ? 0 : still + LOOK_EVERY_MILLIS;
        progress.run();
      }
    }
    return Optional.empty();
  }

  private String search(List<String> texts, Collection<Path> shipped) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path program : InstalledPrograms.namedIn(texts, shipped, this::step)) {
      text.append(Fingerprints.ofProgram(program, this::step));
    }
    return text.toString();
  }

  private void step() {
    if (givenUp) {
      throw new CancellationException();
    }
    moved = true;
  }
}
