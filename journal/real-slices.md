# Slices of the real night

**Problem.** The benchmarks' cohorts had three causal variants whatever their size, and no dosages. So hits counted as fixed cost, and a night that would take ten hours looked like two.
A slice must have the real night's share of hits at any size, and be made in a minute at 500,000 samples.

## The genome

| Option | Verdict |
|---|---|
| Copy haplotypes from a panel, or run a coalescent | A batch's calls could no longer be made alone from the seed, which loading in parts and `roost verify` both need. Not built |
| More causal variants in a larger cohort | The two sizes would need a table and a model each: 11 GB more at 1,000 phenotypes. Not built |
| **200 fixed blocks, and more variants in each** | Chosen. The table doesn't depend on the size, and a small cohort's variants are among a large one's |

In each block a haplotype is a hash of the sample, read as a place on a line. A common variant covers the line's start, as far as its frequency, and up to half of the haplotypes are drawn anew.
So a variant's correlation with a causal allele runs from 0.05 to 1, which gives near misses as well as hits. Rarer variants are unlinked, and have only chance hits.

Frequencies come from multiples of the golden section, so even a small block has its share of common variants. Of the sequenced variants 23% are tested, and of those 6% are common and 5% lie between 0.1% and 1%.

## The level of hits

An effect is sized by the Z that it gives, so the level holds for any number of samples. By a simulation of the correlations, a signal with Z from 8 to 24 makes hits of 55% of its block's common variants, and one from 10 to 60 of 83%. The counts follow:

| Hits | Target, in a million sequenced rows | Signals |
|---|---|---|
| Linear phenotypes | 340 | 10.3 each |
| Diseases, scattered | 100 | 0.76 each |
| Diseases, in two blocks at 6:28.5 to 33.5 Mb | 50 | Two, for every eighth disease |

The imputed night has the same common variants among a tenth as many, so the same signals give it as many hits: one row in 870. A first scan of 30,000 rows had 33.

`--hits none` takes the effects away and keeps the noise. That is as good as permuting, and the model still fits the table, where a permuted column would be refused. `--hits spread` moves the crowded signals to random blocks.

## Dosages

| Variants | Share | Samples in doubt |
|---|---|---|
| Under 0.1% | 74% | 2%, and every carrier |
| 0.1% to 1% | 12% | 20%, and every carrier |
| 1% to 10% | 8% | 95% |
| Commoner | 6% | 15% |

With zlib that is 0.23 bytes a call. My first mix, with all common variants dense, had 0.33, and the real slice would have taken 30 GB in three copies.
At 500,000 samples a variant takes 8 ms to make as calls and 21 ms as dosages, and a table of 1,000 phenotypes 80 s, all in CPU on a busy machine.

## The check

`roost verify` makes every sample's prediction from the model's weights, and never reads the stored predictions. So it also checks those, and the new samples'. A hit's Z must be within 2e-4 of an exact fit's, and its BETA within that and a two-hundredth of SE.

## What a slice doesn't show

- Its predictions are small, since 200 blocks can't hold much heritability without being hits. They cost the same to load and to fit.
- Its model has some hundred variants, not 500,000, so predicting the new samples costs less than on the real night.
- It has two contigs. A home's partitions are one run of keys, so on 600 workers most have one contig, and meet a second when they help another.
- No rare variant has a true effect.

## At full size

The slice of calls took turns with release `b78623a4`, the release first, on a fresh AMD EPYC VM of 32 cores that ran nothing else. Both versions were built there. No run was thrown away, and `roost verify` passed for both.
The release had a far smaller slice, without a model. So its cost for a row is no fair ratio: few phenotypes share each variant, and the difference includes compiling.

### Calls

`bc095ffe`, on a VM that had **AVX2 and no AVX-512,** which we couldn't choose. Preparing took 365 s, of which the fit took 170.

```sh
bench/slice calls --real --seed 301 --dir NEW
bench/slice calls --real --seed 301 --dir OLD --roost RELEASE --phenotypes 10 --rows 100000 --no-model
```

| | 10.0 million rows: seconds; CPU | 50.3 million: seconds; CPU | µs a row | By the clock | Fixed seconds |
|---|---|---|---|---|---|
| First turn | 127.2; 2,924 | 253.5; 7,165 | 105 | 100 | 96 |
| Second | 111.3; 2,657 | 242.3; 6,839 | 104 | 104 | 79 |
| Third | 140.5; 3,340 | 237.5; 6,951 | 90 | 77 | 116 |
| The busiest worker goes silent at 156 s | | 218.6; 5,835 | | | |

| The release | 20,365 rows: seconds; CPU | 102,320: seconds; CPU | µs a row | Fixed seconds |
|---|---|---|---|---|
| First turn | 13.2; 219 | 19.1; 308 | 1,080 | 12 |
| Second | 12.0; 192 | 16.6; 284 | 1,123 | 11 |
| Third | 12.3; 199 | 16.6; 266 | 814 | 11 |

Each size had one digest in all its runs, the one with the death too. The larger had 25,765 hits, 8,017 of them of diseases, and 2,665 of those in the crowded region.
The death ran between the second and third turns, and lost eight attempts. **That it was the quickest run is not explained.** It used 15% less CPU than any other, so the machine's speed probably varied by more than the death cost.

- **The fixed time meets its 180 s.** The tests begin at 26 to 30 s. A scan fills the disk by 12 to 17 GB.
- **A row meets the 150 µs that AVX2 is allowed, and is twice the 50 that the hour needs.** The floor is [3.4 µs](where-the-time-goes.md#the-real-night) with AVX-512, so a row is about 30 times that. The slice was not profiled again. [Diseases' rows](disease-rows.md#what-stands-in-the-way) have the profile that stands.
- **The smaller size has a tail.** Half of the workers were done 19 to 27 s before the last, and a piece took up to 85 s. That makes the fixed time look larger, and a row cheaper.

### Imputed

[It has since run at full size](where-the-time-goes.md#imputed). In this series its time on the idle machine went to [a series that had to be repeated](final-figures.md#a-void-series). A slice of 100 phenotypes took [306 µs a row](shared-passes.md) on an earlier build, against a target of 100. A dense dosage's floor is about 10.

### Earlier builds

`bench/slice calls --real --rows 30000000` ran on `026cb119`, on an AMD EPYC VM of 32 cores that ran nothing else, in turns with `b78623a4`. By arithmetic, fifty million rows might not have fitted its disk. `roost verify` passed. Preparing took 434 s, of which the fit took 259.

| | 6.0 million rows: seconds; CPU | 30.2 million: seconds; CPU | µs a row | Fixed seconds |
|---|---|---|---|---|
| First run | 211; 4,992 | 304; 7,966 | 123 | 188 |
| Second, with 1,816 core-seconds taken by the host | 196; 4,682 | 410; 9,239 | 189 | 143 |
| Third | 217; 5,106 | 333; 8,817 | 154 | 188 |

The larger size had 15,354 hits, 5,023 of them of diseases, and 1,770 of those in the crowded region.
The release had a smaller slice: 10 phenotypes, no model, and 10,000 and 51,000 rows. It took 2,796 to 3,059 µs a row. That is no fair ratio, since few phenotypes share each variant, and the difference includes compiling.

**A row missed its 50 µs by 2.5 to 3.8 times.** One later run on `117c0e37`, under a profiler, on another VM that was also compiling, took 176 and 217 s: 60 µs a row, and 165 fixed seconds. Why the machines differ so is not known.
That profile led to [shared passes](shared-passes.md), [resident models](resident-models.md) and [new disease rows](disease-rows.md).

**The fixed time was underrated.** We had guessed 100 to 165 s. The first task takes 20 s while the other workers have none, and the stage for new samples ends at about 36 s.
Each scan also filled the disk by 37 to 42 GB, whatever its size, where the guess was 10 to 25. That is probably models and offsets that lie in files, on one disk for all four workers. A real worker's disk would need 50 s to write its share.

An imputed slice of 10 million rows was prepared in 411 s, and the series then stopped at an option that the release lacks. The benchmark now leaves that out.

## Beside REGENIE

`bc095ffe` took three turns with REGENIE 4.1.3.1, by `bench/regenie --samples 100000 --memory 2g --variants 800 6400`, and with 12,800 variants for one disease. That is a fifth of the real samples, with 20 covariates and no model.
Both had two cores, or four for one disease, of a machine with AVX-512 and a load of 85 to 230. `roost verify` passed after every scan.

| CPU µs a row | REGENIE | Roost, with decoding | Times as fast | Later night | Times as fast |
|---|---|---|---|---|---|
| 100 diseases, calls | 1,361, 1,346, 1,392 | 55.3, 39.7, 53.2 | 24.6, 33.9, 26.2 | 45.5, 40.5, 48.5 | 29.9, 33.2, 28.7 |
| 100 diseases, dosages | 1,144, 1,112, 1,307 | 85.9, 77.0, 80.2 | 13.3, 14.4, 16.3 | 84.5, 78.2, 95.9 | 13.5, 14.2, 13.6 |
| One disease, dosages | 2,850, 3,000, 2,713 | 1,700, 1,400, 1,383 | 1.7, 2.1, 1.96 | 900, 658, 667 | 3.2, 4.6, 4.1 |

**Calls meet their 20 times. Dosages miss it, and by their worst turn they miss twice the speed for one disease.** They would need 56 µs and 1,360. These rows were not profiled, but [dense dosages were](disease-rows.md#what-stands-in-the-way). For one disease, about half of the cost is [decoding and keeping](kept-dosages.md#what-it-costs).

- Roost's cost is the difference between two sizes. That leaves out 8 to 17 fixed core-seconds at 100 diseases, and 2 to 4.5 at one. A cluster's very first scan took 71 to 165.
- REGENIE's is the CPU of its blocks, on the smaller file, with one thread. It was built with `-O3 -march=native -ffast-math` and OpenBLAS's kernels for AVX-512. Its null fits are not timed.
- Both have the same rows, with the same counts of samples. **The hits differ a little:** Roost has 26 on dosages and 16 on calls, and REGENIE has those and three and two more. By plink2's full Firth fit, the three on dosages are no hits. The two on calls were not refitted.

### Earlier runs

`bench/regenie` ran at 100,000 samples, without a model, with REGENIE 4.1.3.1 built for this processor and with OpenBLAS. Each cluster had two cores of a machine with a load above 100.
REGENIE had 800 tested variants, and Roost 800 and 12,800. For one disease both found the same number of rows and hits. Each line is one turn: the first on a build at or shortly after `b7693ad1`, and the second on `faebcb69`.

| One disease, µs a row | REGENIE | Roost, with decoding | Later night | Times as fast, with decoding |
|---|---|---|---|---|
| Dosages | 3,804 | 1,325 | 725 | 2.9 |
| | 3,290 | 1,508 | 1,083 | 2.2 |
| Calls | 8,451 | 932 | 629 | 9.1 |
| | 7,515 | 1,153 | 801 | 6.5 |

In the second turn the runners were new, and both of Roost's scans with decoding spent about 38 s more, so that difference is less sure. The benchmark now warms them after each of REGENIE's runs.

A hundred diseases did not take turns then. REGENIE's null Firth fits took 445 s for one contig, and no run was left to end. My wrong guess was that the diseases of one sex caused that.
Its first blocks took 1,760 µs a row for dosages and about 2,300 for calls, by the clock and beside other work, so these are upper bounds. Roost's later night took 139 and 83 µs, in one run that may include compiling.
That is at most 13 and 28 times as fast. So dosages seem to miss the target of 20, and calls are undecided. These rows were not profiled.
