# One count of copies, and one gate

## The problem

Testers lost files with two failures, and with none, in three ways: [a dismissed stand-in](bugs/restarted-stand-in-dismissed.md), [a swap](bugs/swap-dropped-third-copy.md) and [one rack](bugs/stand-ins-in-one-rack.md).
Each decision had its own rule for what a copy is worth. Four classes filtered the same counts differently, a swap didn't count at all, and a former member deleted its copy if one other existed.

## The options

| Option | Verdict |
|---|---|
| Let stand-ins report "unverified" apart from "absent" | Not built. It protects only once the workers are upgraded. And "absent" can't be trusted either: a worker that lacks a block may have all of it but one frame, or have it on a disk that is away |
| Check the steps as the log applies them | Not possible: reports are not in the log |
| **Know only what is present, and ignore what the leaver says** | Chosen. `Keepers.canSpare` asks whether three dependable machines have the block without the leaver. It needs no new message, so the first upgraded leader protects the cluster |

`Round` makes every step, and asks the gate for a swap, a release of standbys and a dismissal. Manifests ask it for a former member's deletion, and `Departures` for the end of a drain.
A cancelled joiner passes no gate in the log, since its copies never counted. It keeps them by the manifest's rule, and is brought back if they are the last.

A swap that fails the gate still happens, and keeps the leaver as a standby. Putting it off would leave the joiner's copy uncounted. Standbys exist in format 6 too.

## What it costs

- With two dead holders, the first one now stands by, and standbys leave only after the holders have verified the group. That reading would have competed with the second joiner, so holders now put it off until no move is under way.
- During a repair every block is scarce, so a stand-in's manifest would have listed the whole group. A stand-in now says when it has no file outside its parts, and gets only those. It can't delete on such a manifest: the first sighting of another file changes its next request.

## Why the simulation missed it

Its workers did run the product's `GroupState`. But:

- A block took 5 ms to verify, and a report left after 20 ms. So a restarted stand-in hardly ever reported a block as unverified, and a refill ended before the next fault.
- Workers lost whole folders, never one disk of several. So two holders rarely lacked different blocks.
- The only check was that some copy is left. A wrong step showed only if two more faults followed it at once, and no wound was allowed while a joiner was at work.

It now has slow mends, lost disks and a restart of the last stand-in. `Decisions` counts the copies on the disks around every step, so a wrong one fails the seed by itself. It excuses only what the leader could not know: damage that a file's length hides, and a disk that was replaced just before the decision.

With the old rules planted, 2 of 50 seeds fail for a swap that drops a live holder's third copy, and 2 of 50 for the dismissed stand-in. One of the latter showed a slip in the fix itself: a former member that stood in again kept its old delete delay.
Without the rule for racks, 4 of 60 fail.
`no-repair-sync`, of which a power cut shows only a part, now fails `ReconcileTest.aRepairedFileIsItselfSyncedBeforeItCounts`.
The new faults also found [a job that hung](bugs/home-never-said-ready.md).

## On real processes

One run each, on four cores of a very busy machine. The testers' four scripts hold, and `--deaths` does too. A cluster of `82908b40` lost 27 of 366 blocks and all six files by an orderly restart. Seven seconds after only its metadata nodes were upgraded, `fsck` was healthy, and all files were then read.

## Not fixed: a loss of metadata whose witnesses all stay away

If all five metadata nodes lose their last second, and its witnesses stay away for the lease and the delete delay, the holders free those bytes. Two ideas were weighed, and neither was built.
Holding deletion until every worker has reported lets one dead worker stop all purges after each election, and a limit on that wait only moves the window. Taking a holder of each block as the witness would close it, since a worker reports before it deletes. But saves that share one call today would need one for each group.
