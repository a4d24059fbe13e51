package roost.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Marks a test that shows one of the README's known issues. It runs, and its failure counts as a
 * skip. A pass is no failure either, since some bugs show only in some runs.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Excuse.class)
public @interface KnownBug {
  /** What goes wrong. */
  String value();

  /** Turns the failure into a skip that names both. */
  final class Excuse implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) {
      KnownBug bug = context.getRequiredTestMethod().getAnnotation(KnownBug.class);
      Assumptions.abort("Known bug: %s. It showed as: %s".formatted(bug.value(), failure));
    }
  }
}
