package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.proto.ErrorCode;

class ListingTest extends ClusterTestBase {
  @Test
  void goesOnAfterABreakWithoutDuplicates() throws IOException {
    cluster.meta.onListingBreak.set(() -> cluster.meta.addFolder("/d/e"));
    assertThat(list()).containsExactly("/d/a", "/d/b", "/d/c", "/d/d", "/d/e");
  }

  @Test
  void failsAfterABreakIfWhatItGaveHasChanged() {
    cluster.meta.onListingBreak.set(
        () -> {
          cluster.meta.entries.remove("/d/d");
          cluster.meta.addFolder("/d/0");
        });
    assertFails(ErrorCode.UNAVAILABLE, "incomplete", this::list);
  }

  @Test
  void isIncompleteIfItsFolderWentDuringABreak() {
    cluster.meta.onListingBreak.set(() -> cluster.meta.entries.remove("/d"));
    assertFails(ErrorCode.UNAVAILABLE, "incomplete", this::list);
  }

  private List<String> list() throws IOException {
    List.of("/d/a", "/d/b", "/d/c", "/d/d").forEach(cluster.meta::addFolder);
    List<String> paths = new ArrayList<>();
    try (Listing listing = client.list("/d/", true)) {
      for (FileStatus entry = listing.next(); entry != null; entry = listing.next()) {
        paths.add(entry.path());
      }
    }
    return paths;
  }
}
