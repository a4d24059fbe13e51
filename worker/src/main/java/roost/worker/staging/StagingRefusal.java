package roost.worker.staging;

import java.io.IOException;
import roost.wire.proto.AttemptFailure.Blame;

/** A failure to stage a job's files that another try won't cure by itself. */
public final class StagingRefusal extends IOException {
  private static final long serialVersionUID = 1;

  private final Blame blame;

  StagingRefusal(Blame blame, String message) {
    super(message);
    this.blame = blame;
  }

  public Blame blame() {
    return blame;
  }
}
