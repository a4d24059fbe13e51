# Many phenotypes

**Problem.** 100 phenotypes took 616 s on twelve 2-core machines: about 600 µs for a row, or 3 × 10⁸ genotypes × phenotypes a core-second. Each phenotype went through
each variant's samples by itself, and a reducer held a triangle of sums for each batch and phenotype. The aim was 5 × 10⁹, which is 40 µs a row on `night`, with the same
bytes on any processor and beside any other phenotypes.

Unless marked, times are µs of one core for a row, from pieces in memory to printed text, on a quiet AMD EPYC with AVX2, after a warm-up. Two runs are given where they differ.

## The roofline
A `night` variant has 27,500 carriers and 4,000 uncalled samples, and a row of x has 11 columns. The core did 25.7 × 10⁹ multiply-adds a second in C; one with AVX-512 did 51.

| For one row of 100 | Multiply-adds | AVX2 | AVX-512 | Second cache, at 32 or 64 bytes a cycle | Measured, AVX2 |
|---|---|---|---|---|---|
| Linear, 3% lacking, shared sums | 100,000 | 3.9 | 2.0 | 490 KB: 4.8 or 2.4 | 35 to 37 |
| Own weights: case/control, or 30% lacking | 705,000 | 27 | 14 | 400 KB: 3.9 or 2.0 | 93 to 107 |

So the kernel is 7 times from its roofline for linear phenotypes, and 3.7 times with own weights. The inner product alone reaches 75% of the peak in the first cache. The rest is
gathering: a list entry costs 2 to 3 ns in each pass, where I had counted on 1. Arrays on the heap can't be aligned, so most vector loads straddle two cache lines, and each has a bounds check.

## The same bytes
| Option | Verdict |
|---|---|
| Whole numbers | A product of two values, summed over 500,000 samples, leaves each 17 bits of a double. Too few |
| A BLAS | Its order of sums varies |
| **One fused multiply-add for each term, in the order of the samples** | Vectors may then run across phenotypes in a panel, or across covariates for a lone one, with the same bits |

Totals over batches are the exception: they move from variant to variant, so each batch's sums are rounded to a grid on which all totals are exact.
Nothing that decides a row's method depends on another phenotype. Special functions use `StrictMath`, or our own code.

## What each idea gained
Each row switches one thing off, in runs made side by side, which slows them all.

| `night`, 100 phenotypes | With | Without |
|---|---|---|
| Sharing the covariates' sums, less the samples that a phenotype lacks | 46 | 100 to 103 |
| The same at 10 phenotypes | 130 to 162 | 183 to 226 |
| The same at 30% lacking | 122 to 126 | 93 to 104, so sharing stops at 20% |
| Tiles of samples that stay in the cache | 46 | 76 to 79 |
| The same for case/control | 99 to 111 | 177 to 198 |
| Blocks of 450 variants, against 13 | 46 | 92 to 101 |
| Tiles of 256 KiB, against 512 and 1,024 | 38 to 40 | 46, and 43 to 49 |
| Reading ahead the lacking samples' entries | 46 | 44 to 46: no gain that shows |
| Huge pages, which are not used | 37 to 40 | 46; and no gain in an earlier trial |

| Between versions | Before | After |
|---|---|---|
| Finding the lacking carriers from the samples' side, with a block's lists turned round, instead of testing a mask for each carrier; with the next change | 56 to 58 | 35 to 37 |
| A tile of 4 × 2 vectors for 6 × 2, which the compiler spilled; case/control | 133 to 141 | 99 to 107 |
| Two running totals for one, with the two changes above; `genomes`, linear | 85 to 88 | 50 |

| Other cases | µs a row |
|---|---|
| `genomes`, 100 phenotypes: linear, case/control | 50, 231 to 240 |
| One linear phenotype: `night`, `genomes` | 770, 590 to 670 |
| A covariate of 400 levels, as intercepts, `night` | 260 to 280. As columns it would take 640 MB, and 84,000 products for each uncalled sample |
| `genomes` in 5,000 batches of 100, before the second total | 1,000: their sums don't fit in the cache |

## One phenotype
Both nights then turned out to wait for one phenotype's reduce. A profile on a real cluster put 62 of the reducer's 78 points here, spread over ten passes.
Numbering the samples in the files' order, so that pieces need no sorting, and turning round only the lacking samples, took 715 to 645 on a busy machine.
A block's arrays are also used again, since the collector copied each variant's while all of a worker's tasks stood still. One thread shows no gain from that, and I have not timed many.

## Whole scans
Later nights, in seconds from the command's start to its end: three workers of two slots on six cores of that machine, with no caps. `night` had 35,700 variants and `genomes` 19,239.
A few rows of one phenotype of each run were fitted again by `roost verify`. A star marks a run before the work on one phenotype, with a table of 210 columns.

| Phenotypes | Lacking | `night`, linear | `night`, case/control | `genomes`, linear | `genomes`, case/control |
|---|---|---|---|---|---|
| 1 | 3% | 9.3, 7.0, 6.2 | 9.7* | 6.2, 6.2 | 8.0 |
| 10 | 3% | 17.7, 8.6, 8.5 | 19.3* | 12.1 | 17.8 |
| 100 | 3% | 33.3, 27.8, 27.4 | 80.9 | 41.8 | 82.7 |
| 1 | 30% | 11.6* | 9.7* | 7.6, 6.9 | 9.1 |
| 10 | 30% | 21.2* | 19.3* | 20.8 | 16.5 |
| 100 | 30% | 68.5* | 72.1 | 83.8 | 79.7 |

100 linear phenotypes on `night` thus ran at 3.6 to 4.3 × 10⁹, **short of the aim**. Each added phenotype ran at 5.6 × 10⁹; the rest is one phenotype's 6 s, which a longer night would not shed in full.
5,000 phenotypes of 50,000 samples and 3,476 variants took 141 s, and 191 s for case/control, with `--max-p` and `--memory 6g`. The disk had no room for 200,000 samples.

Debian's PLINK 2.00a3.5, which predates its sparse path, ran with six threads on PGEN files of like frequencies and missing calls, and fewer variants. For each variant and linear phenotype it
took about 5 ms on `night` and 20 on `genomes`, at 1 and at 10 phenotypes alike. By arithmetic that is 170 s and 350 s for one phenotype above. At 100 it didn't finish 600 `night` variants in 100 s.

## Thousands of part files
Each open file of a task took a page of direct memory and a block of its own, which is why 1,000 phenotypes needed 7 GB. Interleaving their frames in one block would give each file an extent for
every 64 KiB. So files after the fourth are spooled, in 32 MiB and then on the local disk, and stored one after another when the task ends.

## What failed
- Copying each sample's rows into a buffer before multiplying, as a BLAS does. With so few columns the copy cost as much as the product.
- Tiles for the uncalled samples with own weights. By arithmetic a variant's sums are as large as its rows in a tile, so I didn't build it.
- Compiling the kernels sooner, by `CompileThresholdScaling`. A new runner still spent about a second on its first block.

## Left
- Case/control spends 38% on `night`, and 70% on `genomes`, on the uncalled samples' weighted triangle, which hardly matters to most rows. A bound on its effect could skip it.
- Floats would halve the case/control sums, whose tolerance is wide. That needs a second copy of each kernel.
- Sums off the heap could be aligned.
