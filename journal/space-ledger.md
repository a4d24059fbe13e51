# A ledger of space

## The problem

Nobody knew who held a disk's bytes. A job learned that it didn't fit by being refused, and the scheduler then [guessed whose fault that was](full-disks.md), from each worker's free bytes in sum and from its maps' reports.
Of jobs that fitted only one at a time the largest failed. A task that filled and emptied a disk quickly lost a try. All partitions were taken for equal, so uneven ones failed at about 85% of the room.
And kept output left any disk that had under 4 GiB or a quarter free, whether or not anybody wanted that room.

## On a worker

`SpaceLedger` has one list of what gives way, in place of four callbacks. The shuffle asks at each append. Staging and repair reserve. Each second the worker sends the scheduler a statement: its room in sum, on its roomiest disk and for the shuffle, and each job's bytes.
A fresh one goes before each failure for space, so the scheduler knows what room the task had.

| For writers that don't ask | Why not |
|---|---|
| Evict early, as before | Loses a night's kept output on a disk where nothing is being written |
| A new block reserves its size | Blocks stay open and nearly empty for minutes, and would keep the shuffle out. An eviction on the store's threads could wait for a save, and look like a hung disk |
| Project quotas for work folders | Exact, but they need XFS and root |
| **Keep a margin free, ten times a second** | Chosen. A disk would have to take 10 GB/s to outrun 1 GiB. On a small one a task can, and is then tried again for nothing once the kept output has gone |

A task's `No space left on device` may be of `/dev/shm`, and a lack of space can [purge the trash](bugs/other-disk-empties-trash.md). No measuring is quick enough to prove every case, so there are three outcomes.
It is believed if a disk is or was seen full, or if the task wrote more than a low disk's last bytes. Otherwise it is free four times, and then costs tries.
I first left the second proof out. A task that met 12 MB of room on tmpfs then went unseen eight times in a row, and failed its job.

## In the scheduler

**A task** goes to workers with a quarter more room than it has outgrown. That bound only rises, so the search ends without any list of workers that were tried.

**Partitions.** The plan was that homes reserve their partitions' bytes at the start. That needs sizes from every map, which is 30 million numbers on a night that almost never lacks room.
So sources count bytes by partition, and are asked only when a home has stayed full. `Packing` then moves what doesn't fit, or deals all afresh.
In `JoiningWorkerTest`'s model, with a fifth of the partitions eight times as large and 93% of the disks needed, 30 of 30 jobs fit, where [18 did](bugs/shuffle-piled-on-late-worker.md), on other seeds. One case at 97.5% fits too.
A home's runs mix its partitions, so those that stay still leave for a moment, and are pulled again.

**Litter.** A job that waited two minutes for the trash still failed, with three times the room that it needed. I blamed the bound on moves, and a trace showed otherwise:
homes pull while maps run, so each refused try had added its records to their runs, 480 MB for a shuffle of 160. Now they are emptied once after each gain of room or progress. A job that adopts kept output is left out, since it would pull all that again.

**Jobs** rank by priority and age, and a later one gives way to a stuck earlier one.

| To give way | Why not |
|---|---|
| Fail | The known issue |
| Drop only the shuffle, with no log entry | Leaves its output and earlier stages' files, and a new leader forgets the wait |
| Withdraw the results under the same run id | A worker that missed the order could offer a result again whose bytes were freed |
| **End the run, and begin another with a new id** | Chosen. The count of rewinds is a byte of the id, so what fences stages fences this too. It is one field of the failure's entry, which format 4 drops: the job then fails as before |

I meant to delete the timers too, and failed. A ledger tells what a job holds, but not what it will need, nor whether a foreign file will go. So a job still fails by its share of the disks and by how long it was stuck.
At first its time began again whenever the trash had given. `job-too-big` then took 48 of its 60 s at a load of 170, so now one fresh refusal is enough, as before, and a refusal of blocks sends no task to a roomier worker. Its two jobs then failed after 35 and 21 s, at a load of about 130.
One later run missed the limit: the job took 38 s to fill the disks at all, and no task had been refused twice by the end. So refusals of blocks now count together, whichever tasks meet them.

## Left

- A job that gives way starts from its first stage, and a scan then plans its whole input. With several waiting, all begin together and may give way again.
- An older job that can't fit even alone first makes the others give way, and then fails. If they had written much output, it keeps the disks full for the 15 minutes that this may take to go.
- Jobs that crowd each other move their partitions several times before one is stuck for long enough. In `jobs-take-turns`, 45 s passed before the first gave way.
- A kept shuffle is evicted whole from a worker, however little is wanted.
- A worker doesn't know whose its open blocks are, so the scheduler counts a job's output from its results and failures.
