# What a scheduler may forget

**Problem.** The scheduler dies with the metadata leader. Logging every map would put 15,000 entries on a job's path, for outputs that
vanish with their workers anyway. Logging too little loses work, or gives a wrong answer.

**Choice.** Only boundaries and tasks that write output are logged. A map's output is known by its task and digest, and workers report
theirs when they attach. One reconciliation serves a broken connection, a restarted worker, a worker given up too soon and a new
scheduler, so the rare case runs the common case's code.

**Cases that this did not cover at first sight**, found while designing it:
- A finisher needs the maps' counters. If all reduces are recorded and the whole cluster restarts, no one holds a map. So a recorded
  reduce carries the totals of the maps that it read (`Handover`), and without them the maps run again.
- A map that is lost while the reducers finish anyway must stay in the counters. Totals are fixed when the maps' digest is.
- Workers repeat their results after attaching. A result that was recorded and then replaced has lost its bytes, so it is never taken back.
- Nothing says which results a running finisher was given, so it is never adopted.

**A correction.** The first version waited 3 s from its own start for workers to attach. After a restart of the whole cluster that can
pass before any worker is up, and the first to attach would become home to every partition. It now waits until all holders are there, or
until no new worker has come for 2 s. This was found by reading the code, not by a test.

## Evidence

`RandomFaultsTest` runs jobs through pauses, restarts, broken sessions, lost outputs, sealed blocks, lost replies, failovers and maps with
random output. 12,000 seeds passed, and found no bug. To see whether they could, nine defects were planted:

| Defect | First seed to catch it |
|---|---|
| End the job before its results are recorded | 0 |
| Keep a finisher's result after a reduce is undone | 0 |
| Take the maps' counters as they are now | 3 |
| Ignore a rerun's new digest | 4 |
| Keep the reduces of an old digest | 6 |
| Trust recorded reduces with mixed digests | 42 |
| Give lost maps no lane of their own | 43 |
| Adopt an earlier finisher | 111 |
| Take back a replaced result | None in 1,500; it now has a scripted test |

On a real cluster (12 workers, 8 MiB/s disks, a 766 MB scan in 260 maps, one run each, on a machine busy with other work), all of these
gave the same bytes:

| Run | Seconds |
|---|---|
| Clean | 9.6 |
| A worker stopped after about 6 s | 9.8 |
| The leader killed after 5 s; 151 maps taken over | 10.5 |
| The leader stopped after 5 s; 149 maps taken over | 11.0 |
| The whole cluster stopped and started | 21.9 |

A streaming job with random keys had two workers killed after 3 s. Five maps ran again, and each of its 480,000 lines came out once.
