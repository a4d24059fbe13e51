package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptIndex;
import roost.wire.proto.KeptQuestion;
import roost.wire.proto.MapStretch;

class KeptSurveyTest {
  @TempDir Path disk;

  @Test
  void aFileCountsForTheMapThatReadsItsSource() throws IOException {
    keep("form", Frames.blockId(3, 1), 500, 1);
    keep("form", Frames.blockId(3, 2), 0, 10);
    keep("form", Frames.blockId(3, 2), 200, 100);
    keep("form", Frames.blockId(3, 2), 900, 1000);
    keep("older form", Frames.blockId(3, 2), 300, 10_000);
    keep("form", Frames.blockId(4, 2), 200, 100_000);
    KeptQuestion question =
        KeptQuestion.newBuilder()
            .setForm("form")
            .addMaps(stretch(7, Frames.blockId(3, 1), 400, Frames.blockId(3, 2), 100))
            .addMaps(stretch(8, Frames.blockId(3, 2), 100, Frames.blockId(3, 2), 800))
            .addMaps(stretch(9, Frames.blockId(3, 5), 0, Frames.blockId(3, 5), 800))
            .build();

    assertThat(KeptSurvey.answer(new WorkerFolder(disk), question).getBytesByMapMap())
        .isEqualTo(Map.of(7, 11L, 8, 100L));
  }

  private static MapStretch stretch(int map, long firstBlock, long from, long lastBlock, long to) {
    return MapStretch.newBuilder()
        .setMap(map)
        .setGroup(Frames.group(firstBlock))
        .setFrom(KeptSurvey.place(firstBlock, from))
        .setTo(KeptSurvey.place(lastBlock, to))
        .build();
  }

  private void keep(String form, long block, long offset, int bytes) throws IOException {
    KeptIndex.Builder index = KeptIndex.newBuilder().setForm(form).setBlock(block);
    index.addCells(KeptCell.newBuilder().setOffset(offset));
    Path file = KeptFile.of(new WorkerFolder(disk), index.build()).path();
    Files.createDirectories(file.resolveSibling(""));
    Files.write(file, new byte[bytes]);
  }
}
