package roost.web;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;

/** The listed jobs that one owner gave one label, such as those of a nightly scan. */
record LabelledJobs(List<JobRecord> jobs) {
  static List<LabelledJobs> among(List<JobRecord> all) {
    return all.stream()
        // Earlier releases left a scan's label on Roost's own jobs, which have no owner.
        .filter(job -> !job.getSpec().getLabel().isEmpty() && !job.getOwner().isEmpty())
        .collect(groupingBy(job -> List.of(job.getOwner(), job.getSpec().getLabel())))
        .values()
        .stream()
        .map(LabelledJobs::new)
        .toList();
  }

  String owner() {
    return jobs.getFirst().getOwner();
  }

  String label() {
    return jobs.getFirst().getSpec().getLabel();
  }

  long running() {
    return jobs.stream().filter(job -> job.getState() == JobState.RUNNING).count();
  }

  /** The running job that has least time to spare, or else the oldest. */
  Optional<JobRecord> mostPressed(long nowMillis) {
    return jobs.stream()
        .filter(job -> job.getState() == JobState.RUNNING)
        .min(Comparator.comparingLong(job -> spareMillis(job, nowMillis)));
  }

  static long spareMillis(JobRecord running, long nowMillis) {
    long deadline = running.getSpec().getDeadlineMillis();
    return deadline == 0
        ? Long.MAX_VALUE
        : deadline - Math.max(nowMillis, running.getExpectedEnd().getMillis());
  }

  Optional<JobRecord> lastEnded() {
    return last(job -> job.getState() != JobState.RUNNING);
  }

  Optional<JobRecord> lastSuccess() {
    return last(job -> job.getState() == JobState.SUCCEEDED);
  }

  /** The end of the last success, or else the first submission. */
  long withoutSuccessSinceMillis() {
    return lastSuccess()
        .map(JobRecord::getEndedMillis)
        .orElse(jobs.getFirst().getSubmittedMillis());
  }

  private Optional<JobRecord> last(Predicate<JobRecord> wanted) {
    return jobs.stream().filter(wanted).max(Comparator.comparingLong(JobRecord::getEndedMillis));
  }
}
