# Many phenotypes

**Problem.** 100 phenotypes took 616 s on twelve 2-core machines: about 600 µs for a row, or 3 × 10⁸ genotypes × phenotypes a core-second. Each phenotype went through
each variant's samples by itself, and a reducer held a triangle of sums for each batch and phenotype. The aim was 5 × 10⁹, which is 40 µs a row on `night`, with the same
bytes on any processor and beside any other phenotypes.

Unless marked, times are µs of one core for a row, from pieces in memory to printed text, on a quiet AMD EPYC with AVX2, after a warm-up. Two runs are given where they differ.
The sections before [One phenotype](#one-phenotype) are of the first kernel, which that one then changed.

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

That left 400 core-seconds of reduces on twelve machines, so the aim became a third of that. **It was missed**: the runners' CPU fell 1.7 times on `night`, and 1.2 times on `genomes`.

| Roofline of a variant | Multiply-adds | AVX2, µs | Rows fetched from beyond the second cache |
|---|---|---|---|
| `night`: 27,500 carriers × 12, and 4,000 uncalled × 78 | 640,000 | 25 | 0.4 MB |
| `genomes`: about 3,200 × 22, and 5,400 × 253 | 1,440,000 | 56 | 1 MB |

The first profile was mostly waiting for memory. A variant took 10 bytes for each carrier, so a block held 100 variants, and fetched the whole table for them in each of several passes.

### What each change gained
µs a variant for the whole reducer, from values in memory, after its first 5,000 variants. *Quiet* is a Zen 3 that ran only these, up to twelve at a time.
*Busy* is a Zen 5 held to AVX2, under a load of 60 to 190, where runs differ by a fifth. Changes in one row were not timed apart.

| Linear, each row on top of the last | Quiet: `night` | `genomes` | Busy: `night` | `genomes` |
|---|---|---|---|---|
| Before | 531, 538 | 439, 450 | 770 to 920 | 690 to 850 |
| Common variants as bits; blocks of 64 MiB; pieces decoded into place; two fused passes; uncalled rows packed, in tiles of 2 MiB | | | 365 to 520 | 365 to 600 |
| x and r on a grid, so that calls need no multiplier and no pass for the lacking; rare carriers in the large tiles | 288, 344 | 292, 298 | 300 to 500 | 385 to 510 |
| Tables of the sums of four slots' subsets, off the heap | 277 to 320 | 295 to 321 | 290 to 415 | 390 to 500 |

The tables took the common variants' share from about 95 µs to 75 in the profiles, which the totals don't show beyond their noise.
The grid makes a sum over calls exact, so a lone phenotype and a panel may reach it by different ways. It moves a value by up to 2 × 10⁻¹⁰ of its spread at 500,000 samples, which changes a last digit now and then.

| Other cases, quiet, µs a row | Before | After |
|---|---|---|
| One case/control phenotype, by the plain sums' kernel and in tiles: `night`; `genomes` | 519, 535; 680, 702 | 407, 410; 327, 331 |
| Of which the tiles, busy, `genomes` | 840 to 900 | 525 |
| 32 case/control phenotypes | 107; 146 | 95; 124 |
| 100 linear phenotypes | 31; 41 | 31; 36 |
| Of which taking the lacking uncalled samples one phenotype after another | 35; 37 | 31; 36 |
| On `night`, finding common variants' lacking carriers by turning 64 variants' bits round, and not from a mask for each carrier; with the row above | 38 | 31 |

Now `night` spends a quarter on the tables' look-ups, a fifth on decoding and joining, and 30% on the uncalled. `genomes` spends two thirds on the uncalled: 105 µs multiplying and 85 fetching.

### What gained nothing
| Tried, on the quiet machine unless marked | `night`; `genomes`, against about 290 each |
|---|---|
| Large tiles of 512 KiB, or 8 MiB | 290; 330, and 330; 350. With small ones, a `genomes` variant's 3 KB of sums move more than its rows |
| Uncalled samples in the small tiles | 320; 360 |
| Small tiles of 512 KiB; blocks of 160 MiB; packing 128 rows; reading each tile ahead; huge pages | Within the noise |
| Reading ahead for 16 variants; no vector bounds checks; sparse words bit by bit; compiling sooner. All busy | Within the noise |
| Aligning the packed rows, in a loop by itself | 4.1 to 4.5 ns a row at every offset, and 1.35 ns for eight vector multiply-adds |

My wrong guess was the cost of an instruction. I counted on four a cycle, and every loop ran at about two. A look-up of three vectors compiles to 22 instructions, and a gap of Rice's code to 26.

| Not built | Why |
|---|---|
| Summing straight from each piece | Tiles of one batch are the small tiles above, and a wide file or a covariate's levels would need a second way |
| Another coding | Decoding is about a seventh of `night`, and larger pieces cross the disks three times |
| Less work for `genomes`' batches without a carrier | They still have 2% uncalled. All the work for each piece is about a seventh |
| Floats, or a series, for the uncalled samples' triangle | Not exact. It is the only way that I see to a third on `genomes` |
| Skipping that triangle for case/control, by a bound | Its trace is a strict bound, but by arithmetic leaves 0.016 on Z for a rare `genomes` variant, where the other shortcuts leave room for 0.006 |

## Whole scans
[Another entry](cost-of-exactness.md#many-phenotypes-before-the-full-fits) has the final table. These are from its sittings, against the same commit with the kernel's changes taken back.
They count all of the runners' CPU in a later night: also the table, the study and the compiler.

| Core-seconds; seconds | Before | After |
|---|---|---|
| `night`, 1 linear | 31.0, 25.2, 27.1; 7.5 to 8.6 | 17.8, 14.9, 15.2; 4.0 to 5.1. In the next sitting 22.6, 20.0, 16.7 |
| `genomes`, 1 linear | 20.2, 18.8, 19.3, 22.0; 6.3 to 8.0 | 29.0, 22.5, 16.3, 16.0; 5.2 to 10.0. The first two ran beside another cluster's load |
| The same in the first sitting, beside more clusters | 40.9, 21.2, 19.7; 6.3 to 15.1 | 25.6, 19.7, 17.4; 7.2 to 10.7 |
| `night`, 1 case/control | 34.1; 8.4 | 50.7; 12.3, as the disk was filling. In the next sitting 24.2, 19.3; 5.5, 4.5 |
| `genomes`, 1 case/control | 25.8, 24.1, 22.1; 7.1 to 7.4 | 18.0, 21.7, 15.7; 5.5 to 6.7 |
| `night`, 100 linear | 165; 37.0 | 141; 30.3 |
| `genomes`, 100 linear | 150; 36.2 | 119; 29.1 |

On `genomes` about 10 of the 16 core-seconds are not the variants', by arithmetic. In a profile of a short `night`, reading the stream took 4% of a runner, and the home's merge didn't show.
A new process spends about 2 s more on its first 5,000 variants while the kernels compile, **which was 1 s before**.

100 linear phenotypes on `night` ran at 3.9 × 10⁹, **short of the aim**; the runners' CPU alone gives 5.1. The earlier kernel had 3.2 in this sitting, and 3.6 to 4.3 in its own.
5,000 case/control phenotypes took 460 s, where 191 were measured before large effects got a full fit. The kernel is not the cause: 64 of them cost 81 µs a row before it and 75 after, on the busy machine.

## Thousands of part files
Each open file of a task took a page of direct memory and a block of its own, which is why 1,000 phenotypes needed 7 GB. Interleaving their frames in one block would give each file an extent for
every 64 KiB. So files after the fourth are spooled, in 32 MiB and then on the local disk, and stored one after another when the task ends.

## What failed
- Copying each sample's rows into a buffer before multiplying, as a BLAS does. With so few columns the copy cost as much as the product.
- Tiles for the uncalled samples with own weights. By arithmetic a variant's sums are as large as its rows in a tile, so I didn't build it.
- Compiling the kernels sooner, by `CompileThresholdScaling`. A new runner still spent about a second on its first block.

## Left
- Case/control spends 38% on `night`, and 70% on `genomes`, on the uncalled samples' weighted triangle, which hardly matters to most rows. Skipping it needs an estimate, since a strict bound is too loose.
- Floats would halve the case/control sums, whose tolerance is wide. That needs a second copy of each kernel.
- The triangle's patches do 96 vector products for a `genomes` sample, where 72 would cover it.
- A panel still turns common variants' bits into lists, and a last panel of four phenotypes costs about half as much as a full one.
