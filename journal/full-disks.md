# Jobs and full disks

[The ledger](space-ledger.md) has since replaced the estimates here. The rule of shares remains.

**Problem.** A write that found no room was the cluster's fault, and was retried without limit. A job of 4 GB on 600 MiB of disks failed 1,975 times, and kept
them so full that a `put` of 3 bytes was refused. But a job that meets disks which others have filled should wait, as it does for any other fault.

**What tells the two apart.** Not the refusal, which is the same. Not the job's results either: in that case hardly an attempt finishes, and the disks are full of
what failed ones left. So a failure for space says how much the attempt had written, and a full home says how much it holds. The job's own bytes are its results,
its finished maps' output, and the largest failure for each of a worker's slots, times their copies.

| Rule | Why not |
|---|---|
| Fail after N refusals | Fails a small job beside someone else's large one |
| Fail if the job's projected size exceeds the disks | A job that needs 20% on disks that are 85% full takes the rest, and waits with it for ever |
| Fail if there was room when it started | Another job may have filled them since |
| **By its share of the disks** | Chosen: a job may wait only while it holds little that others need |

At first a tenth failed after 5 s, a hundredth after 30 s, and less never. These are a judgement. The second was ten minutes at first, for which a job that found the disks
93% full kept everybody from writing. Workers on one host count as one disk, as a local cluster's would
otherwise hide a job twelve times over.

**A wrong first version** counted the shuffle from the job's usage, which includes every failed attempt. It told a user that the job held 8,617 MiB of 600, and
would in time have failed a small job that should wait.

**Measured** on three workers with 200 MiB each, on a busy machine: the job with too much output failed after 15 s and 84 attempts, and the one with too much shuffle after 14 s and 40.

## A cliff at a tenth
`job-too-big` then failed in CI: the job had not ended after 60 s. It held about 9.7% of the disks (twelve slots of 32 MB, three copies, of 12 GB), so it fell on either side of the tenth by chance.
Below it, the 30 s began only at a task's third refusal, and each refusal could follow a long wait inside the client for purged files' space. Runs that passed took 39 to 42 s, and I had not asked why so long.

Now the wait is 30 s × a hundredth ÷ the share, and 5 s at least, from the task's first refusal. A task that writes files needs two refusals, since one already speaks for every worker.
The fault was unchanged at this point. I took the cliff for the whole cause, and was wrong: [the fault also left twice the room that it meant to](fault-runner.md), and was changed later. On a host at a load of 127, the job failed 9 s after the disks were full, which itself took 31 s. The job with reduces took 15 to 20 s in all, where it had taken 39.

One run of four rounds of the three space faults failed on stalled writes. Each was a `roost` command that had begun to rebuild, because I had updated the checkout under the run.
