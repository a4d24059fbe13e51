# Planning many files in little memory

**Problem.** The input arrives in name order, but tasks are cut by group and read in block order. At about 90 bytes a file, 30 million
files don't fit beside the metadata in a 4 GB node.

**Choice.** Two passes. The first deals packed splits into a bucket for each group, and spills all buckets whenever they hold 32 MiB. The
second sorts one bucket at a time and cuts it into tasks. A bucket closes at 16 MiB whatever has been spilled, so the plan is the same with
any amount of memory, which a test checks. Splits are unpacked only when a task is launched, on its session's thread.

**Not chosen.** Cutting a bucket only at launch would save the second pass. But a task's cost would be unknown until then, and a bucket
with many tasks would be sorted once for each. This was not built.

**Figures**, on made-up files whose making is included, with 5,000 groups and a 400 MB heap. The machine's load was well above its
core count throughout, so they are only indicative.

| Version | Files | First pass | Second pass |
|---|---|---|---|
| The scratch file opened for each read | 30 million | 19.1 s | 14.7 s |
| Kept open; with a profiler | 15 million | 17.9 s | 12.9 s |
| Kept open; buckets cut on four threads | 15 million | 10.0 s | 5.0 s |

The guess was that reopening the file was the second pass's cost. The noise is too large to tell, and the profile showed mostly protobuf
encoding. Planning 20,000 files took 11 to 20 ms once warm. On a real cluster, 10,000 files took 100 to 125 ms the first time and 30 to
50 ms the second, with the walk.

**Left open.** This is about a million files a second, so 30 million miss the goal of 10 s. The first pass follows one walk on one thread.
It needs the walk cut into ranges of names, and files handed over still packed.

**Floors on the defaults.** Three maps for each group and a reduce for every four would give one 2 GB file three maps and one reduce. So
the defaults are at least 96 and 12, where the input is large enough. These numbers are a judgement, not measured.

**The sample** is drawn by bytes from windows of 64 KiB. A plain gzip file yields keys only from its first window, so an input of large
plain gzip files gives few keys and uneven reduces. The answer is still right.
