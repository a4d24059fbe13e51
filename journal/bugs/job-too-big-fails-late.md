# A job that can never fit failed late

**Found by** the fault `job-too-big`, which allows the job 60 s. It failed in about four runs of ten on a busy machine.

**How it showed.** Eleven seconds after other clients' writes were first refused, the job with no reduces had three failed attempts, and nine that still ran.

**Cause.** I logged the workers' room and the arbiter's view each second, on six busy cores and with no start-up cache. The command took 7 s to submit the job, and the job 48 s to fill the disks, with the cores all in use.
The first attempt failed 5 s later. From there on, four things delayed the verdict. The trace shows the first two, and the others come from reading.

- The scheduler knew nothing of what running attempts had written. The job counted as holding 0 MiB of the 800 that it had. One refused attempt showed under 1% of the disks, which excuses a job.
- The verdict needed a second refusal 5 s after the first. Each try takes seconds to be refused, and longer while other jobs return crumbs of room.
- Any attempt that still ran on a worker that had not refused spared the job, though blocks are refused for all workers.
- A write whose pipelines kept breaking on full disks ended as a fault of the cluster, which is no refusal.

**Fix.** An attempt's progress says how much output it has written, and how long it has lacked room. A refusal of blocks stands while the ledgers show no room for three copies of what that attempt had written.
While it stands, the job's time runs, from the start of the writer's wait, and other attempts don't spare it. Pipelines that break on full disks end as a lack of space.

**That was not enough:** one run of two still failed. Other jobs returned crumbs of room, on which the writers lived for 10 s with no refusal. And attempts that had been stopped took a third of the job's bytes out of its account.
So writers that keep waiting now count as a refusal, if the ledgers show no such room and the trash is giving none. A task counts with the most that any of its attempts wrote. A wait also shows in the job's status.

**Tests.** `SpaceTest.oneRefusalOfBlocksSpeaksForTheAttemptsThatStillWrite` and the five after it, and `WriteTest.pipelinesThatBreakOnFullDisksAreALackOfSpace`.

**Runs after the fix,** on six cores that other work shared.

| Load of the machine | No reduces | Six reduces | |
|---|---|---|---|
| About 165, twice | No end in 60 s | 43 and 35 s | The disks were never full |
| 286 | No end in 60 s | 35 s | The disks were never full |
| 224 | No end in 60 s | No end in 60 s | The disks were never full. The shuffle shrank again and again, perhaps as its maps gave way to small jobs |
| 197 | 46 s | 23 s | Passed. The first job failed 4 s after the disks were full |
| 133 | 46 s | 25 s | Passed |

On `d0af3120`, ten runs of ten passed, two at a time on 32 cores. With the return of its space, the job without reduces took 45, 46, 27, 36, 38, 38, 40, 40, 40 and 38 s. The other took 16 to 28 s.

**Wrong guesses.** The hundreds of broken pipelines looked like the cause, and so did heads that lend open blocks on full workers. In the log that I read, the broken blocks were mostly new, and placed on figures a second old. I left the lending alone.

**Cost.** Two numbers in each report of progress. The time to fill the disks is unchanged, so a machine that can't write 900 MiB in small blocks within about 50 s still fails this fault.
