# Rare indels in small PLINK batches

**Problem.** A model was fitted on 2,000 samples as `.bed`, with the commoner allele as REF. Then 1,000 new samples came in twenty filesets of 50, with 0 for an absent allele, as PLINK 1.9 writes them.
Against the same new samples as VCF, T differed by up to 0.083, and 160 of 8,000 rows had lost calls. The suspects were the fit's swapped alleles, and the stage that [reads only the new files](new-samples-alone.md).

**Neither is the cause.** Each line compares all 8,000 rows, of 2,000 variants and four phenotypes, on `bc095ffe`.

| Old samples | New samples | Compared with new samples as | Rows with another `OBS_CT` | Largest difference in T or Z |
|---|---|---|---|---|
| VCF | Small filesets | VCF | 0 | 0.00001 |
| `.bed` | One swapped fileset | VCF | 0 | 0 |
| `.bed` | Small VCFs with ALT `.` | VCF | 0 | 0.000001 |
| `.bed` | Small filesets | VCF | 268 | 0.17 |
| `.bed` | Small filesets | VCF, with `./.` where a fileset has no carrier of an indel | 0 | 0 for linear rows, and 0.002 for diseases |

The 268 rows are those of 67 rare indels. The first comparison had set aside the 160 with the fewest calls, which left 0.083. No row is NA.
The diseases' 0.002 is a tenth of their stated accuracy.

**Cause.** Where no batch knows an indel's REF, it [takes no calls from a record without ALT](bugs/indel-of-unknown-direction.md), as the specification demands. Such a record's one allele may be the anchor base of another variant, and the samples would then count as homozygous for a deletion that none has.
So the filesets without a carrier are missing at that indel, and the summary counts it as absent from some batch. Their samples take the model's mean there, which moved the other rows by up to 0.016.

**So the rows are right for the samples that they count.** Those are chosen by genotype alone, so P stays valid, but `A1_FREQ` was up to 9% too high. The manual had left out this exception, and now has it.

**Not built:** to count a record that shares the indel's ID. A repeat's insertion and deletion share one, so it would need [the frequencies](one-rule-for-provisional-indels.md) too. One batch with the true REF lifts the rule.
