package roost.mount.fuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.mount.fuse.Tree.Node;

class OpenFolderTest {
  private static final long ROOM_BYTES = 64 << 20;
  private static final Node FOLDER = Node.folder("/c", 0);
  private static final List<Node> FILES =
      IntStream.range(10_000, 15_000).mapToObj(n -> new Node("/c/" + n, false, 1, 0, "")).toList();

  private static final class OneFolder implements Tree {
    @Override
    public Node find(String path) {
      return FOLDER;
    }

    @Override
    public List<Node> list(String folder, String afterName, int most) {
      int first = afterName.isEmpty() ? 0 : Integer.parseInt(afterName) - 9_999;
      return FILES.subList(first, Math.min(first + most, FILES.size()));
    }

    @Override
    public Optional<Content> open(Node file) {
      return Optional.empty();
    }
  }

  private final PageRoom room = new PageRoom(ROOM_BYTES);

  @Test
  void aCrowdOfListingsSharesItsRoomAndEachIsWhole() throws IOException {
    List<OpenFolder> crowd = new ArrayList<>();
    long entries = 0;
    for (int i = 0; i < 900; i++) {
      crowd.add(open());
      entries += crowd.getLast().from(0).entries().size();
    }
    long beyondTheFewest = entries - crowd.size() * (long) PageRoom.FEWEST_ENTRIES;
    assertThat(beyondTheFewest * Inodes.bytesOf(FILES.getFirst())).isLessThan(ROOM_BYTES);

    List<Node> listed = new ArrayList<>();
    while (listed.addAll(crowd.getLast().from(listed.size()).entries())) {
      assertThat(listed.size()).isLessThanOrEqualTo(FILES.size());
    }
    assertThat(listed).isEqualTo(FILES);

    crowd.forEach(OpenFolder::close);
    assertThat(open().from(0).entries()).hasSize(PageRoom.MOST_ENTRIES);
  }

  @Test
  void aSlowReaderIsFetchedLittleMoreThanItTakes() throws Exception {
    OpenFolder folder = open();
    assertThat(folder.from(0).entries()).hasSize(PageRoom.MOST_ENTRIES);
    Thread.sleep(Duration.ofNanos(OpenFolder.MOST_AGE_NANOS).plusMillis(1));
    assertThat(folder.from(100).entries()).isEqualTo(FILES.subList(100, 300));
  }

  private OpenFolder open() throws IOException {
    return new OpenFolder(new OneFolder(), FOLDER, room);
  }
}
