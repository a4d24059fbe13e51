# What an ended job left in `/tmp` stayed while its analyst ran another

**Found by** independent model testers, and listed as a known issue. That of `/dev/shm` was a lead.

**How it showed.** The files stayed for as long as another job had tasks in that runner, and on full disks a small job failed for them. Those in `/dev/shm` stayed until the runner had been idle for five minutes.

**Cause.** The folders belong to a runner, which served all of an analyst's jobs, so nothing told whose a file was. They were looked at every 2 s, and the next job could come sooner. `/dev/shm` was not looked at.

**Fix.** A runner with folders of its own serves one job at a time. It passes to the next only if all three were seen empty after its last attempt. Otherwise it goes.
Killing a shared runner would have cost the other job its running tasks each time that a neighbour ended.
An independent model tester (`jobs6`) saw that each expected job started a runner, with no bound until the next tick. None now starts ahead of need beside five idle ones.

**Tests.** `RunnerPoolTest.anEndedJobsTemporaryFilesGoWhileAnotherJobRuns`, `onlyATidyRunnerPassesToTheNextJob` and `hundredsOfExpectedJobsStartOnlyAFewRunners`; `SecurityTest.whatAJobLeavesInSharedMemoryGoesWithIt`.

**Cost.** Under `worker.confine=full`, an analyst's jobs that run at once need a JVM each, as two analysts' do.
