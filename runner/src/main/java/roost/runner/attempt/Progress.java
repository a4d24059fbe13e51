package roost.runner.attempt;

import java.io.InterruptedIOException;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.AttemptProgress;

/** Whether an attempt is getting anywhere, and whether it may go on. Thread-safe. */
public final class Progress {
  private static final int MOST_STATUS_CHARS = 500;

  public final Stopwatch inputWait = new Stopwatch();
  final Stopwatch setUp = new Stopwatch();
  private final AtomicBoolean advanced = new AtomicBoolean();
  private final AtomicInteger waits = new AtomicInteger();
  private volatile float fraction;
  private volatile String status = "";
  private volatile OptionalDouble readShare = OptionalDouble.empty();
  private volatile boolean stopped;
  private volatile boolean reducing;

  /** Notes a step, or throws if the attempt has been stopped. Cheap enough for every record. */
  public void step() throws InterruptedIOException {
    if (stopped) {
      throw new InterruptedIOException("The attempt has been stopped");
    }
    advance();
  }

  public void reached(double fraction) {
    this.fraction = (float) Math.clamp(fraction, 0, 1);
  }

  /** For a kept map: the part of its input that it is known to have to read. */
  public void mustRead(double share) {
    readShare = OptionalDouble.of(share);
    advance();
  }

  /** The reducer is made, so from now on its time goes to its keys, or to waiting for them. */
  public void beginReducing() {
    inputWait.reset();
    setUp.reset();
    reducing = true;
    advance();
  }

  public void advance() {
    // Many threads may call it for each record, and a write would take the line from their caches.
    if (!advanced.getOpaque()) {
      advanced.setOpaque(true);
    }
  }

  void status(String text) {
    status = LogTail.shorten(text, MOST_STATUS_CHARS);
    advance();
  }

  void beginWait() {
    waits.incrementAndGet();
  }

  void endWait() {
    waits.decrementAndGet();
  }

  void stop() {
    stopped = true;
  }

  /**
   * Null if the attempt has neither moved since the last call nor waits for the cluster, so that a
   * hung attempt times out.
   */
  public AttemptProgress.@Nullable Builder takeIfAdvanced() {
    if (!advanced.getAndSet(false) && waits.get() <= 0) {
      return null;
    }
    var progress = AttemptProgress.newBuilder().setFraction(fraction).setStatus(status);
    readShare.ifPresent(share -> progress.setReadShare((float) share));
    if (reducing) {
      progress.setInputWaitMillis(inputWait.millis()).setSetUpMillis(setUp.millis());
    }
    return progress;
  }
}
