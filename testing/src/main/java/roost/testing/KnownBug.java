package roost.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows one of the README's known issues, in every run. A failed assertion counts
 * as a skip. Any other exception is a failure, and so is a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Excuse.class)
public @interface KnownBug {
  /** What goes wrong, for the report. */
  String value();

  /** Turns the expected failure into a skip that names the bug. */
  final class Excuse implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      expectFailure(test, call.getExecutable().getAnnotation(KnownBug.class).value());
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      interceptTestMethod(test, call, context);
    }

    static void expectFailure(Invocation<?> test, String bug) throws Throwable {
      try {
        test.proceed();
      } catch (AssertionError failure) {
        Assumptions.abort("Known bug: %s. It showed as: %s".formatted(bug, failure));
      }
      throw new AssertionError(
          "This bug no longer shows. Remove its @KnownBug and its known issue: " + bug);
    }
  }
}
