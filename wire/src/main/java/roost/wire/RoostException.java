package roost.wire;

import java.io.IOException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;

/** An error with a code that says whether a retry can help. It crosses RPC calls unchanged. */
public final class RoostException extends IOException {
  private static final long serialVersionUID = 1;

  private final Failure failure;
  private boolean refusedConnection;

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

  /** The same denial, as one of the connection itself. Unlike the code, that crosses no call. */
  public RoostException asRefusedConnection() {
    RoostException refusal = new RoostException(failure);
    refusal.refusedConnection = true;
    return refusal;
  }

  /** Whether the two ends' keys, versions or settings disagree, so that no request was sent. */
  public boolean isRefusedConnection() {
    return refusedConnection;
  }

  /** This is the right node, and the caller should ask it again. */
  public static RoostException heldBack(String reason) {
    return new RoostException(
        Failure.newBuilder()
            .setCode(ErrorCode.NOT_LEADER)
            .setHeldBack(true)
            .setMessage(reason)
            .build());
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
