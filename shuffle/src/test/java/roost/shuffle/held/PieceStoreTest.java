package roost.shuffle.held;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.throttle.Throttle;

class PieceStoreTest {
  @Test
  void anEndedJobsBytesAreLetGoWithItsShareOfTheBudget(@TempDir Path folder) throws Exception {
    Path spills = folder.resolve("spills");
    PieceStore.Space space = new PieceStore(List.of(spills), Throttle.NONE, 10_000).newSpace();
    // The spill that the eighth piece starts can write nothing.
    Files.delete(spills);
    List<HeldPiece> stillReferredTo = new ArrayList<>();
    for (int map = 0; map < 9; map++) {
      stillReferredTo.add(new HeldPiece(map, 0, 0, new byte[1000]));
      space.hold(stillReferredTo.getLast(), 0);
    }

    space.close();

    assertThat(stillReferredTo).allMatch(piece -> piece.bytes == null);
  }
}
