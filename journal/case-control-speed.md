# Quicker case/control rows, and the slow ones

**Problem.** The phenome night is rows with 20 copies or more, and those cost 125 µs in [the first design](case-control-tiers.md).
Y, and covariates with hundreds of levels, cost 0.1 s a row, which would rule the mean on real data.

Times are CPU µs a row, from coded pieces in memory to printed text: 500,000 samples in 475 batches, 20 covariates, and the spectrum, missing calls and case rates of `genomes` with `--phenome`.
The AVX-512 machine was shared, under a load of 5 to 190 on 32 cores. Runs of the same code differ by a third, so only large differences mean much.

## The roofline

With 20 copies or more, a mean row has 19,000 carriers and 9,000 uncalled samples. A sixth of the variants are common, and have nearly all of those carriers.
This core does a multiply-add of 16 floats in 0.149 ns, so the sums need **6 µs**. From the second cache it does one in 0.68 ns, and there the row's own fit works:
six passes over about 700 members' covariates are **4 µs**. With the small matrices and the 5% of rows in the tails, the floor is about 15.

## Results

Warm passes, for 32 diseases unless it says otherwise. These are not whole scans.

| | Before | After |
|---|---|---|
| 20 copies or more, at different times | 117, 126, 138 | 57, 64, 65 |
| The same, both versions at once on one core, under a load of 160 | 126, 144, 151, 160 | 74, 82, 86, 88 |
| All variants, in that run | 45, 46, 56 | 42, 48, 52 |

**Rare rows gained little,** since their cost is the draw. The harder designs ran once or twice each, under a load of over 100. Their figures from before are mostly [the earlier entry's](case-control-tiers.md), on other data.

| All variants, unless it says otherwise | Before | After |
|---|---|---|
| Y with both sexes; with 20 copies or more | 100,000 | 330; 840 |
| Up to 70% of one disease's cases uncalled: that disease alone; all 32 | 1,230 | 760; 80 |
| Half of the calls missing at random, 20 copies or more | Not timed | 2,150 |
| Dense dosages; one disease alone | 790 | 450 to 600; 3,900 to 6,000 |
| 22 levels, 16 diseases | 133 | 142 |
| 400 levels, 4 or 8 diseases | 100,000 | 4,300 to 9,000 |
| Variants of two batches alone, where some diseases have four cases; 16 diseases | Not timed | 1,040 |
| **Worse:** a covariate 1,000 standard deviations out, in a batch that a third of the variants lack; 16 diseases, timed on the same data | 300 | 370 |
| A lone disease; a lone linear phenotype | 180 to 240; 200 | 150 to 230; 150 to 170 |
| One of 32 linear phenotypes; with 20 copies or more | 29; 43 to 50 | 27; 48 to 58, which shows no gain |

## What each change gained

The changes of the first three rows went in together, so their gains are shares of the profile.

| Change | Before | After |
|---|---|---|
| A variant's carriers' covariates are gathered once for a panel, and not for each disease | 20 | 3 |
| A bit marks the draw's members who are listed carriers, in place of a search for each | 8 | Under 1 |
| Carriers who are too many to list come from a wider draw. Rows in the tails, by their tries | 33 | 17 |
| Listed carriers' slight changes of weight enter only the genotype's row of the matrix | Not timed apart | |
| Panels of 32 for 16, two vectors by five covariates, and runs of 128 for 64. The sums | 30 | 22 to 28 |
| Firth's fit starts from ±log(1 + \|U\|/V). A first try at the effect | 137 | 107 |
| Up to five diseases: vectors across the slots for the weights. One disease, all variants | 230 | 160 |
| The uncalled are taken out one by one, where a draw would cost as much. It replaced a special case for large shifts. Y | 100,000 | 7,000 |
| A large group without any call counts as absent. Y again | 7,000 | 370 |
| With 400 levels: taking out the uncalled; then a tangent and a matched weight for each level | 100,000; 13,000 | 13,000; 4,300 |
| A full fit on few samples keeps their raw covariates. A clinic's variants, 1% of which need it | 4,000 | 1,000 |
| Linear: a phenotype's minority takes common variants' sums from tables. That part of the profile | 12 | 9 |

**The wider draw.** The draws are nested, so the carriers in a draw of 16,384 are a fair draw of the carriers. They are found by looking up its members, and only they are gathered.
Everyone else still comes from the small draw. The wider one is used only if 32 carriers came by chance, since the error figure is made from their terms.

**Levels.** A level with three cases moves far when one has no call, and has about twenty members in the draw. If they stood for more than its weight, the matrix lost its rank, and the fit halved its steps in vain.
So once the uncalled are out, each level's members are scaled to its exact weight. Each level also has its own constant in the tangent, so that its move leaves little to chance.

## What failed

| Tried | Result |
|---|---|
| Predicting with four vectors in registers, over all columns | No quicker alone, and three times slower in place. Taken out. It was probably [boxed](cold-runners.md) |
| Tiles of 0.6, 1.1 and 2.4 MB | Within the noise. **I had guessed again that the second cache would decide** |
| One scalar loop for a lone disease's weights and products | 7 ns a slot for 4.6. Replaced by the vectors across slots |
| Taking out the uncalled once a draw had a third as many members | Scattered samples cost 35 ns each, and not the 9 of their arithmetic. It took a fifth of the time of rare rows, which are limited by curvature anyway. Now it waits for as many |
| Starting Firth's fit nearer at any Z | One row in 90,000 ended on a peak that no reference fit found, at Z = 16 with far outliers. Now only under 4 |
| Weights without a division | 2.7 ns a vector for 3.3 in a loop by itself. Not built |
| Aligned arrays | At most 1.5 times in a loop by itself, and only off the heap. Not built |

**My wrong guess** was that the passes over the draw ran at a fifteenth of the machine's speed. They run at about half: rare diseases take more steps and larger draws than I had counted.

## Checks

`TierCheck` held the quick rows of random designs to the full fits. Half of the designs now also have the sexes, variants that call one of them, and up to 60 small levels.
That made **280,000 rows of 2,041 designs, short of the million that was wanted.** 82,000 of them were on the final code. Designs of 16,000 to 500,000 samples, drawn for their size, gave only 1,500.

The worst difference was 0.77 of the accuracy. Apart from that, 32 rows differed from the full fits and were accepted by `CaseControlJudge`, which allows any of Firth's peaks. One was not, and is in the table above.

## Left

- **The usual row is four times its floor, and its profile is flat.** The sums are a third, the fits on the draw a third, and the tails a sixth.
  The next step would be a tier without a pass over the draw: bound the curvature by ½|δ|²√λ, with λ the top eigenvalue of Σw|z|²zzᵀ, and take only the uncalled members of a large draw.
  By arithmetic it settles seven in ten rows with 20 copies or more, and saves 10 µs.
- **A common variant that half of the samples lack needs draws of 4,000 to 65,000,** on Y too, since its fit is far from the disease's. A null model for each absent group would mend Y, and needs a panel of its own.
- **On Y, a few women with calls** decide the effect of sex, and send the row to all samples or the full fits.
- **A row that lacks a dominant outlier** keeps too little of the disease's spread for small draws. Leaving such samples out of that spread would mend it.
- **A variant that `--min-mac` rules out** still has each piece copied and its counts read. That is under 1% of a night of 1,000 phenotypes, but shows with one.
