package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import roost.client.cluster.Workers;
import roost.wire.proto.ErrorCode;

class OwnWorkerTest extends ClusterTestBase {
  @Test
  void aClientOutlivesItsWorkerButAMisspeltOneIsRefused() throws IOException {
    Workers workers = Workers.near(client.meta(), "w5");
    assertThat(workers.own()).isNotNull();

    cluster.workers.removeLast().close();
    workers.forget();

    assertThat(workers.own()).isNull();
    assertFails(ErrorCode.INVALID, "no worker named", Workers.near(client.meta(), "w9")::own);
  }
}
