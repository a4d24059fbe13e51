# One cut cost a call one time-out after another

**Found by** the faults `flap-rack` (21 to 31 s, where 20 are allowed) and `worker-without-workers` (11 s of 10), under load. The second showed again with 16.6 s.

**Causes.** Each lost link takes 3 to 5 s to show, and a call met several.

| The call | What it did | Now |
|---|---|---|
| A write whose head was cut off from all workers | It blamed the second member, and tried the same head again, a moment before the leader knew better | After one break, it leaves a session as soon as the leader names one of its members |
| A small write through such a worker of its own | All five of its tries went there | The third and later ones go to other heads |
| A write whose head's rack was lost, by reading | It tried that head's rack mates, from a list up to 10 s old | Every failure has the list fetched again |
| A read of bytes that had moved or gone, by reading | It waited 30 s for a silent holder, though another had said that it lacked them | It gives that holder 3 s, and asks the leader |

**Tests.** In `WriteTest`: `afterOneBrokenPipelineItLeavesTheNextOnTheLeadersWord`, `aSmallFileLeavesAnOwnWorkerWhoseEveryPipelineStalls` and `triesNoRackMateThatFellSilentWithTheHead`. `ReadTest.doesNotWaitForASilentHolderOnceTheGroupHasMoved`.

**Cost.** For 15 s after a break, a writer with a slow session asks for the list of workers twice a second, or less often on a large cluster. It may leave one session that would have worked. While no rack reaches another, a write now uses up its eleven tries sooner: two long ones failed so in the fault `long-stall`. A slow small write may lie on other workers than the client's own.
