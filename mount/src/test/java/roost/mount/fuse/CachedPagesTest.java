package roost.mount.fuse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CachedPagesTest {
  private final List<Long> dropped = new ArrayList<>();
  private final CachedPages pages = new CachedPages(this::now, this::startCheck);
  private long now;
  private boolean revoked;
  private boolean hanging;
  private Runnable meanwhile = () -> {};

  private final Tree.Content content =
      new Tree.Content() {
        @Override
        public void read(long position, ByteBuffer into) {}

        @Override
        public void confirm() throws IOException {
          Runnable once = meanwhile;
          meanwhile = () -> {};
          once.run();
          if (revoked) {
            throw new IOException("revoked");
          }
        }

        @Override
        public void close() {}
      };

  @Test
  void anIdleFileKeepsItsPagesUntilItIsRevoked() {
    pages.opened(7, content);
    pages.opened(7, content);
    pages.closed(7, content);
    sweep(20);
    assertThat(dropped).isEmpty();

    revoked = true;
    sweep(20);

    assertThat(dropped).containsExactly(7L);
    assertThatThrownBy(() -> pages.confirmAnd(7, content, dropped::clear)).hasMessage("revoked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alsoWhileARefusedRequestIsAlwaysUnderWay(boolean reads) {
    pages.opened(7, content);
    revoked = true;
    for (int retry = 0; retry < 8; retry++) {
      meanwhile = () -> sweep(1);
      assertThatThrownBy(
              reads
                  ? () -> pages.confirmAnd(7, content, () -> {})
                  : () -> pages.confirm(7, content))
          .hasMessage("revoked");
      // The time of a sweep passes also if the request was refused without asking.
      meanwhile.run();
    }

    assertThat(dropped).containsExactly(7L);
  }

  @Test
  void orUntilItsCheckHangs() {
    pages.opened(7, content);
    hanging = true;
    sweep(6);

    assertThat(dropped).containsExactly(7L);
  }

  @Test
  void ofTooManyTheLongestIdleLosesThemAndIsWatchedAgainAfterARead() throws IOException {
    for (long inode = 0; inode <= CachedPages.MOST_CHECKS_OF_A_SWEEP; inode++, now++) {
      pages.opened(inode, content);
    }
    sweep(20);
    assertThat(dropped).containsExactly(0L);

    pages.confirmAnd(0, content, dropped::clear);
    revoked = true;
    sweep(4);

    assertThat(dropped).contains(0L);
  }

  private long now() {
    return now;
  }

  private void startCheck(Runnable check) {
    if (!hanging) {
      check.run();
    }
  }

  private void sweep(int times) {
    for (int i = 0; i < times; i++) {
      now += CachedPages.BETWEEN_SWEEPS.toNanos();
      pages.sweep(dropped::add);
    }
  }
}
