package roost.wire.access;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a task's credential is for.
 *
 * @param issuer stands for the run of a worker that gave it out
 * @param owner the job's, which is empty for a job of formats 1 and 2
 * @param trusted the job runs only Roost's code, which reads nothing but its input
 */
public record TaskIdentity(long job, String issuer, String owner, boolean trusted) {
  private static final Pattern FORM = Pattern.compile("task:(\\d{1,19}):([0-9a-f]{16})([:+])(.*)");

  /** Empty for any identity but a task's. */
  public static Optional<TaskIdentity> parse(String identity) {
    Matcher parts = FORM.matcher(identity);
    return parts.matches() && (parts.group(4).isEmpty() || Credential.isOwnerName(parts.group(4)))
        ? Optional.of(
            new TaskIdentity(
                Long.parseUnsignedLong(parts.group(1)),
                parts.group(2),
                parts.group(4),
                parts.group(3).equals("+")))
        : Optional.empty();
  }

  String text() {
    return "task:" + job + ":" + issuer + (trusted ? "+" : ":") + owner;
  }
}
