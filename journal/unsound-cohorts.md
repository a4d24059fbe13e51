# Refusing cohorts whose files don't fit together

**Problem.** Five kinds of well-formed input gave wrong rows with exit 0. A refusal must not stop a sound cohort, and must not depend on splits, the number of reduces or what is kept.

## Where each verdict is made

| Kind | Evidence | Judge | Why there |
|---|---|---|---|
| Dosages opposite to GT | One record | The map, as a bad file | One run then names every such file |
| Two builds; no DP or GQ; no `0/0` | A set of *sightings* for each split, posted as three bytes | The gatherer | Notices are kept with their cells, so the verdict holds on later nights and with `--region`, and comes before any reduce |
| No `0/0`, where the only gaps are absent variants | The gatherer's counter and the reducers' | The finisher | Only the join shows absence |
| The other strand | Tallies for each batch in the reducers' notes | The finisher | It needs two batches at one position. Sums don't depend on the partition |

Counters were the other option for sightings. They would have needed a pass over every record to be the same for any splits, and only the finisher sees them.
A sighting stops being looked for once it is seen, which is mostly in a split's first word.

## Thresholds

These come from reasoning about the inputs, and were not fitted to real arrays.

- **Strand.** More than 1 + √n/2 + n/100 of n comparable SNPs: 2 of 2, 4 of 20, 8 of 100, 1.07% of 500,000. Illumina's TOP strand complements about half.
  A fixed share would refuse a small cohort for one stray probe, and a fixed number any large one.
  A record is compared with those without `PR` if there are any, and else with the majority. Counting any disagreement would add up 50 batches' strays to a refusal, and counting only
  records that nobody agrees with would let two flipped batches vouch for each other. The two comparisons have separate tallies.
- **Dosages.** Over half of the homozygous calls are more than 1.5 from their dosage, or ten or more all lie beyond 1. "Over half beyond 1" would refuse a poorly imputed variant in a small file.
- **Builds.** Only exact lengths of four assemblies, under the right chromosome's name.

## Unplaced probes

Putting the ID in the key at POS 0 would need no memory, but rows would then be sorted by ID before REF. So they share one key, and the reducer groups them in a file.

## What is still not noticed

A batch on another build with no `##contig` lengths, if it shares almost no positions; a batch on the other strand without `PR`; and files of single persons if any file has a `0/0`.
All three show in the summary, as variants absent from a batch or as disagreements on REF.
