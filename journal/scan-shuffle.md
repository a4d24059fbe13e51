# What the scan shuffles

## Problem
The output must not depend on placement or splits, which rules out combining floating-point sums within a task. So each record is a
value, and its size matters: with 10 covariates, a record's full sums are 78 + 13 doubles, or 728 bytes, while a record of 100 samples
is 440 bytes of text.

## Choice
A value names its header's set of table rows by a 64-bit hash, which a map explains once to each partition that it feeds. The reducer
gets the set's Σzzᵀ from its own copy of the table, and subtracts the uncalled samples that the value lists. Then come either the
carriers, at about a byte each, or Σgz, whichever is shorter. Key and value average 102 bytes on `night` and 56 on `small`. On a
cluster, 1,155 MB of `night` shuffled 89 MB, of which 42 MB crossed between the two racks.

The choice between carriers and sums depends on the number of phenotypes, but results must not. So a reducer turns carriers back into
bit sets and calls the summing code that the map would have called, and the bits are the same either way.

Paths are needed only to report a sample in two files. They travel under a key that sorts after all variants: a reducer that finds a
conflict notes two file indexes and picks out their paths as they stream past, so it keeps nothing for each file.

"Absent from a batch" needs the number of usable samples in the whole input, which no reducer knows while it runs. A bit set of samples
in each note would be 62 KB × 2,000 reducers. Instead each reducer notes its widest coverage and how many variants had it, and maps send
their samples to partition 0 alone.

## The reducer's cost
One thread's CPU time on a busy machine, so only indicative. For 46,832 variants of 20,000 samples in 18 batches with 10 covariates,
reducing took 1.5 to 2.6 s, and 62% of it went on the uncalled samples' products (scalar, four samples to a pass). Tiles of four
vectors kept in registers brought it to 1.05 to 1.26 s. Mapping the same data took about 5 s. I had expected P values and number formatting
to matter, but with covariates neither reached 1% of the profile.

## From 103 bytes a record to 68
On a second night the uplinks are the bottleneck, so every byte of a record counts. By arithmetic, 30 of them were the key, the file, the
set and the ID, 24 the uncalled samples, and the rest carriers or sums.

| Option | Saves, by arithmetic | |
|---|---|---|
| Leave out what a key and a value share with the record before | 20 | Built, in the engine's runs, for any job |
| Rice's code for sets, with homozygotes numbered among the carriers | 12 | Built. The kept form uses it too, and went from 10.7% to 8.8% |
| Covariates on a grid of 2⁻³⁰, so that a sum is exact in five bytes | 10 to 13 | Built |
| Runs of variants as one value | 25 | A reducer must hold every run that spans its key, which files that interleave make unbounded |
| Combining in the map or the worker | Little | A worker has 1.6 of a variant's 19 batches, and at full size less than one of 500 |
| Sums rounded to 40 bits | 10 to 13 | See below |

Together they took a cohort's shuffle from 151.7 to 99.5 MB. That is less than the sum, since the second and third compete for the same records.

Rounding the sums would put errors of 10⁻⁹ into differences that must be told from 0 at 10⁻¹², for a perfect fit. Rounding the covariates
instead solves a slightly different problem exactly, and enters those tests squared. It moves T by about 3 × 10⁻¹⁰, times the ratio of
the outcome's spread to its residual's. The outcome itself stays a double. Weights and dosages take sums off the grid, and those go as doubles, as before.

Rice's code as one stream made replaying bgzip GT take 115 ms in place of 84, since each gap waits for the length of the one before. With the low
bits and the unary parts apart, and sets listed without a branch for each column, it took 94. Those are best passes on a busy host.
