# Running users' shell commands

## Problem
A command that fails, hangs or forks must cost one attempt and leave no process, also when the runner is killed. A failed
stage of a pipeline must not pass for success. Three things stand in the way in Java: a write to a pipe can't be
interrupted, `ProcessHandle.descendants` loses orphans, and nothing runs after `kill -9`.

## Decisions
- **Three threads per command.** The task's thread only waits on queues, so a kill order ends one attempt instead of the
  JVM and its other attempts.
- **A supervisor in bash** gives the command a session and a process group. `setpriv --pdeathsig` makes the kernel tell it
  of the runner's death, so it needs no polling. It stays until the output has ended, and the rest of the group is then killed.
- **A sweep of `/proc`** finds processes that left the group (`timeout` does) by their session, and those that left the
  session by an inherited descriptor. A daemon that does both `setsid` and closes its descriptors escapes; that needs cgroups.
- **Each stage of a plain pipeline is checked, and other pipelines are refused.** See [Checking a streamed command's pipelines](stream-stages.md).
- **The value keeps its tab and newline**, so `key`, `key TAB` and CRLF lines reach the reducer as they were written.
  Hadoop adds a tab to a line that has none.
- **The combiner's output goes through `sort -s`.** An awk combiner writes keys in hash order, which would break the run's order.

## Costs
Indicative, on a virtual machine with 32 cores and a load average above 50. 4 racks of 3 workers, the job's time without
the client's start, three runs in order:

| Job | Seconds |
|---|---|
| `cat`, one small file, map-only | 0.65, 0.08, 0.07 |
| `wc -l`, 330 MB, map-only | 1.5, 0.49, 0.48 |
| `cat` then `wc -l`, 330 MB through the shuffle | 1.8, 1.2, 1.0 |
| The same with `uniq` as a combiner (79 maps, 9 reduces) | 2.7, 2.8, 2.2 |
| `wc -l`, 2,000 small files | 0.14, 0.10, 0.10 |
| The same with `--whole-file` | 4.4, 4.5, 4.2 |

The worst gap is the cost of a process. On one thread, a command took 22 to 24 ms, where a bare `bash -c` took 9.
**Wrong guess:** that listing `/proc` is nearly free. It took 4 ms with 800 processes, and was done before and after each
command. Now one command's last listing serves as the next one's first, and a command takes 16 to 22 ms. The table is from
before that change. This cost is why one process per task is the default, at the price of `mapreduce_map_input_file`
being unset in a task with several files.
