package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.client.FakeCluster.bytes;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.Frames;
import roost.wire.proto.FileData;

/** A part that is joined from a job's pieces may have extents that touch within one block. */
class JoinedFileTest extends ClusterTestBase {
  @Test
  void readingOnPastAShortFrameAsksForWholeFrames() throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    FileData.Builder joined = FileData.newBuilder();
    try (Upload upload = client.upload()) {
      for (int frames : new int[] {2, 9}) {
        byte[] piece = bytes(frames * Frames.DATA_BYTES + 40_000);
        content.write(piece);
        try (OutputStream out = upload.create("/piece" + frames)) {
          out.write(piece);
        }
      }
      upload.finish().forEach(file -> joined.addAllExtents(file.getData().getExtentsList()));
    }
    assertThat(joined.getExtents(1).getOffset()).isEqualTo(Frames.storedEnd(joined.getExtents(0)));
    FileReader reader =
        client.reader(joined.setSize(content.size()).build(), List.of(), new ReadMeter(), false);
    byte[] got = new byte[content.size()];
    for (int at = 0; at < got.length; ) {
      at += reader.read(at, got, at, Math.min(10_000, got.length - at));
    }
    assertThat(got).isEqualTo(content.toByteArray());
  }
}
