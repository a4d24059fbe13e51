# With 1,000 jobs, `job list` and the metrics didn't answer

An independent tester, a model, submitted 1,000 follow-ups at once. `roost job list` did not end in 55 s, and a scrape gave nothing in 30 s.

**Cause.** A list asked the scheduler's thread for one job's report after another, and waited up to a second for each. Each question queued behind those of the submitters, who ask twice a second.
Ticks were queued whether or not the last one had run, so a slow scheduler also made its own queue longer.

**Fix.** `LiveReports` gathers all questions into rounds. The queue holds one round, and each is followed by a pause of four times its length. A list asks for all its jobs at once, and after a second takes the reports of the last round. The queue holds one tick.

**Tests.** `SchedulerHostTest.aThousandJobsAreListedWithTheirLastReportsWhileTheSchedulerIsBusy` and `LiveReportsTest`.

**Cost.** The leader keeps each running job's last report. While its scheduler is over a second behind, a job shows that older report.
