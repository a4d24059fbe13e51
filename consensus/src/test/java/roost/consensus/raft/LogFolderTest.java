package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a start makes of the files that failed writes and crashes leave. */
class LogFolderTest extends LoneMember {
  private Path directory;
  private Path mark;

  /** Each term has a segment: 0-9, 10-11, 12 and the open one, from 13. */
  @BeforeEach
  void logFourTerms() throws IOException {
    directory = folder.current().raft().resolve(LogFolder.GROUP.getUuid() + "/current");
    mark = folder.current().path().resolve("synced");
    try (Ratis earlier = startRatis()) {
      assertThat(accepts(earlier, entries(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 3, 4))).isTrue();
    }
  }

  @Test
  void theSegmentThatAFailedWriteCanHaveHitIsWrittenAfresh() throws IOException {
    assertWrittenAfresh("log_inprogress_13");
  }

  @Test
  void soIsEverySegmentOfAReleaseThatWentOnBehindAFailedWrite() throws IOException {
    Files.delete(mark);
    assertWrittenAfresh("log_10-11");
  }

  /** The old file's blocks may lack what its cached pages show, so nothing may rest on them. */
  private void assertWrittenAfresh(String segment) throws IOException {
    Path oldBlocks = Files.createLink(folder.scratch().resolve("old"), directory.resolve(segment));
    startRatis().close();

    Files.write(oldBlocks, new byte[(int) Files.size(oldBlocks)]);

    assertStartsWith(TermIndex.valueOf(4, 13));
  }

  @Test
  void aSegmentThatATrimFailedToDeleteIsDropped() throws IOException {
    replica.apply(TermIndex.valueOf(2, 11), ByteString.EMPTY);
    Files.delete(directory.resolve("log_10-11"));

    assertStartsWith(TermIndex.valueOf(4, 13));
  }

  @Test
  void aGapBeyondTheStateIsRefused() throws IOException {
    replica.apply(TermIndex.valueOf(2, 10), ByteString.EMPTY);
    Files.delete(directory.resolve("log_10-11"));

    assertThatThrownBy(this::startRatis).hasMessageContaining("entry 10 is missing or damaged");
    assertThat(Segment.allIn(directory)).hasSize(3);
  }

  @Test
  void aLostLastSegmentIsRefused() throws IOException {
    Files.delete(directory.resolve("log_inprogress_13"));

    assertThatThrownBy(this::startRatis).hasMessageContaining("entry 13 is missing or damaged");
  }

  @Test
  void aTruncationThatACrashCutShortIsCompleted() throws IOException {
    new SyncMark(mark).update(10);
    Path cut = directory.resolve("log_10-11");
    byte[] bytes = Files.readAllBytes(cut);
    int header = 8;
    Files.write(cut, Arrays.copyOf(bytes, header + (bytes.length - header) / 2));
    Files.delete(directory.resolve("log_12-12"));

    assertStartsWith(TermIndex.valueOf(2, 10));
    assertThat(accepts(ratis, entries(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 5))).isTrue();
    ratis.close();
    assertStartsWith(TermIndex.valueOf(5, 11));
  }

  @Test
  void aLogThatALeaderHasShortenedIsWhole() throws IOException {
    try (Ratis earlier = startRatis()) {
      assertThat(accepts(earlier, entries(1, 5))).isTrue();
    }

    assertStartsWith(TermIndex.valueOf(5, 1));
  }

  @Test
  void aDamagedMarkIsRefused() throws IOException {
    byte[] bytes = Files.readAllBytes(mark);
    bytes[7] ^= 4;
    Files.write(mark, bytes);

    assertThatThrownBy(this::startRatis).hasMessageContaining("synced is damaged");
  }

  @Test
  void aTermBehindTheLogsIsRaised() throws IOException {
    Files.write(directory.resolve("raft-meta"), List.of("term=2", "votedFor="));

    assertStartsWith(TermIndex.valueOf(4, 13));
    assertThat(ratis.role().term()).isEqualTo(4);
  }

  private void assertStartsWith(TermIndex lastEntry) throws IOException {
    ratis = startRatis();
    assertThat(ratis.lastEntry()).isEqualTo(lastEntry);
  }
}
