# Running a program on each file

**Problem.** `plink2 --bfile` and `bcftools view -r` failed in `stream`: a task got one file without its siblings, after a whole copy, and the files that it wrote were thrown away. `stream --whole-file` also spent 16 to 22 ms on starting each command.

## Decisions

| Question | Choice | Other options |
|---|---|---|
| A large file without a copy | The [mount's](mount.md) code serves it from the runner. `confine.sh` mounts FUSE while it is still root of its namespace, and the runner inherits the device | A copy reads all of a file for one region. A FUSE server for each run costs a JVM's start. One in the worker would need the device passed into the runner's namespace |
| What the program sees | A plain file at any size: a copy up to 4 MiB, and beyond that a bind mount in a namespace of the run's | A link. `gzip` refuses one, and `tar` and `cp -a` save it, so a command would work on small files and fail on large ones |
| Starting programs | One bash for each task reads argument lists and forks. A pipe of each run's own shows when its output is closed | `stream`'s supervisor for each run |
| Which files are planned | The leader matches the patterns, with a matcher that can't backtrack exponentially | Skipping in the tasks, which are then sized by files that never run. Naming every file in the job's record |
| A run that fails | It is noted, the task goes on, and the finisher fails the job with all names | Failing the task would try a bad file four times, and name only the first |
| What a resume keeps | The failed job's hidden folder goes to the trash. That gives it rights, quotas, purges and an end without new rules. Each run leaves a record, named by a hash of all that it was given | A visible folder is output of a failed job. Handing the files to the new job would spare their copy, but needs a new kind of owner in the log. One manifest would have to be read whole by every worker |
| `--cpus`, `--memory` | A run takes several slots. It claims the first that is free, and waits on the worker for the rest | Waiting for all at once starves it beside narrow tasks |

The runner must never touch its own mount. Killed during such a request, it would wait for its own answer for ever. So links in `out/` are refused, and the mount lies where no look at the runner's folder reaches.

## Measurements

[Performance](../docs/performance.md#analysts-tools) has the figures. Eight nodes and the tool shared four cores, on a machine with a load of 80 to 180.

**A large file** costs about 0.6 s, of which the command's start is 0.4, and about 1 s for each GB that is read. So the aim of 1.2 times the tool's time is met by a tool that takes 10 s, and missed by one that takes 2.5 s or less. The floor is the mount's: the worker sends each byte, the runner checks it, and the kernel copies it twice.

**Small files** take 1.7 to 2.3 ms more each, as wall time on four cores, or 5.2 with cold runners. As CPU that is about 7 to 9 ms. For `cp` on 2,000 files, warm:

| CPU, in seconds | Programs | Runners | Workers | Metadata nodes | Job's seconds |
|---|---|---|---|---|---|
| On a local disk | 3.2 | | | | 1.2 |
| 96 maps | 5.1 | 7.5 | 3.5 | 5.5 | 5.2 |
| 12 maps | 4.3 | 3.7 | 2.5 | 2.4 | 3.1 |
| 96 maps, two siblings each | 5.4 | 10.3 | 6.5 | 10.8 | 8.4 |
| The same, with a task's siblings looked up together | 5.3 | 9.3 | 6.4 | 8.9 | 7.4 |

The 96 maps stay, since a small file may make a long run. Next would be one request for all of a task's siblings, and one read for their bytes.

**Locality,** in one run each on twelve workers: 100% for 48 files of 6 MiB with siblings, whether `put` or `import` had stored them. A lone file of 240 MiB had 25%, so the aim of 99% is missed for it. `put` cuts a file that is over its worker's share, so that a scan has all disks, and the scan was put first.

A whole copy on one machine would need groups that share a member, and would put a third of the file's disk writes on it.

Those 48 runs read 527 MB for 352 MB of files, since the task read ahead in a mounted file too. It no longer does: for 75 MB in twelve files, 119 MB became 82.

## `stream`'s plan

600 MB got 96 maps. `wc -l`, in one cluster, after three jobs:

| Maps | 96 | 18 | 9 | 4 |
|---|---|---|---|---|
| Job's seconds | 2.1 | 0.9 | 0.7 | 0.6 |

Now the first twelve maps may be small, in case the command is slow, and further ones have 64 MiB. In a later sitting, with other changes too, that had halved the jobs of `cut`, `awk` and Python: 2.6 to 1.3 s, 2.7 to 1.4 s, and 5.7 to 3.0 s.
The aim of twice `cat FILE | TOOL` is missed for a tool as quick as `grep`, at 3.4 times. The command's start alone takes longer than that pipe, and each byte passes the worker and the runner, for 1.8 core-seconds in all.

A later profile on three cores found no one step to remove. Of a warm runner's 0.5 core-seconds for 600 MB, the socket and the pipe take 0.1 each, and copies between them 0.1. The job took 0.9 to 1.2 s, the command's start 0.7, and the local pipe 0.5 to 0.7.
