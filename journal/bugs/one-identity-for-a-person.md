# Calls went to the wrong people, and people dropped out

Found by an independent tester (a model).

**How it showed.** Each of these scans exited 0.

- A BGEN's own ids were used though its `.sample` had corrected labels: BETA 0.54 for 0.76.
- One control on two plates of a `.fam` made the whole batch miss the table.
- A `--remove` list from R's `write.csv` removed nobody, since its row numbers passed for FIDs.
- Women's stray calls on Y gave a null variant P = 2e-16. A sex of `1.0` was not male.

**Cause.** Each reader reduced a person to one string before it had seen the table, and dropped the rest of what its file said.

**Fix.** `Roster` holds the FID, IID and sex for a `.fam`, a `.psam` and a `.sample` alike. The pair reaches the reducers, where `BatchSamples` matches it. A batch is known by the people that it matched, whatever their spelling. Sources that contradict each other are refused: a BGEN and a `.sample` with one id in two places, two samples that could both be one row, and a listed IID under another FID.

Matching such a listed IID anyway would remove a namesake from another study, so that is refused. The first design let FIDs count in every file once the table numbered people within families. That would have dropped a batch with plates for FIDs from a mixed study, so each file is judged by itself.

The same change reads a `.pgen` with a `.bim` and a `.fam`, a first FID that starts with `#`, and a `.sample` headed `FID IID`. It counts negative positions and names an empty list. A `.psam`'s SID is still not read: two samples that differ only in it are refused.

**Test.** `SampleFilesTest`. **Cost.** Kept genotypes are decoded again. A `.sample` that doesn't fit is now an error even if the BGEN has ids.

`CohortSpellingsTest` writes one cohort in random batches, formats, orders of alleles and spellings of ids, and demands the same bytes. CI runs the first 30 seeds. Of 200, three failed. With seeds 102 and 117, one number differed in its sixth digit, which is within the stated accuracy. Seed 160 met the known refusal of a `--region` that has no SNP to show the strand.
