# Supervising runners

## Blame in a shared JVM

Tasks share a warm JVM, so when it exits or runs out of memory the worker can't see which task did it.
Blaming all of them lets one bad task use up its neighbours' tries. Blaming none retries it for ever.
Marking the tasks as suspects for their next attempt would need the scheduler to carry the mark to
another worker.

Instead the worker starts the attempts again itself, under the same ids, each alone in a runner and two at
a time. That is safe because an attempt's output counts only once its end is reported. On 4 workers with
16 maps, of which one always killed its JVM, the job failed after 2.6 s with exactly 4 failed attempts,
all of that map.

## No process outlives its worker

A runner that exits when its standard input closes is not enough: a hung or stopped JVM never reads it.
Nor is killing `ProcessHandle.descendants()`: once the runner has died, its children are no longer listed.
So each runner starts in its own session, and its input passes through `cat; kill -KILL 0`. The kernel
closes that pipe however the worker dies. The guard costs two processes of 1.7 MB RSS each.

## Starting the built-in runner ahead

An idle worker measured 84 MB RSS (60 MB PSS) and its idle runner 65 MB (41 MB PSS), with 12 workers on
the machine. So 600 idle runners on one machine would take up to 24 GB, by arithmetic. I start it ahead all
the same: any job of that size starts every runner anyway, so waiting saves no peak memory, and it would put
a JVM's start into every first job. I did not time a lazy start.

## Changed references

Read-only modes don't stop a task that runs as root or calls `chmod`. Checksumming a large reference after
every attempt would cost more than many tasks do. So copies get a modification time in the past, which any
write changes, and only files up to 1 MiB are checksummed after each attempt. The gap is silent damage to
a larger file during one job.

That gap was a wrong answer from a job reported as succeeded, so it is closed: every file is now checksummed after
every attempt. The cost is one pass over the page cache for each attempt, which is small beside a real map's 27 GB.
