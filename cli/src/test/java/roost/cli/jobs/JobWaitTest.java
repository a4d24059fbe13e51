package roost.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.wire.RoostException;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.rpc.RpcServer;

class JobWaitTest {
  private static final JobRecord RUNNING =
      JobRecord.newBuilder().setState(JobState.RUNNING).setSubmittedMillis(5).build();

  private final AtomicInteger calls = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({"SUCCEEDED, 0", "FAILED, 1", "CANCELLED, 1"})
  void theWaitOutlastsAnOutageAndTellsTheJobsEnd(JobState end, int exitCode) throws IOException {
    assertThat(followThroughAnOutage(RUNNING.toBuilder().setState(end))).isEqualTo(exitCode);
    assertThat(calls).hasValue(3);
  }

  @Test
  void anotherJobThatHasItsIdAfterAnOutageIsNotTakenForIt() {
    var another = RUNNING.toBuilder().setState(JobState.SUCCEEDED).setSubmittedMillis(9);
    assertThatThrownBy(() -> followThroughAnOutage(another))
        .hasMessageContaining("another job has its id");
  }

  private int followThroughAnOutage(JobRecord.Builder afterwards) throws IOException {
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret")) {
      leader.handle(
          SchedulerMethods.JOB_STATUS,
          _ ->
              switch (calls.incrementAndGet()) {
                case 1 -> RUNNING;
                case 2 -> throw new RoostException(ErrorCode.UNAVAILABLE, "No quorum");
                default -> afterwards.build();
              });
      leader.start();
      ClientConfig config = new ClientConfig(List.of(leader.address()), "secret");
      try (RoostClient client = RoostClient.connect(config, null)) {
        return JobWait.follow(new JobClient(client), 1, false);
      }
    }
  }
}
