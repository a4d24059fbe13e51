package roost.hadoop;

import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.security.AccessControlException;
import roost.wire.RoostException;

/** Gives Roost's errors the types that Hadoop's callers catch. */
final class Errors {
  private Errors() {}

  static IOException typed(RoostException e) {
    return switch (e.code()) {
      case NOT_FOUND -> causedBy(e, new FileNotFoundException(e.getMessage()));
      case ALREADY_EXISTS -> causedBy(e, new FileAlreadyExistsException(e.getMessage()));
      case DENIED -> causedBy(e, new AccessControlException(e.getMessage()));
      default -> e;
    };
  }

  private static IOException causedBy(RoostException cause, IOException typed) {
    typed.initCause(cause);
    return typed;
  }
}
