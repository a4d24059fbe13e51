package roost.s3;

import java.io.IOException;
import roost.wire.RoostException;

/** An answer that is an error, with the code by which S3's clients know it. */
final class Refusal extends IOException {
  private static final long serialVersionUID = 1;

  enum Code {
    InvalidArgument(400),
    InvalidRequest(400),
    AuthorizationHeaderMalformed(400),
    BadDigest(400),
    InvalidDigest(400),
    XAmzContentSHA256Mismatch(400),
    IncompleteBody(400),
    MalformedXML(400),
    MetadataTooLarge(400),
    EntityTooSmall(400),
    InvalidPart(400),
    InvalidPartOrder(400),
    AccessDenied(403),
    InvalidAccessKeyId(403),
    SignatureDoesNotMatch(403),
    RequestTimeTooSkewed(403),
    NoSuchBucket(404),
    NoSuchKey(404),
    NoSuchUpload(404),
    MethodNotAllowed(405),
    BucketAlreadyOwnedByYou(409),
    KeyAlreadyExists(409),
    PreconditionFailed(412),
    InvalidRange(416),
    InternalError(500),
    NotImplemented(501),
    SlowDown(503),
    ServiceUnavailable(503);

    final int status;

    Code(int status) {
      this.status = status;
    }
  }

  final Code code;

  Refusal(Code code, String message) {
    super(message);
    this.code = code;
  }

  static Refusal of(IOException failure) {
    return switch (failure) {
      case Refusal refusal -> refusal;
      case RoostException e -> new Refusal(codeOf(e), e.failure().getMessage());
      default -> new Refusal(Code.InternalError, failure.toString());
    };
  }

  private static Code codeOf(RoostException failure) {
    return switch (failure.code()) {
      case NOT_FOUND -> Code.NoSuchKey;
      case INVALID -> Code.InvalidArgument;
      case DENIED -> Code.AccessDenied;
      case ALREADY_EXISTS -> Code.KeyAlreadyExists;
      // Clients repeat the request. A late first try undoes nothing: see Line.
      case UNAVAILABLE, OUTCOME_UNKNOWN, UNREACHABLE, NOT_LEADER, CONNECTION_LOST, FENCED ->
          Code.ServiceUnavailable;
      default -> Code.InternalError;
    };
  }

  Xml addTo(Xml error) {
    return error.add("Code", code).add("Message", String.valueOf(getMessage()));
  }
}
