# Several disks in one worker

## Problem

A worker had one folder, and every part of it assumed so: the store, runners that open block files themselves, the shuffle,
staging and the throttle. Any disk may fail at any time, the first too. The options were weighed on paper; only the chosen ones were built.

## The unit

| Option | Why not |
|---|---|
| A worker process for each disk, with one machine label | Needs no code, but a task is then local to one disk's slots, and 600 machines become 7,000 workers |
| A group lies on one disk | A worker has about 24 groups, which twelve disks can't share evenly, and a group could outgrow its disk |
| **Each block on any disk** | Chosen |

An index from block to disk would have to live on a disk that can fail, and reach the runners. So there is none: a reader looks for the
file on each disk, and with one disk it doesn't look.

## Losing one

| Option | Why not |
|---|---|
| Each part drops the disk while it runs | Open blocks, spills, staged files, runners and the reports of complete groups each need a recovery path of their own, which only a failing disk would ever run |
| The process exits, and is started again | Needs a supervisor, and one stuck in a hung disk can't exit |
| **A new incarnation in the same process** | Chosen. A lost disk becomes an old folder, whose recovery the simulation and the fault runner already exercise |

The price is that the worker's running tasks and map outputs are redone. Spills are spread over all disks, so most outputs would have had
a hole anyway. On real processes, on a busy shared machine, a worker with three disks and a running job was attached to the scheduler again
0.16 s after it noticed the loss, and had fetched the disk's 8 MB 0.24 s later (one run).

A lost disk stays lost until the process is restarted. Otherwise one that fails only under load would restart the worker again and again.

## What else had to change

- The disk's budget was a mapped file on the disk. A store to such a page waits for a frozen disk, and raises SIGBUS on a failed one. Budgets
  moved to `/dev/shm`. My first version gave the file no name and passed it through `/proc`, so that nothing is left behind, but runners in
  their own process namespace can't open that.
- An emptied disk and a bare mount point both look like an empty folder. They differ in the mount that they lie under, which the other disks remember.
  That was not enough: a worker that exits on losing its last disk is restarted by systemd, and would have refilled the root file system. So the metadata service remembers too.
- A disk that comes back holds blocks that have since been fetched again. Deleting either copy unseen could destroy the last good frames. The longer
  one is read, and is verified and mended before the other goes.
- Counting failed reads and writes would give up a disk for a bad sector or for being full. A probe decides instead. A hang counts only while another
  disk answers, so that an overloaded or paused machine drops nothing.
