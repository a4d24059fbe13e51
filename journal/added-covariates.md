# Covariates that a scan adds to its model's

**The problem.** Predictions of waist that were fitted without BMI hold BMI's polygenic score. Taken off as an offset beside BMI, they make its slope too small, and [its other loci make up for that](bugs/added-covariate-gave-false-hits.md).

The added covariates pass at most a × b to T. Here a is the length of the genotype's projection on them, beyond the other covariates, over that of g̃, and b is the offsets' in residual deviations. For BMI that term is the error. For ancestry it is the correction, and leaving it out would be the error. Nothing in a row tells which, but the scan without a model has neither error.

## The design

1. **Which covariates.** The stage that prepares predictions tests each covariate against them, over all of the model's samples. A fit's own covariates explain none, by construction. One with a deviate over 4.5 is *added*.
2. **How much offset.** Each line's predictions are multiplied by the phenotype's slope on them, beside all covariates, held to 0 to 1.
3. **Each row** of 1.95 or more moves towards the plain scan's T by at most a × b, and [only at a heritable covariate's loci](#true-hits-at-the-covariates-own-loci) away from 0. `LeakMender` does that for traits, diseases and each of a gene's columns, from one pass over the carriers and the uncalled.

## Where it departs from the prototype

| Prototype | Here | Why |
|---|---|---|
| Added means not named by the fit | It means that it explains the predictions | REGENIE's files name no covariates. A column can be replaced under its old name. And by arithmetic a harmless covariate of 900 levels gives a × b of about 1.5 by chance, which would cost power |
| The whole offset | Its slope's share | Where BMI is most of what was predicted, the whole offset is noise. The true loci's χ² was 47.7 with it, 52.7 without a model, and is 52.6 |
| A second score for each row | The row's own, plus the genotype's product with the offsets | It needs no second null model, and keeps the row's own batches and gaps. For a disease it is right to the first order |

The first version passed over the covariates that the fit names, and so would have missed a replaced column.

## Results

`ModelSweepTest`, 12 drawn studies of 10,000 strangers or pairs of siblings, each with a trait and a disease. The last release gave null rows down to 1e-20 in the first three. Now the least of 5,280 null rows is 3e-5. The true loci's mean χ², over that of the scan without a model:

| Added | Trait | Disease |
|---|---|---|
| BMI | 1.00 to 1.09 | 1.00 to 1.01 |
| Ancestry | 1.02 to 1.10 | 0.99 |
| Both | 1.00 to 1.01 | 0.98 to 1.00 |

The last release had 1.54 and 1.11 in one study with added ancestry, where it gave no false hit. That gain is what the guard costs, until the model is fitted again.

## True hits at the covariate's own loci

At first a row moved only towards 0, and kept its BETA. [That lost true hits](bugs/added-covariate-lost-true-hits.md). Moving both ways cures that, but the plain scan is inflated in large families. These are the null rows' mean χ² with added ancestry, among 10,000 people:

| Rule | Sibships of 8 | Of 25 |
|---|---|---|
| No model | 1.96 | 4.42 |
| Only towards 0 | 1.12 | 1.58 |
| Both ways, but outwards only up to the plain T over the factor on BETA to the power 1.5 | 1.60 | 3.22 |
| **Outwards only by the heritable covariates' part** | 1.12 | 1.58 |

**A wrong guess** was that the factor on BETA measures kinship. It was 1.03 and 1.12 there, since that model has few variants. Nor can a row decide by whether its distance from the plain T matches the signed leak: by arithmetic, up to a quarter of ancestry's rows would match by chance.

**Which covariates are heritable.** Ancestry makes the predictions of separate parts of the genome go together. BMI finds them independent, and makes them go together once it is allowed for. `GenomeParts` deals the autosomes to eight parts, and takes n times the sum of their squared correlations. A covariate that lowers this by over 25 is ancestry. The clearest one is allowed for first, and then the others are judged again. All that are left count as heritable. A part is the whole less its lines, so this works for REGENIE's files too, and only a phenotype with added covariates reads those lines.

| Rule | Verdict |
|---|---|
| The first: heritable if it clearly goes with both the odd and the even autosomes, and they not with each other | [It lost hits](bugs/added-covariate-lost-true-hits.md#three-covariates-that-it-missed). By arithmetic, the tester's major locus gave about one standard error of the four that it asked for |
| Calling a lopsided covariate heritable | Not built. It would take in ancestry that acts through one locus |
| Regressing the parts' correlations on the products of theirs with the covariate | Not built. By arithmetic, chance alone gives a slope of 1 beside a major locus |
| **Heritable unless it shows as ancestry** | Ancestry that the parts can't show hardly goes with single variants either, so its a × b is small and a wrong verdict moves little |

A category of over six levels can follow families, and so must raise the sum by 25 to count as heritable. `soItDoesIfAncestryActsThroughOneLocus` holds the inflation in sibships of 25 for the case that was feared.

A row gains by at most a × b of the heritable covariates, with a less what chance gives. So other rows stay as they were. BETA moves within the same bounds, towards the plain BETA.

**A disease's bound was too small.** Its weights favour middling risks, among which BMI varies less. After the move, BMI's loci kept a bias of 0.7 in Z: 7.7 and −4.7, for a plain 6.7 and −5.1. So b is multiplied by the ratio of the unweighted variance to the weighted, which gives 6.7 and −5.2. By the same reasoning, null rows had kept that bias.

**A sweep** of 12 new seeds with 30,000 people gave no false hit. At BMI's loci one study failed, with a BETA that was 1.501 standard errors from the plain one, where the test allows 1.5. The tester's script now gives the plain scan's eight P values to within 0.1 in log₁₀.

## Cost

At 500,000 samples and 20 covariates, in processor time on a crowded machine. A phenotype without added covariates pays only for one test of each covariate, once in a scan.

| With added covariates | Time |
|---|---|
| A phenotype's leak, for each contig on each machine, beside one more null fit | 0.4 s |
| A row of 1.95 or more, with up to 5,000 carriers and 1.5% uncalled | 0.5 to 1.4 ms |
| The same with 100,000 carriers | 5 ms, and 15 before it used the vector kernels |
| The same if half of the samples have no call | 11 to 16 ms |

With a heritable covariate, a smaller row may be a hidden hit, so it takes one product with the offsets. That is 1 µs with 500 carriers, 7 with 5,000 and 210 with 100,000. Where half of the calls are missing at random it is 1,750. Rare rows took 37 to 99 µs until a bound spared them the uncalled. A row that would reach 1.95 without the model then costs as above. Added ancestry alone pays nothing for this. `--max-p` then spares no disease's row its Firth fit, since any row may move under the limit.

One null row in 20 is such a row, and an ordinary one takes 0.05 to 0.2 ms. So by arithmetic these phenotypes' rows take about two or three times as long, and about ten times where half of the calls are absent. A leak holds eight bytes a sample, which spill to disk.

## What is left

- In large families the plain scan is inflated itself, so a row that moves towards it keeps some inflation. The prototype had 2 to 3 times the level in sibships of eight.
- A heritable category of over six levels that explains little of the predictions still loses hits at its loci.
- The factor on BETA allows for the offset's share, but not for the smaller residual deviation. With sibships of eight and added ancestry, BETA was 3% to 6% above the plain scan's.
- Variants of `--condition` are not tested as covariates, since no other locus can cause a genotype. Nor are the batches that gene tests add.
