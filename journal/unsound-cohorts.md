# Refusing cohorts whose files don't fit together

**Problem.** Five kinds of well-formed input gave wrong rows with exit 0. A refusal must not stop a sound cohort, and must not depend on splits, the number of reduces or what is kept.

## Where each verdict is made

| Kind | Evidence | Judge | Why there |
|---|---|---|---|
| Dosages opposite to GT | One record | The map, as a bad file | One run then names every such file |
| Two builds; no DP or GQ | A set of *sightings* for each split, posted as two bytes | The gatherer | Notices are kept with their cells, so the verdict holds on later nights and with `--region`, and comes before any reduce |
| Hardly any `0/0` | The maps' counts of calls, and the reducers' of absent variants | The finisher | Only the join shows absence |
| The other strand | Tallies for each batch in the reducers' notes | The finisher | It needs two batches at one position. Sums don't depend on the partition |

The first design made `0/0` a sighting too, which cost nothing and refused the job before its reduces. A model tester defeated it with `bcftools norm -m-any` and one site of two ALTs,
which leaves a few `0/0`. A share needs counts.

`--region` reads only its own keys, widened to 30 kb, which holds about seven SNPs of a usual array. That is too few to judge by, so [two stages come first](bugs/region-judged-batches-nearby.md).

## Thresholds

These come from reasoning about the inputs, and were not fitted to real arrays.

- **Strand.** More than 1 + √n/2 + n/100 of n comparable SNPs: 2 of 2, 4 of 20, 8 of 100, 1.07% of 500,000. Illumina's TOP strand complements about half.
  A fixed share would refuse a small cohort for one stray probe, and a fixed number any large one.
  A record is compared with those without `PR` if there are any, and else with the majority. Counting any disagreement would add up 50 batches' strays to a refusal, and counting only
  records that nobody agrees with would let two flipped batches vouch for each other. The two comparisons have separate tallies.
- **Dosages.** Over half of the homozygous calls are more than 1.5 from their dosage, or ten or more all lie beyond 1. "Over half beyond 1" would refuse a poorly imputed variant in a small file.
- **No `0/0`.** None at all, with any gap. Or under one for ten carriers, in 100 records or more without `PR`, with half as many missing calls as carriers or most variants absent from a batch.
- **Builds.** Only exact lengths of four assemblies, under the right chromosome's name.

## Opposite indels that both have `PR`

A model tester showed that two PLINK batches give such an indel two rows of half the samples, and proposed joining them where the rsID is equal. That alone is not enough,
since dbSNP gives a repeat's insertion and deletion one rsID. They are joined if their [frequencies agree too](bugs/opposite-indels-two-rows.md).

## Unplaced probes

Putting the ID in the key at POS 0 would need no memory, but rows would then be sorted by ID before REF. So they share one key, and the reducer groups them in a file.

## Builds without contig lengths

A SNP's two places go to different reducers. Each keeps the rsIDs with the least hashes among SNPs that some batch lacks, and the finisher compares the least 2,048 of all.
An array that has 1% of an imputed batch's SNPs then shares about 20 with it. Each pair of batches is judged by the strand's threshold, with at least three moved SNPs.
Only rsIDs with the same alleles and chromosome count: tools number other IDs anew in each file, and an ID that spells a place outlives a liftover.

## What is still not noticed

Without rsIDs or contig lengths, a sparse batch on another build is just a batch with other sites, as another array is. Only a reference genome could tell them apart, and the scan has none.
The same holds for a batch that is on the other strand at its A/T and C/G SNPs alone.
