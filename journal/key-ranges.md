# Key ranges

**Problem.** `--region` was a filter in the reducer, so a question about one gene read all that was kept.

**Choice.** A pipeline names its ranges, and they are part of the job's spec. `Layout` intersects them with each reduce's range and each partition's, and the homes' indexes do the rest.
Maps still emit every key, since later jobs adopt their output.

| Question | Answer |
|---|---|
| Which partitions get homes? | Only those with wanted keys, if most of the input is kept. The others keep their runs, and catch up in the next job that reads them. A job that maps much of its input collects all, or the next night would fill every home from the logs |
| Is there a sample? | Not if a kept shuffle has all of the input and little else. That holds for whole scans too |
| How many parts? | One for each GiB within the ranges, unless the user says. Otherwise 600 workers would run 2,400 empty tasks |

**Measured** on four workers of a busy machine: 960 MB of `night` in 300 files, ten phenotypes, and 30 kb with ten variants. Kept files were dropped from the page cache, and the kernel counted the workers' reads.
Each build had its own cluster and three runs in a row.

| | Seconds | Core-seconds | Read by the workers | Input read |
|---|---|---|---|---|
| `88ea96df` | 2.1 to 2.4 | 5.8 to 7.3 | 180 MiB | 17 to 22 MB |
| Key ranges | 0.9 to 1.0 | 3.9 to 4.1 | 76 MiB | None |

I had expected a megabyte. The rest matches the size of the sources' logs, of which each job verifies up to 8 MiB as it adopts them.

**What is left.** A follow-up still plans every file and runs every map, to adopt its cells. Only a logged record of what is kept can remove that.
