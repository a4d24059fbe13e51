package roost.web;

import static roost.web.Scrape.flag;

import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import roost.wire.JobProblems;
import roost.wire.SpaceUses;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.proto.Locality;
import roost.wire.proto.Usage;

/** The metrics of jobs. */
final class JobMetrics {
  private static final int MOST_NAMED_JOBS = 10;

  private final Scrape scrape;

  JobMetrics(Scrape scrape) {
    this.scrape = scrape;
  }

  void add(JobList list, Instant now) {
    addSums(list.getJobsList(), now);
    addLabels(LabelledJobs.among(list.getJobsList()), now.toEpochMilli());
    addUsage(list.getEndedUsage());
  }

  /** Jobs are mostly summed up, as a label for each would grow without bound. */
  private void addSums(List<JobRecord> jobs, Instant now) {
    List<JobRecord> running = inState(jobs, JobState.RUNNING);
    long oldest =
        running.stream().mapToLong(JobRecord::getSubmittedMillis).min().orElse(Long.MAX_VALUE);
    scrape.gauge("jobs_running", "Jobs that have not ended.", running.size());
    scrape.gauge(
        "job_oldest_age_seconds",
        "How long the oldest has run.",
        Math.max(0, now.toEpochMilli() - oldest) / 1e3);
    scrape.gauge(
        "attempts_running",
        "Attempts that running jobs have on workers.",
        running.stream().mapToInt(job -> job.getReport().getAttemptsRunning()).sum());
    scrape.gauge(
        "attempts_failed",
        "Attempts of running jobs that have failed.",
        running.stream().mapToInt(job -> job.getReport().getAttemptsFailed()).sum());
    scrape
        .each(
            running.stream()
                .sorted(
                    Comparator.comparingLong(job -> -SpaceUses.total(job.getReport().getSpace())))
                .limit(MOST_NAMED_JOBS)
                .toList(),
            job -> Labels.of("id", "" + job.getId(), "owner", job.getOwner()))
        .spaceGauge(
            "job_space_bytes",
            "Space that the running jobs with most of it hold.",
            job -> job.getReport().getSpace());
    Map<String, Integer> attempts = new TreeMap<>();
    running.forEach(
        job -> attempts.merge(job.getOwner(), job.getReport().getAttemptsRunning(), Integer::sum));
    scrape
        .each(List.copyOf(attempts.entrySet()), owner -> Labels.of("owner", owner.getKey()))
        .gauge(
            "owner_attempts_running",
            "Attempts that an owner's jobs have on workers.",
            Map.Entry::getValue);
    scrape
        .each(
            List.of(JobState.SUCCEEDED, JobState.FAILED, JobState.CANCELLED),
            state -> Labels.of("state", state.name().toLowerCase(Locale.ROOT)))
        .gauge(
            "job_last_end_timestamp_seconds",
            "When a job last ended so. 0 if no listed job did.",
            state ->
                inState(jobs, state).stream().mapToLong(JobRecord::getEndedMillis).max().orElse(0)
                    / 1e3);
  }

  private void addLabels(List<LabelledJobs> labels, long now) {
    var all = scrape.each(labels, JobMetrics::nameOf);
    all.gauge(
        "label_running", "Jobs of a label that have not ended.", each -> (double) each.running());
    all.gauge(
        "label_success_age_seconds",
        "The time since one last succeeded, or else since the first began.",
        each -> Math.max(0, now - each.withoutSuccessSinceMillis()) / 1e3);
    of(labels, LabelledJobs::lastEnded)
        .gauge(
            "label_failed",
            "1 if the last one to end failed.",
            job -> flag(job.getState() == JobState.FAILED));
    of(labels, LabelledJobs::lastSuccess)
        .gauge(
            "label_problems",
            "How many files the last successful one left out, if it was an import.",
            job -> (double) JobProblems.in(job.getReport()));
    of(labels, LabelledJobs::lastSuccess)
        .gauge(
            "label_duration_seconds",
            "How long the last successful one took.",
            job -> (job.getEndedMillis() - job.getSubmittedMillis()) / 1e3);
    of(labels, each -> each.mostPressed(now).filter(JobRecord::hasExpectedEnd))
        .gauge(
            "label_expected_end_timestamp_seconds",
            "When the running one is expected to end.",
            job -> job.getExpectedEnd().getMillis() / 1e3);
    of(labels, each -> each.mostPressed(now).filter(job -> job.getSpec().getDeadlineMillis() != 0))
        .gauge(
            "label_spare_seconds",
            "The time from its expected end to its deadline. Negative if it will be late.",
            job -> LabelledJobs.spareMillis(job, now) / 1e3);
  }

  private Scrape.Each<JobRecord> of(
      List<LabelledJobs> labels, Function<LabelledJobs, Optional<JobRecord>> choice) {
    return scrape.each(
        labels.stream().flatMap(each -> choice.apply(each).stream()).toList(),
        job -> nameOf(new LabelledJobs(List.of(job))));
  }

  private static Labels nameOf(LabelledJobs jobs) {
    return Labels.of("owner", jobs.owner(), "label", jobs.label());
  }

  /** Only ended jobs count, since a running one's figures may fall when the leader changes. */
  private void addUsage(Usage usage) {
    Locality input = usage.getInput();
    scrape.counter(
        "job_input_bytes",
        "Input of ended jobs, by where it came from.",
        "source",
        Map.of(
            "local", input.getLocal(),
            "rack", input.getRack(),
            "remote", input.getRemote(),
            "reused", usage.getReusedInput()));
    scrape.counter(
        "job_traffic_bytes",
        "Other bytes that ended jobs moved.",
        "kind",
        Map.of(
            "shuffle", usage.getShuffleBytes(),
            "cross_rack_shuffle", usage.getCrossRackShuffle(),
            "cross_rack_reference", usage.getCrossRackReference(),
            "cross_rack_output", usage.getCrossRackOutput()));
  }

  private static List<JobRecord> inState(List<JobRecord> jobs, JobState state) {
    return jobs.stream().filter(job -> job.getState() == state).toList();
  }
}
