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
