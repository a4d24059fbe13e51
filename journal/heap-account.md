# One account of a runner's heap

## The problem

Scans passed the check of memory, and then crashed their runners again and again. Independent testers (models) met that three times. Heap dumps showed why:

- The shares added up to more than the heap: a third for covariates, up to a half for models, and seven tenths of every slot for buffers.
- Nothing counted the table's ids, a dozen arrays by sample, or the JVM itself. That was 35 MB of 117 for 160,000 samples.
- Each scan sized its models for the whole heap, and the tables of jobs that only waited stayed too.
- An idle core still referred to its last block, and so to models that were meant to give way. This showed only in a dump of the first fix.
- The first stage of a gene test had a buffer of 256 KiB for each phenotype. A fit's block was taken to need 140 MB, and ran anyway if the heap had less.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Smaller shares | Slows every scan, and two scans still don't fit |
| Each scan reserves its peak, and others wait | Peaks are upper bounds. A follow-up would wait for a night in a heap that is half empty |
| Each scan gets a fixed grant when it arrives | A night that arrives beside another scan stays slow for hours |
| Keep jobs apart after a first crash | Free in the usual case, but it takes a crash on every worker, and helps no lone scan |
| **Reserve the least, and size all else from what is free** | Chosen |

## The design

`SharedHeap`, in the runner, knows what each job has reserved. That counts only while one of the job's attempts runs. At other times its shared values are softly held.
Jobs whose reservations don't fit together take turns, by priority and age. A reducer that waits drops what it has read ahead, since the running ones may need its home's memory.

`Account` gives a scan's least: its table and study, one core that makes a whole fit, and a small reducer in each slot. If that is over nine tenths of the heap less 10 MiB, the scan is refused.
Models take up to three fifths of what is free, and lie in files beyond that. The rest is shared among the jobs by their attempts. From its part, a scan works out for each block how many cores may work and how large its buffers are.
No output depends on any of this. Gene tests and fits reserve too, with simpler accounts.

The shares of a unit of work count as a half, though their limits add up to 0.7: blocks are cut by their pass's sums long before they fill. That is an estimate, as are the bytes for each sample. A runner that crashes all the same is handled as before.

## Results

Three workers on three busy cores, one run each. Rows were the same at every size that was run.

| Work | `--memory`, slots | Before | After |
|---|---|---|---|
| Dosages of 160,000 samples, 34 phenotypes | 1g, 2 | Failed after 199 s | 90 s |
| The same | 1500m, 2 | Passed, for its tester | 31 s |
| 1,200 phenotypes of 20,000 samples | 1g, 4 | 17 crashes, and 5% done after 280 s, for its tester | 148 s |
| Four of those at once | 1500m, 2 | Over a dozen crashes, for their tester | 151 to 165 s |
| 300,000 samples, 24 phenotypes | 1g, 2 | 9 crashes in 100 s | Refused in 6 s |
| The same | 1140m, 2 | | 62 s |
| Gene tests of the 1,200 | 1g, 2 | Failed, until the buffers went | 52 s |
| A fit of 200 of them | 1g, 2 | 10 crashes in 60 s | Refused in 4 s |
| The same | 1140m, 2 | | 38 s |

No runner crashed in the last column. The first account of a fit refused one of 70 phenotypes that passes, since it added up steps that follow each other.

Two dosage scans, a fit of 120 phenotypes and a gene test, all at once at 1g, took turns and all succeeded in 155 s. Two runners crashed there in the sample tasks, as the third item below says. No try was lost.
`RowBench` has an ample heap, and kept its digest. Its last pass took 173 and 213 µs a row, against 179 and 163 before, beside a load of 200.

## Left

- A task that waits for memory keeps its slot, and a higher job waits for the lower one's running pieces. That takes a heap in which not even their least fits together.
- Buffers that are in use when another scan arrives shrink only with their next block.
- Maps and other built-in jobs reserve nothing. Each task that reads a `.sample` of 160,000 people takes 25 MB for it, so three of them beside a table can still crash a runner of 117 MB. They then run again apart.
- The check runs on one worker. A smaller one runs an oversized scan alone, and may still crash.
- A fit is refused only after its first stage, since its blocks depend on the variants.
