package roost.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
  @Test
  void aFailedAssertionIsASkip() {
    assertThatThrownBy(() -> runFailingWith(new AssertionError("3 is not 4")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContainingAll("the bug", "3 is not 4");
  }

  @Test
  void aBrokenTestIsNotExcused() {
    RuntimeException broken = new IllegalStateException();
    assertThatThrownBy(() -> runFailingWith(broken)).isSameAs(broken);
  }

  @Test
  void aFixIsNoticed() {
    assertThatThrownBy(() -> KnownBug.Excuse.expectFailure(() -> null, "the bug"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("no longer shows");
  }

  private static void runFailingWith(Throwable failure) throws Throwable {
    KnownBug.Excuse.expectFailure(
        () -> {
          throw failure;
        },
        "the bug");
  }
}
