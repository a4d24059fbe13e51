# With 1,000 jobs, `job list` and the metrics didn't answer

An independent tester, a model, submitted 1,000 follow-ups at once. `roost job list` did not end in 55 s, and a scrape gave nothing in 30 s.

**Cause.** A list asked the scheduler's thread for one job's report after another, and waited up to a second for each. Each question queued behind those of the submitters, who ask twice a second.

**Fix.** `LiveReports` gathers all questions into rounds. The queue holds one round, and each is followed by a pause of four times its length. A list asks for all its jobs at once, and after a second takes the reports of the last round.

That was not enough, and the tester's script showed a second cause. 800 threads stood in `awaitApplied`: every read waits for the entries that are in the log, and hundreds of submissions and of the scheduler's own entries were there at once.
Each of them parsed the index of all running jobs several times. Now a node takes 8 submissions at once, the scheduler has 16 decisions and 8 chronicles in the log at most, and the parsed index is remembered by its bytes. A submitter's poll makes one read where it made two.

**Tests.** `SchedulerHostTest.aThousandJobsAreListedWithTheirLastReportsWhileTheSchedulerIsBusy`, `onlyAFewJobsHaveEntriesInASlowLog` and `LiveReportsTest`.

**Cost.** The leader keeps each running job's last report. While its scheduler is over a second behind, a job shows that older report. A burst of submissions waits at the door, for up to five minutes.
