# Undoing the shrinkage of BETA in families

**The problem.** A person's prediction comes from the other folds' phenotypes, which hold her relatives' share of the tested variant's effect. Leaving the variant's contig out doesn't help, since every contig shows who is related. The scan subtracts that share with the prediction. In 500 sibships of eight, BETA was 28% too small (`large-families`).

Given the level 1 weights, the predictions are linear in the phenotype: Hy. A variant g with effect β then shows β(1 − gᵀHg / gᵀg). That ratio depends on kinship and hardly on the variant, so one number a phenotype undoes it. SE takes the same factor, which leaves T and P.

| Option | Verdict |
|---|---|
| A mixed model for each variant | Exact, but phenotypes would no longer share their sums. Not built |
| Variants as extra phenotypes, through both levels | Each would add a phenotype's shuffle, and needs the real phenotype's level 1 weights anyway. Not built |
| One set of probes for all phenotypes | Cheapest, but wrong for a phenotype that some lack. In the table below, random gaps shrink less and missing families don't |
| **Probes for each phenotype, at level 0 only** | Chosen |

**How it is measured.** Each block draws up to 256 adjoining variants of another contig, and adds them with random signs into `Probes`: eight for up to 4,096 samples, and one from 32,768 on. They are set to 0 where the phenotype is missing, and regressed beside it. The products of a probe with its own predictions follow from sums that level 0 has already, so five more floats go with each fold's weights. `Shrinkage` weighs them as level 1 does. For a disease it multiplies by the mean μ(1 − μ) over the target's standard deviation.

**The prototype,** in numpy: 4,000 people, 2,000 model variants on ten contigs, and 40 causal ones outside the model. Each cell is the mean of five seeds' effect over that without a model, before → after the factor. For a disease it is the score's. One seed's standard deviation was 0.006 to 0.027.

| People | Linear | 30% cases | 5% cases |
|---|---|---|---|
| Unrelated | 0.998 → 0.997 | 0.996 → 0.996 | 0.993 → 0.993 |
| 30% in pairs | 1.000 → 1.012 | 0.996 → 1.004 | 0.985 → 0.988 |
| All in pairs | 0.956 → 0.995 | 0.970 → 0.994 | 0.978 → 0.990 |
| 80% in families of six or eight | 0.845 → 1.000 | 0.869 → 0.982 | 0.922 → 0.965 |
| Sibships of eight | 0.775 → 0.991 | 0.821 → 0.976 | 0.887 → 0.948 |
| The same, with half the values missing | 0.828 → 0.988 | 0.869 → 0.975 | not run |
| The same, with half the families missing | 0.721 → 0.966 | not run | not run |

**On real processes.** `large-families` gave 1.04 of the true BETA with the model, and 1.08 without. The `relatives` check's cohort got 1.196 for a linear trait and 1.143 for a disease, which left 0.97 of each effect.

**Two thresholds.** A share under 2%, or under four times what chance gives, is left alone, so unrelated people keep REGENIE's rows. Each contig has its own share, but the specification allows one factor. So a contig takes its own only if that differs by over a tenth, as in a model of two contigs.

**A scan of some of the samples.** The first version gave every scan the fit's factor, which would inflate BETA among the people without relatives. So each block also predicts its probes for everyone, and the model keeps each sample's summed product of probe and prediction (`Kinship`). If the scanned samples' mean differs from the fit's by over a tenth and four standard errors, the share is multiplied by their ratio. With 25 families of 16 beside 380 strangers, six seeds gave these shares of the plain scan's BETA:

| Scanned | Before | After |
|---|---|---|
| All | 0.78 to 0.94 | 0.95 to 1.08 |
| The families | 0.60 to 0.86 | 0.91 to 1.14 |
| The strangers | 0.97 to 1.02 | The same |

**What remains.** A rare disease keeps about half its shrinkage. My guess is that affected families have larger weights than the mean one, and that level 1 responds to the variant too; neither was tested. New samples are taken to be as related as the scan's others, and a variant that only some batches have gets the whole scan's factor. Predictions of REGENIE and of earlier releases have no factor.

**A wrong test.** `LargeFamiliesTest` wanted a BETA within 0.1 of 1, but its 98 families give 0.86 with no model at all, and 0.88 to 1.28 on 13 other seeds. It now wants the model's within 7% of that scan's. The 14 seeds were within 7%.

**Cost.** At 500,000 samples, level 0 forms and solves twice as many products, and one more column for each block is predicted and shuffled. This was not timed.

**A later look at rare diseases.** By my derivation the share goes with the mean product of two relatives' weights, which for a rare disease passes the square of the mean by about exp(the predictions' variance). That agrees with the first guess above. I did not put it in the factor, because the printed BETA was not too small: in eight cohorts of 1,000 sibships of eight, a disease with 5% cases had 1.01 to 1.07 of the plain scan's BETA, and one with 30% had 1.14 to 1.23. Both are given a strong prediction, which raises a log odds ratio. The probes now [lose their ancestry](ancestry-is-no-kinship.md).
