package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.client.read.PagePool;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;

/** Streams of a process whose other work has taken all pages, or nearly all. */
@Timeout(120)
class ManyStreamsTest extends ClusterTestBase {
  private final Deque<ByteBuffer> taken = new ArrayDeque<>();

  @AfterEach
  void givePagesBack() {
    freePages(taken.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void oneThreadWritesToManyInTurnAndTheyKeepNoMorePagesThanAreFree(int free) throws IOException {
    byte[] content = bytes(2_500_001);
    takeAllPages();
    freePages(free);
    List<OutputStream> streams = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      streams.add(client.create("/f" + i));
    }

    for (int at = 0; at < content.length; at += 50_000) {
      for (OutputStream stream : streams) {
        stream.write(content, at, Math.min(50_000, content.length - at));
      }
    }
    freePages(1);
    assertThat(PagePool.exhausted()).isFalse();
    takeAllPages();

    for (int i = 0; i < streams.size(); i++) {
      streams.get(i).close();
      assertThat(read(client, "/f" + i)).isEqualTo(content);
      assertThat(cluster.meta.data("/f" + i).getExtentsList())
          .extracting(Extent::getBlock)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void anAbortedStreamLeavesNothingToTheNext() throws IOException {
    takeAllPages();
    try (Upload upload = client.upload()) {
      RoostOutputStream dropped = upload.create("a");
      dropped.write(bytes(100_000));
      dropped.abort();
      try (OutputStream kept = upload.create("b")) {
        kept.write(bytes(70_000));
      }

      List<NamedFile> files = upload.finish();

      assertThat(files).map(file -> file.getData().getSize()).containsExactly(70_000L);
    }
  }

  @Test
  void aStreamThatRestsFreesItsWindow() throws Exception {
    byte[] content = bytes(3 << 20);
    try (OutputStream resting = client.create("/f")) {
      resting.write(content);
      takeAllPages();

      while (PagePool.exhausted()) {
        Thread.sleep(20);
      }
      resting.write(content);
    }

    assertThat(read(client, "/f")).hasSize(6 << 20).startsWith(content).endsWith(content);
  }

  private void takeAllPages() {
    while (!PagePool.exhausted()) {
      taken.add(PagePool.take());
    }
  }

  private void freePages(int count) {
    for (int i = 0; i < count; i++) {
      PagePool.giveBack(taken.remove());
    }
  }
}
