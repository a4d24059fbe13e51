package roost.wire;

import java.io.IOException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;

/** An error with a code that says whether a retry can help. It crosses RPC calls unchanged. */
public final class RoostException extends IOException {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  public RoostException(Failure failure) {
    super(failure.getMessage());
    this.failure = failure;
  }

  public RoostException(ErrorCode code, String message) {
    this(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  public RoostException(ErrorCode code, String message, Throwable cause) {
    this(code, message);
    initCause(cause);
  }

  public ErrorCode code() {
    return failure.getCode();
  }

  /** Whether the request may have been carried out, though no reply says so. */
  public boolean isLostReply() {
    return code() == ErrorCode.CONNECTION_LOST || code() == ErrorCode.OUTCOME_UNKNOWN;
  }

  public Failure failure() {
    return failure;
  }
}
