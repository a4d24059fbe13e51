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

**That was a million files a second.** On a real cluster under load it planned 1 million files in 1.2 s and 5 million in 5.0 s. On an idle
32-core VM, 30 million took 19.5 s, and a bystander's `ls` had a p99 of 1.1 s during that scan. Two changes brought the plan to 4.6 and 5.4 s.
They came together with 16 cores in place of 4 for a local cluster's metadata nodes, and the three were not measured apart.

*Spans of names.* A reader walks 4,096 links of a span, and cuts the rest of it where a prefix of the names changes, at one seek for each
part. The prefix is one byte longer than what the names just read had in common. This needs no stored split points, and treats a huge folder
and a deep tree alike. The first version also cut levels that the reader had only just entered. Their names share long prefixes, so the
parts held ten files, and seeks took as many profile samples as stepping. Now a level is cut only if half the stretch was spent in it.

*Runs of files.* Files that follow each other both by name and in a block travel as one piece, with a length and the changed end of the
path for each. So the ordered first pass and the sort handle thousands of pieces where they handled millions. A run is taken apart wherever
a task's end, a bucket's end or a sample's window falls inside it, so the plan is what single files would give, however the walk was cut.
`PlannerTest` checks that. Files that were written in another order than their names' get no gain from this, and were not timed.

Considered and not built: a plan that holds only ranges of names, and reads the files again at each launch. It would need no scratch file,
but it would put 30 million more reads into the map phase, and a task's cost would still need the first pass.

**No message for each file.** The walk parsed each link, made a string and a `NamedFile`, and packed those into a run again. It now reads a link's few numbers in place
and packs the run directly. A profile also showed what had not been guessed: with runs as long as a tree's put makes them, 2,000 files, most hold a task's end, and each such run was
taken apart into single files. Now only the file at the end is taken out. The plans' fingerprints are the same.

These are for 10 million made-up files in RocksDB and 4,800 groups, with the planner alone on 4 cores of an idle AMD EPYC. Each is the median and the range of three processes.

| Files in a run | Plan in the process | Before, s | After, s | Of which the walk | Allocated, GB |
|---|---|---|---|---|---|
| 2,000 | First | 8.5 (8.0 to 9.1) | 4.5 (4.4 to 5.6) | 5.0, then 3.1 | 23, then 7 |
| 2,000 | Second | 7.0 (6.8 to 8.0) | 3.6 (3.5 to 4.4) | 3.8, then 2.5 | The same |
| 20 | First | 5.9 (5.5 to 7.2) | 4.9 (4.3 to 5.5) | 4.8, then 4.0 | 13, then 6 |
| 20 | Second | 4.5 (4.2 to 4.6) | 3.2 (3.1 to 4.0) | 3.9, then 2.7 | The same |

The walk's column is the first change by itself, and the rest of the gain is the second. By extrapolation 30 million files take 10 to 15 s on 4 cores, against a target of 5 s for the
first map. Starting maps early can't help a scan, whose boundaries need a sample of the whole input. What is left is to keep each folder's runs between nights, which needs a record of
when a folder last changed. That was not built.

**Floors on the defaults.** Three maps for each group and a reduce for every two would give one 2 GB file three maps and one reduce. So
the defaults are at least 96 and 12, where the input is large enough. These numbers are a judgement, not measured.

**The sample** is drawn by bytes from windows of 64 KiB. A plain gzip file yields keys only from its first window, so an input of large
plain gzip files gives few keys and uneven reduces. The answer is still right.

## Packed names

On 600 workers the first plan took 20 s, with every disk idle. The walk was four fifths of it, at a row for each file, and half of that was RocksDB's iterator and JNI.

| Option | Verdict |
|---|---|
| Tune the walk | At most twice as fast, by the profile. 300 million files would still take over a minute. Not built |
| Start maps while the plan is made | A scan's maps need the boundaries, which need a sample of the whole input |
| Each member packs folders in the background | It needs no stored format, but is cold after a restart, and purged names would lie in one more place |
| Rows that each cover a range of names | They would serve any folder, but a commit would rewrite them. Not built |
| **Each commit appends a row to its folder, with its files as runs** | Chosen. The planner merges a folder's rows by name |

One rule keeps it right. The folder's record counts the packed files, and all rows go as soon as that is not the number of its entries, or any entry leaves. A job uses them only if the folder has not changed since its pin.
So these are still walked: a snapshot, and a folder with subfolders, with over 16,384 files, filled by over 256 commits, or from which a file was removed.

`bench/scenarios/PlanBench.java` applies 200 loaders' commits to a real state machine and database, and plans in a new JVM with a metadata node's options and 8 cores. Folders have 1,000 files, in runs of 100.
The plans' digests are the same. The machine was shared, at a load of 12 before and 40 after, so trust the CPU.

| 10 million files | Before | After |
|---|---|---|
| First plan, CPU seconds | 17.8, 17.2 | 9.2, 9.6, of which about 5 are the JVM warming up |
| Its wall time | 3.3, 3.5 | 2.2, 2.4 |
| Second plan, CPU seconds | 10.3, 11.7 | 3.8, 4.4 |
| Its wall time | 2.3, 2.6 | 1.0, 1.2 |
| The database, MiB | 477 | 533 |

100 million files took 46 CPU seconds in a first plan, twice, with 2.0 GB of memory. At a load of 120 that was 29 and 26 s. By arithmetic, 300 million take 140 CPU seconds.
On a real local cluster at a load of 150, a leader's first plan of 11.9 million one-byte files took 2.7 s, for a job without a sample.

What is left is a quarter seeks, a quarter unpacking and packing names, and a tenth on the one thread that deals runs to buckets.

## Later nights

[The catalogue](catalogue.md) has since replaced this.

A profile of the walk is flat: about 0.9 µs of CPU for each file, spread over RocksDB's iterator, JNI and parsing. So no tuning gets 30 million under 5 s, and a later night must not walk.

Each folder's record now has the index of the last change below it, which costs nothing, since its totals are rewritten anyway. The leader keeps what each read of a span found, as packed runs, under the span
and that index. A job that is pinned before the last change walks. The plan can't tell, because it never depended on how the walk was cut.

| Option | Verdict |
|---|---|
| Store each folder's runs in the replicated state | It would help a first night and a new leader too, but every commit would rewrite runs. Not built |
| Keep the planner's own pieces | It would save packing them again, but they depend on whether the job can split files. Not built |
| **Keep packed runs in the leader's memory** | Chosen. A quarter of the heap holds about 50 million files, by arithmetic. Beyond that it forgets at random, since forgetting the oldest would miss every time |

| | First plan | Later plans |
|---|---|---|
| 6 million files, CPU seconds of the walk on a busy machine: before | 8.9, 8.9 | 5.8 to 6.1 |
| The same: after, with the same fingerprint | 10.5, 9.4 | 0.9 to 1.0 |
| 30 million files on a leader of 8 cores, seconds for the whole plan | 18.4 | 4.7 with 2% new; 3.2 to 3.5 with none |

A second reading found a hole: while an upgrade still counts the totals, a removal did not move its folder's index. That is fixed and tested.
