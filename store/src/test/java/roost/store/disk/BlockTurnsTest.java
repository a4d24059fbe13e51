package roost.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;
import roost.wire.Frames;

class BlockTurnsTest {
  @Test
  void eachGroupGoesRoundAllDisksAndTheyStartOnDifferentOnes(@TempDir Path root)
      throws IOException {
    List<Path> disks = new ArrayList<>();
    for (String name : List.of("a", "b", "c", "d")) {
      disks.add(Files.createDirectory(root.resolve(name)));
    }
    BlockTurns turns = new BlockTurns(new WorkerFolder(disks));

    Map<Integer, List<Path>> byGroup = new TreeMap<>();
    for (int number = 1; number <= disks.size(); number++) {
      for (int group : List.of(4, 8, 12, 16)) {
        Path disk = turns.diskFor(Frames.blockId(group, number));
        byGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(disk);
      }
    }

    assertThat(byGroup.values())
        .allSatisfy(used -> assertThat(used).containsExactlyInAnyOrderElementsOf(disks));
    assertThat(byGroup.values().stream().map(List::getFirst)).doesNotHaveDuplicates();
  }
}
