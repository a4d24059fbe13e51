package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import roost.client.jobs.JobClient;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;

class JobListTest extends ClusterTestBase {
  @Test
  void itEndsThoughNewJobsComeAsFastAsItAsks() throws IOException {
    cluster.meta.server.handle(
        SchedulerMethods.JOB_REPORTS,
        request ->
            JobList.newBuilder()
                .addJobs(JobRecord.newBuilder().setId(request.getAfterJob() + 1))
                .setLast(request.getAfterJob() > 0)
                .build());

    assertThat(new JobClient(client).list()).extracting(JobRecord::getId).containsExactly(1L, 2L);
  }
}
