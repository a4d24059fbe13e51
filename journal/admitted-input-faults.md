# A new attempt at the admitted faults of input

| Fault | Outcome |
|---|---|
| A batch flipped only at A/T and C/G SNPs | **Refused now,** for provisional calls. See below |
| Two ALTs with one DS, cut between two maps | **Refused now.** `SharedDosages` compares one file's records at a position in the reducers. It decodes only those with equally many carriers. The maps' comparison stays, for pairs that trimming moves apart |
| Two provisional spellings of an indel are NA | **United now,** if they share an ID and their frequencies agree. A turned insertion differs from the deletion by the reference's frequency |
| Men halved by `+fixploidy`, with DS alone, at R2 0.97 | Open. Pooling records needs tallies for each file, and one better record already refuses the file. Not built |
| A provisional insertion passes for a deletion | No fix: [the bytes are the same](one-rule-for-provisional-indels.md#what-no-reader-can-tell) |
| ALT `.` doesn't follow a moved insertion | Open. The record doesn't say which bases repeat, so the mapper would send a copy for each possible unit. Not built |
| Rare indels in small PLINK batches lose non-carriers | Open. Such a record's frequency is 0 or 1 for either indel of a repeat, so frequencies can't settle it. The specification also forbids the join |
| One-person VCFs with 40% `0/0` | Open. A lower threshold would refuse people typed on several arrays. No other sign was found |
| A sparse batch on another build, without rsIDs or lengths | No fix without a reference. `--fasta` refuses it |
| Input cut at a member's or a line's end; rare codes for missing | No fix: the bytes are a sound file's |
| Unmarked diploid men on X; `--hwe` on a merged file | Open. Inferring sex needs a pass over X before the scan. A table's column [may be either way round](sex-and-ploidy.md) |
| HLA panels with other IDs; the count of unmatched names beyond two million | Open. Those rows are NA and counted, and the count changes no row |
| A split GP without DS is divided by its sum | Open. It has the bytes of Oxford's probabilities, whose rest means "not called" |

Only the first three were built. The others were weighed on paper.

## A/T and C/G SNPs

Flipping an array by its mismatches leaves these on the strand they had, so about half are wrong. Their alleles can't show it, but a frequency far from a half can.

A record counts if a flip would put it [far](one-rule-for-provisional-indels.md) from the other batches, given both sizes. It is odd if it is far. The other strand checks' limit of 1% can't serve, since up to 3% of variants are that far apart between continents. So a batch is refused beyond 4 plus an eighth. The test's sound batch has drifted by an Fst of about 0.15, and passes. No real array was tried.

It costs one more listing of carriers at those SNPs, only where two batches have one and a provisional record has calls. That was not timed. Provisional dosages are left out, since every imputed BGEN would pay.
