package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** A fresh fake cluster for each test, and a client whose own worker is w0. */
@Timeout(60)
abstract class ClusterTestBase {
  @TempDir Path folder;
  FakeCluster cluster;
  RoostClient client;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster(folder);
    client = cluster.client("w0");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  FakeWorker worker(int index) {
    return cluster.workers.get(index);
  }

  static void assertFails(ErrorCode code, String text, ThrowingCallable call) {
    RoostException failure = catchThrowableOfType(RoostException.class, call);
    assertThat(failure).hasMessageContaining(text);
    assertThat(failure.code()).isEqualTo(code);
  }
}
