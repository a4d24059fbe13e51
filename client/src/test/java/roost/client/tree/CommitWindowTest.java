package roost.client.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitWindowTest {
  private static final long LEADERS_BYTES_A_MILLI = 7_000;

  /** Every loader keeps its window full, so a commit waits for all windows. */
  private static Duration longestWait(List<CommitWindow> loaders) {
    Duration longest = Duration.ZERO;
    for (int round = 0; round < 100; round++) {
      long queued =
          loaders.stream().mapToLong(each -> each.commitBytes() * each.commitsAtOnce()).sum();
      Duration wait = Duration.ofMillis(queued / LEADERS_BYTES_A_MILLI);
      loaders.forEach(each -> each.took(wait, each.commitBytes()));
      longest = round > 10 && wait.compareTo(longest) > 0 ? wait : longest;
    }
    return longest;
  }

  @Test
  void manyLoadersKeepTheLeadersQueueShort() {
    assertThat(longestWait(Stream.generate(CommitWindow::new).limit(600).toList()))
        .isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aLoaderAloneGetsTheWholeWindow() {
    CommitWindow alone = new CommitWindow();
    longestWait(List.of(alone));
    assertThat(alone.commitBytes()).isEqualTo(CommitWindow.LARGEST_COMMIT_BYTES);
    assertThat(alone.commitsAtOnce()).isEqualTo(CommitWindow.MOST_COMMITS);
  }
}
