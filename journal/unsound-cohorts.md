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

`--region` reads only its own keys, so the strand is judged on those. A narrower region is widened to 30 kb for that, which holds about seven SNPs of a usual array:
enough for a batch that is flipped throughout, and often not for one that is half flipped. Closing that gap needs a whole scan's tallies to be kept with its genotypes.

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

A model tester showed that two PLINK batches give such an indel two rows of half the samples, and proposed joining them where the rsID is equal. They stay apart, and are counted:
dbSNP gives a repeat's insertion and deletion one rsID, and each row is right for its own samples.

## Unplaced probes

Putting the ID in the key at POS 0 would need no memory, but rows would then be sorted by ID before REF. So they share one key, and the reducer groups them in a file.

## What is still not noticed

A batch on another build with no `##contig` lengths, if it shares almost no positions; a batch on the other strand without `PR`; and files of single persons if a tenth of their calls are `0/0`.
All three show in the summary, as variants absent from a batch or as disagreements on REF.

Widening alone still let a sparse array on the other strand pass. So a region now needs evidence for the strand, and not merely none against it, wherever it joins an A/T or C/G SNP.
That can refuse a sound cohort whose batches share no other SNP in 30 kb. Keeping a whole scan's counts with the kept output would end that.
