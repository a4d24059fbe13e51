package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.consensus.admission.History;
import roost.consensus.storage.MemberFolder;
import roost.wire.proto.LogPosition;

class HistoryFileTest implements Engine.Listener {
  private static final LogPosition LAST = LogPosition.newBuilder().setTerm(1).setIndex(9).build();

  @TempDir Path root;
  private HistoryFile file;

  @BeforeEach
  void start() throws IOException {
    file = open();
  }

  @Test
  void theEndOfAnElectionIsNoFailureOfTheDisk() throws IOException {
    Thread.currentThread().interrupt();
    try {
      file.begin(2, LAST, History.Kind.FULL);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }

    assertThat(file.get().starts()).hasSize(1);
    assertThat(open().get()).isEqualTo(file.get());
  }

  @Test
  void theNextElectionTakesTheStartThatWasSavedTooLate() throws IOException {
    file.begin(2, LAST, History.Kind.FULL);
    History saved = file.get();

    file.begin(3, LAST, History.Kind.FULL);

    assertThat(file.get()).isEqualTo(saved);
  }

  @Test
  void aRecoveryALongerLogOrARestartGetsAMarkOfItsOwn() throws IOException {
    LogPosition later = LogPosition.newBuilder().setTerm(3).setIndex(10).build();
    file.begin(2, LAST, History.Kind.FULL);
    long first = file.get().mark();
    file.begin(3, LAST, History.Kind.FORCED);
    long recovery = file.get().mark();
    file.begin(4, later, History.Kind.FORCED);
    HistoryFile restarted = open();
    restarted.begin(5, later, History.Kind.FORCED);

    assertThat(new long[] {first, recovery, file.get().mark(), restarted.get().mark()})
        .doesNotHaveDuplicates();
  }

  private HistoryFile open() throws IOException {
    return new HistoryFile(new MemberFolder.ReplicaFolder(root), this);
  }

  @Override
  public void roleChanged() {}

  @Override
  public void failed(Throwable cause) {
    throw new AssertionError(cause);
  }
}
