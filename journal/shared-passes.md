# Several pieces in one pass

**Problem.** A row of the real night's slice cost far more than `RowBench` had led us to expect. The first profile at full size showed why.
A piece had only 250 tested variants, at both sizes of the slice. Pieces are cut by bytes, and 77% of those belong to variants that `--min-mac` leaves out. Fragments had a sixteenth of that.
Each block reads every model from memory, 4 GB in all, and turns it into the kernels' layout.

## Where the time went

`bench/slice calls --real --rows 30000000` on `117c0e37`, sampled every 20 ms on 32 cores. The larger night took 217 s, and these are its rows' 2,253 core-seconds, or 75 µs a row.

| Part | Share | Of which for each block, whatever its variants |
|---|---|---|
| Diseases | 82% | 15%: loading tiles, lanes and draws |
| Linear rows, at 53 µs each | 14% | 4%: rounding the covariates, and finding each minority's |
| Parquet | 2.4% | |
| Merging and decoding pieces, the too rare ones included | 1% | |

That last column counts only methods that do nothing else. Cache misses in the others also fall as a block grows.
The difference between the two sizes was 60 µs a row, which flatters: the smaller night had 92 fragments for its 24 pieces, and each did a part of its piece again.

## Options

| Option | Verdict |
|---|---|
| Longer pieces | The scan can't know how many variants will pass. The slice would have four pieces for each worker, and idle slots would have them divided again. Not built |
| Fewer slots for a scan, with eight cores each | Changes the scheduler, and leaves the fragments as they are. Not built |
| **One pass takes all blocks that wait on a machine** | Chosen. It needs no estimate, and serves fragments and the ends of long pieces too |

A pass is put together when a core is free for its first share, and never waits for a block. So a machine with idle cores merges nothing.
The oldest reducer's block goes first, with all others of its contig that fit in the memory of the sums. That is 4,096 variants at most, so a death still loses about two of the real night's pieces.

Cores used to write the rows, under a lock. In a shared pass, one reducer's stalled or closed output would then have held up the others. Now a core only fills in an array, and each reducer writes its own rows afterwards.
One that is killed leaves at once, and its rows are skipped. The rows that wait for an exact fit no longer hold back the later ones.

**The price.** A dear piece makes its pass long for the cheap ones in it, so the scheduler may divide those too. A failure of the kernel fails all of them. Text now holds its rows until the block ends, as Parquet did.

## What it gains

In one process on a busy machine, `RowBench` had 64 diseases and 16 linear phenotypes, the real night's calls, and absent batches. With 250 variants in a block a row took 44 to 59 µs, and with 2,000 it took 35 to 43.
That is the most that eight such pieces can gain. Two passes take turns on a busy machine, so their mean is about four pieces. The slice at full size was not timed with this change alone.

## Shares

The real night had nine shares for eight cores, and the largest came last. So the job's last pass took 224 diseases' time, where 128 would do. Their number is now a multiple of the cores. This was not timed.

## On real processes

`bench/slice` ran on four cores of a machine under a load of 80 to 140, with one core and two slots for each worker. So these are rough, one run each.

| Calls: 100,000 samples, 200 phenotypes, 2 million rows, no model | Hits | Seconds | CPU seconds |
|---|---|---|---|
| `--hits none` | 5 | 96 | 347 |
| `spread` | 1,006 | 88 | 330 |
| `crowded` | 1,019 | 90 | 345 |

With eight slots on each worker the crowded night had the same bytes.

Hits that lie together took 1.03 times as long, and all hits together are lost in the noise. At this size they are a small part of the work, so this says little about the real night's HLA.

The imputed slice had 500,000 samples, 100 phenotypes and no model. 80,000 rows took 296 CPU seconds and 400,000 took 394, which is 306 µs a row against a target of 100. `roost verify` passed. That was before the diseases' latest kernels.
Of the rows' time, diseases were 77%, linear rows 13%, decoding 5% and Parquet 4%. A tenth was a few hits that fell back to doubles, and a seventh the diseases' loading for each pass.

**Left.** The smaller of those nights ran 56 fragments for its 4 pieces. A division counts on its fragments sharing the piece's work, but each makes a pass of its own unless others wait beside it.
