package roost.formats;

import java.io.IOException;
import roost.api.BadInputException;

/** The cause of each {@link BadInputException} from this package: the problem without the path. */
public final class UnreadableText extends IOException {
  private static final long serialVersionUID = 1;

  private final String problem;

  private UnreadableText(String problem) {
    super(problem);
    this.problem = problem;
  }

  static BadInputException in(String path, String problem, String remedy) {
    return new BadInputException(
        "Cannot read %s: %s. %s".formatted(path, problem, remedy), new UnreadableText(problem));
  }

  public String problem() {
    return problem;
  }
}
