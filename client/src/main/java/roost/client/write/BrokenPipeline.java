package roost.client.write;

import org.jspecify.annotations.Nullable;

/** A session is over through one worker's fault. The write can go on in another block. */
final class BrokenPipeline extends Exception {
  private static final long serialVersionUID = 1;

  /** Empty if the writer itself was too late for a shared pass. */
  final String worker;

  BrokenPipeline() {
    super("The bytes came too late to share a sync");
    worker = "";
  }

  BrokenPipeline(String worker, @Nullable String reason) {
    super("Worker " + worker + " failed: " + reason);
    this.worker = worker;
  }
}
