# The fault runner

**Problem.** Each module had tests against fakes written by its author. Nothing checked the promises end to end, under load, from
outside. The list of promises was drawn up from the requirements and the manual before any product source was read, and the checker
knows nothing of blocks, groups or digests.

## Decisions

| Question | Chosen | Instead of, and why |
|---|---|---|
| Partitions | A network namespace for each node, and nftables | TCP relays would need no root, but workers advertise one address to all peers, and a relay acknowledges what it drops. Neither was built as a trial |
| Disks | ext4 on a loop device for each node | It gives a full disk, a hung one (`fsfreeze`) and a power cut (the shutdown ioctl) by one mechanism. The images are in memory, so that other users of the host's disk can't fail a check of progress |
| Slow links | Packet loss, and stopping processes in a duty cycle | This kernel has no netem |
| Linearizability | A sweep that keeps every world that explains the past | It names the first call that can't be explained. Calls of unknown outcome never end and multiply the worlds, so clients move to new areas every 15 s |
| A job's output | One "file" in the same model, whose content is a summary | All-or-nothing, one winner and "exit 5 left nothing" then need no code of their own |
| Progress | A tolerable fault is held until service is seen, for at most 60 s more | A fixed length would be too short on a busy host and wasteful on an idle one |

## Bugs found

No run lost, doubled or changed data, or gave a stale answer. All that was found concerns progress.

| Seed, fault | What was seen | Cause | Fix and test |
|---|---|---|---|
| 4, `stall-disk` | Reads waited 67 s, until the disk thawed, though two other holders were well | A read books its time in the disk's budget, a mapped file on that disk. The store showed life while booking, so no reader hedged. This was inferred from the code and the logs, not from a thread dump | Booking is silent, like the read itself. `HungDiskTest` |
| 4, `stall-disk` | Write after write took 20 s | The worker still reported free space, so it kept getting blocks | A disk with an operation stuck for 20 s reports none. `HungDiskTest` |
| 4, `partition-rack` | A read took 66 s and failed, though its client could reach all three holders at the start | The client's own worker was cut off, and showed life while it timed out on one source after another. By then the file had been removed | After 5 s without bytes the client also asks the holders. `ReadTest` |
| 2 and 3, `flip-blocks` | Two scans failed: "Tasks must not change references" | Damage to a staged reference was blamed on the task, and used up its four tries | If size and time are unchanged, the disk is blamed. `StagingCacheTest`, `SupervisorTest` |
| 3, `power-cut` | No service for 86 s, with 44 s between the election and the first answer | The state was flushed only when the log was trimmed, so the leader replayed all 12,000 entries, on a host with a load of about 300. Up to 100,000 were possible. It broke no check | The state is flushed every 10 s. `TrimmerTest` |

**One fault was wrong too.** The flip changed the file's modification time, which rot does not, and which Roost can't tell from a
task's write. It now restores the time. That is harder to notice, since only the checksum shows it, and no check changed. The old code
blamed the task either way.

## Runs

All ran on a shared 32-core host. The first eight had a load of 100 to 590, at which a metadata node took up to 30 s to start.
Seeds 7101 to 7106 were new, and were run three at a time, once each, by someone who wrote none of the code. 5a00ac1 has the final
product code, with reuse on. Every run is listed.

| Seed | Code | Faults | Minutes | Calls | Jobs that succeeded | Result |
|---|---|---|---|---|---|---|
| 1 | First runner | 3 | 2 | 2,310 | 8 | Passed |
| 2 | Before the fixes | All 31 | 24 | 103,628 | 295 | Failed: the damaged reference; the host's stall |
| 3 | Before the fixes | All 31 | 23 | 96,455 | 293 | Failed: the damaged reference; the host's stall |
| 4 | Before the fixes | All 31 | 22 | 76,898 | 243 | Failed: `stall-disk`, `partition-rack`; the host's stall |
| 4 | With the fixes | The four that found bugs, twice | 4 | 9,247 | 28 | Passed |
| 5 | 80f4764 | All 35 | 21 | 65,002 | 177 | Failed one check: a paused node was ended from outside |
| 6 | 80f4764, nine workers | 12 of 35 | 13 | 16,765 | 62 | Stopped for lack of time, so without its audit. No other violation |
| 1 | 829dd21 | CI's ten | 3 | 13,655 | 54 | Passed |
| 5 | 18691eb | All 35 | 8 | 82,736 | 227 | Passed |
| 7101 | 5a00ac1 | 12 | 4 | 27,284 | 85 | Passed |
| 7102 | 5a00ac1 | 12 | 3 | 17,466 | 60 | Passed |
| 7103 | 5a00ac1 | 13. These three runs share out all 35, and each has `flip-blocks` | 4 | 15,220 | 69 | Passed |
| 7104 | 5a00ac1 | All 35 | 10 | 72,090 | 281 | Passed |
| 7105 | 5a00ac1 | All 35 | 10 | 86,148 | 311 | Passed |
| 7106 | 5a00ac1 | All 35 | 10 | 68,746 | 255 | Passed |

**Reuse under faults.** In seeds 7101 to 7106, at least 105 of the 163 scans that succeeded reported reused input. `flip-blocks` damaged
148 kept files, from 0 to 60 a run. In the four runs whose scans were reusing by then, the next scans reused less and gave the same bytes.
No read or listing ended in an error. [Changes to tests](changed-tests.md) were reviewed too.

**The host's stall.** Other work, and these three runs' spills, exhausted the host's memory. All three records have the same gap of 108 s,
during `flip-shuffle`, which they drew first by chance. That fault passed in seed 5.

**The node that exited.** In seed 5 the paused leader woke 7 s early and ended without a word, at the instant when the shell that had
started the run in the background exited. A ninth run repeated that on purpose: as its shell exited, exactly the two paused nodes
vanished. So it is not Roost's doing, and the check is unchanged. Keep the shell open.

## Planted defects

| Defect | Caught by |
|---|---|
| `two-attempts` | `JOB_OUTPUT`: a job succeeded with 59,955 of its 60,000 records |
| `stale-read` | `ONE_ORDER`: a job's output was not found after it had appeared. The first two forms of the patch did not compile |
| `two-copies` | `RECOVERY`: 12 blocks were missing after `destroy-pair`; and `PROGRESS`. This was read with `bin/faults check`. The run was stopped while it waited out its remaining limits, so `faults/plant` gave no verdict then. It did at 30fbe20: 13 blocks were missing |
| `no-log-sync` | `ONE_ORDER`, by `faults/plant` at 30fbe20 |
| `no-block-sync`, `no-repair-sync` | `RECOVERY`, by `faults/plant` at 30fbe20: files could not be read back; `fsck` stayed unhealthy. These take 10 to 13 minutes, waiting for a recovery that can't come |

## The second check

The check was repeated after several disks, draining, TLS and the new shuffle had come, again by someone who wrote none of them. Each promise in
the requirements and the manual was set against the record or test that shows it, which gave [the table of guarantees](../docs/guarantees.md).

| Gap | What was done |
|---|---|
| No `import` ran | A client imports all the time. An import is many steps, so it got four rules of its own. As 40 concurrent writes it would have multiplied the search's worlds |
| A spill met only a flipped bit, with one reducer | `kill-in-spill` |
| Second disks met only their own loss | `two-disks` |
| A drain met only the leader's death. `drain-and-refill` was said to strike during rebalancing, but the first new write ends its wait | `drain-in-storm`, which waits for groups to move |
| Relays need eight sources in a rack, and the rules for wide jobs 65 workers | One run on a scratch copy, with `RelayPlan.FEWEST_SOURCES` at 2 and `Homes.WIDE` at 4. Its relays served 1,453 requests. It is not automated |

**One bug was found**, by the first run: [repair starved beside light jobs](io-scheduler.md#light-jobs). It had passed its own tests and its benchmark. No
limit of the runner changed.

All runs had 22 cores of a shared host, at a load of 40 to 110. Every run is listed.

| Seed | Code | Faults | Minutes | Calls | Jobs that succeeded | Imports | Result |
|---|---|---|---|---|---|---|---|
| 9101 | 9afd8d0 | 26 of 39 | 18 | 169,527 | 457 | | **Failed** `RECOVERY` in `lose-disk`, and was stopped there. No other violation |
| 9101 | The fix, before it became bec0080 | `jump-clocks`, `lose-disk` and the three new ones | 5 | 24,450 | 58 | 36 | Passed |
| 9102 | The same, with lowered thresholds and nine workers | 21 | 9 | 43,012 | 107 | 57 | Passed |
| 9201 | 18bbafe | All 42 | 25 | 186,732 | 463 | 254 | Passed |
| 9202 | 18bbafe | All 42 | 25 | 174,713 | 429 | 248 | Passed |
| 9203 | 5be6671 | 21 | 9 | 79,893 | 203 | 119 | Passed |
| 9204 | 5be6671 | The other 21 | 10 | 72,779 | 180 | 110 | Passed |

A third whole run, and `faults/plant`, did not fit in the time. The slowest healing after the fix took 60 s of the 120 allowed.

**Simulation.** At 18bbafe, 3,000 new cluster seeds and 100,000 new admission seeds passed, and all 16 planted defects were caught. Two of the
admission defects show in only 1 of 3,000 seeds. At 5be6671, 1,000 more cluster seeds passed.

### The planted defects, again

`faults/plant` ran each once at 01bf768, all at the same time and beside the test suite.

| Defect | Result |
|---|---|
| `no-block-sync`, `no-log-sync`, `no-repair-sync`, `stale-read` | Caught by the expected check |
| `two-attempts` | **`faults/plant` says not caught.** The run did fail, but by `PROGRESS` and `RECOVERY` rather than `JOB_OUTPUT`: two jobs never ended. Workers now get only amendments while the digest stands, so the patch probably leaves reducers waiting for an output that is gone. That is not confirmed. The patch needs a form that gives a wrong output again; its pattern was left alone |
| `two-copies` | No verdict: it was stopped after 15 minutes |

## The third check

After the pulled shuffle and kept runs, someone who wrote neither read the shuffle, the runner's ends of it and the scheduler's tracking, and then ran
faults. The runner's scan had never met a changed input, so it got `later-nights`.

| Found by reading | Shown by | Outcome |
|---|---|---|
| A kept output was saved without its claims. If its source restarted during the job, and a home then asked for it, all that the map had adopted was left out, with no error | A test gave the reducers 1,500 of 46,500 records | Fixed in af7b673. `KeptShuffleTest` |
| A worker that froze while it read partitions from their home kept the memory of those merges, and later jobs hung there | A test hung for its 60 s | Fixed in af7b673. `KeptShuffleTest`, `ShuffleTest` |
| A small job's merge waited for a large job's reducers | Not reproduced | Small merges got a share of their own in 543938e |
| Each night added an output for each map, for good | Not reproduced | A map adopts from about 40 at most |
| A log that had wholly left memory was never synced | Not reproduced | Fixed in af7b673 |

**No fault run met either of the first two**, though two runs below had both bugs. Each needs three things at once, and the simulation's model of a kept
output has no saved form. So passing runs say little about such cases.

The host had 32 cores, at a load of 30 to 150. Every run is listed, but for one that was stopped before its first fault, since it had the wrong code.

| Seed | Product code | Faults | Minutes | Calls | Jobs that succeeded | Result |
|---|---|---|---|---|---|---|
| 9101 | c7b0455 | 16: kills, pauses, folders, power cuts, flips, `spoil-kept`, `stall-disk`, `flap`, `jump-clocks` | 8 | 59,204 | 130 | Passed |
| 31001 | 2ba3907 | `later-nights`, in a first form: a shuffle of 32 MB, with 4 or 64 MiB | 7 | 39,807 | 127 | Passed |
| 31002 | 543938e | `later-nights` | 9 | 76,437 | 194 | Passed |
| 31003 | e4ee613 | 26: cuts, storms, destroyed machines, full and lost disks, power cuts, a drain, `recover` and others | 10 | 97,271 | 232 | Passed |

That is 42 of the 51 faults, once each and not on one build. Left out for time: `pause-long`, `long-stall`, `full-uplinks`, `job-too-big`,
`leader-without-clients`, `drain-in-storm`, `rolling-restart`, `two-disks` and `power-cut-after-repair`. Seed 9101 had been used before, with other faults.
The seven nights of seed 31002 took 3 to 15 s a scan, and 46 s through the power cut. Each marked file was gone by the last night.

Two defects were planted on 543938e or later. Each run was stopped at its first violation and read with `bin/faults check`, so `faults/plant` gave no verdict.
The other five were not run.

| Defect | Result |
|---|---|
| `two-attempts`, in a new form: all attempts have one digest | `JOB_OUTPUT`: 60,070 records for 60,000 |
| `stale-cells`, new | `JOBS_SURVIVE` on the first later night, since the scan met records whose header no map had posted. `JOB_OUTPUT` of a routine scan. Its pattern was widened to the first after that run |

## The fourth check

A model that wrote none of the product read the code for ids, receipts, the trash and owners, and ran the faults all the while, as the last changes came in.

**By reading,** no way to lose confirmed data or to give wrong bytes was found in ids, receipts or owners. The trash had one: a leader whose clock was a day or more
behind took every removal for one from the future, and purged it at once. It now waits a day (`TrashKeeperTest`). A clock that leaps ahead still empties the trash, since that looks
like a cluster that was off. The same reading passed the planner's memory of unchanged folders, in which another then found a fault during upgrades. A run of `OwnersModelTest`
on 3,000 new seeds did not end in the time given, and has no result. [Pings](library-assumptions.md#after-0058348) had a bug too.

**Margins, and not only verdicts.** A run that passes by half a second fails on another day, so each record's longest call and reruns were set against its fault's limits.

| Seen | Cause | Change |
|---|---|---|
| `rack-without-racks` held a write for 5.6 to 9.5 s of 10, in eleven tries | A writer went back to a head that the leader had listed as cut off | It asks after one broken pipeline. The longest call then took 2.5 to 7.5 s, in nine |
| 5 to 8.2 s for a dozen seconds more, on a later build | Heads had begun to open one block at a time. The leader held each request that blamed a needed worker for a second, and those added up | A request says how old its blame is, so reports since then count. With only the head's wait counted: 5.0 to 8.6 s in six. With the writer's too: about 5 s |
| `flip-blocks` reran 130 and 150% of a scan's maps | A map gave up one damaged source at a time | It now adopts nothing when it runs again, and the bound is back at 100% from 200 |
| `job-too-big` took 56 s of 60 with `bin/test`'s seed, and then failed. In other orders it took 27 s | It follows `map-without-holders`, whose purged file gave back 801 MiB after the disks had been filled | The fault [waits for that](changed-tests.md#after-the-third-check) |

I first blamed the 56 s on the leader's waits. Three runs of 27 s after that fix seemed to agree, but they had another order.
The loads differed between these runs, so the seconds only guide.

The host had 32 cores, at a load of 50 to 190. Every run is listed.

| Seed | Code | Faults | Minutes | Calls | Jobs that succeeded | Result |
|---|---|---|---|---|---|---|
| 1 | 4d32567 | `bin/test`'s, but for `job-too-big` | 10 | 46,071 | 128 | Passed |
| 41001 | 4d32567 | The other eight that the third check left out | 13 | 62,914 | 189 | **Failed** in `two-disks`: writes were refused while all six workers restarted. The test was wrong |
| 41002 | 29a5541 | `long-queues` twice, `later-nights` | 12 | 69,717 | 238 | **Failed** only `long-queues`' first check of itself: a queue of 897 ms did not overflow |
| 41005 | 29a5541 | 18 partial cuts | 8 | 44,216 | 134 | Passed |
| 41002 | 9070d6a | `long-queues` twice, `full-uplinks`, `two-disks` | 6 | 14,748 | 50 | **Failed** only `full-uplinks`' check that queues overflow. `long-queues` had left the workers on CUBIC, and now doesn't |
| 41003 | 9070d6a | `bin/test`'s 18 | 10 | 62,943 | 149 | Passed |
| 41005 | 1d910ac | 12 partial cuts | 5 | 36,098 | 109 | Passed |
| 1 | c3ecbd4 | `bin/test`'s 18 | 12 | 69,130 | 139 | Passed |
| 41005 | 54c9132 | `rack-without-racks` six times, `job-too-big` three | 7 | 39,843 | 106 | Passed |
| 41006 | 856b2ed | `later-nights`, and six more on shuffles, kept files and the leader | 14 | 89,659 | 303 | Passed |
| 1 | 0951622 | The first seven of `bin/test`'s | 8 | 41,211 | 78 | **Failed**: `job-too-big`'s job had not ended after 60 s. Stopped then, without its audit |
| 41007 | f66f49e before a rebase | Cuts, `flap`, `map-without-holders`, `job-too-big`, twice | 9 | 62,994 | 122 | Passed |
| 1 | The same | `bin/test`'s 18 | 11 | 74,948 | 180 | **Failed** in `job-too-big`: two writes were refused within a second of the space's return, before any worker could report it. The test was wrong |

Two of those failures would have failed `bin/test`. Both were in `job-too-big`, and both were met by changing the fault, not the product.
A whole `bin/test` by another had the first as well, at a load of 260.

### On the frozen code

These have the product code of 2c65526. Only the scan's handling of outliers changed afterwards. Four ran at a time, at a load of 90 to 280. The first three share out all 52 faults.

| Seed | Runner | Faults | Minutes | Calls | Jobs that succeeded | Imports | Result |
|---|---|---|---|---|---|---|---|
| 42001 | 2c65526 | 11, with `later-nights` | 21 | 117,670 | 387 | 125 | Passed |
| 42002 | 2c65526 | 19 | 17 | 62,731 | 192 | 68 | Passed |
| 42003 | f198d54 | 22 | 16 | 63,679 | 159 | 74 | Passed |
| 1 | f198d54 | `bin/test`'s 18 | 13 | 62,561 | 138 | 59 | Passed |
| 42004 | df9c31e | `flip-blocks` nine times, `spoil-kept` three | 4 | 31,003 | 118 | 39 | Passed |

Only the last had the bound of 100% on reruns after damage, but no job in any of them reran over 95%. With `bin/test`'s seed that figure has been 95 or 100, so one more rerun for any other cause would fail it.
The longest call under a partial cut took 6.9 s of 10. `long-queues` reached 528 ms here, and 576 ms before.

| Planted defect | Code | Result |
|---|---|---|
| `stale-read` | 7d51a27 | Caught by `ONE_ORDER` |
| `two-attempts` | fbd3a3c | Caught by `JOB_OUTPUT`: 60,040 records for 60,000 |
| `no-block-sync` | 3fa86f0 | Caught by `RECOVERY`: 18 reads failed |
| `no-log-sync` | 2c65526 | Caught by `ONE_ORDER`. At first its patch kept runners from starting, so no fault ran; that is mended |
| `no-repair-sync` | 2c65526 | **Not caught.** Repair now writes its bytes back before it syncs, and the likely reason is that ext4 then saves them with the folder's sync. So no power cut here shows whether repair syncs the file itself |
| `no-repair-sync`, which now skips the write-back too | df9c31e | `RECOVERY`: `fsck` stayed unhealthy |
| `two-copies` | df9c31e | `RECOVERY`: 8 blocks were missing, and 3 reads failed |
| `stale-cells` | df9c31e | Caught by `JOB_OUTPUT` of a night. Others failed outright |

The new `no-repair-sync` and `two-copies` were stopped while they waited out their last limits. `bin/faults check` found the expected violation in each record, but `faults/plant` gave no verdict.

## A job that is too big, and does not fail in time

`bin/test`'s list ran on `1e5f5b7e`, on 16 cores that it shared with the system tests, at a load of about 110. All held but `job-too-big`: its first job had not ended after 60 s.
It did say that the disks were full, and only two of its attempts had been refused by then. I blamed the load, and a run of only `map-without-holders,job-too-big` then passed.

**That guess was wrong.** `bin/test` failed in the same way on `dba79c22`, on a quiet machine. Both times 11 attempts were running and 2 had failed. In the second, workers logged about 30 writes a second that ended for lack of space, for the whole minute,
yet the scheduler did not count the job as stuck at the end. My new guess is that writers keep trying other workers that seem to have room, so that no refusal reaches the scheduler. One worker also logged a new start two seconds into the fault, which is unexplained.
The bug is open. Neither the test nor the product was changed.

## After `3ae707c4`

The 42 faults that `bin/test` lacks ran on a busy machine, most of them on seven or nine cores.

| Code | Faults | Result |
|---|---|---|
| `56b1e9c1` | Ten kills and pauses, with all clients | **Failed.** The checker didn't know that a purge now ends uploads. No other promise was broken |
| `56b1e9c1` | Sixteen, on links, drains, restarts, `recover` and full disks | Passed |
| `b12464cb` | Three runs of power cuts, lost folders, cold starts and damage, two of them with all clients | **Each failed,** when an emptied metadata node did not catch up in two minutes. In the one that was examined, [it was starved](bugs/slow-catch-up.md). The checker found nothing else |
| `de186123` | `kill` and `kill-leader` three times, with all clients | **Failed.** The checker didn't know that Hadoop now makes a file's folder first, nor that the runner itself aborts uploads |
| `de186123` | `stale-majority`, `power-cut-in-repair`, `lose-disk`, `later-nights` | The first three healed. **The last failed:** after its power cut, three workers' disks gave `Input/output error` at every start, and those workers exited with that reason. The kernel's log shows that only eight of the eleven stopped file systems had been released, so the runner mounted three of them again as they were. A dying runner probably held them. `Disk.remount` now waits for that |
| `6f73c380` | `kill` and `kill-leader` four times, with all clients | Passed |
| `6f73c380` | `worker-mtu`, `recover`, `cold-start`, `drain-and-refill` | Passed. On three cores at a load of 100, `worker-mtu` had stalled writes for 17 s, against a limit of 10 |
| That, with the new `Disk.remount` | `power-cut`, `two-disks` | Passed |
| The same | `later-nights` | Its record passes. I had stopped the run before its last checks, of an emptied member and the return of space |

The last five ran on all 32 cores, beside other tests.

The record now has an upload's opening, completion and abort, and Hadoop's create and close, as operations of their own. So the checker also demands that a purge ends exactly the uploads below it. Two faults with all clients are in `bin/test`.

At `56b1e9c1`, the simulation caught 18 of its 19 planted defects. It missed `adopt-a-reduce-of-an-earlier-gatherer`, which now has a case in `GatherTest`. The fault runner's eight were not run.

At `febec4c5`, each of the three public cohorts gave its expected rows when a worker and the leader were killed together as its scan began.

At `bbd6ce75`, the fault runner caught all eight of its planted defects, on six busy cores. At `4916adf2`, `job-too-big` passed twice on seven busy cores. Its first job took 48 and 44 s of the 60 allowed.
