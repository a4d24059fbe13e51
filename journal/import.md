# Import

## Problem
400 TB in 30 million files lie on storage that every worker mounts. The copy takes hours, so it will be interrupted, and it runs
again each night for the new files. A job's output appears whole or not at all, which is the wrong promise here: a cancel after five
hours must not throw five hours away.

## The namespace is the only record
Tasks commit their own files as they go, with the source's modification time beside the size. Resuming, the next night, a retried
task, a backup attempt and a second import are then one case: look the names up, and copy what is missing. A commit that loses a
race looks its names up again and drops those that are taken. The job's own output is only the list of problems, and is thrown away
unless `--report` names a place.

These were weighed on paper, and not built.

| Option | Why not |
|---|---|
| The submitter lists the source | It may not mount it, and its death would stop the import |
| Many maps, each listing the folders that hash to it | A folder is found only by listing its parent, and Java must `stat` a name to learn its kind. Every map would repeat the top of the tree, and all of one huge folder |
| Join the listing with the pinned `PATH` as the job's input | A retried reducer would see the namespace as it was at submission, and copy its whole share again |
| Merge sorted listings of both sides | A huge source folder would have to be sorted first |
| **One map on 64 threads, and look-ups of 4,096 names** | Chosen. Memory is one wave of 32,768 files, and the new files wait in the shuffle, which spills |

The price is that one machine lists, and that copying waits for it. By arithmetic, 64 threads at 1 ms a `stat` list 30 million
files in 8 minutes, against 5.5 hours for 600 disks of 100 MB/s to take three copies of 400 TB. No network file system was tried.

Commits are spaced 5 s apart. The tree put commits as soon as it can, which for files of several megabytes is one log entry a file.

## Never a torn file
A file is saved only if its size and time, after its last byte was read, are still those of the listing. Two holes were closed by
reasoning, without having been seen. A write in the same clock tick as the last one leaves the time as it was, so a file younger than
1 s is read only once it is that old. NFS answers `stat` from a cache, so the file is opened again first.

A changed file is never replaced. Files are write-once, and a scan of last night must stay repeatable.

## A task that outlives its job
Tasks commit their own files, so one that was paused during a cancel could save more afterwards, even into a folder that the user had just
removed. Each commit now names its job, and the log refuses it unless that job is running.

## Why it took 22 s
An import of 4 GB once took four times as long as a `put`. In six more runs it took 5.1 to 22.1 s, while the workers' CPU stayed within 34 to 48 s
and the runners' within 24 to 28 s. So the slow ones were waiting, and the runs that held them waited longest for the disk. The benchmark
imports just after it has removed the `put`'s 12 GB, on a file system mounted with `discard`. That is the suspect; it was not tested apart.

## An empty mount point
It looks like a source with nothing new, and the import would succeed every night. So an empty source fails the task.

## A test that failed
The test of spreading found three heads of four when it ran just after the test that kills and restarts a worker, at a load average
of 400. The split was 36, 38 and 26 files, which is eight shares on three workers: the scheduler didn't count the fourth as live. Shares
go to the workers that are there at the job's start, and that stands. The killing test now runs last.

## Workers that come and go

Shares stayed where their tasks ran. So a worker that was restarting at the start got no first copies for hours, and a lost worker's went to two others. Each run of files now picks its head from the workers that are live then,
by its share's place in the scheduler's order of homes. With nobody away that is the task's own worker. Otherwise some runs go to a neighbour, nearly always in the same rack. Waiting for absent workers at the start
would be simpler, but does nothing for a later restart, and a dead worker would delay every night.

## On 600 workers

60 GB in 30,000 files took 59 s, where the uplinks need 29. The listing was done within 7 s, and nine tenths of the tasks within 43. The source was a sparse tree in each machine's memory, so this says nothing of a file server.

Copying while listing is still not built. Reduces can't start before their map ends, and maps that waited for lists from another would hold every slot if that one were lost. By the arithmetic above it would save 8 minutes of 5.5 hours, once.
