# A worker's models, and the rest of a night's fixed time

Follows [fixed-costs.md](fixed-costs.md).

**Problem.** The slice of the real night had 143 to 188 s of fixed time, and each scan wrote 10 GB on every worker. A profiled run of `117c0e37`, with four workers of eight cores and 6 million rows, took 175 s:

| Phase | Seconds | Core-seconds, of all four runners | Floor, in seconds |
|---|---|---|---|
| Reading the table, which all workers do while one task checks it | 21 | 200 | 6, to inflate it |
| The stage for new samples | 15 | 60 | 1 |
| Checking the phenotypes and predicting the new samples | 22 | 475 | 1 |
| Null models, and then the rows | 113 | 1,050 and 710 | 3 for each contig, and the rows |
| Compiling, and the collector, in all phases | | 130 and 94 | |

The figures below are from one runner's set-up by itself, with 1,000 phenotypes, 500,000 samples and a heap of 17 GB. It had six cores of an AMD EPYC whose other cores were overloaded, and each figure is one run. The whole slice was not run again for this entry.

## No files

A contig's models took 6 GB by arithmetic, and the first contig had 4.2. The second had about 1.

| Change | Gain |
|---|---|
| The models get the sixth of the heap that was set aside for covariates, less what those take | 8.3 GB of room for 5.6 |
| A disease's spreads are only bounds, so each is rounded up into a byte, by 6% at most | 1.2 GB |
| A disease's offsets are recovered from its odds and coefficients, to about 1e-6. Only a model with certain or very deep samples keeps them | 0.8 GB |

A contig now takes 3.9 GB, so two fit: a worker's own and one that it helps with. Nothing lay in files, and 8.6 to 9.0 GB were live.

| For a third contig | Verdict |
|---|---|
| Files, as before | Writing them takes a disk 20 s, and they don't fit in the page cache either |
| Fetch the offsets again when a row needs them | A reader serves only the attempt that opened it, and rows are tested on other attempts' threads |
| Hold a contig only while a block is tested | A waiting contig would evict one between its reducer's first variant and its block |
| **A reducer holds its contig until it leaves it. A new contig replaces an idle one, or waits** | Chosen |

Pieces came longest first, which would refit contigs again and again. So a scan whose contigs may not all fit asks for its pieces in the order of their keys.
A waiting reducer holds a stream from its home, for which the others might be waiting. So after 20 s in which no core has worked, it goes on with its models in files.

## The collector

Nearly all of its time was page faults, while it copied new models into memory that the heap had not had before. Seconds of pauses for the first and second contig:

| | Pauses | Verdict |
|---|---|---|
| Serial, with huge pages | 13.5, 8.8 | Its young generation also stays tiny until a full collection: 19 s of pauses while the table was read and narrowed |
| Parallel, with huge pages | 10.0, 8.4, and 10.7, 9.1 | **My wrong guess** was that its threads share the faults. It grows the heap under a lock, for each array |
| **The same, growing by 128 MB** | 3.3, 3.7 | Chosen for heaps of 3 GB or more. Smaller ones stay as they were |
| G1 with regions of 32 MB | A third of that, with 125 phenotypes | Not tried with rows, or near a full heap, where [its rounding of large arrays](memory.md#the-collector) could end a runner |

These machines are guests that give free pages back to their host, so a fault costs several times what it does on bare metal.

## The null fits

From the share of cases, Newton's method took four passes with a matrix and one trial. Fisher's discriminant is the peak itself if the covariates are normal, and from there it takes two. If the first pass shows that start to be far off, the fit begins again from the share.
Starting from the previous contig's fit would make the bytes depend on which contigs a worker had met.

The climb fell from 42 to about 31 ms a disease, and the test of the draws from 11 to 9. **A contig still takes 107 core-seconds, or 13 s on eight cores, against a floor of 3.** What stands in the way, in ms for each disease, some of them cold:

| | |
|---|---|
| The start, two passes, and one for the spreads | 46 |
| The sample lists' sums, in doubles | 22 |
| The draws and their test | 15 |
| Other sums over all samples, the outcomes and the offsets | 21 |

Six of those steps read all 40 MB of covariates for one disease, and each disease allocates about 40 MB. Fitting four diseases in each pass, with arrays that are reused, was not built. A linear phenotype takes about 100 ms, a third of it for its strata.

## The table

| Change | Gain |
|---|---|
| A thread of its own inflates, while the others parse. A block of a column that has only known digits is copied without checks. Runs of bytes are packed directly, and the search for codes skips columns without negatives or nines | Together: 18.3 to 11.6 s, and 67 to 41–49 core-seconds |
| The latest table is held softly, not weakly | A full collection between two stages had cost a second parse |
| The model's samples are matched with the table on all cores | 0.4 to 1.6 s on one thread, in each of three stages |
| A phenotype whose sums show it unchanged is not ranked, and its predictions are not fetched | 233 to about 40 ms each |
| The new samples' covariates are multiplied a column at a time, and the fit's kernels are compiled sooner | 160 to about 20 ms a phenotype |

The last two are from a night of 125 phenotypes on the slice's cluster. Workers never copied the table again for a later stage, as I had read: they check their copy.

## On hundreds of workers

- Each worker asked the leader for 2,000 files of predictions to open them, and again for each contig. Every request was a linearizable read, and one for a pinned file parsed the job's record. On 600 workers that is 2.4 million requests. `TaskContext.lookUp` now finds 500 in one.
- [The stage for new samples](new-samples-alone.md) no longer reads all that is kept.
- A contig's predictions are still 1 GB for each worker. By arithmetic, a rack of 30 needs 24 s of its uplink if its workers have different contigs. Giving a rack neighbouring keys would let its cache serve them.
- A later night's maps still wait for the one task that checks the table.
