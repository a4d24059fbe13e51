package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstReportTest {
  private static final long MORE_THAN_ANY_DISK = 1L << 60;

  /** After a full start all workers are new together, and would all seem short of space. */
  @Test
  void countsKeptOutputAsFree(@TempDir Path root) throws IOException {
    try (TestCluster cluster = new TestCluster(root, "a1", "a2", "b1")) {
      cluster.keptBytes = MORE_THAN_ANY_DISK;

      cluster.start("b2");

      assertThat(cluster.meta.lastBeat("b2").getFreeBytes()).isGreaterThan(MORE_THAN_ANY_DISK);
    }
  }

  @Test
  void theFirstListingHasAGroupThatTheMetadataDoesNotGiveTheWorker(@TempDir Path root)
      throws Exception {
    try (TestCluster cluster = new TestCluster(root, "a1", "a2", "b1", "b2")) {
      cluster.write(1000);
      cluster.stop("b1");
      cluster.meta.edit(group -> group.setDeletionHeld(true));
      cluster.meta.place("a1", "a2", "b2");

      cluster.start("b1");

      TestCluster.await("it has listed", () -> cluster.meta.lastBeat("b1").hasListing());
      assertThat(cluster.meta.lastBeat("b1").getListing().getGroupsList())
          .containsExactly(FakeMeta.GROUP);
    }
  }
}
