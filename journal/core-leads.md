# Leads in storage and consensus that changed no code

Models that read or tested Roost left these. Those that proved to be bugs are in [bugs](bugs/README.md).

## No bug

| Lead | Finding |
|---|---|
| `Relocation` can choose two holders on one machine | It can. The copy on a third machine stands by, and repair spreads the group before that is let go. `fsck` counts machines. `RelocationTest.aStandbyOnAThirdMachineStaysUntilTheHoldersAreOnThree` passed with no change |
| `can-stop` ignores racks | Each group has a holder that is alone in its rack, so hardly a worker could ever stop. The manual now says that the next failure is a machine's |
| The leader's records of forgotten workers have no bound | There is one for each name that a worker ever had, and only a node's secret can add one. Drains and mount points must outlast the forgetting. Read only. Queues [were tried under overload](overload-and-unexplained.md) later |
| `Overtaking` may starve a task | Results and ends of jobs have no names, so they are never held back. A save is held back only if its path or a folder above it changes within each round trip. An import of 3,000 files took 9 s beside a loop of `share` on its parent, which got only four through |
| Raft's election time-out ignores pings | A ping shows that a process lives, not that it can replicate. An election costs only time. Read only |

## No fix is possible

- **A holder that dies in the last 3 s before a close.** However late the leader asks, the holder can die between its answer and the acknowledgement. Its disk has the synced bytes, and repair treats it like a death just after the close.
- **`meta recover` with fewer than three current folders.** A change may then lie only on the absent nodes. Two histories can't be merged later, since both may have used one name. A returning node now [sets its history aside](bugs/recovery-discards-a-history.md).

## Still open

- **A drain needs room for a whole group on one worker.** I made repair treat a draining holder as lost, to get its sharing of blocks. The group still did not move, and undoing a drain no longer cancelled its moves.
  A shared group also keeps its leaver as a standby until one worker has it all, so a fix needs standbys that leave block by block. `SpreadingTest` has a test of this known bug.
  A second try also left the draining worker out of the counts of copies. In the simulated cluster all ten blocks then got three other copies, but the worker stayed a standby, since the log can only release all standbys at once.
  It was not kept: it fills three workers, and the drain still doesn't end.
- **`withdrawAllResults` takes time for every result of every running job.** For a million, the most maps that a job has, it took 2.6 s of processor time in memory, in one run. It runs only after lost changes.
  Its changes spill to disk, and a leader that applies one long entry keeps the lead. I tried leaving the rows to the sweep of ended jobs. Two tests of `JobsTest` failed: a withdrawn result still made output, and a new one was missing.
  A fix needs a new key for each run of a job's tasks, so it was undone. No promise depends on that time. A job's end was not measured.

## Three older scripts that miss their triggers

For each, the fix was taken out, and the project's test failed.

| Script | Test |
|---|---|
| `vote-during-append` | `VoteDuringAppendTest` |
| `health-while-restarting.py` | `UnreadableCopiesTest.aRestartLoopHidesNoRefusalOfWrites` |
| `replaced-disk-unused.py` | `SeveralDisksTest.aBlockThatHasOutgrownItsDiskGoesToAnother` |

The first one's cluster stayed `catching up` because of its own relay, which reads the handshake. An identity has grown from 64 bytes to 96.
With that number changed and `--no-workers`, it staged the race on `148f76d3`, and the file was there.

## An unsteady test

`AcknowledgedCopiesTest.aJobSucceedsOnlyOnceItsOutputIsRepaired` once waited in vain for its first output. It needs two maps, but two files in one group get one.
In a trial, one of three such pairs had the same holders. The test now asks for two maps. The failed run's logs were not kept, so that cause is inferred.

## Two classes that were not split

`Namespace` has checks of rights and the changes of links, but both walk the same cached places. The checks for removal are the part to move if it grows.
The wait for a witness in `Term` is thirty lines that need the term's lock, its end and its `LossWatch`. `Witnesses` already has the calls.
