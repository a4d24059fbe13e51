# A plan for a ledger of space

None of this is built. It would replace `Space`, `Overflow`, `FullDisks`, `FullWorkers`, `Comebacks` and `Room` in the scheduler, and `DiskWatch` and `WorkDisk` in the runner.

## The problem

Nobody knows who holds a disk's bytes. A job learns that it doesn't fit by being refused, and the scheduler then [guesses whose fault that was](full-disks.md) from timers and shares.
Three known issues follow: of jobs that fit only one at a time the largest fails, a task that fills and empties a disk quickly loses a try, and a shuffle with uneven partitions fails at 85% of the room.

## The ledger

One object on each worker, in `folders`, with bytes by disk, holder and kind. It has no I/O of its own. Its only measurement is each disk's free space, and what that doesn't explain is *foreign*.

| Kind | Holder | Counted by | Gives way |
|---|---|---|---|
| Cached chunks, unused staged copies | None | `ChunkCache`, `StagingCache` | First |
| Mirrors | A kept shuffle | `ShuffleFile`, at each append and removal | Second |
| Kept output that no job uses | A kept shuffle | The same | Third, the longest unused first |
| Blocks of the trash | None | The leader | Fourth, when the leader is asked |
| Logs, runs, work folders, staged copies in use | A run | `ShuffleFile`; a walk of the job's folders each second, and at a failure | With their job |
| Open blocks | The run in the writer's credential, or none | `Replica` | With their job |
| Sealed blocks, foreign bytes | None | The store; subtraction | Never |

`reserve(holder, kind, bytes)` picks a disk, evicts in that order, and returns a lease or a refusal. The refusal lists the disk's holders, so nobody guesses. Today's four callbacks that free space become the ledger's one list.
A work folder can't be made to ask first. It gets a lease that follows its measured size, and a task's `No space left on device` is believed only if the ledger finds that disk full. Project quotas would be exact, but need XFS and root.

## The scheduler's rule

Workers send their ledgers' changes with their signs of life. Logged results and temporary files are added from the log.

1. **Homes reserve first.** The sample, or the first maps, give output for each input byte and partition. A home is asked for its partitions' bytes when it gets them, and those that it refuses go to the roomiest. That replaces `Overflow`, and moving partitions away and back to free their runs.
2. **A refused task** goes to a worker whose ledger has room for twice what it had written.
3. **If there is none,** the job is compared with all the room that isn't held for ever. If it needs more, and no worker is away, it fails at once, with the figures.
4. **Otherwise it is a matter of order.** Jobs rank by priority and then by age. The last in rank that holds anything is *rewound*: its run is forgotten, its results are withdrawn, and it waits, naming the job ahead. `Jobs.withdrawAllResults` already does that in the log.
   The first in rank is never rewound, so one job always ends.

A rewound run needs a new id on the workers, or an acknowledgement that they have forgotten it. The plan's fingerprint in each attempt's id can carry a count of rewinds.

## Steps that each leave it working

1. Count only, and show use by job and kind on the page. Compare the sums with `du` in the fault runner's space faults.
2. Move eviction into the ledger.
3. Replace `Space.heldBytes` and `hasUsedItsRoom` with its figures, and delete the runner's watch.
4. Rewind in place of failing. `SpaceTest.twoJobsThatFitOnlyOneAtATimeBothGoOn` then passes.
5. Let homes reserve, and delete `Overflow` and `FullWorkers`.
