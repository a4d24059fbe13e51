package roost.api;

import java.io.IOException;

/** The input is wrong, so no retry can help. Fails the job at once, with this message. */
public final class BadInputException extends IOException {
  private static final long serialVersionUID = 1;

  public BadInputException(String message) {
    super(message);
  }

  public BadInputException(String message, Throwable cause) {
    super(message, cause);
  }
}
